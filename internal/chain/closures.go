package chain

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

// maxExpandedClosures bounds the time and memory that ExpandClosures takes for a decoded catalog.
const maxExpandedClosures = 1 << 24

// EveryDay, as the Weekday of a closure rule, stands for all days of its range.
const EveryDay time.Weekday = -1

// ClosureRule closes the stores of Regions or, if that is empty, every store.
type ClosureRule struct {
	WeeklyClosure
	Regions []int `json:"regions,omitempty"` // Indexes into Catalog.Regions.
}

// ExpandClosures derives each store's Closures and WeeklyClosures from the rules. Stores that only their region's rules
// close share one result.
func (c *Catalog) ExpandClosures() error {
	var chainWide []WeeklyClosure
	byRegion := map[int][]WeeklyClosure{}
	for _, rule := range c.ClosureRules {
		if len(rule.Regions) == 0 {
			chainWide = append(chainWide, rule.WeeklyClosure)
		}
		for _, region := range rule.Regions {
			byRegion[region] = append(byRegion[region], rule.WeeklyClosure)
		}
	}
	expandedByRegion, expandedCount := map[int]*Store{}, 0
	for index := range c.Stores {
		store := &c.Stores[index]
		if len(store.OwnClosures)+len(store.FormerRegions) == 0 && !store.Removed {
			if other := expandedByRegion[store.Region]; other != nil && !store.IsMissing {
				store.Closures, store.WeeklyClosures = other.Closures, other.WeeklyClosures
				continue
			} else if !store.IsMissing {
				expandedByRegion[store.Region] = store
			}
		}
		parts := slices.Clone(store.OwnClosures)
		if !store.Removed && !store.IsMissing {
			parts = slices.Concat(parts, chainWide, keepCertainDays(byRegion[store.Region], store.FormerRegions, byRegion))
		}
		expandedCount += len(parts)
		if expandedCount > maxExpandedClosures {
			return fmt.Errorf("the closures expand to more than %d ranges of days", maxExpandedClosures)
		}
		store.setClosures(parts)
	}
	return nil
}

// setClosures sorts parts, and replaces Closures and WeeklyClosures with them.
func (s *Store) setClosures(parts []WeeklyClosure) {
	slices.SortStableFunc(parts, func(a, b WeeklyClosure) int { return cmp.Compare(a.First, b.First) })
	s.Closures, s.WeeklyClosures = nil, nil
	for _, part := range parts {
		switch lastIndex := len(s.Closures) - 1; {
		case part.Weekday != EveryDay:
			s.WeeklyClosures = append(s.WeeklyClosures, part)
		case lastIndex >= 0 && s.Closures[lastIndex].Last+1 >= part.First:
			s.Closures[lastIndex].Last = max(s.Closures[lastIndex].Last, part.Last)
		default:
			s.Closures = append(s.Closures, part.DayRange)
		}
	}
}

// ListExpandedClosures returns Closures and WeeklyClosures as a value for OwnClosures.
func (s *Store) ListExpandedClosures() []WeeklyClosure {
	parts := slices.Clone(s.WeeklyClosures)
	for _, days := range s.Closures {
		parts = append(parts, WeeklyClosure{days, EveryDay})
	}
	return parts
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
			kept = appendCommonDays(kept, part, WeeklyClosure{laterDays, EveryDay})
		}
		parts = kept
	}
	return parts
}

func appendCommonDays(parts []WeeklyClosure, a, b WeeklyClosure) []WeeklyClosure {
	days := cell.DayRange{First: max(a.First, b.First), Last: min(a.Last, b.Last)}
	common := WeeklyClosure{days, max(a.Weekday, b.Weekday)}
	isDisjoint := days.Last < days.First || a.Weekday != b.Weekday && min(a.Weekday, b.Weekday) != EveryDay
	if isDisjoint || slices.Contains(parts, common) {
		return parts
	}
	return append(parts, common)
}
