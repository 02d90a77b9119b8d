package sums

import (
	"maps"
	"slices"

	"github.com/storesum/storesum/internal/cell"
)

// Presets lists, by offset, the ranges of days that are usually compared with that many days earlier.
type Presets map[cell.Day][]cell.DayRange

// listRanges returns those of offset or, for the offset 0, all of them.
func (p Presets) listRanges(offset cell.Day) []cell.DayRange {
	if offset == 0 {
		return slices.Concat(slices.Collect(maps.Values(p))...)
	}
	return p[offset]
}

// GetDays returns the smallest range that contains those of offset. It is empty if there are none.
func (p Presets) GetDays(offset cell.Day) cell.DayRange {
	days := cell.DayRange{First: endOfDays}
	for _, preset := range p.listRanges(offset) {
		days = cell.DayRange{First: min(days.First, preset.First), Last: max(days.Last, preset.Last)}
	}
	return days
}

// preparation holds what was computed in the background from one snapshot, its origin, to shorten the reads of later
// ones. It is immutable. No result depends on it, and no read changes it.
//
// Invariant: on the days before Snapshot.preparedEnd, a snapshot differs from the origin only by appended corrections.
// Reads use nothing of the preparation from that day on.
type preparation struct {
	presets Presets
	// origin has no Cells, which would keep old layers of storage alive.
	origin Snapshot
	// comparisons is aligned with offsets.
	offsets     []cell.Day
	comparisons []*Comparison
	totals      map[sourceKey]*runningTotals
	// hourlyPairs lists the earlier and the later day of each pair that is compared by hour. Retention ends that, and
	// changes no period.
	hourlyPairs [][2]cell.Day
}

// IsPrepared reports whether Prepare would add nothing to the snapshot.
func (s *Snapshot) IsPrepared(presets Presets) bool {
	p := s.prepared
	return p != nil && s.preparedEnd >= p.origin.preparedEnd && slices.Equal(p.origin.periods, s.periods) &&
		maps.EqualFunc(p.presets, presets, slices.Equal)
}

// HasChanged reports whether one of days has more than corrections that the preparation lacks.
func (s *Snapshot) HasChanged(days cell.DayRange) bool { return s.preparedEnd <= days.Last }

// Prepare computes the comparisons of presets, their indexes of exceptions and their running totals, for the shard's
// current and later snapshots. It builds the bases that they need.
func (s *Shard) Prepare(presets Presets) error {
	p := &preparation{presets: presets, origin: *s.snapshot.Load()}
	p.origin.prepared, p.origin.preparedEnd = nil, 0
	var sides []Source
	p.offsets = append(slices.Sorted(maps.Keys(presets)), 0)
	for _, offset := range p.offsets {
		c, err := p.origin.Compare(presets.GetDays(offset), offset)
		if err != nil {
			return err
		}
		p.comparisons = append(p.comparisons, c)
		if offset != 0 {
			sides = append(sides, Source{Comparison: c}, Source{Comparison: c, IsEarlier: true})
		}
		for index, groups := range c.unfinished {
			if day := c.Days.First + cell.Day(index); len(groups) > 0 {
				p.hourlyPairs = append(p.hourlyPairs, [2]cell.Day{day - offset, day})
			}
		}
	}
	r := NewReader(func() error { return nil })
	defer r.Close()
	r.Snapshot = &p.origin
	err := r.indexExceptions(sides)
	if err == nil {
		p.totals, err = r.buildRunningTotals(presets, sides)
	}
	if err != nil {
		return err
	}
	p.origin.prepared = p
	p.origin.preparedEnd = p.origin.findPreparedEnd()
	p.origin.Cells, p.origin.derived = nil, nil
	runAtNormalPriority(func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		next := *s.snapshot.Load()
		next.prepared = p
		s.publish(&next)
	})
	return nil
}

// findPreparedEnd returns the first day on which s differs from the origin of s.prepared by more than corrections.
func (s *Snapshot) findPreparedEnd() cell.Day {
	if s.prepared == nil || s.prepared.origin.Schema != s.Schema || !slices.Equal(s.prepared.origin.hidden, s.hidden) {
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

// findPreparedOffset returns an index into preparation.offsets, or -1.
func (s *Snapshot) findPreparedOffset(offset cell.Day) int {
	if s.preparedEnd == 0 {
		return -1
	}
	return slices.Index(s.prepared.offsets, offset)
}
