package scan

import (
	"cmp"
	"slices"
	"sync"

	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/cell"
)

// caveatIndex holds the caveats of each store group, and last those of all groups, which apply to the total.
type caveatIndex [][]layout.Caveat

// SetCaveats qualifies the rows of t. It calls listCaveats at most once, and only if a value depends on the result.
func (t *Table) SetCaveats(listCaveats func(*layout.Scope) []layout.Caveat) {
	t.getCaveats = sync.OnceValue(func() caveatIndex {
		caveats := listCaveats(&t.plan.Scope)
		index := make(caveatIndex, len(t.plan.Selection.GroupStores)+1)
		slices.SortFunc(caveats, func(a, b layout.Caveat) int {
			return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Days.First, b.Days.First))
		})
		for _, caveat := range caveats {
			index.addCaveat(int(caveat.Group), caveat)
			index.addCaveat(len(index)-1, caveat)
		}
		return index
	})
}

// addCaveat joins overlapping caveats, so that a group's list does not grow with its stores. Calls ascend by first day.
func (x caveatIndex) addCaveat(group int, caveat layout.Caveat) {
	if list := x[group]; len(list) > 0 {
		if last := &list[len(list)-1]; last.Kind == caveat.Kind && caveat.Days.First <= last.Days.Last+1 {
			last.Days.Last = max(last.Days.Last, caveat.Days.Last)
			return
		}
	}
	x[group] = append(x[group], caveat)
}

// findBucketDays returns the days that go to a bucket, or for nil to the total: each step-th of days.
func (p *Plan) findBucketDays(bucket *timeBucket) (days cell.DayRange, step cell.Day) {
	if bucket == nil {
		return cell.DayRange{First: p.First, Last: p.Last}, 1
	}
	first, localTime := cell.Day(bucket.key[0]), bucket.key.getValue(p.layout.Catalog, layout.DimensionHour)
	days = cell.DayRange{First: first, Last: p.getPeriod(first).Last}
	switch {
	case p.dimensions.Has(layout.DimensionDay):
		days.Last = first
	case localTime != nullTime:
		days = cell.DayRange{First: cell.MaxDay}
		for _, calendar := range p.Selection.Calendars {
			startHour := calendar.GetStartHour(cell.Day(localTime / cell.SecondsPerDay))
			day := cell.Day((localTime - int64(startHour)*cell.SecondsPerHour) / cell.SecondsPerDay)
			days = cell.DayRange{First: min(days.First, day), Last: max(days.Last, day)}
		}
	case p.dimensions.Has(layout.DimensionDayOfWeek):
		return days, cell.DaysPerWeek
	}
	return days, 1
}

// hasCaveat reports whether a store of r has a caveat of kind, offset days before one of the days of r.
func (b *rowBlock) hasCaveat(r *rowSums, kind layout.CaveatKind, offset cell.Day) bool {
	if b.table.getCaveats == nil {
		return false
	}
	days, step := b.findBucketDays(r.bucket)
	days = days.Shift(-offset)
	return slices.ContainsFunc(b.table.getCaveats()[r.storeGroup], func(caveat layout.Caveat) bool {
		stepCount := (max(0, caveat.Days.First-days.First) + step - 1) / step
		return caveat.Kind == kind && days.First+stepCount*step <= min(days.Last, caveat.Days.Last)
	})
}
