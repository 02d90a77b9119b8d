package chain

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

// listRenamedRegions returns the ids of the file's regions that take the place of one that it no longer lists: all
// their known stores come from that one. It precedes the compilation of the stores.
func (c *compiler) listRenamedRegions() map[string]bool {
	isRenamed, origins := map[string]bool{}, map[string]string{}
	for _, entry := range c.file.Stores {
		if code, isKnown := c.index.Stores[entry.ID]; isKnown {
			origin := c.catalog.Regions[c.catalog.Stores[code].Region].ID
			if origins[entry.Region] == "" {
				isListed := slices.ContainsFunc(c.file.Regions, func(region Named) bool { return region.ID == origin })
				origins[entry.Region], isRenamed[entry.Region] = origin, !isListed
			}
			isRenamed[entry.Region] = isRenamed[entry.Region] && origins[entry.Region] == origin
		}
	}
	return isRenamed
}

// listFormerRegions returns the FormerRegions of store, which is from the previous catalog or new, once it is in
// region. A change takes effect after the current business day. Only a regional closure makes it matter, so other
// chains keep an earlier catalog format.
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

// everyDay, as the Weekday of a WeeklyClosure, stands for all days of its range. No catalog has it.
const everyDay time.Weekday = -1

// parseClosure returns the days of a validated closure.
func parseClosure(closure FileClosure) (parts []WeeklyClosure) {
	days := cell.DayRange{First: *cmp.Or(parseOptionalDay(closure.From), new(cell.Day))}
	if len(closure.Weekdays) == 0 {
		days.Last = *cmp.Or(parseOptionalDay(closure.To), &days.First)
		return []WeeklyClosure{{days, everyDay}}
	}
	days.Last = *cmp.Or(parseOptionalDay(closure.To), new(cell.MaxDay))
	for _, name := range closure.Weekdays {
		weekday, _ := parseWeekday(name)
		parts = append(parts, WeeklyClosure{days, weekday})
	}
	return parts
}

func (c *compiler) compileClosures() {
	closures := slices.Clone(c.file.Closures)
	slices.SortFunc(closures, func(a, b FileClosure) int { return strings.Compare(a.From, b.From) })
	byRegion := map[int][]WeeklyClosure{}
	for _, closure := range closures {
		for _, id := range closure.Regions {
			byRegion[c.index.Regions[id]] = append(byRegion[c.index.Regions[id]], parseClosure(closure)...)
		}
	}
	for _, closure := range closures {
		parts := parseClosure(closure)
		for _, id := range closure.Stores {
			c.catalog.Stores[c.index.Stores[id]].addClosures(parts)
		}
		for _, entry := range c.file.Stores {
			store := &c.catalog.Stores[c.index.Stores[entry.ID]]
			if closure.Regions == nil && closure.Stores == nil {
				store.addClosures(parts)
			} else if slices.Contains(closure.Regions, entry.Region) {
				store.addClosures(keepCertainDays(parts, store.FormerRegions, byRegion))
			}
		}
	}
	for _, entry := range c.file.Stores {
		store := &c.catalog.Stores[c.index.Stores[entry.ID]]
		store.Closures = mergeDayRanges(store.Closures)
	}
}

// keepCertainDays returns the days of parts, which close a store's current region, on which each region that it may
// then have had was closed too. A change of region can be a move or a correction, and a wrong closure would turn an
// outage into an exact zero.
func keepCertainDays(
	parts []WeeklyClosure, formerRegions []FormerRegion, byRegion map[int][]WeeklyClosure,
) []WeeklyClosure {
	for _, former := range formerRegions {
		var kept []WeeklyClosure
		laterDays := cell.DayRange{First: former.Last + 1, Last: cell.MaxDay}
		for _, part := range parts {
			for _, other := range byRegion[former.Region] {
				other.Last = min(other.Last, former.Last)
				kept = appendCommonDays(kept, part, other)
			}
			kept = appendCommonDays(kept, part, WeeklyClosure{laterDays, everyDay})
		}
		parts = kept
	}
	return parts
}

func appendCommonDays(parts []WeeklyClosure, a, b WeeklyClosure) []WeeklyClosure {
	days := cell.DayRange{First: max(a.First, b.First), Last: min(a.Last, b.Last)}
	common := WeeklyClosure{days, max(a.Weekday, b.Weekday)}
	isDisjoint := days.Last < days.First || a.Weekday != b.Weekday && min(a.Weekday, b.Weekday) != everyDay
	if isDisjoint || slices.Contains(parts, common) {
		return parts
	}
	return append(parts, common)
}

// addClosures leaves Closures unordered.
func (s *Store) addClosures(parts []WeeklyClosure) {
	for _, part := range parts {
		if part.Weekday == everyDay {
			s.Closures = append(s.Closures, part.DayRange)
		} else {
			s.WeeklyClosures = append(s.WeeklyClosures, part)
		}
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
