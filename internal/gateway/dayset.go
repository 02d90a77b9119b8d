package gateway

import (
	"slices"
	"sort"

	"github.com/storesum/storesum/internal/cell"
)

// daySet is a set of business dates, as ascending ranges that neither overlap nor touch.
type daySet []cell.DayRange

// findRanges returns the indexes [start, end) of the ranges that overlap first to last.
func (s daySet) findRanges(first, last cell.Day) (start, end int) {
	start = sort.Search(len(s), func(index int) bool { return s[index].Last >= first })
	return start, sort.Search(len(s), func(index int) bool { return s[index].First > last })
}

func (s daySet) contains(day cell.Day) bool {
	start, end := s.findRanges(day, day)
	return start < end
}

func (s daySet) iterateDays(yield func(cell.Day) bool) {
	for _, days := range s {
		for day := days.First; day <= days.Last; day++ {
			if !yield(day) {
				return
			}
		}
	}
}

func (s *daySet) add(first, last cell.Day) {
	start, end := s.findRanges(first-1, last+1)
	if start < end {
		first, last = min(first, (*s)[start].First), max(last, (*s)[end-1].Last)
	}
	*s = slices.Replace(*s, start, end, cell.DayRange{First: first, Last: last})
}

func (s *daySet) addAll(other daySet) {
	for _, days := range other {
		s.add(days.First, days.Last)
	}
}

func (s *daySet) remove(first, last cell.Day) {
	start, end := s.findRanges(first, last)
	if start >= end {
		return
	}
	remainders := daySet{{First: (*s)[start].First, Last: first - 1}, {First: last + 1, Last: (*s)[end-1].Last}}
	remainders = slices.DeleteFunc(remainders, func(days cell.DayRange) bool { return days.First > days.Last })
	*s = slices.Replace(*s, start, end, remainders...)
}

func (s *daySet) removeAll(other daySet) {
	for _, days := range other {
		s.remove(days.First, days.Last)
	}
}

// subtract returns the days of s that other lacks.
func (s daySet) subtract(other daySet) daySet {
	remaining := slices.Clone(s)
	remaining.removeAll(other)
	return remaining
}

// intersect returns the days of s that other has too.
func (s daySet) intersect(other daySet) daySet { return s.subtract(s.subtract(other)) }

// coalesceRanges adds the days between the closest ranges until at most maxRangeCount ranges remain.
func (s *daySet) coalesceRanges(maxRangeCount int) {
	for distance := cell.Day(2); len(*s) > maxRangeCount; distance *= 2 {
		merged, excess := (*s)[:1], len(*s)-maxRangeCount
		for _, next := range (*s)[1:] {
			if last := &merged[len(merged)-1]; excess > 0 && next.First-last.Last <= distance {
				last.Last, excess = next.Last, excess-1
			} else {
				merged = append(merged, next)
			}
		}
		*s = merged
	}
}
