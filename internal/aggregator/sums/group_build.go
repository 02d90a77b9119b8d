package sums

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
)

// maxHourlyDays is the number of days, up to today, whose presets have sums by hour. The dashboard shows those by hour.
const maxHourlyDays = 2 * cell.DaysPerWeek

// PlanGroup returns the group of snapshots, which have the same Columns, and the tasks that compute its sums. They may
// run in parallel. The group is valid once all of them have succeeded.
func PlanGroup(snapshots []*Snapshot, cohorts []Cohort, presets Presets) (_ *Group, tasks []Task, _ error) {
	g, firstStored := &Group{columns: snapshots[0].Schema.Columns, firstWords: []int{0}}, endOfDays
	for shard, snapshot := range snapshots {
		g.firstWords = append(g.firstWords, g.firstWords[shard]+countWords(len(snapshot.Schema.Stores)))
		g.shardStores = append(g.shardStores, snapshot.Schema.listAllStores())
		if first, last := snapshot.Cells.GetDayRange(); first <= last {
			firstStored = min(firstStored, first)
		}
	}
	g.setCohorts(snapshots, cohorts)
	for _, offset := range append([]cell.Day{0}, slices.Sorted(maps.Keys(presets))...) {
		sums := &offsetSums{offset: offset, sources: planSources(presets, offset, firstStored), lastMove: &move{}}
		for _, snapshot := range snapshots {
			origin, err := sums.findPosition(snapshot)
			if err != nil {
				return nil, nil, err
			}
			sums.positions = append(sums.positions, origin)
		}
		for index, source := range sums.sources {
			source.index = index
			tasks = append(tasks, g.planCohortSums(source, sums)...)
		}
		g.offsets = append(g.offsets, sums)
	}
	return g, tasks, nil
}

// setCohorts leaves out the cohorts that are empty or equal an earlier one.
func (g *Group) setCohorts(snapshots []*Snapshot, cohorts []Cohort) {
	for _, cohort := range cohorts {
		members := make(Bitmap, g.firstWords[len(snapshots)])
		for shard, stores := range cohort.Stores {
			members[g.firstWords[shard]:].addAll(stores)
		}
		isSame := func(other groupCohort) bool { return slices.Equal(other.members, members) }
		if !members.isEmpty() && !slices.ContainsFunc(g.cohorts, isSame) {
			g.cohorts = append(g.cohorts, groupCohort{cohort, members, members.Count()})
		}
	}
	indexes := map[string]int32{}
	g.storeMemberships = make([][]int32, len(snapshots))
	for shard, snapshot := range snapshots {
		for store := range snapshot.Schema.Stores {
			var membership Bitmap
			for index := range g.cohorts {
				if g.cohorts[index].Stores[shard].Contains(store) && !snapshot.hidden.Contains(store) {
					membership.Add(index)
				}
			}
			key := fmt.Sprint(membership)
			if _, found := indexes[key]; !found {
				indexes[key], g.memberships = int32(len(g.memberships)), append(g.memberships, membership)
			}
			g.storeMemberships[shard] = append(g.storeMemberships[shard], indexes[key])
		}
	}
}

// planSources returns the sources of offset, without sums. firstStored is a bound, since a scan starts no earlier.
func planSources(presets Presets, offset, firstStored cell.Day) (sources []*sourceSums) {
	var s sourceSums
	today := presets.GetDays(0).Last
	addRanges := func(ranges []cell.DayRange, shift cell.Day) {
		for _, days := range ranges {
			s.bounds = append(s.bounds, days.First-shift, days.Last+1-shift)
			if days.Contains(firstStored) {
				s.bounds = append(s.bounds, firstStored-shift)
			}
			for day := days.First; day <= days.Last && days.First > today-maxHourlyDays; day++ {
				s.hourlyDays = append(s.hourlyDays, day-shift)
			}
		}
	}
	addRanges(presets.listRanges(offset), 0)
	for shift, ranges := range presets {
		if offset == 0 {
			addRanges(ranges, shift)
		}
	}
	s.bounds = append(s.bounds, slices.Max(s.bounds)-1)
	slices.Sort(s.bounds)
	slices.Sort(s.hourlyDays)
	s.bounds, s.hourlyDays = slices.Compact(s.bounds), slices.Compact(s.hourlyDays)
	s.days = cell.DayRange{First: s.bounds[0], Last: s.bounds[len(s.bounds)-1] - 1}
	if offset == 0 {
		return []*sourceSums{&s}
	}
	for s.kind = Missing; s.kind < CountedPairs; s.kind++ {
		for _, s.isEarlier = range [...]bool{true, false} {
			sources = append(sources, new(s))
		}
	}
	return append(sources, &s)
}

