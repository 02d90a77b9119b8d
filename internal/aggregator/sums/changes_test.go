package sums

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/calendar"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
)

var testScope = Scope{WeekStart: today - 6, Offsets: []OffsetDays{
	{0, cell.DayRange{First: firstDay - 40, Last: today + 1}, today - 1},
	{7, cell.DayRange{First: firstDay + 1, Last: today + 1}, today - 1},
	{35, cell.DayRange{First: today - 3, Last: today + 1}, today},
}}

// subtractDay subtracts sign times the sums of one source, class and day in s from output.
func (f *fixture) subtractDay(output *Vector, s State, key *Change, columns *ColumnList, axis Axis, sign int64) {
	o, stores := testScope.Offsets[testScope.FindOffset(key.Source.Offset)], s.ListStores()
	for store := range stores.IterateStores {
		if int32(store%2) != key.Class {
			stores.remove(store)
		}
	}
	comparison, err := s.Compare(o.Days, o.Offset)
	f.requireSuccess(err)
	week := cell.GetWeek(key.Day)
	source := Source{key.Source.Kind, comparison, key.Source.IsEarlier, cell.DayRange{First: key.Day, Last: key.Day}, 0}
	source.Sign = -sign
	if !key.Source.IsWeekly {
		f.addSource(output, s.Snapshot, source, stores, columns, axis)
	} else if testScope.GetWeekStart(key.Day) == key.Day && o.Days.Contains(week.Last) {
		source.Days = week
		r := NewReader(f.Context().Err)
		defer r.Close()
		r.Snapshot = s.Snapshot
		f.requireSuccess(r.AddWeeks(output, source, stores, columns, NoAxis, 0))
	}
}

// checkChanges compares the changes of every source and day with the difference of two reads, for one of two classes.
func (f *fixture) checkChanges(older, newer State) *Changes {
	f.Helper()
	classes := make([]int32, len(newer.Schema.Stores))
	for store := range classes {
		classes[store] = int32(store % 2)
	}
	changes, err := FindChanges(older, newer, &testScope, classes)
	f.requireSuccess(err)
	for offsetIndex, o := range testScope.Offsets {
		for _, id := range ListSources(o.Offset) {
			rows := slices.DeleteFunc(slices.Clone(changes.Rows), func(c Change) bool { return c.Source != id })
			for day := o.Days.First; day <= o.Days.Last; day++ {
				key := Change{Source: id, Class: f.Int32N(2), Day: day}
				f.checkChangedDay(older, newer, rows, &key, NoAxis)
				if testScope.IsHourly(offsetIndex, day) && !id.IsWeekly && !newer.hasExpiredStores(day-id.getShift()) {
					f.checkChangedDay(older, newer, rows, &key, BySlot)
				}
			}
		}
	}
	return changes
}

func (f *fixture) checkChangedDay(older, newer State, rows []Change, key *Change, axis Axis) {
	f.Helper()
	all := newer.Schema.Columns
	columns, measures, laneCount := all.ListPackedColumns(key.Source, true), block.AllMeasures&^(1<<OwnCells), 1
	if axis == BySlot {
		measures, laneCount = block.AllMeasures&^(1<<ExcludedSales), SlotCount
	}
	if key.Source.Kind == CountedPairs {
		measures = 1<<pairMeasureCount - 1
	}
	var difference Vector
	difference.Reset(measures, laneCount*columns.Width)
	for _, c := range rows {
		if c.Day != key.Day || c.Class != key.Class {
			continue
		}
		if axis == NoAxis && !c.IsOnlyHourly {
			c.Row.AddTo(&difference, 0, columns, c.Sign)
		} else if axis == BySlot && c.Slot < SlotCount {
			c.Row.AddTo(&difference, c.Slot*columns.Width, columns, c.Sign)
		}
	}
	f.subtractDay(&difference, newer, key, columns, axis, 1)
	f.subtractDay(&difference, older, key, columns, axis, -1)
	_, oldDepartments := older.Schema.Columns.ComputeDigests(len(older.Schema.Columns.Products))
	_, departments := all.ComputeDigests(len(older.Schema.Columns.Products))
	for index := range laneCount * columns.Width {
		isMoved := departments != oldDepartments && all.isDepartment(Column(index%columns.Width))
		if !difference.IsZero(index) && !isMoved {
			f.Fatalf("the changes of %+v under axis %d are wrong in lane %d of column %d",
				*key, axis, index/columns.Width, index%columns.Width)
		}
	}
}

