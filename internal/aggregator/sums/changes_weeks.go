package sums

import (
	"cmp"
	"slices"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
)

// appendWeeks appends the changes of the weekly sources. The log names only the changed weeks, so a store's week is
// subtracted and added as a whole if it has other cells or has changed its kind.
func (f *changeFinder) appendWeeks() {
	logged, wordCount := map[cell.Day]Bitmap{}, len(f.kept)
	for _, entry := range f.log {
		for _, week := range entry.weeks {
			stores := logged[week.day]
			stores.Add(week.store)
			logged[week.day] = stores
		}
	}
	hasWholeStores := !f.older.wholeStores.isEmpty() || !f.newer.wholeStores.isEmpty()
	week := cell.GetWeek(f.scope.GetWeekStart(f.days.First + cell.DaysPerWeek - 1))
	for ; week.Last <= f.days.Last && f.err == nil; week = week.Shift(cell.DaysPerWeek) {
		for _, id := range f.sources {
			first := week.First - id.getShift()
			if !id.IsWeekly || !hasWholeStores && logged[first] == nil && f.changedWeeks[week.First] == nil ||
				!f.older.mayHaveWeek(first) && !f.newer.mayHaveWeek(first) {
				continue
			}
			candidates := Bitmap(growCopy(f.changedWeeks[week.First], wordCount))
			candidates.addAll(logged[first])
			older, newer := f.older.selectWeeks(id.Kind, week, candidates), f.newer.selectWeeks(id.Kind, week, candidates)
			unchanged := make(Bitmap, wordCount).setIntersection(older, newer)
			unchanged.setIntersection(unchanged, f.kept).setDifference(unchanged, logged[first])
			f.appendWeek(f.older.Snapshot, Change{Source: id, Day: week.First, Sign: -1}, older.setDifference(older, unchanged))
			f.appendWeek(f.newer.Snapshot, Change{Source: id, Day: week.First, Sign: 1}, newer.setDifference(newer, unchanged))
		}
	}
}

// selectWeeks returns those of candidates and of s.wholeStores whose week is of kind.
func (s *pairedState) selectWeeks(kind Kind, week cell.DayRange, candidates Bitmap) Bitmap {
	stores := slices.Clone(s.wholeStores)
	stores.addAll(candidates)
	stores.setIntersection(stores, s.stores)
	if kind != Everything {
		s.comparison.keepLeftOutWeeks(stores, week, kind)
	}
	return stores
}

// appendWeek appends change with the weekly breakdowns of stores in snapshot, and empties stores.
func (f *changeFinder) appendWeek(snapshot *Snapshot, change Change, stores Bitmap) {
	list := snapshot.Schema.Columns.listAll()
	source := Source{Days: cell.GetWeek(change.Day - change.Source.getShift()), Sign: 1}
	for !stores.isEmpty() {
		var members Bitmap
		for store := range stores.IterateStores {
			if members == nil || f.classes[store] == change.Class {
				change.Class = f.classes[store]
				members.Add(store)
				f.noteStore(store, change.Day+cell.DaysPerWeek-1)
			}
		}
		f.reader.Snapshot = snapshot
		f.err = cmp.Or(f.err, f.reader.AddWeeks(&f.vector, source, members, list, NoAxis, 0))
		f.appendLane(change, block.BreakdownSlot, list.Width)
		stores.setDifference(stores, members)
	}
}
