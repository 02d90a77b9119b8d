package sums

import (
	"testing"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/wire"
)

// TestDocumentedExample pins the example in docs/internals/sums.md.
func TestDocumentedExample(t *testing.T) {
	const (
		storeA, storeB, storeC              = 0, 1, 2
		milk, bread            cell.Product = 2, 3
		wednesday, thursday    cell.Day     = 20_824, 20_825 // January 6 and 7, 2027.
	)
	f := newFixture(t, 1, 3)
	f.catalog.Stores[storeC].Closures = []cell.DayRange{{First: wednesday, Last: wednesday}}
	changes := map[cell.Key]cell.Values{}
	addSales := func(day cell.Day, slot cell.Slot, milkCents, breadCents int64) {
		for product, cents := range map[cell.Product]int64{milk: milkCents, bread: breadCents} {
			changes[cell.Key{Day: day, Slot: slot, Product: product}] = cell.Values{cents, 10, 10, 10}
		}
	}
	publishThrough := func(store int, hour int64) {
		f.publish(store, changes, &wire.Summary{ReleasedThrough: int64(thursday)*cell.SecondsPerDay + 3600*hour})
		clear(changes)
	}
	addSales(wednesday-7, 12, 50, 30)
	addSales(thursday-7, 9, 20, 10)
	addSales(thursday-7, 12, 40, 20)
	addSales(wednesday, 12, 55, 35)
	publishThrough(storeA, 9)
	addSales(wednesday-7, 12, 40, 20)
	addSales(thursday-7, 9, 30, 30)
	addSales(wednesday, 12, 45, 25)
	publishThrough(storeB, 9)
	addSales(wednesday-7, 12, 20, 10)
	addSales(thursday-7, 9, 20, 20)
	publishThrough(storeC, 9)
	f.maintain()

	addSales(thursday, 9, 24, 12)
	publishThrough(storeA, 10)
	changes[cell.Key{Day: wednesday, Slot: 12, Product: milk}] = cell.Values{45, 10, 10, 10, 5, 1}
	publishThrough(storeB, 9)
	snapshot, days := f.advance(), cell.DayRange{First: wednesday, Last: thursday}
	p := snapshot.periods[0]
	if corrections := p.days[wednesday-p.first].corrections; p.first.String() != "2026-12-29" || len(corrections) != 1 ||
		p.days[wednesday-p.first].live != nil || p.days[thursday-p.first].live.stores.Count() != 1 {
		t.Fatalf("the period is %+v, expected one from 2026-12-29 with one correction and one store's live row", p)
	}

	comparison, err := snapshot.Compare(days, 7)
	f.requireSuccess(err)
	reader, columns := NewReader(func() error { return nil }), f.schema.Columns.listFirst(AllProducts+1)
	defer reader.Close()
	reader.Snapshot = snapshot
	for kind, expected := range map[Kind][2]int64{Everything: {191, 360}, Missing: {0, 160}, Unpaired: {0, 30}} {
		for side := range expected {
			var output Vector
			output.Reset(block.AllMeasures, columns.Width)
			source := Source{Kind: kind, Comparison: comparison, IsEarlier: side == 1, Days: days, Sign: 1}
			f.requireSuccess(reader.Add(&output, source, f.schema.listAllStores(), columns, NoAxis))
			if netCents := output.Sums[cell.SalesCents][0] - output.Sums[cell.RefundCents][0]; netCents != expected[side] {
				t.Errorf("kind %d, side %d: the net sales are %d, expected %d", kind, side, netCents, expected[side])
			}
		}
	}
}
