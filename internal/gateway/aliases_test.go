package gateway

import (
	"testing"
	"time"
)

var netWithReturnOnDay2 = map[int]int64{0: 2000, 1: 2000, 2: 1900, 3: 2000, 4: 2000}

func TestSaleUnderItsAliasIsADuplicateBeforeAndAfterTheFlags(t *testing.T) {
	for _, origins := range [][2]originSet{{originWatcher, originTill}, {originTill, originWatcher}} {
		for _, firstTime := range []time.Duration{4*oneDay + 2*time.Hour, 5*oneDay + 8*time.Hour} {
			s := newStoreWithOrigin(t, origins[0])
			s.sendFrom(origins[1], newReturn("return", "T0010", 4*oneDay+time.Hour, 100))
			for _, instant := range []time.Duration{firstTime, 5*oneDay + 9*time.Hour, 6*oneDay + 9*time.Hour} {
				s.advanceTo(instant)
				if report := s.send(newSale("T0010", 2*oneDay+time.Hour, 100)); report.Duplicates != 1 {
					t.Fatalf("the report at %s is %+v, expected one duplicate", instant, report)
				}
				s.settle()
			}
			s.requireNetByDay(netWithReturnOnDay2)
			if origins[1] == originWatcher {
				s.closeWithRecordedCounts(4, 4)
			}
			s.requireFlaggedDays(4)
		}
	}
}

func TestOtherSaleUnderAnAliasMovesNoReturnAgain(t *testing.T) {
	s := newStoreWithOrigin(t, originWatcher)
	s.send(newReturn("return", "T0010", 4*oneDay+time.Hour, 100))
	s.advanceTo(5*oneDay + 8*time.Hour)
	s.send(newSale("T0010", 2*oneDay+time.Hour, 100))
	s.send(newSale("T0010", 3*oneDay+2*time.Hour, 700))
	s.requireNetByDay(map[int]int64{0: 2000, 1: 2000, 2: 1900, 3: 2700, 4: 2000})
}

func TestReplayOfASaleUnderItsAliasLeavesNoWrongDayExact(t *testing.T) {
	for _, sharesLane := range []bool{true, false} {
		s := newSyncedLaneStore(t)
		sale := newSale("recorded", oneDay+11*time.Hour, 100)
		s.reportUntil(oneDay+12*time.Hour, s.a)
		s.sendThrough(s.b, sale)
		s.tradeInBothLanes(2*oneDay + 9*time.Hour)
		s.b.watchedID = "return"
		s.sendThrough(s.b, newReturn("return", "alias", 2*oneDay+10*time.Hour, 100))
		s.reportUntil(3*oneDay+8*time.Hour, s.a, s.b)
		sale.ID = "alias"
		s.sendThrough(map[bool]*testOutbox{true: s.b, false: s.a}[sharesLane], sale)
		s.reportUntil(4*oneDay+8*time.Hour, s.a, s.b)
		s.syncAsNewProcess()
		expectedCents := s.sumNetByDay()
		s.recoverAt(5*oneDay + 8*time.Hour)
		s.reportUntil(6*oneDay+8*time.Hour, s.a, s.b)
		if sharesLane {
			s.requireNetByDay(expectedCents)
		}
		s.requireNetOrFlag(expectedCents)
	}
}
