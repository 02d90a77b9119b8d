package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/tools/simulate"
	"github.com/storesum/storesum/internal/wire"
)

func TestTakeoverKeepsTheFlagsOfAMismatchThatGainsRefundsOffline(t *testing.T) {
	s := newLaneStoreWithEndedDays(t)
	s.closeWithTotals(1, 4100, 0, 41)
	s.sendHeartbeats()
	s.syncCentral()
	s.closeWithTotals(1, 4100, 100, 41)
	s.requireUnverifiedDays("0..0")
	s.sendHeartbeats()
	s.recoverAndReport()
	if !s.isFlagged(0) {
		t.Error("day 0 is exact, although the totals of day 1 have shown a missing refund")
	}
}

func TestOwnTotalsEndNoFlagOfLostImportedReturns(t *testing.T) {
	s := newLaneStore(t)
	s.setCorrectionWindow(4)
	s.tradeInBothLanes(9 * time.Hour)
	s.syncAsNewProcess()
	s.reportUntil(9*oneDay, s.a, s.b)
	sales := newSales("history", 12, oneDay+15*time.Hour)
	importSales := func() {
		s.importHistory(s.syncCentral, sales...)
		s.closeWithRecordedCounts(1, 1)
		s.settle()
		s.syncCentral()
	}
	importSales()
	var returns []simulate.Transaction
	for _, sale := range sales {
		returns = append(returns, newReturn("return-"+sale.ID, sale.ID, 3*oneDay+15*time.Hour, 100))
	}
	s.importHistory(s.syncCentral, returns...)
	s.recoverAndReport()
	importSales()
	if cents := s.sumCentralDay(1)[cell.RefundCents]; cents != 1200 && !s.isFlagged(1) {
		t.Errorf("day 1 is exact with refund_cents=%d, expected 1200; day 3 is flagged: %t", cents, s.isFlagged(3))
	}
}

// The clone lacks the sale, so it rejects the void, and its report omits that day.
func TestBackdatedVoidOfAFencedCloneOnAnEmptyDiskFlagsItsDay(t *testing.T) {
	const voidOffset, currentOffset = 1, 4
	const cloneTime = currentOffset*oneDay + 12*time.Hour
	for _, hasAdopted := range []bool{false, true} {
		s := newTestStore(t)
		journal := s.tradeDays(0, currentOffset-1)
		s.advanceTo(cloneTime)
		s.syncCentral()

		clone := newTestStore(t)
		clone.advanceTo(cloneTime)
		clone.central, clone.epoch = s.central, s.epoch
		clone.replaceDisk(nil)
		clone.advanceTo(cloneTime)
		sales := newSales("clone", 20, cloneTime)
		clone.send(sales...)
		void := newVoid("late", journal[20*voidOffset].ID, voidOffset*oneDay+15*time.Hour)
		rejectVoid := func() {
			if codes := clone.sendForCodes(false, void); codes != "invalid" {
				t.Fatalf("the void has the rejections %q, expected invalid", codes)
			}
		}
		if !hasAdopted {
			rejectVoid()
		}
		source := clone.fenceAfterRestore()
		if hasAdopted {
			rejectVoid()
		}
		request, err := source.PollRequest()
		s.requireNoError(err)
		reported := request.GetFencedDays()
		s.requireNoError(s.ReportSecondGateway(&wire.Conflict{Number: 1, First: reported.First, Last: reported.Last}))

		s.advanceTo((currentOffset+1)*oneDay + 7*time.Hour)
		s.send(sales...)
		s.closeWithCounts(append(journal, sales...), voidOffset+1, currentOffset)
		s.settle()
		s.syncCentral()
		if !s.isFlagged(voidOffset) {
			t.Errorf("hasAdopted=%t: day %d lacks the clone's void, and has no flag", hasAdopted, voidOffset)
		}
	}
}
