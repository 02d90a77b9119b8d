package query

import (
	"slices"
	"time"

	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// detailLeadTime is how long before a day starts the days that it will be compared with get their detail.
const detailLeadTime = 2 * time.Hour

// presetCache holds the results of layout.ListPresetComparisons for one catalog, by today. All shards have nearly the
// same days.
type presetCache map[cell.Day]sums.Presets

func (p presetCache) getComparisons(catalog *chain.Catalog, today cell.Day) sums.Presets {
	if p[today] == nil {
		p[today] = layout.ListPresetComparisons(catalog, today)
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
