package sums

import (
	"maps"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/storesum/storesum/internal/cell"
)

// Presets lists, by offset, the ranges of days that are usually compared with that many days earlier.
type Presets map[cell.Day][]cell.DayRange

// ListRanges returns the ranges of offset or, for the offset 0, all of them.
func (p Presets) ListRanges(offset cell.Day) []cell.DayRange {
	if offset == 0 {
		return slices.Concat(slices.Collect(maps.Values(p))...)
	}
	return p[offset]
}

// GetDays returns the smallest range that contains those of offset. It is empty if there are none.
func (p Presets) GetDays(offset cell.Day) cell.DayRange {
	days := cell.DayRange{First: endOfDays}
	for _, preset := range p.ListRanges(offset) {
		days = cell.DayRange{First: min(days.First, preset.First), Last: max(days.Last, preset.Last)}
	}
	return days
}

// preparation holds what was computed in the background from one snapshot, its origin, to shorten the reads of later
// ones. No result depends on it. What it holds follows from the presets and the schema, and never from a query.
//
// Invariant: on the days before Snapshot.preparedEnd, a snapshot differs from the origin only by appended corrections.
// Reads use no comparison and no running total of the preparation from that day on.
type preparation struct {
	presets Presets
	// origin has no Cells, which would keep old layers of storage alive.
	origin Snapshot
	// comparisons is aligned with offsets, the first of which is 0.
	offsets     []cell.Day
	comparisons []*Comparison
	// sources is indexed by findSourceIndex. An element may be nil.
	sources []*preparedSource
	// countColumns is the one column of a source of the kind CountedPairs.
	countColumns *ColumnList
	// hourlyPairs lists the earlier and the later day of each pair that is compared by hour. Retention ends that, and
	// changes no period.
	hourlyPairs [][2]cell.Day
	// weekDays has each day on which a week with a breakdown may start, counted from the origin's first period.
	weekDays Bitmap
	// fittingSchema is the last one that fitsSchema has accepted.
	fittingSchema atomic.Pointer[Schema]
}

// preparedSource holds the sums of a source, whose Days are those of its comparison.
type preparedSource struct {
	runningTotals
	Source
	// weeks may be nil.
	weeks *weekTotals
}

// findSourceIndex returns -1 if the offset of source is not prepared.
func (p *preparation) findSourceIndex(source *Source) int {
	if source.Kind == Everything && !source.IsEarlier {
		return 0
	}
	side := 2 * slices.Index(p.offsets, source.Comparison.Offset)
	if source.IsEarlier {
		side++
	}
	return max(side*int(kindCount)+int(source.Kind), -1)
}

// findPreparedSource returns nil if source has no valid prepared sums.
func (s *Snapshot) findPreparedSource(source *Source) *preparedSource {
	if s.preparedEnd == 0 {
		return nil
	}
	if index := s.prepared.findSourceIndex(source); index >= 0 {
		return s.prepared.sources[index]
	}
	return nil
}

// findPreparedOffset returns an index into preparation.offsets, or -1.
func (s *Snapshot) findPreparedOffset(offset cell.Day) int {
	if s.preparedEnd == 0 {
		return -1
	}
	return slices.Index(s.prepared.offsets, offset)
}

// IsPrepared reports whether Prepare would add nothing to the snapshot.
func (s *Snapshot) IsPrepared(presets Presets) bool {
	p := s.prepared
	return p != nil && s.preparedEnd >= p.origin.preparedEnd && slices.Equal(p.origin.periods, s.periods) &&
		maps.EqualFunc(p.presets, presets, slices.Equal)
}

// Prepare computes the sums of presets for the shard's current and later snapshots. It starts from the last
// preparation, so its cost follows the changes since. It builds the bases that it needs.
func (s *Shard) Prepare(presets Presets) error {
	origin := s.snapshot.Load()
	p := &preparation{
		presets: presets, origin: *origin, offsets: append([]cell.Day{0}, slices.Sorted(maps.Keys(presets))...),
		countColumns: origin.Schema.Columns.listFirst(AllProducts + 1),
	}
	for _, offset := range p.offsets {
		c, err := origin.buildComparison(presets.GetDays(offset), offset, nil, nil)
		if err != nil {
			return err
		}
		p.comparisons = append(p.comparisons, c)
		for index, groups := range c.unfinished {
			if day := c.Days.First + cell.Day(index); len(groups) > 0 {
				p.hourlyPairs = append(p.hourlyPairs, [2]cell.Day{day - offset, day})
			}
		}
	}
	if err := p.buildSources(origin); err != nil {
		return err
	}
	p.origin.prepared = p
	p.origin.preparedEnd = p.origin.findPreparedEnd()
	p.origin.Cells, p.origin.log, p.origin.derived, p.origin.leftOutCorrections = nil, nil, nil, nil
	runAtNormalPriority(func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		next := *s.snapshot.Load()
		next.prepared = p
		s.publish(&next)
	})
	return nil
}

