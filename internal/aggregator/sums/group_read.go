package sums

import (
	"math/bits"
	"slices"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
)

// findDays returns the part of days that s, which may be nil, has for a read of set. It may be empty.
func (s *sourceSums) findDays(set CohortSet, days cell.DayRange, columns *ColumnList, axis Axis) cell.DayRange {
	if s == nil {
		return noDays
	}
	days, hasSeries := intersectDays(days, s.days), true
	for cohort := range set.cohorts.IterateStores {
		c := &s.cohorts[cohort]
		hasSeries = hasSeries && c.series != nil
		if !c.hasProducts && (!columns.isBefore(Column(len(c.columns.columns))) || set.view.sumsProducts(columns)) {
			return noDays
		}
	}
	switch {
	case days == noDays || axis == ByStore:
	case hasSeries && (axis == NoAxis || axis == ByDay):
		return days
	case hasSeries:
		first := days.Last + 1
		index, _ := slices.BinarySearch(s.hourlyDays, first)
		for ; index > 0 && first > days.First && s.hourlyDays[index-1] == first-1; index-- {
			first--
		}
		return cell.DayRange{First: first, Last: days.Last}
	case axis == NoAxis:
		if first, end := s.findSegments(days); first < end {
			return cell.DayRange{First: s.bounds[first], Last: s.bounds[end] - 1}
		}
	}
	return noDays
}

// sumsProducts reports whether a read of columns needs the products of departments.
func (v *View) sumsProducts(columns *ColumnList) bool {
	return v.hasMovedProducts && columns.hasDepartments()
}

// findSegments returns the half-open range of the segments within days.
func (s *sourceSums) findSegments(days cell.DayRange) (first, end int) {
	first, _ = slices.BinarySearch(s.bounds, days.First)
	end, _ = slices.BinarySearch(s.bounds, days.Last+2)
	return first, end - 1
}

// HasAllSums reports whether AddCohorts leaves none of days to the shards, in comparisons with offsets.
func (set CohortSet) HasAllSums(days cell.DayRange, offsets []cell.Day, columns *ColumnList, axis Axis) bool {
	lacksSums := func(kind Kind, offset cell.Day) bool {
		_, s := set.view.findSource(&Source{Kind: kind}, offset)
		return s.findDays(set, days, columns, axis) != days
	}
	return !set.IsEmpty() && !lacksSums(Everything, 0) &&
		!slices.ContainsFunc(offsets, func(offset cell.Day) bool { return lacksSums(Missing, offset) })
}

// AddCohorts is Add for the stores of set, in a comparison with offset. It ignores source.Comparison. It returns the
// days that it has added, which may be the empty range after source.Days. The caller reads the others from each shard.
func (r *Reader) AddCohorts(
	output *Vector, source Source, offset cell.Day, set CohortSet, columns *ColumnList, axis Axis,
) cell.DayRange {
	requested, none := source.Days, cell.DayRange{First: source.Days.Last + 1, Last: source.Days.Last}
	if set.IsEmpty() {
		return none
	}
	view, s := set.view.findSource(&source, offset)
	days := s.findDays(set, source.Days, columns, axis)
	if days.First > days.Last {
		return none
	}
	r.setOutput(output, columns, axis)
	read := cohortRead{
		Reader: r, sums: s, view: view, plan: r.getPlan(set.view.group.columns), firstDay: source.Days.First,
		sign: source.Sign, sumsProducts: set.view.sumsProducts(columns),
	}
	for read.cohort = range set.cohorts.IterateStores {
		read.addCohort(days)
	}
	r.drainPipeline()
	return days.Shift(requested.First - source.Days.First)
}

// cohortRead is one call of AddCohorts. firstDay is that of the output's first lane.
type cohortRead struct {
	*Reader
	sums     *sourceSums
	view     *offsetView
	plan     *readPlan
	firstDay cell.Day
	sign     int64
	cohort   int
	// sumsProducts means that the changes of a department are read from its products. The plan does that for the rest.
	sumsProducts bool
}

// rowRange is a half-open range of the rows of one grain. The first goes to the output's lane.
type rowRange struct {
	grain            grain
	first, end, lane int
}

func (r *cohortRead) addCohort(days cell.DayRange) {
	s := r.sums
	addDays := func(first, end cell.Day) {
		if first < end && end > s.days.Last { // See findRow.
			end--
			r.addRows(rowRange{segmentGrain, len(s.bounds) - 2, len(s.bounds) - 1, r.getDayLane(end - r.firstDay)})
		}
		if first < end {
			r.addRows(rowRange{dayGrain, int(first - s.days.First), int(end - s.days.First), r.getDayLane(first - r.firstDay)})
		}
	}
	if r.axis == BySlot {
		first, _ := slices.BinarySearch(s.hourlyDays, days.First)
		end := first + days.CountDays()
		r.addRows(rowRange{hourGrain, first * pageLanes, end * pageLanes, r.getDayLane(days.First - r.firstDay)})
	} else if first, end := s.findSegments(days); r.axis == NoAxis && first < end {
		addDays(days.First, s.bounds[first])
		r.addRows(rowRange{segmentGrain, first, end, 0})
		addDays(s.bounds[end], days.Last+1)
	} else {
		addDays(days.First, days.Last+1)
	}
}

// locateTable returns which of a table's rows are in rows. Its row i goes to the output's index first + i*stride.
func (r *cohortRead) locateTable(rows rowRange, table int) (selected uint64, first, stride int) {
	start, width := table*pageLanes, r.columns.Width
	if rows.grain == hourGrain {
		return uint64(tableSlots), (rows.lane + (table-rows.first/pageLanes)*r.dayStride) * width, width
	}
	selected = uint64(1)<<(rows.end-start) - uint64(1)<<max(rows.first-start, 0)
	return selected, (rows.lane + (start-rows.first)*r.dayStride) * width, r.dayStride * width
}

