package sums

import (
	"slices"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
)

const (
	// boundInterval is the most days between two bounds of runningTotals, so that any range leaves few periods to read.
	boundInterval = 4 * PeriodDays
	// maxCohortColumns is the number of columns up to which every cohort has totals of products. They take about 5 kB
	// of the heap for each cohort and column.
	maxCohortColumns = 2048
)

// runningTotals holds the sums of one source from each of some days on, so that those between any two of them take at
// most two reads, whatever their distance. It is immutable.
type runningTotals struct {
	// bounds ascends. The totals end before the last one, which therefore has none.
	bounds []cell.Day
	// rows has each cohort's row, and stores the first columns by store, for each other bound in descending order.
	rows   []totalsArray
	stores totalsArray
	// series has each cohort's single days, by column.
	series []totalsArray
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
	for _, days := range b.target.presets.listRanges(offset) {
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
	columns := b.Schema.Columns
	listColumns := func(end Column) *ColumnList {
		if source.Kind == countedPairs {
			return b.target.countColumns
		}
		return columns.listFirst(end)
	}
	rowColumns, seriesColumns := listColumns(Column(columns.GetCount())), listColumns(columns.FirstProduct)
	for cohort := range b.target.cohorts {
		t.rows = append(t.rows, b.buildRows(source, t.bounds, cohort, rowColumns, NoAxis))
		t.series = append(t.series, b.buildSeries(source, days, cohort, seriesColumns))
		if columns.GetCount() > maxCohortColumns {
			rowColumns = seriesColumns
		}
	}
	t.stores = b.buildRows(source, t.bounds, 0, listColumns(firstDepartment), ByStore)
	return t
}

// buildRows returns an element of runningTotals.rows or, under ByStore, its stores.
func (b *sourceBuilder) buildRows(
	source Source, bounds []cell.Day, cohort int, list *ColumnList, axis Axis,
) totalsArray {
	b.vector.Reset(block.AllMeasures, [...]int{NoAxis: 1, ByStore: len(b.Schema.Stores)}[axis]*list.Width)
	for index := len(bounds) - 2; index >= 0; index-- {
		b.addSource(source, cell.DayRange{First: bounds[index], Last: bounds[index+1] - 1}, cohort, list, axis)
		if axis == ByStore {
			b.encoder.addColumnPages(&b.vector, list, ascendingPositions)
		} else {
			b.encoder.addPages(&b.vector, list.Width)
		}
	}
	return totalsArray{b.encoder.takeTrustedArray(), Column(len(list.columns))}
}

func (b *sourceBuilder) buildSeries(source Source, days cell.DayRange, cohort int, list *ColumnList) totalsArray {
	for first := days.First; first <= days.Last; first += pageLanes {
		pageDays := cell.DayRange{First: first, Last: min(first+pageLanes-1, days.Last)}
		b.vector.Reset(block.AllMeasures, pageDays.CountDays()*list.Width)
		b.addSource(source, pageDays, cohort, list, ByDay)
		b.encoder.addColumnPages(&b.vector, list, ascendingPositions)
	}
	return totalsArray{b.encoder.takeTrustedArray(), Column(len(list.columns))}
}

// chooseArray returns the array that serves a read of dayCount days, or nil.
func (t *runningTotals) chooseArray(axis Axis, dayCount, cohort int, columns *ColumnList) *totalsArray {
	var array *totalsArray
	switch {
	case len(t.bounds) == 0:
	case axis == NoAxis && cohort != noCohort:
		array = &t.rows[cohort]
	case axis == ByDay && cohort != noCohort:
		array = &t.series[cohort]
	case axis == ByStore || axis == NoAxis && dayCount > 1:
		array = &t.stores
	}
	if array == nil || !columns.isBefore(array.end) {
		return nil
	}
	return array
}

// CountStoredDays estimates how many of days a read with offsets takes from bases, and not from running totals.
func (s *Snapshot) CountStoredDays(
	axis Axis, days cell.DayRange, offsets []cell.Day, stores Bitmap, columns *ColumnList,
) int {
	lacksTotals := func(offset cell.Day) bool { return s.findPreparedOffset(offset) < 0 }
	if s.preparedEnd <= days.First || slices.ContainsFunc(offsets, lacksTotals) {
		return days.CountDays()
	}
	everything, cohort := s.prepared.sources[0], s.prepared.findCohorts(stores).getFirst()
	hasDaySums := axis != ByStore && cohort != noCohort && everything.recentDays.Contains(days.First)
	if !hasDaySums && everything.chooseArray(axis, days.CountDays(), cohort, columns) == nil {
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
	array := t.chooseArray(r.axis, days.CountDays(), r.cohort, r.columns)
	if array == nil {
		return none
	}
	r.period = r.periods[0] // Rebuilding it after damage invalidates all totals.
	days.First, days.Last = max(days.First, t.bounds[0]), min(days.Last, r.preparedEnd-1, t.bounds[len(t.bounds)-1]-1)
	first, _ := slices.BinarySearch(t.bounds, days.First)
	last, _ := slices.BinarySearch(t.bounds, days.Last+2)
	last--
	switch {
	case r.axis == ByDay && days.First <= days.Last:
		r.queueSeries(array, t.bounds[0], days, source)
	case r.axis != ByDay && first < last:
		totals := []signedPage{{len(t.bounds) - 2 - first, source.Sign}, {len(t.bounds) - 2 - last, -source.Sign}}
		totals = totals[:min(2, len(t.bounds)-last)]
		if array == &t.stores {
			r.queueStoreTotals(array, totals)
		} else {
			for _, total := range totals {
				r.queueRow(&array.pageArray, total.index*countPages(int(array.end)), r.getPlan(r.Schema.Columns), 0, total.sign)
			}
		}
		days = cell.DayRange{First: t.bounds[first], Last: t.bounds[last] - 1}
	default:
		return none
	}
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

// queueSeries adds days of a series that starts at the day start.
func (r *Reader) queueSeries(array *totalsArray, start cell.Day, days cell.DayRange, source *Source) {
	width := r.columns.Width
	for page := (days.First - start) / pageLanes; start+page*pageLanes <= days.Last; page++ {
		first := start + page*pageLanes
		added := uint64(1)<<(days.Last+1-first) - uint64(1)<<max(days.First-first, 0)
		lanes := laneTargets{added, 0, int(first-source.Days.First) * width, width, ascendingPositions}
		firstPage := signedPage{int(page) * int(array.end), source.Sign}
		r.queueColumns(&array.pageArray, []signedPage{firstPage}, r.getPlan(r.Schema.Columns), &lanes)
	}
}
