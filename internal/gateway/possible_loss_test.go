package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/tools/simulate"
)

func TestTotalsEndTheFlagsOfALossWithoutAnAdoption(t *testing.T) {
	for _, isCentralLoss := range []bool{false, true} {
		t.Run(fmt.Sprint("isCentralLoss=", isCentralLoss), func(t *testing.T) {
			s := newTestStore(t)
			s.setCorrectionWindow(4)
			var journal []simulate.Transaction
			tradeDay := func(offset time.Duration) {
				noon := offset*oneDay + 12*time.Hour
				s.advanceTo(noon)
				day := append(newSales(fmt.Sprint("day-", int(offset)), 20, noon),
					newReturn(fmt.Sprint("linked-", int(offset)), fmt.Sprintf("day-%d-0", max(offset-1, 0)), noon, 30),
					newReturn(fmt.Sprint("unlinked-", int(offset)), "other-store", noon, 30))
				s.send(day...)
				journal = append(journal, day...)
				s.advanceTo(noon + 19*time.Hour)
				s.syncCentral()
			}
			for offset := range time.Duration(14) {
				tradeDay(offset)
			}
			if isCentralLoss {
				s.central, s.config.ManualTime = crdt.State{}, s.clock.now.Add(time.Minute)
				s.restart(s.disk.CopyFiles())
			} else {
				s.startOnFileCopy(s.disk.CopyFiles())
			}
			s.runProtocol(uplink.NewProtocol(0, s.Gateway, 1))
			if !s.isFlagged(12) {
				t.Fatal("day 12 has no flag after the loss")
			}
			tradeDay(14)
			s.closeWithCounts(journal, 0, 14)
			s.requireExact(journal)
			s.requireGaps("")
			s.requireUnverifiedDays("")
		})
	}
}

func TestEachDayOfACopysWindowNeedsItsOwnEvidence(t *testing.T) {
	s := newTestStore(t)
	journal := s.tradeDays(0, 2)
	s.closeWithCounts(journal, 0, 2)
	s.syncCentral()
	files := s.disk.CopyFiles()
	s.send(newSales("lost", 5, oneDay+15*time.Hour)...)
	s.startOnFileCopy(files)
	s.syncCentral()
	journal = append(journal, s.tradeDays(3, 3)...)
	s.closeWithCounts(journal, 2, 3)
	s.requireUnverifiedDays("0..1")
}

func TestLoweredWindowHidesNoLostVoidOfAnEarlierReturn(t *testing.T) {
	s := newTestStore(t)
	s.setCorrectionWindow(10)
	journal := s.tradeDays(0, 9)
	s.send(newReturn("return", journal[20].ID, 10*oneDay+7*time.Hour, 70))
	s.setCorrectionWindow(3)
	s.tradeDays(10, 11)
	s.syncCentral()
	s.send(newVoid("lost", "return", 12*oneDay+7*time.Hour))
	s.adoptOnEmptyDisk()
	if !s.isFlagged(1) {
		t.Errorf("day 1 has %v and no flag", s.sumCentralDay(1))
	}

	s.tradeDays(13, 17)
	if dayCount := s.GetSummary().LongerWindowDays; dayCount != 0 {
		t.Errorf("longer_window_days is %d after the return has expired, expected 0", dayCount)
	}
}

// The old disk's downtime keeps the days of the returns open, so it holds back what the lost versions had.
func TestSaleDayStaysUnverifiedWhileARefundFromBeforeALossIsPending(t *testing.T) {
	s := newLaneStore(t)
	s.tradeInBothLanes(9 * time.Hour)
	s.reportUntil(oneDay+8*time.Hour, s.a, s.b)
	s.syncAsNewProcess()
	backup, oldDisk := s.central, s.disk.CopyFiles()
	s.a.lines = append(s.a.lines, newReturn("return", s.a.lines[0].ID, oneDay+9*time.Hour, 100))
	for day := oneDay; day <= 3*oneDay; day += oneDay {
		s.tradeInBothLanes(day + 9*time.Hour)
	}
	s.syncAsNewProcess()
	s.central, s.epoch = backup, s.epoch+crdt.RestoreMargin
	s.replaceDisk(oldDisk)
	s.syncAsNewProcess()
	s.sendHeartbeats()
	s.closeWithRecordedCounts(0, 2)
	for hour := time.Duration(12); hour < 24; hour++ {
		s.reportUntil(3*oneDay+hour*time.Hour, s.a, s.b)
		s.syncAsNewProcess()
		if refunded := s.sumCentral(cell.ViewPartition).RefundCents; !s.isFlagged(0) && refunded == 0 {
			t.Fatalf("at %d:00 the refunds are %d cents, and the status is %+v", hour, refunded, s.GetStatus())
		}
	}
	s.closeAfterLoss()
	s.settle()
	if s.isFlagged(0) {
		t.Error("day 0 is still flagged")
	}
}
