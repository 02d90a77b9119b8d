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

func buildWeeklyKey(day cell.Day, view cell.View, product cell.Product) cell.Key {
	return cell.Key{Day: day, Slot: cell.NoSlot, View: view, Product: product}
}

// publishWeek moves cents from the folded product 1 to its member 2, in the week from day. 0 retracts the breakdown.
func (f *fixture) publishWeek(store int, day cell.Day, cents int64) {
	count := min(cents, 1) * 10
	f.publish(store, map[cell.Key]cell.Values{
		buildWeeklyKey(day, cell.ViewWeeklyIn, 2):  {cents, count, count, count},
		buildWeeklyKey(day, cell.ViewWeeklyOut, 1): {-cents, -count, 0, count},
		buildWeeklyKey(day, cell.ViewWeeklyOut, 4): {0, 0, -cents, count},
	}, proto.CloneOf(f.summaries[store]))
}

// checkWeek compares AddWeeks with movedCents, which is by store, and requires that the other sums are unaffected.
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
			source := Source{Days: cell.GetWeek(weekStart), Sign: 1}
			f.requireSuccess(reader.AddWeeks(&output, source, stores, columns, axis, 1))
			for store := range stores.IterateStores {
				cents, count := movedCents[store], min(movedCents[store], 1)*10
				lane := map[Axis]int{NoAxis: 1, ByStore: store}[axis]
				for product, values := range map[cell.Product]block.Values{
					1: {cell.SalesCents: -cents, cell.Units: -count, FoldedSales: -cents},
					2: {cell.SalesCents: cents, cell.Units: count, Transactions: count},
					4: {ExcludedSales: -cents},
				} {
					output.AddValues(lane*columns.Width+columns.GetIndex(f.schema.Columns.GetProductColumn(product)), &values, -1)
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
			f.publishWeek(store, weekStart, movedCents[store])
		}
		f.checkWeek(movedCents)
		f.maintain()
		f.checkWeek(movedCents)
		f.restart()
		f.checkWeek(movedCents)
	}
}

// checkWeekTotals compares random reads of weeks with those of an unprepared snapshot. It returns the number of those
// that weekTotals serve.
func (f *fixture) checkWeekTotals() (servedCount int) {
	f.Helper()
	prepared, columns := f.advance(), f.schema.Columns.listAll()
	unprepared := *prepared
	unprepared.prepared, unprepared.preparedEnd = nil, 0
	reader := NewReader(func() error { return nil })
	defer reader.Close()
	for range 300 {
		first := firstDay + cell.DaysPerWeek*cell.Day(f.IntN(3))
		days := cell.DayRange{First: first, Last: first + cell.DaysPerWeek*cell.Day(1+f.IntN(5)) - 1}
		source := Source{Kind: Kind(f.IntN(int(Unpaired) + 1)), IsEarlier: f.IntN(2) == 0, Days: days, Sign: 1}
		stores := []Bitmap{f.schema.listAllStores(), {f.Uint64() | f.Uint64(), 0xfff}, {f.Uint64()}}[f.IntN(3)]
		var output Vector
		output.Reset(block.AllMeasures, 2*columns.Width)
		for _, reader.Snapshot = range []*Snapshot{&unprepared, prepared} {
			var err error
			source.Comparison, err = reader.Compare(days, cell.DaysPerWeek)
			f.requireSuccess(err)
			f.requireSuccess(reader.AddWeeks(&output, source, stores, columns, NoAxis, 1))
			source.Sign = -1
		}
		if !output.IsRangeZero(0, 2*columns.Width) {
			f.Fatalf("kind %d, IsEarlier %t, days %v, stores %x: the sums differ from those of an unprepared snapshot",
				source.Kind, source.IsEarlier, days, stores)
		}
		if first, last := prepared.findWeekBounds(prepared.findWeekTotals(&source), days, stores, NoAxis); first < last {
			servedCount++
		}
	}
	return servedCount
}

func TestWeekTotalsEqualSingleWeeks(t *testing.T) {
	f := newPreparedFixture(t, 80)
	for _, step := range []int{1, 9} {
		for store := 0; store < len(f.cells); store += step {
			for day := firstDay; day+cell.DaysPerWeek <= today; day += cell.DaysPerWeek {
				f.publishWeek(store, day, f.Int64N(4)*f.Int64N(1000))
			}
		}
		f.checkWeekTotals()
		f.maintain()
		if f.checkWeekTotals() == 0 {
			t.Error("no read used weekTotals")
		}
		f.releaseHour(step, 4)
		f.checkWeekTotals()
		f.publishWeek(step, firstDay+4*cell.DaysPerWeek, 77)
		f.checkWeekTotals()
		f.requireSuccess(f.shard.Prepare(f.advance().prepared.presets))
		f.checkWeekTotals()
		gap, summary := int32(weekStart)+int32(step), proto.CloneOf(f.summaries[step])
		summary.Gaps = append(summary.Gaps, &wire.Gap{First: gap, Last: gap, Reason: wire.Gap_DAMAGED_LOG})
		f.publish(step, nil, summary)
		f.checkWeekTotals()
		f.maintain()
		f.checkWeekTotals()
	}
}

func TestWeeklyBreakdownCannotBalanceADailyOne(t *testing.T) {
	cells := []cell.Cell{
		{Key: buildWeeklyKey(weekStart, cell.ViewBreakdownOut, 1), Values: cell.Values{-5, -1, 0, 10}},
		{Key: buildWeeklyKey(weekStart, cell.ViewWeeklyIn, 2), Values: cell.Values{5, 1, 10, 10}},
	}
	summary := &wire.Summary{Epoch: 1, Version: 1, Digest: cell.SumHashes(cells)}
	err := newFixture(t, 1, 1).db.Stage(&wire.Delta{Summary: summary, Blocks: crdt.EncodeBlocks(cells, 1)})
	if !errors.Is(err, crdt.ErrInvalid) {
		t.Errorf("Stage gives the error %v, expected ErrInvalid", err)
	}
}
