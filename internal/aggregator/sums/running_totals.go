package sums

import (
	"math/bits"
	"slices"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
)

// boundInterval is the most days between two bounds of runningTotals, so that any range leaves few periods to read.
const boundInterval = 4 * PeriodDays

// runningTotals holds the sums of one source from each of some days on, so that those between any two of them take at
// most two reads, whatever their distance. It is immutable.
type runningTotals struct {
	// bounds ascends. The totals end before the last one, which therefore has none.
	bounds []cell.Day
	// rows has the whole shard's row, and stores the first columns by store, for each other bound in descending order.
	rows, stores pageArray
	// classes has such rows for each of Schema.Classes, with only the columns before the products.
	classes []pageArray
	// series has the whole shard's single days, by column, for the columns before the products.
	series pageArray
}

// listBounds returns the ends of ranges, and the multiples of boundInterval between them.
func listBounds(ranges []cell.DayRange) (bounds []cell.Day) {
	for _, days := range ranges {
		// A release changes only the last day, so the totals before it stay valid in a storm.
		bounds = append(bounds, days.First, days.Last, days.Last+1)
		for day := days.Last &^ (boundInterval - 1); day > days.First; day -= boundInterval {
			bounds = append(bounds, day)
		}
	}
	slices.Sort(bounds)
	return slices.Compact(bounds)
}

// totalsBuilder computes runningTotals with ordinary reads.
type totalsBuilder struct {
	*Reader
	// The lists have the columns of runningTotals.rows, of stores, and of series and classes.
	rowList, storeList, seriesList *ColumnList
	vector                         Vector
	encoder                        pageEncoder
}

// buildRunningTotals returns the totals of each kind that has whole days, for each of sides.
func (r *Reader) buildRunningTotals(presets Presets, sides []Source) (map[sourceKey]*runningTotals, error) {
	columns, totals := r.Schema.Columns, map[sourceKey]*runningTotals{}
	b := totalsBuilder{
		Reader: r, rowList: columns.listAll(), storeList: columns.listFirst(firstDepartment),
		seriesList: columns.listFirst(columns.FirstProduct),
	}
	for _, source := range sides {
		for source.Kind, source.Sign = Everything, 1; source.Kind <= Unpaired; source.Kind++ {
			if key := source.getKey(); totals[key] == nil {
				t, err := b.buildTotals(source, listBounds(presets.listRanges(key.offset)))
				if err != nil {
					return nil, err
				}
				totals[key] = t
			}
		}
	}
	return totals, nil
}

func (b *totalsBuilder) buildTotals(source Source, bounds []cell.Day) (_ *runningTotals, err error) {
	t, all := &runningTotals{bounds: bounds}, b.Schema.listAllStores()
	addDays := func(first, end cell.Day, stores Bitmap, list *ColumnList, axis Axis) {
		source.Days = cell.DayRange{First: first, Last: end - 1}
		if err == nil {
			err = b.Add(&b.vector, source, stores, list, axis)
		}
	}
	buildRows := func(stores Bitmap, list *ColumnList) pageArray {
		b.vector.Reset(block.AllMeasures, list.Width)
		for index := len(bounds) - 2; index >= 0; index-- {
			addDays(bounds[index], bounds[index+1], stores, list, NoAxis)
			b.encoder.addPages(&b.vector, list.Width)
		}
		return b.encoder.takeArray()
	}
	t.rows = buildRows(all, b.rowList)
	for _, class := range b.Schema.Classes {
		t.classes = append(t.classes, buildRows(class, b.seriesList))
	}
	b.vector.Reset(block.AllMeasures, len(b.Schema.Stores)*b.storeList.Width)
	for index := len(bounds) - 2; index >= 0; index-- {
		addDays(bounds[index], bounds[index+1], all, b.storeList, ByStore)
		b.encoder.addColumnPages(&b.vector, b.storeList)
	}
	t.stores = b.encoder.takeArray()
	for first, end := bounds[0], bounds[len(bounds)-1]; first < end; first += pageLanes {
		b.vector.Reset(block.AllMeasures, int(min(pageLanes, end-first))*b.seriesList.Width)
		addDays(first, min(first+pageLanes, end), all, b.seriesList, ByDay)
		b.encoder.addColumnPages(&b.vector, b.seriesList)
	}
	t.series = b.encoder.takeArray()
	return t, err
}

// totalsLayout is one of the layouts of runningTotals.
type totalsLayout int

const (
	noTotals totalsLayout = iota
	totalsByRow
	totalsByClass
	totalsByStore
	totalsByDay
)

// chooseTotals returns the layout that serves a read of dayCount days.
func (s *Snapshot) chooseTotals(axis Axis, dayCount int, stores Bitmap, columns *ColumnList) totalsLayout {
	isWhole := stores.Count()+s.hidden.Count() >= len(s.Schema.Stores)
	switch {
	case axis == NoAxis && isWhole:
		return totalsByRow
	case !columns.isBefore(s.Schema.Columns.FirstProduct):
	case axis == NoAxis && s.Schema.findClasses(stores) != 0:
		return totalsByClass
	case axis == ByDay && isWhole:
		return totalsByDay
	// A base has a short range in as few pages.
	case (axis == ByStore || axis == NoAxis && dayCount > PeriodDays) && columns.isBefore(firstDepartment):
		return totalsByStore
	}
	return noTotals
}

