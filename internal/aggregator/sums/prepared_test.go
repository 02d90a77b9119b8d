package sums

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/wire"
)

// newPreparedFixture returns a shard whose stores have all released 3 hours of today.
func newPreparedFixture(t *testing.T, storeCount int) *fixture {
	f := newFixture(t, 1, storeCount)
	f.releaseHistory()
	for store := range f.cells {
		f.releaseHour(store, 3)
	}
	f.maintain()
	return f
}

// releaseHour publishes a usual release: a cell of the hour before endHour, and late returns.
func (f *fixture) releaseHour(store int, endHour int64) {
	key := cell.Key{Day: today, Slot: cell.Slot(endHour - 1), Product: 2}
	changes := map[cell.Key]cell.Values{key: {1 + f.Int64N(999), 1, 10, 10}}
	for _, old := range sortCells(f.cells[store]) {
		if f.IntN(10) == 0 && old.Day < today && !old.View.IsWeekly() {
			old.Values[cell.RefundCents] += 9
			changes[old.Key] = old.Values
		}
	}
	summary := proto.CloneOf(f.summaries[store])
	summary.ReleasedThrough = int64(today)*cell.SecondsPerDay + 3600*endHour
	f.publish(store, changes, summary)
}

// listPairs returns all that c holds for each of days.
func listPairs(c *Comparison, days cell.DayRange) (values []any) {
	for day := days.First; day <= days.Last; day++ {
		for bitmap := range bitmapsPerDay {
			values = append(values, c.getStores(day, bitmap))
		}
		values = append(values, c.getUnfinished(day), c.getHolder(day).hours[0][day-c.getHolder(day).first])
	}
	return values
}

// checkPrepared checks the end of the preparation, and that it changes no comparison and no sum.
func (f *fixture) checkPrepared(s *Snapshot, expectedEnd cell.Day) {
	f.Helper()
	if s.preparedEnd != expectedEnd {
		f.Fatalf("preparedEnd is %d, expected %d; today is %d", s.preparedEnd, expectedEnd, today)
	}
	unprepared := *s
	unprepared.prepared, unprepared.preparedEnd = nil, 0
	for _, offset := range s.prepared.offsets {
		days := cell.DayRange{First: today - cell.Day(f.IntN(40)), Last: today + 1}
		actual, actualError := s.Compare(days, offset)
		expected, expectedError := unprepared.Compare(days, offset)
		f.requireSuccess(errors.Join(actualError, expectedError))
		if !reflect.DeepEqual(listPairs(actual, days), listPairs(expected, days)) {
			f.Fatalf("the comparison of %v with the offset %d differs from an unprepared one", days, offset)
		}
	}
}

func TestStormKeepsTheRunningTotalsBeforeToday(t *testing.T) {
	f := newPreparedFixture(t, 70)
	f.checkPrepared(f.advance(), endOfDays)
	f.checkReads(200)
	for store := range f.cells {
		f.releaseHour(store, 4)
		if store%23 == 0 {
			f.checkPrepared(f.advance(), today)
			f.checkReads(200)
		}
	}
	if presets := f.advance().prepared.presets; f.advance().IsPrepared(presets) {
		t.Error("IsPrepared is true after a storm")
	}
}

func TestPreparationEndsAtTheFirstChangeThatIsNoCorrection(t *testing.T) {
	const day = today - 20
	gap := &wire.Gap{First: int32(day), Last: int32(day), Reason: wire.Gap_DAMAGED_LOG}
	for name, test := range map[string]struct {
		change      func(f *fixture)
		expectedEnd cell.Day
	}{
		"checkpoint": {func(f *fixture) { f.requireSuccess(f.db.Checkpoint()) }, endOfDays},
		"late cell": {func(f *fixture) {
			f.publish(1, map[cell.Key]cell.Values{{Day: day, Slot: 9}: {5, 1, 10, 10}}, proto.CloneOf(f.summaries[1]))
		}, day},
		"gap": {func(f *fixture) {
			summary := proto.CloneOf(f.summaries[1])
			summary.Gaps = append(summary.Gaps, gap)
			f.publish(1, nil, summary)
		}, day},
		"new base":    {func(f *fixture) { f.requireSuccess(f.shard.replaceBase(getPeriodStart(day))) }, getPeriodStart(day)},
		"same stores": {func(f *fixture) { f.addStores(0) }, endOfDays},
		"closure": {func(f *fixture) {
			f.addStores(0)
			for store := range f.catalog.Stores {
				f.catalog.Stores[store].Closures = []cell.DayRange{{First: day, Last: day}}
			}
		}, day},
		"new store": {func(f *fixture) { f.addStores(1) }, 0},
		"moved product": {func(f *fixture) {
			f.catalog = new(*f.catalog)
			f.catalog.Products = slices.Clone(f.catalog.Products)
			f.catalog.Products[5].Department = 0
			f.addStores(0)
		}, endOfDays},
	} {
		t.Run(name, func(t *testing.T) {
			f := newPreparedFixture(t, 10)
			test.change(f)
			snapshot := f.advance()
			f.checkPrepared(snapshot, test.expectedEnd)
			f.checkReads(100)
			if isPrepared := snapshot.IsPrepared(snapshot.prepared.presets); isPrepared != (test.expectedEnd == endOfDays) {
				t.Errorf("IsPrepared is %t", isPrepared)
			}
		})
	}
	f := newPreparedFixture(t, 10)
	f.checkPrepared(f.advance().CopyWithGap(1, gap), day)
}

