package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

func TestMarkedDayIsUnverifiedUntilItsTotalsAndCountAgree(t *testing.T) {
	s := newTestStore(t)
	s.advanceTo(9 * time.Hour)
	_, err := s.MarkUnverified([]cell.Day{getTestDay(-1)})
	s.requireNoError(err)
	s.send(newSales("a", 20, -oneDay)...)
	s.restart(s.disk.CopyAfterPowerLoss(nil))
	for _, count := range []int64{21, 20} {
		totals := ControlTotals{SalesCents: new(int64(2000)), RefundCents: new(int64(0)), TransactionCount: &count}
		result, err := s.CloseDay(getTestDay(-1), totals, localCaller)
		s.requireNoError(err)
		unverified := s.GetStatus().Unverified
		if result.Differences["transaction_count"] != count-20 || (len(unverified) == 0) != (count == 20) {
			t.Errorf("transaction_count %d gives %+v and the unverified days %v", count, result, unverified)
		}
	}
}
