package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
)

func TestTakeoverAfterTradingPostsNoBusyHourLate(t *testing.T) {
	s := newSyncedLaneStore(t)
	// Two hours under the threshold give the day cell sales, so that no later hour can be routed around the balance.
	s.a.lines = slices.Concat(s.a.lines, newSales("thin", 6, oneDay+11*time.Hour),
		newSales("thinner", 12, oneDay+12*time.Hour)[6:], newSales("open", 20, oneDay+13*time.Hour))
	s.reportUntil(oneDay+13*time.Hour+30*time.Minute, s.a, s.b)
	s.a.lines = append(s.a.lines, newSales("last", 20, oneDay+15*time.Hour)...)
	s.reportUntil(oneDay+17*time.Hour, s.a)
	s.syncAsNewProcess()
	// The lost gateway never had this hour of 30 buyers, nor the void of a sale in its reserve.
	s.b.lines = slices.Concat(s.b.lines, newSales("busy", 30, oneDay+14*time.Hour))
	s.b.lines = append(s.b.lines, newVoid("void", "last-0", oneDay+15*time.Hour))
	s.recoverAt(oneDay + 20*time.Hour)
	s.closeAfterLoss()
	s.reportUntil(2*oneDay+9*time.Hour, s.a, s.b)
	s.syncAsNewProcess()
	if cents := s.sumCentralDay(1)[cell.SalesCents]; cents != 12100 {
		t.Errorf("day 1 has released %d cents, expected 12100; the postings are %v", cents, s.central.Summary.PostedLate)
	}
}

// The day cell has the 12 buyers of two hours without a cell. The correction has 19 baskets, the others anonymous.
func TestCorrectionLeavesAloneOnlyWithEnoughUnreleasedBuyers(t *testing.T) {
	for buyerCount, expectedCents := range map[int]int64{9: 7200, 10: 9100} {
		s := newSyncedLaneStore(t)
		s.a.lines = slices.Concat(s.a.lines, newSales("thin", 6, oneDay+11*time.Hour),
			newSales("thinner", 12, oneDay+12*time.Hour)[6:], newSales("open", 20, oneDay+13*time.Hour))
		s.reportUntil(oneDay+17*time.Hour, s.a)
		s.settle()
		s.syncAsNewProcess()
		late := newSales("late", 119, oneDay+14*time.Hour)[100:]
		for index := range late[buyerCount:] {
			late[buyerCount+index].Shopper = ""
		}
		s.b.lines = append(s.b.lines, late...)
		s.recoverAt(oneDay + 20*time.Hour)
		s.closeAfterLoss()
		s.reportUntil(2*oneDay+9*time.Hour, s.a, s.b)
		s.syncAsNewProcess()
		if cents := s.sumCentralDay(1)[cell.SalesCents]; cents != expectedCents {
			t.Errorf("buyerCount=%d: day 1 has released %d cents, expected %d", buyerCount, cents, expectedCents)
		}
	}
}

func TestRemainingBuyersAreALowerBound(t *testing.T) {
	basketCents := map[basket.Shopper][]int64{1: {5}, 2: {5, 5}, 3: {5, 5, 5}, 4: {5, -5}, 5: {5, -5, 5}}
	for removedCount, expected := range []int{4, 3, 2, 2, 1, 1, 1, 0} {
		if actual := countRemainingBuyers(basketCents, int64(removedCount)); actual != expected {
			t.Errorf("countRemainingBuyers(removedCount=%d) = %d, expected %d", removedCount, actual, expected)
		}
	}
}
