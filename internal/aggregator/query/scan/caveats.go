package scan

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/cell"
)

// rowKey says which stores, times and products a row has. In the total, bucket is nil, and each group is the number of
// groups on its axis.
type rowKey struct {
	bucket                   *timeBucket
	storeGroup, productGroup int
}

func (p *Plan) getTotalKey() rowKey {
	return rowKey{storeGroup: len(p.Selection.GroupStores), productGroup: len(p.productGroups)}
}

// caveatIndex holds the caveats of each store group, and last those of all groups. It is nil if there are none.
type caveatIndex [][]layout.Caveat

// SetDoubts qualifies the rows of t. It consults doubts only where a value depends on them.
func (t *Table) SetDoubts(doubts layout.Doubts) {
	p := t.plan
	t.doubts, t.flagTests = doubts, map[bucketDays]*flagTests{}
	t.testedFlags, t.flagged = 0, [layout.DayFlagCount]*layout.FlaggedDays{}
	for _, bucket := range t.bucketList {
		bucket.flagTests = nil
	}
	t.getReportedCaveats = sync.OnceValue(func() caveatIndex {
		return p.indexCaveats(doubts.ListProductCaveats(&p.Scope))
	})
}

func listNoCaveats() caveatIndex { return nil }

// canJoin reports whether next, which starts no earlier, overlaps previous or continues it unchanged.
func canJoin(previous, next *layout.Caveat) bool {
	return next.Days.First <= previous.Days.Last ||
		next.Days.First == previous.Days.Last+1 && next.CompleteMembers == previous.CompleteMembers
}

// indexCaveats joins overlapping caveats, so that a group's list does not grow with its stores.
func (p *Plan) indexCaveats(caveats []layout.Caveat) caveatIndex {
	if len(caveats) == 0 {
		return nil
	}
	getClass := func(c *layout.Caveat) int64 {
		class := int64(c.Kind)<<32 | int64(c.Product)<<1
		if c.IsUnconditional {
			class++
		}
		return class
	}
	slices.SortFunc(caveats, func(a, b layout.Caveat) int {
		return cmp.Or(cmp.Compare(getClass(&a), getClass(&b)), cmp.Compare(a.Days.First, b.Days.First))
	})
	index := make(caveatIndex, len(p.Selection.GroupStores)+1)
	for _, caveat := range caveats {
		for _, group := range [...]int{int(caveat.Group), len(index) - 1} {
			list, last := index[group], len(index[group])-1
			if last >= 0 && getClass(&list[last]) == getClass(&caveat) && canJoin(&list[last], &caveat) {
				list[last].Days.Last = max(list[last].Days.Last, caveat.Days.Last)
				list[last].CompleteMembers &= caveat.CompleteMembers
			} else {
				index[group] = append(list, caveat)
			}
		}
	}
	return index
}

// findBucketDays returns the days that go to a bucket, or for nil to the total: each step-th of days.
func (p *Plan) findBucketDays(bucket *timeBucket) (days cell.DayRange, step cell.Day) {
	if bucket == nil {
		return cell.DayRange{First: p.First, Last: p.Last}, 1
	}
	if bucket.Step == 0 {
		bucket.DayRange, bucket.Step = p.computeBucketDays(bucket)
	}
	return bucket.DayRange, bucket.Step
}

func (p *Plan) computeBucketDays(bucket *timeBucket) (days cell.DayRange, step cell.Day) {
	first, localTime := cell.Day(bucket.key[0]), bucket.key.getValue(p.layout.Catalog, layout.DimensionHour)
	utcTime := bucket.key.getValue(p.layout.Catalog, layout.DimensionUTCHour)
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
			// After a change of the calendar, the hours of two days can have one label.
			for other := max(day-1, p.First); other <= min(day+1, p.Last); other++ {
				if slices.Contains(calendar.GetHours(other).LocalStart[:], localTime) {
					days = cell.DayRange{First: min(days.First, other), Last: max(days.Last, other)}
				}
			}
		}
	case utcTime != nullTime:
		days = cell.DayRange{First: cell.MaxDay}
		for _, calendar := range p.Selection.Calendars {
			day, _ := calendar.Rules.GetSlot(time.Unix(utcTime, 0))
			days = cell.DayRange{First: min(days.First, max(day, p.First)), Last: max(days.Last, min(day, p.Last))}
		}
	case p.dimensions.Has(layout.DimensionDayOfWeek):
		return days, cell.DaysPerWeek
	}
	return days, 1
}

// hasCaveat reports whether a store of a row has a caveat that isSelected accepts, offset days before one of its days.
func (p *Plan) hasCaveat(index caveatIndex, key *rowKey, offset cell.Day, isSelected func(*layout.Caveat) bool) bool {
	if index == nil || len(index[key.storeGroup]) == 0 {
		return false
	}
	days, step := p.findBucketDays(key.bucket)
	days = days.Shift(-offset)
	for position := range index[key.storeGroup] {
		caveat := &index[key.storeGroup][position]
		stepCount := (max(0, caveat.Days.First-days.First) + step - 1) / step
		if days.First+stepCount*step <= min(days.Last, caveat.Days.Last) && isSelected(caveat) {
			return true
		}
	}
	return false
}
