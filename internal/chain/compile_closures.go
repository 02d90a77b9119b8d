package chain

import (
	"cmp"
	"slices"
	"strings"

	"github.com/storesum/storesum/internal/cell"
)

// listFormerRegions returns the FormerRegions of store, which is from the previous catalog or new, once it is in
// region. A move takes effect after the current business day. Only a regional closure makes it matter, so other chains
// keep an earlier catalog format.
func (c *compiler) listFormerRegions(store *Store, region int) []FormerRegion {
	isRegional := func(closure FileClosure) bool { return len(closure.Regions) > 0 }
	if store.ID == "" || store.Region == region || !slices.ContainsFunc(c.file.Closures, isRegional) {
		return store.FormerRegions
	}
	today, _ := store.Calendar.GetSlot(c.now)
	periods := append(slices.Clip(store.FormerRegions), FormerRegion{Region: store.Region, Last: today})
	if count := len(periods); count > 1 && periods[count-2].Last >= today {
		periods = periods[:count-1] // The store has had no day in store.Region.
	}
	if count := len(periods); periods[count-1].Region == region {
		return periods[:count-1]
	}
	return periods
}

func (c *compiler) compileClosures() {
	closures := slices.Clone(c.file.Closures)
	slices.SortFunc(closures, func(a, b FileClosure) int { return strings.Compare(a.From, b.From) })
	for _, closure := range closures {
		days := cell.DayRange{First: *cmp.Or(parseOptionalDay(closure.From), new(cell.Day))}
		days.Last = *cmp.Or(parseOptionalDay(closure.To), &days.First)
		if closure.To == "" && len(closure.Weekdays) > 0 {
			days.Last = cell.MaxDay
		}
		for _, id := range closure.Stores {
			c.catalog.Stores[c.index.Stores[id]].addClosure(days, closure.Weekdays)
		}
		for _, entry := range c.file.Stores {
			store := &c.catalog.Stores[c.index.Stores[entry.ID]]
			if closure.Regions == nil && closure.Stores == nil {
				store.addClosure(days, closure.Weekdays)
			}
			first := days.First
			for _, period := range append(slices.Clip(store.FormerRegions), FormerRegion{store.Region, cell.MaxDay}) {
				last := min(days.Last, period.Last)
				if first <= last && slices.Contains(closure.Regions, c.catalog.Regions[period.Region].ID) {
					store.addClosure(cell.DayRange{First: first, Last: last}, closure.Weekdays)
				}
				first = max(first, period.Last+1)
			}
		}
	}
	for _, entry := range c.file.Stores {
		store := &c.catalog.Stores[c.index.Stores[entry.ID]]
		store.Closures = mergeDayRanges(store.Closures)
	}
}

// addClosure leaves Closures unordered.
func (s *Store) addClosure(days cell.DayRange, weekdays []string) {
	for _, name := range weekdays {
		weekday, _ := parseWeekday(name)
		s.WeeklyClosures = append(s.WeeklyClosures, WeeklyClosure{days, weekday})
	}
	if len(weekdays) == 0 {
		s.Closures = append(s.Closures, days)
	}
}

// mergeDayRanges sorts ranges, and returns their days as ranges that neither overlap nor touch.
func mergeDayRanges(ranges []cell.DayRange) (merged []cell.DayRange) {
	slices.SortFunc(ranges, func(a, b cell.DayRange) int { return cmp.Compare(a.First, b.First) })
	for _, days := range ranges {
		if lastIndex := len(merged) - 1; lastIndex >= 0 && merged[lastIndex].Last+1 >= days.First {
			merged[lastIndex].Last = max(merged[lastIndex].Last, days.Last)
		} else {
			merged = append(merged, days)
		}
	}
	return merged
}
