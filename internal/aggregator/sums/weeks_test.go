package sums

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

const weekStart = firstDay + 7

func buildWeeklyKey(view cell.View, product cell.Product) cell.Key {
	return cell.Key{Day: weekStart, Slot: cell.NoSlot, View: view, Product: product}
}

// publishWeek moves cents from the folded product 1 to its member 2. 0 retracts the breakdown.
func (f *fixture) publishWeek(store int, cents int64) {
	count := min(cents, 1) * 10
	f.publish(store, map[cell.Key]cell.Values{
		buildWeeklyKey(cell.ViewWeeklyIn, 2):  {cents, count, count, count},
		buildWeeklyKey(cell.ViewWeeklyOut, 1): {-cents, -count, 0, count},
		buildWeeklyKey(cell.ViewWeeklyOut, 4): {0, 0, -cents, count},
	}, proto.CloneOf(f.summaries[store]))
}

// checkWeek compares AddWeek with movedCents, which is by store, and requires that the other sums are unaffected.
func (f *fixture) checkWeek(movedCents []int64) {
	f.Helper()
	reader, columns := NewReader(func() error { return nil }), f.schema.Columns.listAll()
	defer reader.Close()
	reader.Snapshot = f.advance()
	f.requireSuccess(reader.CheckInvariants())
	selections := []Bitmap{f.schema.listAllStores(), f.schema.Classes[0], {0b1011}, {f.Uint64(), f.Uint64() >> 48}}
	for _, stores := range selections {
		for _, axis := range []Axis{NoAxis, ByStore} {
			var output Vector
			output.Reset(block.AllMeasures, len(movedCents)*columns.Width)
			f.requireSuccess(reader.AddWeek(&output, Source{Days: cell.GetWeek(weekStart), Sign: 1}, stores, columns, axis, 1))
			for store := range stores.IterateStores {
				cents, count := movedCents[store], min(movedCents[store], 1)*10
				lane := map[Axis]int{NoAxis: 1, ByStore: store}[axis]
				for product, values := range map[cell.Product]block.Values{
					1: {cell.SalesCents: -cents, cell.Units: -count, FoldedSales: -cents},
					2: {cell.SalesCents: cents, cell.Units: count, Transactions: count},
					4: {ExcludedSales: -cents},
				} {
					output.addValues(lane*columns.Width+columns.GetIndex(f.schema.Columns.GetProductColumn(product)), &values, -1)
				}
			}
			if !output.IsRangeZero(0, len(movedCents)*columns.Width) {
				f.Errorf("stores %x, axis %d: the weekly sums differ from the cells", stores, axis)
			}
		}
	}
}

func TestWeeklySumsFollowTheirCells(t *testing.T) {
	f, movedCents := newFixture(t, 1, 80), make([]int64, 80)
	f.releaseHistory()
	f.maintain()
	for _, step := range []int{1, 7} {
		for store := 0; store < len(movedCents); store += step {
			movedCents[store] = f.Int64N(4) * f.Int64N(1000)
			f.publishWeek(store, movedCents[store])
		}
		f.checkWeek(movedCents)
		f.maintain()
		f.checkWeek(movedCents)
		f.restart()
		f.checkWeek(movedCents)
	}
}

func TestWeeklyBreakdownCannotBalanceADailyOne(t *testing.T) {
	cells := []cell.Cell{
		{Key: buildWeeklyKey(cell.ViewBreakdownOut, 1), Values: cell.Values{-5, -1, 0, 10}},
		{Key: buildWeeklyKey(cell.ViewWeeklyIn, 2), Values: cell.Values{5, 1, 10, 10}},
	}
	summary := &wire.Summary{Epoch: 1, Version: 1, Digest: cell.SumHashes(cells)}
	err := newFixture(t, 1, 1).db.Stage(&wire.Delta{Summary: summary, Blocks: crdt.EncodeBlocks(cells, 1)})
	if !errors.Is(err, crdt.ErrInvalid) {
		t.Errorf("Stage gives the error %v, expected ErrInvalid", err)
	}
}
