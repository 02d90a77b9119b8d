package sums

import (
	"slices"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
)

const (
	// boundInterval is the most days between two bounds of runningTotals, so that any range leaves few periods to read.
	boundInterval = 4 * PeriodDays
)

// runningTotals holds the sums of one source from each of some days on, so that those between any two of them take at
// most two reads, whatever their distance. It is immutable.
type runningTotals struct {
	// bounds ascends. The totals end before the last one, which therefore has none.
	bounds []cell.Day
	// stores has the first columns by store, for each other bound in descending order.
	stores totalsArray
}

// totalsArray has pages of the columns before end.
type totalsArray struct {
	pageArray
	end Column
}

// listBounds returns the ends of the presets of offset, and the multiples of boundInterval between them. They stop at
// today, so that a storm changes the totals only by corrections.
func (b *sourceBuilder) listBounds(offset cell.Day) (bounds []cell.Day) {
	firstStored, lastStored := b.Cells.GetDayRange()
	today := b.target.comparisons[0].Days.Last
	for _, days := range b.target.presets.ListRanges(offset) {
		first, end := max(days.First, firstStored), min(days.Last+1, today)
		for day := end; day > first && firstStored <= lastStored; day = (day - 1) &^ (boundInterval - 1) {
			bounds = append(bounds, first, day)
		}
	}
	slices.Sort(bounds)
	return slices.Compact(bounds)
}

func (b *sourceBuilder) buildTotals(source Source) runningTotals {
	t := runningTotals{bounds: b.listBounds(source.Comparison.Offset)}
	if len(t.bounds) == 0 || source.Kind == Undated || source.Kind == PairedUndated {
		return runningTotals{}
	}
	days := cell.DayRange{First: t.bounds[0], Last: t.bounds[len(t.bounds)-1] - 1}
	if old := b.findPreparedSource(&source); old != nil && slices.Equal(old.bounds, t.bounds) &&
		days.Last < b.preparedEnd && !b.hasNewCorrections(&source, days) {
		return old.runningTotals
	}
	list := b.target.countColumns
	if source.Kind != CountedPairs {
		list = b.Schema.Columns.listFirst(firstDepartment)
	}
	b.vector.Reset(block.AllMeasures, len(b.Schema.Stores)*list.Width)
	for index := len(t.bounds) - 2; index >= 0; index-- {
		b.addSource(source, cell.DayRange{First: t.bounds[index], Last: t.bounds[index+1] - 1}, list, ByStore)
		b.encoder.addColumnPages(&b.vector, list, ascendingPositions)
	}
	t.stores = totalsArray{b.encoder.takeTrustedArray(), Column(len(list.columns))}
	return t
}

// canServe reports whether the totals have the columns of a read of dayCount days, and shorten it.
func (t *runningTotals) canServe(axis Axis, dayCount int, columns *ColumnList) bool {
	return len(t.bounds) > 0 && (axis == ByStore || axis == NoAxis && dayCount > 1) && columns.IsBefore(t.stores.end)
}

// CountStoredDays estimates how many of days a read with offsets takes from bases, and not from running totals.
func (s *Snapshot) CountStoredDays(axis Axis, days cell.DayRange, offsets []cell.Day, columns *ColumnList) int {
	lacksTotals := func(offset cell.Day) bool { return s.findPreparedOffset(offset) < 0 }
	if s.preparedEnd <= days.First || slices.ContainsFunc(offsets, lacksTotals) ||
		!s.prepared.sources[0].canServe(axis, days.CountDays(), columns) {
		return days.CountDays()
	}
	return min(days.CountDays(), max(int(days.Last-s.preparedEnd), 1))
}

// addRunningTotals adds the longest part of days that has valid running totals, and returns it. If there is none, it
// returns the empty range after days.
func (r *Reader) addRunningTotals(source *Source, days cell.DayRange) cell.DayRange {
	none := cell.DayRange{First: days.Last + 1, Last: days.Last}
	if r.source == nil || len(r.periods) == 0 {
		return none
	}
	t := &r.source.runningTotals
	if !t.canServe(r.axis, days.CountDays(), r.columns) {
		return none
	}
	r.period = r.periods[0] // Rebuilding it after damage invalidates all totals.
	days.First, days.Last = max(days.First, t.bounds[0]), min(days.Last, r.preparedEnd-1, t.bounds[len(t.bounds)-1]-1)
	first, _ := slices.BinarySearch(t.bounds, days.First)
	last, _ := slices.BinarySearch(t.bounds, days.Last+2)
	last--
	if first >= last {
		return none
	}
	totals := []signedPage{{len(t.bounds) - 2 - first, source.Sign}, {len(t.bounds) - 2 - last, -source.Sign}}
	r.queueStoreTotals(&t.stores, totals[:min(2, len(t.bounds)-last)])
	days = cell.DayRange{First: t.bounds[first], Last: t.bounds[last] - 1}
	if r.output.set&refundMeasures != 0 {
		r.addNewCorrections(source, days)
	}
	return days
}

// queueStoreTotals adds totals, whose indexes count bounds and not pages.
func (r *Reader) queueStoreTotals(array *totalsArray, totals []signedPage) {
	for word, stores := range r.stores {
		var firstPages [2]signedPage
		for position, total := range totals {
			firstPages[position] = signedPage{(total.index*len(r.stores) + word) * int(array.end), total.sign}
		}
		lanes := r.newStoreTargets(word, 0, stores, 0)
		r.queueColumns(&array.pageArray, firstPages[:len(totals)], r.getPlan(r.Schema.Columns), &lanes)
	}
}