func (r *cohortRead) addRows(rows rowRange) {
	r.queueEncodedRows(rows)
	c := &r.sums.cohorts[r.cohort].changed[rows.grain]
	c.mutex.RLock()
	if c.applied.sequence < r.view.move.sequence {
		c.mutex.RUnlock()
		r.sums.applyMoves(r.cohort, rows.grain, r.view.move)
		c.mutex.RLock()
	}
	defer c.mutex.RUnlock()
	for table := rows.first / pageLanes; table < min(countPages(rows.end), len(c.tables)); table++ {
		if t := &c.tables[table]; t.columns != nil {
			r.addLaneTable(t, rows, table)
			if r.sumsProducts {
				r.addTableProducts(t, rows, table)
			}
		}
	}
	for m := r.view.move; m != c.applied; m = m.next {
		r.addChanges(&m.next.changes, rows, -r.sign)
	}
	r.addChanges(&r.view.reversals, rows, r.sign)
}

func (r *cohortRead) queueEncodedRows(rows rowRange) {
	c := &r.sums.cohorts[r.cohort]
	if rows.grain == segmentGrain {
		for side, bound := range [...]int{rows.first, rows.end} {
			if c.totals[bound].data != nil {
				r.queueRow(&c.totals[bound], 0, r.plan, rows.lane*r.columns.Width, r.sign*int64(1-2*side))
			}
		}
		return
	}
	for table := rows.first / pageLanes; table < countPages(rows.end); table++ {
		arrays, lanes := c.series, laneTargets{positions: ascendingPositions}
		lanes.added, lanes.first, lanes.stride = r.locateTable(rows, table)
		if rows.grain == hourGrain {
			arrays, lanes.positions = c.hours, hourPositions
		}
		if arrays[table].data != nil {
			r.queueColumns(&arrays[table], []signedPage{{0, r.sign}}, r.plan, &lanes)
		}
	}
}

func (r *cohortRead) addLaneTable(t *laneTable, rows rowRange, table int) {
	selected, first, stride := r.locateTable(rows, table)
	columnCount, _ := slices.BinarySearch(r.columns.columns, Column(len(t.columns)))
	columns := r.columns.columns[:columnCount]
	t.prefetchLane(bits.TrailingZeros64(selected), columns)
	for _, column := range columns {
		run := &t.columns[column]
		lanes := run.lanes & selected
		if lanes == 0 || r.sumsProducts && r.columns.all.isDepartment(column) {
			continue
		}
		index := first + r.columns.GetIndex(column)
		values := t.values[run.findPosition(bits.TrailingZeros64(lanes)):][:bits.OnesCount64(lanes)]
		if stride == 0 {
			var total block.Values
			for position := range values {
				total.Add(&values[position])
			}
			r.output.addValues(index, &total, r.sign)
			continue
		}
		for position := range values {
			r.output.addValues(index+stride*bits.TrailingZeros64(lanes), &values[position], r.sign)
			lanes &= lanes - 1
		}
	}
}

// findDepartment returns the list's index of the department of a product's column, or -1, and the measures to add.
func (r *cohortRead) findDepartment(column Column) (int, block.MeasureSet) {
	all := r.columns.all
	if column < all.FirstProduct || int(column) >= all.GetCount() {
		return -1, 0
	}
	product := &all.Products[column-all.FirstProduct]
	return r.columns.findDepartmentIndex(product), product.getDepartmentMeasures()
}

// addTableProducts adds the products of t to their departments.
func (r *cohortRead) addTableProducts(t *laneTable, rows rowRange, table int) {
	selected, first, stride := r.locateTable(rows, table)
	for column := range t.columns {
		run := &t.columns[column]
		offset, measures := r.findDepartment(Column(column))
		for lanes := run.lanes & selected; lanes != 0 && offset >= 0; lanes &= lanes - 1 {
			lane := bits.TrailingZeros64(lanes)
			values := &t.values[run.findPosition(lane)]
			for remaining := measures & r.output.set; remaining != 0; remaining &= remaining - 1 {
				measure := bits.TrailingZeros8(uint8(remaining))
				r.output.Sums[measure][first+stride*lane+offset] += r.sign * values[measure]
			}
		}
	}
}

// addChanges adds those of changes that are in the read's source, cohort and rows.
func (r *cohortRead) addChanges(changes *sourceChanges, rows rowRange, sign int64) {
	for index := range changes[r.sums.index] {
		c := &changes[r.sums.index][index]
		if !c.cohorts.Contains(r.cohort) {
			continue
		}
		if row := r.sums.findRow(c, rows.grain); rows.first <= row && row < rows.end {
			_, first, stride := r.locateTable(rows, row/pageLanes)
			for _, entry := range c.rowChange {
				r.addEntry(&entry, first+row%pageLanes*stride, sign*c.sign)
			}
		}
	}
}

// addEntry adds entry to the lane of the output that starts at the index first.
func (r *cohortRead) addEntry(entry *columnChange, first int, sign int64) {
	column := entry.getColumn()
	if r.sumsProducts {
		if r.columns.all.isDepartment(column) {
			return
		}
		if offset, measures := r.findDepartment(column); offset >= 0 {
			entry.addToVector(r.output, first+offset, measures, sign)
		}
	}
	if offset := r.columns.GetIndex(column); offset >= 0 {
		entry.addToVector(r.output, first+offset, block.AllMeasures, sign)
	}
}
