package cohort

import (
	"slices"
	"sync"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
)

// Query says what a scan reads. The caller compares View.GetCuts with the answer's cuts.
type Query struct {
	Layout    *layout.Layout
	Selection *layout.Selection
	// IsTotal reads all selected stores together, whatever their classes.
	IsTotal bool
	// Unavailable has the stores that the answer omits.
	Unavailable model.StoreSet
	Days        cell.DayRange
	// Offsets has one element for each comparison.
	Offsets []cell.Day
	Columns *sums.ColumnList
	Axis    sums.Axis
	// IsDivided means that reads take parts of Days.
	IsDivided bool
	// HasUTCHours means that the hours are labelled in UTC.
	HasUTCHours bool
	// ChainTime and RetentionTime are the arguments of sums.Snapshot.CopyAtTime and CopyWithRetention. The first may be 0.
	ChainTime, RetentionTime int64
}

// Sums is a View for one Query.
type Sums struct {
	// Sets divides the selected stores. The caller must not modify it.
	Sets  []Set
	view  *View
	layer *layer // Nil if the chain's time changes nothing.
	// readsProducts means that a category has moved since the load, so a department is read as its products.
	readsProducts bool
}

// FindSums returns false unless the view has exactly the sums that the shards would give for q.
func (v *View) FindSums(q *Query) (_ Sums, isFound bool) {
	if !v.hasDays(q, 0) || slices.ContainsFunc(q.Offsets, func(offset cell.Day) bool { return !v.hasDays(q, offset) }) {
		return Sums{}, false
	}
	c, s := getCatalog(q.Layout), Sums{view: v}
	switch d := v.members.getDivision(q.Layout, q.Selection); {
	case q.IsTotal:
		s.Sets = d.total
	case d.hasSameLabels(q.Days, q.HasUTCHours):
		s.Sets = d.byGroup
	default:
		s.Sets = d.byClass
	}
	if s.Sets == nil {
		return Sums{}, false
	}
	fit := v.columnSet.getFit(c)
	s.readsProducts = !fit.hasDepartments && q.Columns.HasDepartments()
	if !fit.hasProducts || !v.hasCohorts(q, &s) || !v.hasShards(q, c) || !v.excludesUnavailable(q) {
		return Sums{}, false
	}
	if q.ChainTime != 0 && len(q.Offsets) > 0 {
		if clock := c.readClock(q.ChainTime); clock.firstDay <= q.Days.Last {
			s.layer = v.findLayer(clock)
			return s, s.layer != nil
		}
	}
	return s, true
}

// hasDays reports whether the sources of offset have the days of q, and the offset 0 its earlier days.
func (v *View) hasDays(q *Query, offset cell.Day) bool {
	counts := v.findSource(sums.SourceID{Offset: offset, Kind: sums.CountedPairs})
	return counts != nil && counts.hasDays(q.Days, q.Axis) && v.sources[0].hasDays(q.Days.Shift(-offset), q.Axis)
}

func (s *sourceShape) hasDays(days cell.DayRange, axis sums.Axis) bool {
	if axis != sums.BySlot && axis != sums.ByDayAndSlot {
		return axis != sums.ByStore && s.days.Contains(days.First) && s.days.Contains(days.Last)
	}
	first, found := slices.BinarySearch(s.hourlyDays, days.First)
	last := first + days.CountDays() - 1
	return found && last < len(s.hourlyDays) && s.hourlyDays[last] == days.Last
}

// hasSegments reports whether the reads of q, under NoAxis, take only whole segments.
func (v *View) hasSegments(q *Query) bool {
	hasBounds := func(offset, shift cell.Day) bool {
		bounds := v.findSource(sums.SourceID{Offset: offset, Kind: sums.CountedPairs}).bounds
		return slices.Contains(bounds, q.Days.First-shift) && slices.Contains(bounds, q.Days.Last+1-shift)
	}
	return !q.IsDivided && hasBounds(0, 0) && !slices.ContainsFunc(q.Offsets, func(offset cell.Day) bool {
		return !hasBounds(offset, 0) || !hasBounds(0, offset)
	})
}

func (v *View) hasCohorts(q *Query, s *Sums) bool {
	hasSeries, hasProducts, isValid := true, true, true
	for _, set := range s.Sets {
		for _, index := range set.cohorts {
			cohort := &v.members.cohorts[index]
			hasSeries, hasProducts = hasSeries && cohort.HasSeries, hasProducts && cohort.HasProducts
			isValid = isValid && !v.dividedCohorts.Contains(index)
		}
	}
	return isValid && (hasProducts || !s.readsProducts && q.Columns.IsBefore(v.columns.FirstProduct)) &&
		(hasSeries || q.Axis == sums.NoAxis && v.hasSegments(q))
}

