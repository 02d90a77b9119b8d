package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
)

// requireRefundsBySaleDay settles, and compares the central refunds of days 0, 1, ... with expectedCents.
func (s *testStore) requireRefundsBySaleDay(expectedCents ...int64) {
	s.t.Helper()
	s.syncCentral()
	s.settle()
	s.syncCentral()
	var expectedTotal int64
	for offset, expected := range expectedCents {
		expectedTotal += expected
		if cents := s.sumCentralDay(offset)[cell.RefundCents]; cents != expected {
			s.t.Errorf("day %d has %d of %d cents of refunds; gaps are %q", offset, cents, expected, s.formatGaps())
		}
	}
	if paid := s.sumCentral(cell.ViewRefundsPaid).RefundCents; paid != expectedTotal {
		s.t.Errorf("refunds by return date are %d cents, expected %d", paid, expectedTotal)
	}
}

func TestUnreleasedReturnOfADroppedDayRevisesTheDayOfItsSale(t *testing.T) {
	t.Parallel()
	for _, releasedCents := range []int64{0, 30} {
		for _, isCheckpointed := range []bool{true, false} {
			for _, damagedDays := range [][]int{{2}, {0}, {2, 2}} {
				t.Run(fmt.Sprint(releasedCents, isCheckpointed, damagedDays), func(t *testing.T) {
					s := newTestStore(t)
					s.advanceTo(5 * time.Hour)
					sales := newWideSales(0)
					s.send(sales...)
					s.advanceTo(2*oneDay + 5*time.Hour)
					s.send(newWideSales(2 * oneDay)...)
					s.send(newWideSales(2*oneDay + time.Hour)[40:]...) // A sixth hour, since the first is one cell.
					if releasedCents != 0 {
						s.send(newReturn("released", sales[1].ID, 2*oneDay+time.Hour, releasedCents))
						s.settle()
					}
					s.advanceTo(2*oneDay + 7*time.Hour)
					s.send(newReturn("pending", sales[0].ID, 2*oneDay+time.Hour, 7))
					if isCheckpointed {
						s.send(newSales("later", 20, 2*oneDay+7*time.Hour)...)
						s.advanceTo(2*oneDay + 9*time.Hour)
					}
					for _, offset := range damagedDays {
						s.syncCentral()
						s.central = crdt.State{}
						s.damageDayFiles(offset)
					}
					s.syncCentral()
					s.advanceTo(3*oneDay + 8*time.Hour)
					s.closeWithRecordedCounts(0, 2)
					s.requireRefundsBySaleDay(releasedCents+7, 0, 0, 0)
				})
			}
		}
	}
}
