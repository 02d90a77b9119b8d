package gateway

import (
	"testing"
	"time"
)

func TestRemoteRepeatPastTheLimitReportsANewMismatch(t *testing.T) {
	s, totals := newStoreWithLateBasket(t, oneDay+7*time.Hour+10*time.Minute), ControlTotals{SalesCents: new(int64(3100))}
	for repeat := range 2 * maxRemoteTotalsCount {
		if s.closeRemotely(0, totals).HasMismatch {
			t.Fatalf("repeat %d has a mismatch before the late sales", repeat)
		}
	}
	s.send(newSales("later", 3, 10*time.Hour)...)
	if reply := s.closeRemotely(0, totals); !reply.HasMismatch || len(reply.DifferingFields) == 0 {
		t.Errorf("the reply is %+v, expected a mismatch", reply)
	}
	s.requireGaps("control_total_mismatch 0..0")
}