// hasShards reports whether the sums of each selected shard fit the catalog and the retention of q.
func (v *View) hasShards(q *Query, c *catalog) bool {
	retentionDays := cell.Day(q.Layout.Catalog.HourlyRetentionDays)
	firstHourlyDay, firstDay := sums.FindFirstHourlyDay(retentionDays, q.RetentionTime), q.Days.First
	for _, offset := range q.Offsets {
		firstDay = min(firstDay, q.Days.First-offset)
	}
	for _, selected := range q.Selection.Shards {
		if !v.isComplete(selected.Code, c) {
			v.requestCompletion()
			return false
		}
		s := v.stamps[selected.Code]
		if q.Axis != sums.NoAxis && q.Axis != sums.ByDay && firstDay < max(s.firstHourlyDay, s.expiredEnd) {
			return false
		}
		for index := 0; index < len(q.Offsets) && s.firstHourlyDay != firstHourlyDay; index++ {
			o := sums.OffsetDays{Offset: q.Offsets[index], Days: q.Days}
			between := listDaysBetween(s.firstHourlyDay, firstHourlyDay)
			if s.mayPairByHour(o, between, retentionDays) || listRecentDays(&v.scope).mayPairByHour(o, between, retentionDays) {
				return false
			}
		}
	}
	return true
}

// excludesUnavailable reports whether the sums leave out exactly the selected stores that the answer omits.
func (v *View) excludesUnavailable(q *Query) bool {
	getWord := func(stores model.StoreSet, index int) uint64 {
		if index < len(stores) {
			return stores[index]
		}
		return 0
	}
	for index := range min(len(q.Selection.StoreSet), max(len(q.Unavailable), len(v.excluded))) {
		known := uint64(1)<<min(max(len(v.members.storeClasses)-64*index, 0), 64) - 1
		if (getWord(q.Unavailable, index)^getWord(v.excluded, index))&q.Selection.StoreSet[index]&known != 0 {
			return false
		}
	}
	return true
}

// Read names some sums of a Query, and where they go.
type Read struct {
	// Source has the query's offset for the earlier days of the kind Everything too.
	Source  sums.SourceID
	Days    cell.DayRange
	Sign    int64
	Columns *sums.ColumnList
	Axis    sums.Axis
	// FirstLane is that of Days.First in the output.
	FirstLane int
}

// rowRange is a half-open range of the rows of one grain. The first goes to the output's lane.
type rowRange struct {
	grain            grain
	first, end, lane int
}

// cohortRead is one call of Sums.AddSums.
type cohortRead struct {
	Read
	output *sums.Vector
	source *sourceShape
	// dayStride is the distance between the lanes of two days.
	dayStride int
}

// AddSums adds read, for the stores of set, to output.
func (s *Sums) AddSums(reader *sums.Reader, output *sums.Vector, set Set, read Read) {
	if !s.readsProducts || !read.Columns.HasDepartments() {
		s.addColumns(reader, output, set, read)
		return
	}
	read.Columns.AddFromProducts(output, func(products *sums.Vector, columns *sums.ColumnList) {
		read := read
		read.Columns = columns
		s.addColumns(reader, products, set, read)
	})
}

func (s *Sums) addColumns(reader *sums.Reader, output *sums.Vector, set Set, read Read) {
	v, id := s.view, read.Source
	if id.Kind == sums.Everything {
		if id.IsEarlier {
			read.Days = read.Days.Shift(-id.Offset)
		}
		id.Offset, id.IsEarlier = 0, false
	}
	r := cohortRead{Read: read, output: output, source: v.findSource(id)}
	r.dayStride = [...]int{sums.ByDay: 1, sums.ByDayAndSlot: sums.SlotCount}[read.Axis]
	var buffer [singleDayCount + 3]rowRange
	ranges := r.appendRanges(buffer[:0])
	reader.StartPacked(output, read.Columns, v.columns)
	for _, cohort := range set.cohorts {
		for _, rows := range ranges {
			r.addPacked(reader, &v.packed[r.source.index][cohort], rows)
		}
	}
	if v.lastChanges[r.source.index] != 0 {
		r.addFollowed(v, set.cohorts, ranges)
	}
	if s.layer != nil {
		r.addChanged(&s.layer.sources[r.source.index], set.cohorts, ranges)
	}
	reader.FinishPacked()
}

func (r *cohortRead) getDayLane(day cell.Day) int {
	return r.FirstLane + int(day-r.Days.First)*r.dayStride
}

