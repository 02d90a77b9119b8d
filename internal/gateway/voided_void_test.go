package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/tools/simulate"
)

func TestVoidOfAVoidIsRejectedInEitherOrder(t *testing.T) {
	first := newVoidWithLines("first", "d0-0", oneDay+time.Hour, 100)
	for _, second := range []simulate.Transaction{
		newVoidWithLines("second", "first", oneDay+2*time.Hour, 100), newVoid("second", "first", oneDay+2*time.Hour),
	} {
		for _, order := range [][]simulate.Transaction{{first, second}, {second, first}} {
			s := newTestStore(t)
			s.tradeOnDay(0)
			s.tradeOnDay(1)
			s.sendForCodes(false, order[0])
			s.sendForCodes(false, order[1])
			s.settle()
			s.requireGaps("rejected_transactions 0..1")
			if cents := s.getRecorded().RefundCents; cents != 100 {
				t.Errorf("with %s first, refunds are %d cents, expected 100", order[0].ID, cents)
			}
		}
	}
}

func TestVoidThatIsTheOnlyLostTransactionOfItsDayIsNoticed(t *testing.T) {
	s := newTestStore(t)
	s.advanceTo(12 * time.Hour)
	s.send(newReturn("other", "", 12*time.Hour, 5), newReturn("mistake", "", 12*time.Hour, 900))
	journal, void := s.tradeDays(0, 1), newVoid("v", "mistake", oneDay+22*time.Hour)
	s.syncCentral()
	backup := s.disk.CopyFiles()
	s.send(void)
	s.advanceTo(2*oneDay + 9*time.Hour)
	s.syncCentral()
	s.replaceDisk(backup)
	s.syncCentral()
	s.closeWithTotals(0, 2190, 905, 20)
	s.advanceTo(3 * oneDay)
	s.closeWithCounts(append(journal, void), 1, 2)
	s.requireGaps("control_total_mismatch 1..1")
	s.settle()
	s.syncCentral()
	if cents := s.sumCentralDay(0)[cell.RefundCents]; cents != 5 && !s.listUnverifiedDays().contains(getTestDay(0)) {
		t.Errorf("day 0 is exact, and has a voided refund of %d cents", cents-5)
	}
}
