package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

func TestCancellationDoesNotStandForAckedRefundsThatNoOutboxHas(t *testing.T) {
	checkReturnsBesideACancellation(t, 5000, 1, 0)
	checkReturnsBesideACancellation(t, 1200, 1, 0)
}

func TestEqualCancellationDoesNotStandForAckedRefunds(t *testing.T) {
	checkReturnsBesideACancellation(t, 1200, 12, 0)
}

func TestEqualCancellationBesideNewSalesDoesNotStandForAckedRefunds(t *testing.T) {
	checkReturnsBesideACancellation(t, 1200, 12, 20)
}

// An earlier release marked no import, so the returns are sent through a lane, which then forgets them. The takeover
// precedes the close of their day.
func checkReturnsBesideACancellation(t *testing.T, cents, units, newSaleCount int64) {
	t.Helper()
	s := newSyncedLaneStore(t)
	const saleTime = oneDay + 11*time.Hour
	cancelled := newSale("cancelled", saleTime, cents)
	cancelled.Lines[0].Units = units
	s.b.lines = append(s.b.lines, cancelled, newVoid("void", "cancelled", saleTime))
	retained, returns := slices.Clone(s.a.lines), newDeskReturns("a33h0m0s", saleTime)
	s.a.lines = append(s.a.lines, returns...)
	s.tradeInBothLanes(saleTime)
	s.settle()
	s.syncAsNewProcess()
	if cents := s.sumCentral(cell.ViewPartition).RefundCents; cents != 1200 {
		t.Fatalf("the acked refunds are %d cents, expected 1200", cents)
	}
	s.a.lines = slices.Concat(retained, s.a.lines[len(retained)+len(returns):])
	s.b.lines = append(s.b.lines, newSales("new", int(newSaleCount), saleTime)...)

	s.recoverAt(oneDay + 14*time.Hour)
	s.tradeInBothLanes(2*oneDay + 9*time.Hour)
	s.settle()
	s.syncAsNewProcess()
	expectedNetCents := 4*2*2000 - 1200 + 100*newSaleCount
	totals := s.sumCentral(cell.ViewPartition)
	if netCents := totals.SalesCents - totals.RefundCents; netCents != expectedNetCents && !s.isFlagged(1) {
		t.Errorf("the net sales are %d cents and isFlagged(1)=false, expected %d or a flag", netCents, expectedNetCents)
	}
}
