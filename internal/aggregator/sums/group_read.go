package sums

import (
	"slices"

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
		if !columns.isBefore(Column(len(c.columns.columns))) {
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
// days that it has not added, which the caller reads from each shard. Both ranges may be empty.
func (r *Reader) AddCohorts(
	output *Vector, source Source, offset cell.Day, set CohortSet, columns *ColumnList, axis Axis,
) [2]cell.DayRange {
	requested := source.Days
	if set.IsEmpty() {
		return [...]cell.DayRange{requested, noDays}
	}
	view, s := set.view.findSource(&source, offset)
	days := s.findDays(set, source.Days, columns, axis)
	if days.First > days.Last {
		return [...]cell.DayRange{requested, noDays}
	}
	r.setOutput(output, columns, axis)
	read := cohortRead{r, s, r.getPlan(set.view.group.columns), source.Days.First, source.Sign}
	for cohort := range set.cohorts.IterateStores {
		read.visitSums(&s.cohorts[cohort], days, read.queueEncoded)
	}
	view.mutex.RLock()
	defer view.mutex.RUnlock()
	for cohort := range set.cohorts.IterateStores {
		if c := &s.cohorts[cohort]; c.changedRows != nil {
			read.visitSums(c, days, read.addChangedRows)
		}
	}
	for later := view.move.next; later != nil; later = later.next {
		read.addChanges(later.changes, set, days, -source.Sign)
	}
	read.addChanges(view.reversals, set, days, source.Sign)
	r.drainPipeline()
	days = days.Shift(requested.First - source.Days.First)
	return [...]cell.DayRange{{First: requested.First, Last: days.First - 1}, {First: days.Last + 1, Last: requested.Last}}
}

// cohortRead is one call of AddCohorts. firstDay is that of the output's first lane.
type cohortRead struct {
	*Reader
	sums     *sourceSums
	plan     *readPlan
	firstDay cell.Day
	sign     int64
}

// grain selects the totals, the series or the hours of a cohortSums.
type grain int

const (
	segmentGrain grain = iota
	dayGrain
	hourGrain
)

// visitSums divides days into half-open ranges of segments, of days from sourceSums.days.First on, and of hourly days.
func (r *cohortRead) visitSums(c *cohortSums, days cell.DayRange, visit func(c *cohortSums, g grain, first, end int)) {
	s := r.sums
	visitDays := func(first, end cell.Day) {
		if first < end {
			visit(c, dayGrain, int(first-s.days.First), int(end-s.days.First))
		}
	}
	if r.axis == BySlot {
		first, _ := slices.BinarySearch(s.hourlyDays, days.First)
		visit(c, hourGrain, first, first+days.CountDays())
	} else if first, end := s.findSegments(days); r.axis == NoAxis && first < end {
		visitDays(days.First, s.bounds[first])
		visit(c, segmentGrain, first, end)
		visitDays(s.bounds[end], days.Last+1)
	} else {
		visitDays(days.First, days.Last+1)
	}
}

func (r *cohortRead) queueEncoded(c *cohortSums, g grain, first, end int) {
	queueColumns := func(pages *pageArray, lanes laneTargets) {
		if pages.data != nil {
			r.queueColumns(pages, []signedPage{{0, r.sign}}, r.plan, &lanes)
		}
	}
	switch width := r.columns.Width; g {
	case segmentGrain:
		for side, bound := range [...]int{first, end} {
			if c.totals[bound].data != nil {
				r.queueRow(&c.totals[bound], 0, r.plan, 0, r.sign*int64(1-2*side))
			}
		}
	case dayGrain:
		for start := first &^ (pageLanes - 1); start < end; start += pageLanes {
			added := uint64(1)<<(end-start) - uint64(1)<<max(first-start, 0)
			lane := r.getDayLane(r.sums.days.First + cell.Day(start) - r.firstDay)
			lanes := laneTargets{added, 0, lane * width, r.dayStride * width, ascendingPositions}
			queueColumns(&c.series[start/pageLanes], lanes)
		}
	case hourGrain:
		for index := first; index < end; index++ {
			queueColumns(&c.hours[index], r.newHourTargets(tableSlots, r.getDayLane(r.sums.hourlyDays[index]-r.firstDay)))
		}
	}
}

func (r *cohortRead) addChangedRows(c *cohortSums, g grain, first, end int) {
	s, lane, stride := r.sums, 0, 0
	addRows := func(first, count int) {
		for index := first; index < min(first+count, len(c.changedRows)); index++ {
			if row := c.changedRows[index]; row != nil {
				r.addChangedRow(row, (lane+stride*(index-first))*r.columns.Width)
			}
		}
	}
	switch g {
	case segmentGrain:
		addRows(first, end-first)
	case dayGrain:
		day := s.days.First + cell.Day(first)
		lane, stride = r.getDayLane(day-r.firstDay), r.dayStride
		addRows(s.getDayRow(day), end-first)
	case hourGrain:
		for index := first; index < end; index++ {
			lane, stride = r.getDayLane(s.hourlyDays[index]-r.firstDay), 1
			addRows(s.getHourRow(index), SlotCount)
		}
	}
}

// addChangedRow iterates over the columns of row or over those of the read, whichever are fewer.
func (r *cohortRead) addChangedRow(row *changedRow, firstIndex int) {
	if len(row.columns) < len(r.columns.columns) {
		r.addRowChange(&row.rowChange, firstIndex, r.sign)
		return
	}
	for _, column := range r.columns.columns {
		if position := row.positions[column]; position != 0 {
			r.output.addValues(firstIndex+r.columns.GetIndex(column), &row.values[position-1], r.sign)
		}
	}
}

func (r *cohortRead) addRowChange(row *rowChange, firstIndex int, sign int64) {
	for position, column := range row.columns {
		if index := r.columns.GetIndex(column); index >= 0 {
			r.output.addValues(firstIndex+index, &row.values[position], sign)
		}
	}
}

// addChanges adds those of changes that are in the read's source, set and days.
func (r *cohortRead) addChanges(changes []sourceChange, set CohortSet, days cell.DayRange, sign int64) {
	for index := range changes {
		c := &changes[index]
		if c.source != r.sums || !days.Contains(c.day) || !set.view.group.memberships[c.membership].overlaps(set.cohorts) {
			continue
		}
		if r.axis == BySlot && c.slot < SlotCount || r.axis != BySlot && !c.isOnlyHourly {
			r.addRowChange(&c.rowChange, r.getSlotLane(r.getDayLane(c.day-r.firstDay), c.slot)*r.columns.Width, sign*c.sign)
		}
	}
}
