package gateway

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/refusal"
	"github.com/storesum/storesum/internal/tools/simulate"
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

func TestRupiahStoreRecordsForTenYears(t *testing.T) {
	const dailyCents = 16_700 * 200_000 * 100
	s := newTestStore(t)
	sales := newSales("day", 3650, time.Hour)
	for index := range sales {
		sales[index].Lines[0].AmountCents = dailyCents
	}
	s.send(sales...)
	s.requireExact(sales)
}

func TestOverflowRejectionDoesNotDependOnWithheldSales(t *testing.T) {
	probe := func(withheldCents int64) string {
		s := newTestStore(t)
		s.send(newSale("withheld", 0, withheldCents))
		var replies []Rejection
		for index, lastCents := range []int64{pos.MaxItemMagnitude, pos.MaxItemMagnitude - 200} {
			huge := newSale(fmt.Sprint("probe", index), 0, pos.MaxItemMagnitude)
			huge.Lines = append(huge.Lines, simulate.Line{Category: getCategory(0), AmountCents: lastCents})
			report, err := s.Ingest(encodeLines(t, []simulate.Transaction{huge}), false)
			s.requireNoError(err)
			replies = append(replies, report.Rejected...)
		}
		return fmt.Sprint(replies)
	}
	if small, large := probe(731), probe(26549); small != large || small == "[]" {
		t.Errorf("one withheld basket changed the replies from %s to %s", small, large)
	}
}

func TestVoidCoversThePartsAfterAMissingOne(t *testing.T) {
	for _, order := range listPermutations([]simulate.Transaction{
		newSale("x", 0, 700), newSale("x/3", 0, 30), newReturn("x/12", "", 0, 5), newVoid("v", "x", time.Minute),
	}) {
		s := newTestStore(t)
		s.tradeOnDay(0)
		s.send(newSale("x/345", time.Second, 1), newSale("x/04", 0, 1), newSale("x/y", 0, 1)) // These are no parts.
		for _, transaction := range order {
			s.sendForCodes(false, transaction)
			s.restart(s.disk.CopyAfterPowerLoss(nil))
		}
		s.requireRecordedNet(2003)
	}
}