// appendRanges appends the rows whose sum is the read.
func (r *cohortRead) appendRanges(ranges []rowRange) []rowRange {
	s, days := r.source, r.Days
	if r.Axis == sums.BySlot || r.Axis == sums.ByDayAndSlot {
		first, _ := slices.BinarySearch(s.hourlyDays, days.First)
		return append(ranges, rowRange{hourGrain, first * sums.PackedLanes, (first + days.CountDays()) * sums.PackedLanes, 0})
	}
	if first, end := s.findSegments(days); r.Axis == sums.NoAxis && first < end {
		ranges = r.appendDays(append(ranges, rowRange{segmentGrain, first, end, r.FirstLane}), days.First, s.bounds[first])
		return r.appendDays(ranges, s.bounds[end], days.Last+1)
	}
	return r.appendDays(ranges, days.First, days.Last+1)
}

func (r *cohortRead) appendDays(ranges []rowRange, first, end cell.Day) []rowRange {
	s := r.source
	for ; end > max(first, s.getSeriesEnd()); end-- {
		segment := len(s.bounds) - 2 - int(s.days.Last+1-end)
		ranges = append(ranges, rowRange{segmentGrain, segment, segment + 1, r.getDayLane(end - 1)})
	}
	if first < end {
		ranges = append(ranges, rowRange{dayGrain, int(first - s.days.First), int(end - s.days.First), r.getDayLane(first)})
	}
	return ranges
}

// locateTable returns which of a table's rows are in rows. Its row i goes to the output's index first + i*stride.
func (r *cohortRead) locateTable(rows rowRange, table int) (selected uint64, first, stride int) {
	start, width := table*sums.PackedLanes, r.Columns.Width
	if rows.grain == hourGrain {
		return 1<<sums.SlotCount - 1, (rows.lane + (table-rows.first/sums.PackedLanes)*r.dayStride) * width, width
	}
	selected = uint64(1)<<(rows.end-start) - uint64(1)<<max(rows.first-start, 0)
	return selected, (rows.lane + (start-rows.first)*r.dayStride) * width, r.dayStride * width
}

func (r *cohortRead) addPacked(reader *sums.Reader, packed *packedSums, rows rowRange) {
	if rows.grain == segmentGrain {
		if packed.totals != nil {
			reader.AddPackedRow(&packed.totals[rows.first], rows.lane*r.Columns.Width, r.Sign)
			reader.AddPackedRow(&packed.totals[rows.end], rows.lane*r.Columns.Width, -r.Sign)
		}
		return
	}
	tables, axis := packed.getTables(rows.grain), sums.ByDay
	if rows.grain == hourGrain {
		axis = sums.BySlot
	}
	for table := rows.first / sums.PackedLanes; table < min(countTables(rows.end), len(tables)); table++ {
		selected, first, stride := r.locateTable(rows, table)
		reader.AddPackedLanes(&tables[table], axis, selected, first, stride, r.Sign)
	}
}

// addFollowed adds the changes of the view's moves.
func (r *cohortRead) addFollowed(v *View, cohorts []int, ranges []rowRange) {
	f := &v.followed[r.source.index]
	f.mutex.RLock()
	if f.applied.sequence < v.lastChanges[r.source.index] {
		f.mutex.RUnlock()
		v.applyMoves(r.source)
		f.mutex.RLock()
	}
	defer f.mutex.RUnlock()
	r.addChanged(&f.changedSums, cohorts, ranges)
	for m := v.lastMove; m.sequence < f.applied.sequence; m = m.next {
		r.subtractMove(m.next, cohorts, ranges)
	}
}

func (r *cohortRead) addChanged(changed *changedSums, cohorts []int, ranges []rowRange) {
	for index := 0; index < len(cohorts) && changed.cohorts != nil; index++ {
		for _, rows := range ranges {
			tables := changed.cohorts[cohorts[index]][rows.grain]
			for table := rows.first / sums.PackedLanes; table < min(countTables(rows.end), len(tables)); table++ {
				if tables[table] != nil {
					selected, first, stride := r.locateTable(rows, table)
					changed.arena.addLanes(r, tables[table], selected, first, stride)
				}
			}
		}
	}
}

var entriesPool = sync.Pool{New: func() any { return new(sums.RowChange) }}

func (r *cohortRead) subtractMove(m *move, cohorts []int, ranges []rowRange) {
	changes := m.changes[r.source.index]
	if len(changes) == 0 {
		return
	}
	entries := entriesPool.Get().(*sums.RowChange)
	defer entriesPool.Put(entries)
	for index := range changes {
		c := &changes[index]
		if !slices.ContainsFunc(cohorts, m.classCohorts[c.class].Contains) {
			continue
		}
		for _, rows := range ranges {
			if row := r.source.findRow(c, rows.grain); rows.first <= row && row < rows.end {
				_, first, stride := r.locateTable(rows, row/sums.PackedLanes)
				*entries = c.row.AppendDecoded((*entries)[:0])
				entries.AddTo(r.output, first+row%sums.PackedLanes*stride, r.Columns, -r.Sign)
			}
		}
	}
}