// buildSources sets p.sources with ordinary reads of origin, which use its own preparation where that is valid.
func (p *preparation) buildSources(origin *Snapshot) error {
	b := newSourceBuilder(origin, p)
	defer b.close()
	var sides []Source
	for _, c := range p.comparisons {
		sides = append(sides, Source{Comparison: c}, Source{Comparison: c, IsEarlier: true})
	}
	b.failure = b.indexExceptions(sides[2:])
	for _, source := range sides {
		source.Days = source.Comparison.Days
		for source.Kind = range kindCount {
			var prepared *preparedSource
			if source.isDistinct() && b.failure == nil {
				prepared = &preparedSource{runningTotals: b.buildTotals(source), Source: source}
			}
			p.sources = append(p.sources, prepared)
		}
	}
	b.indexWeeks()
	for _, prepared := range p.sources {
		if prepared != nil && b.failure == nil {
			prepared.weeks = b.buildWeekTotals(prepared.Source)
		}
	}
	return b.failure
}

// isDistinct reports whether a scan reads s, and s is the one to prepare among those with the same sums.
func (s *Source) isDistinct() bool {
	if s.Kind == CountedPairs {
		return !s.IsEarlier
	}
	return (s.Kind == Everything && !s.IsEarlier) == (s.Comparison.Offset == 0)
}

// sourceBuilder computes the sources of a preparation.
type sourceBuilder struct {
	*Reader
	target  *preparation
	vector  Vector
	encoder pageEncoder
	// lastStoredWeek is the first day of the last week of which a base has breakdowns, or -1.
	lastStoredWeek cell.Day
	// failure is the first error of a read, after which the sums are invalid.
	failure error
}

var sourceBuilderPool = sync.Pool{New: func() any { return new(sourceBuilder) }}

func newSourceBuilder(snapshot *Snapshot, target *preparation) *sourceBuilder {
	b := sourceBuilderPool.Get().(*sourceBuilder)
	b.Reader, b.target = NewReader(func() error { return nil }), target
	b.Snapshot = snapshot
	return b
}

func (b *sourceBuilder) close() {
	b.Close()
	b.Reader, b.target, b.failure = nil, nil, nil
	sourceBuilderPool.Put(b)
}

// addSource adds days of source to b.vector.
func (b *sourceBuilder) addSource(source Source, days cell.DayRange, columns *ColumnList, axis Axis) {
	source.Days, source.Sign = days, 1
	if b.failure == nil {
		b.failure = b.Add(&b.vector, source, b.Schema.listAllStores(), columns, axis)
	}
}

// findPreparedEnd returns the first day on which s differs from the origin of s.prepared by more than corrections.
func (s *Snapshot) findPreparedEnd() cell.Day {
	if s.prepared == nil || !s.prepared.fitsSchema(s) || !slices.Equal(s.prepared.origin.hidden, s.hidden) {
		return 0
	}
	origin := &s.prepared.origin
	end := min(findFirstChange(origin.periods, s.periods), origin.states.findFirstChange(&s.states))
	for _, pair := range s.prepared.hourlyPairs {
		if pair[1] < end && (pair[0] < s.firstHourlyDay || s.hasExpiredStores(pair[0]) || s.hasExpiredStores(pair[1])) {
			end = pair[1]
		}
	}
	return end
}

// fitsSchema reports whether the schema of s gives the origin's sums on each day with the same states and cells. Most
// edits of a catalog, such as a new name, leave that so. So does a moved category: the totals have no department.
func (p *preparation) fitsSchema(s *Snapshot) bool {
	old, current := p.origin.Schema, s.Schema
	if old == current || p.fittingSchema.Load() == current {
		return true
	}
	fits := len(old.Stores) == len(current.Stores) && s.extendsSchema(&p.origin, p.comparisons[0].Days) &&
		old.HourlyRetentionDays == current.HourlyRetentionDays && old.FirstRetainedDay == current.FirstRetainedDay &&
		reflect.DeepEqual(p.origin.states.weekly, s.states.weekly)
	if fits {
		p.fittingSchema.Store(current)
	}
	return fits
}

// extendsSchema reports whether s has the column numbers of old, and its stores with the same hours on days. Both may
// be followed by new ones.
func (s *Snapshot) extendsSchema(old *Snapshot, days cell.DayRange) bool {
	hasSameHours := func(a, b calendarStores) bool {
		return a.stores.ContainsAll(b.stores) && slices.Equal(a.ListDaySlots(days), b.ListDaySlots(days))
	}
	calendars := s.states.calendars[:min(len(s.states.calendars), len(old.states.calendars))]
	return s.Schema.Columns.keepsNumbers(old.Schema.Columns) &&
		slices.EqualFunc(calendars, old.states.calendars, hasSameHours)
}

// findFirstChange returns the first day that has another base or other live rows, or else endOfDays.
func findFirstChange(old, current []*period) cell.Day {
	for ; len(old) > 0 && len(current) > 0; old, current = old[1:], current[1:] {
		if old[0].base != current[0].base {
			return min(old[0].first, current[0].first)
		}
		for index := 0; index < PeriodDays && old[0] != current[0]; index++ {
			if old[0].days[index].live != current[0].days[index].live {
				return old[0].first + cell.Day(index)
			}
		}
	}
	if rest := append(slices.Clip(old), current...); len(rest) > 0 {
		return rest[0].first
	}
	return endOfDays
}