func TestRetentionEndsAPreparedComparisonByHour(t *testing.T) {
	f := newPreparedFixture(t, 10)
	presets := Presets{35: {{First: today - 2, Last: today}}}
	f.requireSuccess(f.shard.Prepare(presets))
	f.catalog = new(*f.catalog)
	f.catalog.HourlyRetentionDays = 32
	f.db.SetCatalog(f.catalog)
	f.requireSuccess(errors.Join(f.db.Checkpoint(), f.db.Checkpoint()))
	f.checkPrepared(f.advance(), today)
	f.requireSuccess(f.shard.Prepare(presets))
	f.checkPrepared(f.advance(), endOfDays)
}

// countPagesRead returns the number of pages that a read of all stores queues, from firstDay through lastDay.
func (f *fixture) countPagesRead(lastDay cell.Day, kind Kind, axis Axis) int {
	s, days := f.advance(), cell.DayRange{First: firstDay, Last: lastDay}
	comparison, err := s.Compare(days, 7)
	f.requireSuccess(err)
	list := s.Schema.Columns.listFirst(AllProducts + 1)
	var output Vector
	output.Reset(block.AllMeasures, map[Axis]int{NoAxis: 1, ByDay: days.CountDays(), ByStore: len(f.cells)}[axis])
	source := Source{kind, comparison, true, days, 1}
	return f.addSource(&output, s, source, s.Schema.listAllStores(), list, axis)
}

func TestLongRangeReadsFewPagesOfRunningTotals(t *testing.T) {
	f := newPreparedFixture(t, 10)
	for _, axis := range []Axis{NoAxis, ByStore} {
		for kind := Everything; kind <= Unpaired; kind++ {
			if pageCount := f.countPagesRead(today-1, kind, axis); pageCount != 1 {
				t.Errorf("axis %d, kind %d: read %d pages, expected 1", axis, kind, pageCount)
			}
		}
	}
}

// The running totals by store end yesterday, so today adds the page of one day to theirs.
func TestRangeThatEndsTodayReadsFewPages(t *testing.T) {
	const tradingHourCount = 6 // Of a day of the fixture's history.
	for _, storeCount := range []int{10, 70} {
		f := newPreparedFixture(t, storeCount)
		for kind := Everything; kind <= Unpaired; kind++ {
			maxPageCount := 2
			if kind != Everything {
				maxPageCount += tradingHourCount // It may read each hour that has cells.
			}
			maxPageCount *= countPages(storeCount)
			if pageCount := f.countPagesRead(today, kind, ByStore); pageCount < 1 || pageCount > maxPageCount {
				t.Errorf("%d stores, kind %d: read %d pages, expected 1 to %d", storeCount, kind, pageCount, maxPageCount)
			}
		}
	}
}

func TestPreparedPairCountsEqualThoseOfTheBitmaps(t *testing.T) {
	f := newPreparedFixture(t, 70)
	f.releaseHour(5, 5)
	s := f.advance()
	unprepared := *s
	unprepared.prepared, unprepared.preparedEnd = nil, 0
	for range 300 {
		days := cell.DayRange{First: firstDay + cell.Day(f.IntN(2)*f.IntN(35)), Last: today - cell.Day(f.IntN(3))}
		cohorts := append([]Bitmap{{f.Uint64()}, f.schema.listAllStores(), f.storeGroup}, f.schema.Classes...)
		stores, axis := cohorts[f.IntN(len(cohorts))], Axis(f.IntN(5))
		countPairs := func(s *Snapshot) (output Vector) {
			comparison, err := s.Compare(days, 7)
			f.requireSuccess(err)
			output.Reset(1<<pairMeasureCount-1, days.CountDays()*SlotCount)
			source := Source{Kind: CountedPairs, Comparison: comparison, Days: days, Sign: 1}
			f.addSource(&output, s, source, stores, s.Schema.Columns.GetCountColumns(), axis)
			return output
		}
		if !reflect.DeepEqual(countPairs(s).Sums, countPairs(&unprepared).Sums) {
			f.Fatalf("the counts of the stores %x on %v under axis %d differ from unprepared ones", stores, days, axis)
		}
	}
}