func (g *Group) planCohortSums(s *sourceSums, o *offsetSums) (tasks []Task) {
	s.cohorts = make([]cohortSums, len(g.cohorts))
	leading := g.columns.listFirst(g.columns.FirstProduct)
	if s.kind == CountedPairs {
		leading = g.columns.GetCountColumns()
	}
	for index := range g.cohorts {
		cohort, sums := &g.cohorts[index].Cohort, &s.cohorts[index]
		sums.columns = leading
		if cohort.HasProducts && s.kind <= Unpaired {
			sums.columns, sums.hasProducts = g.columns.listAll(), true
		}
		for grain := range cohort.countGrains() {
			sums.changed[grain].applied = o.lastMove
		}
		tasks = append(tasks, Task{Run: func() error {
			b := cohortBuilderPool.Get().(*cohortBuilder)
			defer cohortBuilderPool.Put(b)
			return b.buildSums(sums, s, cohort, o.positions)
		}})
	}
	return tasks
}

// maxBuildColumns is the number of columns whose series are read at once. It bounds a builder's vector to 16 MiB,
// whatever the number of categories.
const maxBuildColumns = 4096

// cohortBuilder holds the buffers for computing a cohortSums.
type cohortBuilder struct {
	vector  Vector
	encoder pageEncoder
}

var cohortBuilderPool = sync.Pool{New: func() any { return new(cohortBuilder) }}

// buildSums sets the arrays of c with ordinary reads of origins.
func (b *cohortBuilder) buildSums(c *cohortSums, s *sourceSums, cohort *Cohort, origins []position) (err error) {
	reader := NewReader(func() error { return nil })
	defer reader.Close()
	// addDays adds days to b.vector, after resetting it to laneCount lanes unless that is 0. It does neither, and returns
	// false, if no shard has sums on those days.
	addDays := func(days cell.DayRange, columns *ColumnList, axis Axis, laneCount int) (hasSums bool) {
		for shard, origin := range origins {
			source := Source{s.kind, origin.comparison, s.isEarlier, days, 1}
			isStored := len(origin.listPeriods(days.Shift(-source.getShift()))) > 0 || s.kind == CountedPairs
			if err != nil || !isStored || !source.HasCells() || cohort.Stores[shard].isEmpty() {
				continue
			}
			if !hasSums && laneCount > 0 {
				b.vector.Reset(block.AllMeasures, laneCount*columns.Width)
			}
			reader.Snapshot, hasSums = origin.Snapshot, true
			err = reader.Add(&b.vector, source, cohort.Stores[shard], columns, axis)
		}
		return hasSums
	}
	isVectorZero := func() bool { return b.vector.IsRangeZero(0, len(b.vector.Sums[0])) }
	c.totals = make([]pageArray, len(s.bounds))
	b.vector.Reset(block.AllMeasures, c.columns.Width)
	for index := len(s.bounds) - 2; index >= 0; index-- {
		c.totals[index] = c.totals[index+1]
		days := cell.DayRange{First: s.bounds[index], Last: s.bounds[index+1] - 1}
		if addDays(days, c.columns, NoAxis, 0) && !isVectorZero() {
			b.encoder.addPages(&b.vector, c.columns.Width)
			c.totals[index] = b.encoder.takeTrustedArray()
		}
	}
	parts := c.columns.splitColumns(maxBuildColumns)
	buildColumns := func(days cell.DayRange, axis Axis, laneCount int, positions *lanePositions) pageArray {
		isZero := true
		for index, part := range parts {
			if !addDays(days, part, axis, laneCount) {
				break
			}
			isZero = isZero && isVectorZero()
			if !isZero || index < len(parts)-1 {
				b.encoder.addColumnPages(&b.vector, part, positions)
			}
		}
		if array := b.encoder.takeTrustedArray(); !isZero {
			return array
		}
		return pageArray{}
	}
	for first := s.days.First; first <= s.days.Last && cohort.HasSeries; first += pageLanes {
		days := cell.DayRange{First: first, Last: min(first+pageLanes-1, s.days.Last)}
		c.series = append(c.series, buildColumns(days, ByDay, days.CountDays(), ascendingPositions))
	}
	for index := 0; index < len(s.hourlyDays) && cohort.HasSeries; index++ {
		days := cell.DayRange{First: s.hourlyDays[index], Last: s.hourlyDays[index]}
		c.hours = append(c.hours, buildColumns(days, BySlot, SlotCount, hourPositions))
	}
	return err
}
