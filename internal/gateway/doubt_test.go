package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/tools/simulate"
)

func TestLaterVoidOfAReleasedSaleMayBeLeftOutOfItsTotals(t *testing.T) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	s.advanceTo(oneDay + 30*time.Minute)
	s.send(newVoid("v", "d0-0", oneDay+2*time.Minute))
	s.closeWithTotals(0, 1900, 0, 19)
	s.requireGaps("")
}

func TestOnlyLaterControlTotalsEndTheGapOfARejection(t *testing.T) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	s.tradeOnDay(1)
	s.closeWithTotals(0, 2000, 0, 20)
	conflict := newSale("d0-0", 2*time.Hour, 7)
	for _, expected := range []string{"rejected_transactions 0..0", ""} {
		s.sendForCodes(true, conflict)
		s.restart(s.disk.CopyAfterPowerLoss(nil))
		s.settle()
		s.requireGaps(expected)
		s.closeWithTotals(0, 2000, 0, 20)
		s.requireGaps("")
	}
}

// After a restore, the original of a void may be in the adopted cells, on any day that has not been replayed.
func TestVoidOfAnAdoptedTransactionIsAGapUntilItsDayIsReplayed(t *testing.T) {
	for name, test := range map[string]struct {
		void        simulate.Transaction
		expectedNet int64
	}{
		"sale":               {newVoid("v", "d0-1", 3*oneDay), 1860},
		"return, with lines": {newVoidWithLines("v", "r", 3*oneDay, 40), 2000},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestStore(t)
			firstDay := append(newSales("d0", 20, time.Hour), newReturn("r", "d0-0", time.Hour, 40))
			s.send(firstDay...)
			s.tradeOnDay(1)
			s.replaceDisk(nil)
			s.syncCentral()
			s.send(newSales("d1", 20, oneDay+time.Hour)...)
			s.tradeOnDay(2)
			s.tradeOnDay(3)
			s.sendForCodes(false, test.void)
			s.tradeOnDay(4)
			s.closeWithTotals(0, 2000, 40, 20)
			for _, offset := range []int{1, 2, 3} {
				s.closeWithTotals(offset, 2000, 0, 20)
			}
			s.requireGaps("rejected_transactions 0..0, rejected_transactions 3..3")
			s.send(firstDay...)
			s.requireNetByDay(map[int]int64{0: test.expectedNet, 1: 2000, 2: 2000, 3: 2000, 4: 2000})
		})
	}
}

func TestControlTotalsMayHaveOnlyTheLastOfTheLaterVoids(t *testing.T) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	s.send(newReturn("q", "", time.Hour, 7), newReturn("r", "", time.Hour, 40), newSale("pending", time.Hour, 900))
	s.send(newVoid("a", "d0-0", oneDay), newVoid("b", "q", oneDay), newVoid("c", "pending", oneDay))
	s.tradeOnDay(1)
	s.closeWithTotals(0, 1900, 40, 19)
	s.requireGaps("")
	s.send(newVoid("d", "d0-1", oneDay+time.Hour), newVoid("e", "r", oneDay+time.Hour))
	s.settle()
	s.requireGaps("")
}

func TestGapOfARejectionNeedsBothControlTotalsAgain(t *testing.T) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	s.tradeOnDay(1)
	s.closeWithTotals(0, 2000, 0, 20)
	s.sendForCodes(true, newReturn("d0-0", "", time.Hour, 7))
	for _, totals := range []ControlTotals{{SalesCents: new(int64(2000))}, {RefundCents: new(int64(0))}} {
		s.requireGaps("rejected_transactions 0..0")
		_, err := s.CloseDay(getTestDay(0), totals, CloseOptions{IsCallerLocal: true})
		s.requireNoError(err)
	}
	s.requireGaps("")
}
