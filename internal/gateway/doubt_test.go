package gateway

import (
	"testing"
	"time"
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
