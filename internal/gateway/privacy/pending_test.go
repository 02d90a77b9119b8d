package privacy_test

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/privacy"
)

// Moving the later sales at each cancellation takes hundreds of times as long as adding them.
func TestCancellationsTakeLinearTime(t *testing.T) {
	s := newTestStore(t)
	sale, start := *s.buildTransaction("7 00:05", "d0c0"), time.Now()
	const saleCount = 200_000
	for sale.Sequence = 1; sale.Sequence <= saleCount; sale.Sequence++ {
		s.buffer.AddSale(&sale)
	}
	deadline := time.Now().Add(max(40*time.Since(start), 5*time.Second))
	for sale.Sequence = 1; sale.Sequence <= saleCount; sale.Sequence++ {
		if !s.buffer.CancelSale(&sale) || time.Now().After(deadline) {
			t.Fatalf("cancellation %d of %d failed, or passed the deadline", sale.Sequence, saleCount)
		}
	}
	if count, withheld := s.buffer.GetPendingCount(), s.buffer.GetWithheld(); count != 0 || !withheld.IsEmpty() {
		t.Errorf("%d transactions with %v are pending, expected none", count, withheld)
	}
}

func TestClosedDaysKeepABoundedNumberOfAnonymousLines(t *testing.T) {
	s := newTestStore(t)
	s.isAnonymous = true
	const salesPerDay = 40_000 // With 9 lines each, only one day is within the bound.
	sale := *s.buildTransaction("7 09:00", allCategories...)
	var sizes []int
	for index := range 3 {
		s.now = s.parseTime("7 10:00").AddDate(0, 0, index)
		for range salesPerDay {
			sale.Sequence, sale.ReceivedAt = sale.Sequence+1, s.now
			s.buffer.AddSale(&sale)
		}
		s.now, sale.Day = s.now.Add(22*time.Hour), sale.Day+1
		s.runBuffer(privacy.RunOptions{Now: s.now})
		sizes = append(sizes, len(s.buffer.AppendSnapshot(nil)))
	}
	if sizes[2] > 2*sizes[0] {
		t.Errorf("the snapshots have %d bytes, expected the third under twice the first", sizes)
	}
	expected := basket.Amount{Cents: 3 * salesPerDay * 900, Units: 3 * salesPerDay * 9}
	withheld := s.buffer.GetWithheld()
	if basket.GetSales(withheld) != expected || withheld[cell.Footfall] != 3*salesPerDay {
		t.Errorf("the withheld totals are %v, expected %v in %d baskets", withheld, expected, 3*salesPerDay)
	}
}
