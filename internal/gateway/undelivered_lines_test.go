package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
)

const earlySaleTime = 2*oneDay + 9*time.Hour + 30*time.Minute

// newStoreWithEarlyLane expects lane "c" from day firstDay on, and has a correction window of 4 days.
func newStoreWithEarlyLane(t *testing.T, firstDay int) (*laneStore, *testOutbox) {
	s := newSyncedLaneStore(t)
	s.setCorrectionWindow(4)
	s.setLanes(chain.Lane{ID: "a"}, chain.Lane{ID: "b"}, chain.Lane{ID: "c", From: new(getTestDay(firstDay))})
	s.tradeAndSync(2, 2)
	return s, &testOutbox{laneID: "c", id: "c1"}
}

func (s *laneStore) requireEarlyDayGap(expected bool) {
	s.t.Helper()
	const offset = int(earlySaleTime / oneDay)
	if s.engine.state.Deleted[getTestDay(offset)].TransactionCount == 0 {
		s.t.Fatalf("day %d has no deleted transaction", offset)
	}
	if s.engine.rejected.listDays().contains(getTestDay(offset)) != expected {
		s.t.Errorf("the gaps are %q, expected rejected_transactions=%t on day %d", s.formatGaps(), expected, offset)
	}
}

func TestFirstDeliveryOfADeletedDayIsAGap(t *testing.T) {
	for _, firstDay := range []int{3, 30} {
		for _, isRelay := range []bool{true, false} {
			t.Run(fmt.Sprintf("from=%d/relay=%t", firstDay, isRelay), func(t *testing.T) {
				s, early := newStoreWithEarlyLane(t, firstDay)
				if sales := newSales("early", 15, earlySaleTime); isRelay {
					s.confirmInRelay(early, early, earlySaleTime+time.Hour, sales...)
				} else {
					early.lines = sales
				}
				s.tradeAndSync(3, 9)
				s.sendThrough(early)
				s.restart(s.disk.CopyAfterPowerLoss(nil))
				s.requireEarlyDayGap(true)
			})
		}
	}
}

func TestFirstDeliveryOfADeletedDayIsAGapAfterATakeover(t *testing.T) {
	s, early := newStoreWithEarlyLane(t, 30)
	s.confirmInRelay(early, early, earlySaleTime+time.Hour, newSales("early", 15, earlySaleTime)...)
	s.recoverAt(3*oneDay + 7*time.Hour)
	s.tradeAndSync(3, 12)
	s.sendThrough(early)
	s.requireEarlyDayGap(true)
}

func TestLateSaleOfACoveredAndDeletedDayIsAGapInAReplay(t *testing.T) {
	for _, hasTakeover := range []bool{false, true} {
		s, _ := newStoreWithEarlyLane(t, 30)
		s.tradeAndSync(3, 3)
		s.confirmInRelay(s.b, s.b, 3*oneDay+11*time.Hour, newSale("late", earlySaleTime, 700))
		if hasTakeover {
			s.reportUntil(4*oneDay, s.a)
			s.replaceDisk(nil)
			s.syncAsNewProcess()
		}
		for day := time.Duration(4); day <= 12; day++ {
			s.confirmInRelay(s.a, s.a, day*oneDay+10*time.Hour, newSales(fmt.Sprint(day), 20, day*oneDay+9*time.Hour)...)
			s.reportUntil(day*oneDay+11*time.Hour, s.a)
			s.syncAsNewProcess()
		}
		s.b.id = "b2"
		s.sendThrough(s.b)
		s.requireEarlyDayGap(true)
	}
}

func TestReplayOfAnEarlyLanesDeletedDayIsNoGap(t *testing.T) {
	for _, isCopy := range []bool{false, true} { // The early lane has no claim if only its peer delivers.
		s, early := newStoreWithEarlyLane(t, 3)
		sender := early
		if isCopy {
			sender = s.a
		}
		s.relayTransactions(sender, early, earlySaleTime+time.Hour, newSales("early", 15, earlySaleTime)...)
		for day := time.Duration(3); day <= 9; day++ {
			s.tradeAndSync(day, day)
			s.sendThrough(sender)
		}
		sender.id = "restarted"
		if report := s.sendThrough(sender); report.Duplicates != len(sender.lines) {
			t.Errorf("the report with isCopy=%t is %+v, expected duplicates=%d", isCopy, report, len(sender.lines))
		}
		s.requireEarlyDayGap(false)
	}
}