// The new stores and products cross the end of a word and of a page.
func TestChangesEqualTheDifferenceOfReads(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, seed, 62)
			f.releaseHistory()
			f.maintain()
			older := State{Snapshot: f.advance()}
			for round := range 8 {
				if round%2 == 1 {
					f.catalog = new(*f.catalog)
					category := chain.Product{Named: chain.Named{ID: "category"}, Department: round % 2}
					f.catalog.Products = slices.Concat(f.catalog.Products, slices.Repeat([]chain.Product{category}, 16))
					f.addStores(round % 4)
				}
				for _, store := range append(f.Perm(len(f.cells))[:4], len(f.cells)-1) {
					f.release(store, today, today-7, today-cell.Day(f.IntN(30)))
					f.releaseHour(f.IntN(60), 4+f.Int64N(3))
					week := testScope.GetWeekStart(today - cell.Day(f.IntN(30)))
					f.publishWeek(store, week, f.Int64N(99))
					f.advance()
				}
				newer := State{Snapshot: f.advance()}
				switch f.IntN(4) {
				case 0:
					newer.Excluded = Bitmap{f.Uint64() & f.Uint64() & f.Uint64()}
				case 1:
					gap := &wire.Gap{First: int32(today - 9), Last: int32(today), Reason: wire.Gap_SECOND_GATEWAY}
					newer.Snapshot = newer.CopyWithGap(f.IntN(60), gap)
				}
				f.checkChanges(older, newer)
				older = newer
			}
		})
	}
}

func TestChangesWithoutALogReplaceTheChangedStores(t *testing.T) {
	f := newPreparedFixture(t, 70)
	older := State{Snapshot: f.advance()}
	f.release(3, today, today-20)
	f.restart()
	if changes := f.checkChanges(older, State{Snapshot: f.advance()}); !slices.Equal(changes.Stores, Bitmap{1 << 3}) {
		t.Errorf("the changed stores are %x, expected only store 3", changes.Stores)
	}
}

// longDayCalendar gives one day a repeated hour.
type longDayCalendar struct {
	utcCalendar
	day cell.Day
}

func (c longDayCalendar) ListDaySlots(days cell.DayRange) []block.SlotSet {
	slots := c.utcCalendar.ListDaySlots(days)
	if days.Contains(c.day) {
		slots[c.day-days.First] |= 1 << 25
	}
	return slots
}

func TestChangesCountTheChangedHoursOfAStore(t *testing.T) {
	f := newPreparedFixture(t, 30)
	for index, store := range f.Perm(len(f.cells))[:4] {
		older := State{Snapshot: f.advance()}
		f.schema = new(*f.schema)
		f.schema.Calendars = slices.Clone(f.schema.Calendars)
		f.schema.Calendars[store] = longDayCalendar{day: today - cell.Day(index)}
		f.checkChanges(older, State{Snapshot: f.advance()})
		f.checkChanges(State{Snapshot: f.advance().CopyWithStores(older.Schema)}, State{Snapshot: f.advance()})
	}
}

func TestChangesFollowRetention(t *testing.T) {
	f := newPreparedFixture(t, 70)
	older := State{Snapshot: f.advance()}
	f.catalog = new(*f.catalog)
	f.catalog.HourlyRetentionDays = 32
	f.db.SetCatalog(f.catalog)
	f.requireSuccess(errors.Join(f.db.Checkpoint(), f.db.Checkpoint()))
	if changes := f.checkChanges(older, State{Snapshot: f.advance()}); len(changes.Rows) == 0 {
		t.Error("the expiry has changed no pair")
	}
}

func TestOnlyRecentChangesOfClosedStoresAffectTheChainTime(t *testing.T) {
	f := newFixture(t, 1, 10)
	f.catalog.Stores[2].Closed, f.catalog.Stores[2].Calendar = new(today-3), calendar.Calendar{{TimeZone: "UTC"}}
	f.releaseHistory()
	older := State{Snapshot: f.advance()}
	f.checkChanges(older, State{Snapshot: older.CopyAtTime(int64(today)*cell.SecondsPerDay + 2*cell.SecondsPerHour)})
	scope := testScope
	scope.FirstRecentDay = today - 2
	for _, test := range []struct {
		store      int
		day        cell.Day
		isAffected bool
	}{{1, today - 7, false}, {2, today - 15, false}, {2, today - 7, true}, {2, today, true}} {
		cells := map[cell.Key]cell.Values{{Day: test.day, Slot: 9, Product: 3}: {500, 1, 10, 10}}
		f.publish(test.store, cells, proto.CloneOf(f.summaries[test.store]))
		newer := State{Snapshot: f.advance()}
		changes, err := FindChanges(older, newer, &scope, make([]int32, len(f.cells)))
		f.requireSuccess(err)
		if changes.AffectsChainTime != test.isAffected {
			t.Errorf("%+v: AffectsChainTime is %t", test, changes.AffectsChainTime)
		}
		older = newer
	}
}
