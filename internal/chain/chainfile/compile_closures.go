package chainfile

import (
	"cmp"
	"slices"
	"strings"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// listRenamedRegions returns the ids of the file's regions that take the place of one that it no longer lists: all
// their known stores come from that one. It precedes the compilation of the stores.
func (c *compiler) listRenamedRegions() map[string]bool {
	isRenamed, origins := map[string]bool{}, map[string]string{}
	for _, entry := range c.file.Stores {
		if code, isKnown := c.index.Stores[entry.ID]; isKnown {
			origin := c.catalog.Regions[c.catalog.Stores[code].Region].ID
			if origins[entry.Region] == "" {
				isListed := slices.ContainsFunc(c.file.Regions, func(region chain.Named) bool { return region.ID == origin })
				origins[entry.Region], isRenamed[entry.Region] = origin, !isListed
			}
			isRenamed[entry.Region] = isRenamed[entry.Region] && origins[entry.Region] == origin
		}
	}
	return isRenamed
}

// listFormerRegions returns the FormerRegions of store, which is from the previous catalog or new, once it is in
// region. A change takes effect after the current business day. Only a regional closure makes it matter.
func (c *compiler) listFormerRegions(store *chain.Store, region int) []chain.FormerRegion {
	isRegional := func(closure FileClosure) bool { return len(closure.Regions) > 0 }
	if store.ID == "" || store.Region == region || !slices.ContainsFunc(c.file.Closures, isRegional) {
		return store.FormerRegions
	}
	today, _ := store.Calendar.GetSlot(c.now)
	periods := append(slices.Clip(store.FormerRegions), chain.FormerRegion{Region: store.Region, Last: today})
	if count := len(periods); count > 1 && periods[count-2].Last >= today {
		periods = periods[:count-1] // The store has had no day in store.Region.
	}
	if count := len(periods); periods[count-1].Region == region {
		return periods[:count-1]
	}
	return periods
}

// parseClosure returns the days of a validated closure.
func parseClosure(closure FileClosure) (parts []chain.WeeklyClosure) {
	days := cell.DayRange{First: *cmp.Or(parseOptionalDay(closure.From), new(cell.Day))}
	if len(closure.Weekdays) == 0 {
		days.Last = *cmp.Or(parseOptionalDay(closure.To), &days.First)
		return []chain.WeeklyClosure{{DayRange: days, Weekday: chain.EveryDay}}
	}
	days.Last = *cmp.Or(parseOptionalDay(closure.To), new(cell.MaxDay))
	for _, name := range closure.Weekdays {
		weekday, _ := parseWeekday(name)
		parts = append(parts, chain.WeeklyClosure{DayRange: days, Weekday: weekday})
	}
	return parts
}

func (c *compiler) compileClosures() error {
	closures := slices.Clone(c.file.Closures)
	slices.SortStableFunc(closures, func(a, b FileClosure) int { return strings.Compare(a.From, b.From) })
	c.catalog.ClosureRules = nil
	for _, closure := range closures {
		parts := parseClosure(closure)
		for _, id := range closure.Stores {
			store := &c.catalog.Stores[c.index.Stores[id]]
			store.OwnClosures = append(store.OwnClosures, parts...)
		}
		var regions []int
		for _, id := range closure.Regions {
			regions = append(regions, c.index.Regions[id])
		}
		if len(regions) > 0 || closure.Regions == nil && closure.Stores == nil {
			for _, part := range parts {
				c.catalog.ClosureRules = append(c.catalog.ClosureRules, chain.ClosureRule{WeeklyClosure: part, Regions: regions})
			}
		}
	}
	return c.catalog.ExpandClosures()
}
