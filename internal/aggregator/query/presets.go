package query

import (
	"slices"
	"time"

	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

const (
	// detailLeadTime is how long before a day starts the days that it will be compared with get their detail.
	detailLeadTime = 2 * time.Hour
	daysPerYear    = 52 * cell.DaysPerWeek
)

// listPresetComparisons returns, by offset, the days that the dashboard's preset ranges compare: each with a week, a
// year, and its own length in whole weeks earlier.
func listPresetComparisons(catalog *chain.Catalog, today cell.Day) sums.Presets {
	var presets []cell.DayRange
	for _, dayCount := range [...]cell.Day{cell.DaysPerWeek, 4 * cell.DaysPerWeek, daysPerYear / 4, daysPerYear} {
		presets = append(presets, cell.DayRange{First: today + 1 - dayCount, Last: today})
	}
	for _, name := range chain.RangeNames {
		days, _ := catalog.ResolveRange(name, today) // The name is known.
		presets = append(presets, days)
	}
	comparisons := sums.Presets{}
	for _, days := range presets {
		ownLength := ((days.Last-days.First)/cell.DaysPerWeek + 1) * cell.DaysPerWeek
		for _, offset := range [...]cell.Day{cell.DaysPerWeek, daysPerYear, ownLength} {
			if offset <= days.First && days.Last <= cell.MaxDay {
				comparisons[offset] = append(comparisons[offset], days)
			}
		}
	}
	return comparisons
}

// presetCache holds the results of listPresetComparisons for one catalog, by today. All shards have nearly the same
// days.
type presetCache map[cell.Day]sums.Presets

func (p presetCache) getComparisons(catalog *chain.Catalog, today cell.Day) sums.Presets {
	if p[today] == nil {
		p[today] = listPresetComparisons(catalog, today)
	}
	return p[today]
}

// listDetailDays returns the days that the presets compare a shard's current and next business days with.
func (p presetCache) listDetailDays(l *layout.Layout, shard chain.ShardCode, now time.Time) (days []cell.Day) {
	var currentDays []cell.Day
	calendars := l.Shards[shard].Schema.Calendars
	for index, c := range calendars {
		if index > 0 && c == calendars[index-1] {
			continue
		}
		for _, instant := range [...]time.Time{now, now.Add(detailLeadTime)} {
			if day, _ := c.(*layout.Calendar).Rules.GetSlot(instant); !slices.Contains(currentDays, day) {
				currentDays = append(currentDays, day)
			}
		}
	}
	for _, today := range currentDays {
		presets := p.getComparisons(l.Catalog, today)
		for offset := range presets {
			if presets.GetDays(offset).Contains(today) {
				days = append(days, today-offset)
			}
		}
	}
	return days
}
