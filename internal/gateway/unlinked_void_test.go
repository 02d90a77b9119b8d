package gateway

import (
	"testing"
	"time"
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
