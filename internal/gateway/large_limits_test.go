package gateway

import (
	"cmp"
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/refusal"
)

// These tests fill the gateway's state directly, since a till would need minutes and gigabytes to reach each limit.

func TestCellsAreListedUpToTheirLimitAndRefusedPastIt(t *testing.T) {
	t.Parallel()
	s := newTestStore(t)
	const productCount, slotCount = 500, 20
	cells := make([]cell.Cell, 500_000+1)
	for index := range cells {
		cells[index].Key = cell.Key{
			Day:  getTestDay(index / (slotCount * productCount)),
			Slot: cell.Slot(index / productCount % slotCount), Product: cell.Product(index % productCount),
		}
		cells[index].Values[cell.SalesCents] = 1
	}
	slices.SortFunc(cells, func(a, b cell.Cell) int { return cmp.Compare(a.Pack(), b.Pack()) })
	_, err := s.engine.cells.Apply(cells, 2)
	s.requireNoError(err)
	lastDay := cells[len(cells)-1].Day
	if reply, err := s.ReadCells(getTestDay(0), lastDay-1, false); err != nil || len(reply.Cells) != len(cells)-1 {
		t.Errorf("at the limit: %d cells, error %v", len(reply.Cells), err)
	}
	if _, err := s.ReadCells(getTestDay(0), lastDay, false); refusal.GetCode(err) != refusal.TooLarge {
		t.Errorf("past the limit: error %v", err)
	}
}

// requireOneMoreSale requires that the gateway saves one sale, and refuses the next without recording it.
func (s *testStore) requireOneMoreSale() {
	s.t.Helper()
	sales := newSales("last", 2, 0)
	s.send(sales[0])
	recorded := s.engine.state.Recorded
	_, err := s.Ingest(encodeLines(s.t, sales[1:]), false)
	if refusal.GetCode(err) != refusal.Overloaded || s.engine.state.Recorded != recorded {
		s.t.Errorf("past the limit: error %v; recorded %v, expected %v", err, s.engine.state.Recorded, recorded)
	}
}

func TestSaleIsRefusedPastTheLimitOfUnreleasedTransactions(t *testing.T) {
	t.Parallel()
	s := newTestStore(t)
	refund := &basket.Transaction{Day: getTestDay(0), ReceivedAt: testStart, Lines: []basket.Line{{AmountCents: 1}}}
	for range 3_000_000 - 1 {
		s.engine.buffer.AddReturn(refund, nil)
	}
	s.requireOneMoreSale()
}

func TestSaleIsRefusedPastTheLimitOfTheLog(t *testing.T) {
	s := newTestStore(t)
	s.engine.state.Log.Start = s.engine.log.GetEnd() - 32<<30
	s.requireOneMoreSale()
}
