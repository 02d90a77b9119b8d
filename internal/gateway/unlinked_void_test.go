package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

func TestVoidOfAnIDThatNoAdoptedDayCanHoldCountsAsARefund(t *testing.T) {
	for _, isRebuild := range []bool{true, false} {
		s := newTestStore(t)
		journal := s.tradeDays(0, 0)
		refund := newReturn("void", "", oneDay+7*time.Hour, 70)
		void := newVoid("void", "other-store", oneDay+7*time.Hour)
		void.Lines = refund.Lines
		s.send(void)
		journal = append(journal, newSales("b", 30, oneDay+8*time.Hour)...)
		s.send(journal...)
		s.advanceTo(oneDay + 10*time.Hour)
		s.syncCentral()
		if isRebuild {
			s.rebuild()
		} else {
			s.replaceDisk(nil)
		}
		s.syncCentral()
		s.send(append(journal, void)...)
		s.requireVerified(append(journal, refund))
	}
}

func TestVoidOfAnAdoptedReturnBeforeTheFirstConnectionIsNoSecondRefund(t *testing.T) {
	s := newTestStore(t)
	refund := newReturn("refund", "", 12*time.Hour, 70)
	s.send(refund)
	journal := s.tradeDays(0, 0)
	s.syncCentral()
	s.replaceDisk(nil)
	journal = append(journal, s.tradeDays(1, 2)...)
	void := newVoid("void", "refund", 2*oneDay+13*time.Hour)
	void.Lines = refund.Lines
	s.send(void)
	s.requireExact(append(journal, refund))
	s.requireGaps("gateway_replaced 1..2, rejected_transactions 0..0, rejected_transactions 2..2")
	s.send(append(journal, refund)...)
	s.closeDaysWithTotals(journal)
	s.settle()
	s.syncCentral()
	if cents := s.sumCentral(cell.ViewPartition).RefundCents; cents != 0 {
		t.Errorf("the refunds are %d cents, expected 0", cents)
	}
	s.requireGaps("")
}
