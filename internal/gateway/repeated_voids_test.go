package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/wire"
)

func TestRepeatedVoidOfAnUnknownIDMakesNoGap(t *testing.T) {
	const voidTime = 9*oneDay + 12*time.Hour
	for name, isResolved := range map[string]bool{"resolved": true, "expired": false} {
		s := newLaneStoreWithWindow(t, 4)
		s.tradeDays(0, 9)
		s.reportUntil(voidTime, s.a, s.b)
		void := newVoid("void", "training-receipt", voidTime)
		s.confirmInRelay(s.a, s.a, voidTime, void)
		s.reportUntil(voidTime+time.Hour, s.a, s.b)
		if isResolved {
			s.resolveRejections(void.ID)
		}
		for day := time.Duration(10); day <= 15; day++ {
			s.reportUntil(day*oneDay, s.a, s.b)
			s.syncCentral()
		}
		s.confirmInRelay(s.b, s.a, voidTime, void)
		s.reportUntil(16*oneDay, s.a, s.b)
		if days := s.engine.builder.gaps[wire.Gap_REJECTED_TRANSACTIONS]; len(days) > 0 {
			t.Errorf("%s entry: the gaps are %q, expected no rejected_transactions", name, s.formatGaps())
		}
	}
}
