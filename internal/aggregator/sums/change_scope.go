package sums

import (
	"slices"

	"github.com/storesum/storesum/internal/cell"
)

// SourceID names a Source of one offset, on any days.
type SourceID struct {
	// Offset is 0 for the kind Everything, whose days serve both sides of every comparison.
	Offset    cell.Day
	Kind      Kind
	IsEarlier bool
	// IsWeekly selects the weekly breakdowns. Each counts on the first day of its week.
	IsWeekly bool
}

// HasProducts reports whether the source can have sums in the columns of products.
func (id SourceID) HasProducts() bool { return id.Kind <= Unpaired }

func (id SourceID) getShift() cell.Day {
	if id.IsEarlier {
		return id.Offset
	}
	return 0
}

// ListSources returns the sources that scans read in comparisons with offset, or for the offset 0 in every query.
func ListSources(offset cell.Day) (sources []SourceID) {
	sources = append(sources, SourceID{Offset: offset, Kind: CountedPairs})
	if offset == 0 {
		return append(sources, SourceID{}, SourceID{IsWeekly: true})
	}
	for kind := Missing; kind < CountedPairs; kind++ {
		for _, isEarlier := range [...]bool{false, true} {
			sources = append(sources, SourceID{offset, kind, isEarlier, false})
			if kind <= Unpaired && offset%cell.DaysPerWeek == 0 {
				sources = append(sources, SourceID{offset, kind, isEarlier, true})
			}
		}
	}
	return sources
}

// OffsetDays holds the later days of the pairs with one offset.
type OffsetDays struct {
	Offset cell.Day
	Days   cell.DayRange
	// FirstHourlyDay is the first of them with sums by hour. It may follow all of them.
	FirstHourlyDay cell.Day
}

// Scope says which sources and days FindChanges covers.
type Scope struct {
	// Offsets ascends from the offset 0, whose days contain both sides of the others.
	Offsets []OffsetDays
	// WeekStart is the first day of any one week.
	WeekStart cell.Day
	// FirstRecentDay is the first day for which Changes.AffectsChainTime holds.
	FirstRecentDay cell.Day
}

// IsHourly reports whether a day of the element of Offsets at index has sums by hour.
func (s *Scope) IsHourly(index int, day cell.Day) bool {
	isHourly := func(o OffsetDays, laterDay cell.Day) bool {
		return o.FirstHourlyDay <= laterDay && laterDay <= o.Days.Last
	}
	if index > 0 {
		return isHourly(s.Offsets[index], day)
	}
	return slices.ContainsFunc(s.Offsets, func(o OffsetDays) bool { return isHourly(o, day+o.Offset) })
}

// FindOffset returns an index into Offsets, or -1.
func (s *Scope) FindOffset(offset cell.Day) int {
	return slices.IndexFunc(s.Offsets, func(o OffsetDays) bool { return o.Offset == offset })
}

// Includes reports whether the changes in s have all of those in other.
func (s *Scope) Includes(other *Scope) bool {
	isLacking := func(o OffsetDays) bool {
		index := s.FindOffset(o.Offset)
		return index < 0 || intersectDays(s.Offsets[index].Days, o.Days) != o.Days ||
			o.FirstHourlyDay <= o.Days.Last && o.FirstHourlyDay < s.Offsets[index].FirstHourlyDay
	}
	return (s.WeekStart-other.WeekStart)%cell.DaysPerWeek == 0 && s.FirstRecentDay <= other.FirstRecentDay &&
		!slices.ContainsFunc(other.Offsets, isLacking)
}

// GetWeekStart returns the first day of the week of day.
func (s *Scope) GetWeekStart(day cell.Day) cell.Day {
	return day - ((day-s.WeekStart)%cell.DaysPerWeek+cell.DaysPerWeek)%cell.DaysPerWeek
}