// CountStoredDays estimates how many of days a read with offsets takes from bases, and not from running totals.
func (s *Snapshot) CountStoredDays(
	axis Axis, days cell.DayRange, offsets []cell.Day, stores Bitmap, columns *ColumnList,
) int {
	lacksTotals := func(offset cell.Day) bool { return s.prepared.presets[offset] == nil }
	if s.preparedEnd <= days.First || slices.ContainsFunc(offsets, lacksTotals) ||
		s.chooseTotals(axis, days.CountDays(), stores, columns) == noTotals {
		return days.CountDays()
	}
	return min(days.CountDays(), max(int(days.Last-s.preparedEnd), PeriodDays/4))
}

// addRunningTotals adds the longest part of days that has valid running totals, and returns it. If there is none, it
// returns the empty range after days.
func (r *Reader) addRunningTotals(source *Source, days cell.DayRange) cell.DayRange {
	none := cell.DayRange{First: days.Last + 1, Last: days.Last}
	if r.preparedEnd <= days.First || len(r.periods) == 0 {
		return none
	}
	t := r.prepared.totals[source.getKey()]
	if t == nil {
		return none
	}
	r.period = r.periods[0] // Rebuilding it after damage invalidates all totals.
	days.First, days.Last = max(days.First, t.bounds[0]), min(days.Last, r.preparedEnd-1, t.bounds[len(t.bounds)-1]-1)
	first, _ := slices.BinarySearch(t.bounds, days.First)
	last, _ := slices.BinarySearch(t.bounds, days.Last+2)
	last--
	switch layout := r.chooseTotals(r.axis, days.CountDays(), r.stores, r.columns); {
	case layout == totalsByDay && days.First <= days.Last:
		r.queueSeries(t, days, source)
	case layout != totalsByDay && layout != noTotals && first < last:
		totals := []signedPage{{len(t.bounds) - 2 - first, source.Sign}, {len(t.bounds) - 2 - last, -source.Sign}}
		r.queueTotals(t, totals[:min(2, len(t.bounds)-last)], layout)
		days = cell.DayRange{First: t.bounds[first], Last: t.bounds[last] - 1}
	default:
		return none
	}
	if r.output.set&refundMeasures != 0 {
		r.addNewCorrections(source, days)
	}
	return days
}

// queueTotals adds totals, whose indexes count bounds and not pages.
func (r *Reader) queueTotals(t *runningTotals, totals []signedPage, layout totalsLayout) {
	columns := r.Schema.Columns
	plan := r.getPlan(columns)
	queueRows := func(rows *pageArray, columnCount int) {
		for _, total := range totals {
			r.queueRow(rows, total.index*countPages(columnCount), plan, 0, total.sign)
		}
	}
	switch layout {
	case totalsByRow:
		queueRows(&t.rows, columns.GetCount())
	case totalsByClass:
		for classes := r.Schema.findClasses(r.stores); classes != 0; classes &= classes - 1 {
			queueRows(&t.classes[bits.TrailingZeros8(classes)], int(columns.FirstProduct))
		}
	default:
		r.queueStoreTotals(t, totals, plan)
	}
}

func (r *Reader) queueStoreTotals(t *runningTotals, totals []signedPage, plan *readPlan) {
	for word, stores := range r.stores {
		var firstPages [2]signedPage
		for position, total := range totals {
			firstPages[position] = signedPage{(total.index*len(r.stores) + word) * int(firstDepartment), total.sign}
		}
		lanes := r.newStoreTargets(word, 0, stores, 0)
		r.queueColumns(&t.stores, firstPages[:len(totals)], plan, &lanes)
	}
}

func (r *Reader) queueSeries(t *runningTotals, days cell.DayRange, source *Source) {
	columns, width := r.Schema.Columns, r.columns.Width
	for page := (days.First - t.bounds[0]) / pageLanes; t.bounds[0]+page*pageLanes <= days.Last; page++ {
		first := t.bounds[0] + page*pageLanes
		added := uint64(1)<<(days.Last+1-first) - uint64(1)<<max(days.First-first, 0)
		lanes := laneTargets{added, 0, int(first-source.Days.First) * width, width, ascendingPositions}
		firstPage := signedPage{int(page) * int(columns.FirstProduct), source.Sign}
		r.queueColumns(&t.series, []signedPage{firstPage}, r.getPlan(columns), &lanes)
	}
}

// addNewCorrections adds the corrections of source on days that the running totals lack.
func (r *Reader) addNewCorrections(source *Source, days cell.DayRange) {
	defer r.bitmaps.restore(r.bitmaps.size)
	shift := source.getShift()
	days = days.Shift(-shift)
	oldPeriods := r.prepared.origin.listPeriods(days) // They have the same first days, before preparedEnd.
	for position, p := range r.listPeriods(days) {
		old := oldPeriods[position]
		for changed := p.changedDays & p.selectDays(days); p != old && changed != 0; changed &= changed - 1 {
			index := changed.getFirst()
			corrections := p.days[index].corrections[len(old.days[index].corrections):]
			if laterDay := p.first + cell.Day(index) + shift; len(corrections) > 0 {
				for _, part := range r.listParts(source, laterDay) {
					r.addCorrections(corrections, part, r.getDayLane(laterDay-source.Days.First), source.Sign)
				}
			}
		}
	}
}
