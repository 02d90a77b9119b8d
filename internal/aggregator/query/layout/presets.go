package layout

import (
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// DaysPerYear is the offset of a comparison with last year.
const DaysPerYear = 52 * cell.DaysPerWeek

// ListPresetComparisons returns, by offset, the days that the dashboard's preset ranges compare: each with a week, a
// year, and its own length in whole weeks earlier.
func ListPresetComparisons(catalog *chain.Catalog, today cell.Day) sums.Presets {
	var presets []cell.DayRange
	for _, dayCount := range [...]cell.Day{cell.DaysPerWeek, 4 * cell.DaysPerWeek, DaysPerYear / 4, DaysPerYear} {
		presets = append(presets, cell.DayRange{First: today + 1 - dayCount, Last: today})
	}
	for _, name := range chain.RangeNames {
		days, _ := catalog.ResolveRange(name, today) // The name is known.
		presets = append(presets, days)
	}
	comparisons := sums.Presets{}
	for _, days := range presets {
		ownLength := ((days.Last-days.First)/cell.DaysPerWeek + 1) * cell.DaysPerWeek
		for _, offset := range [...]cell.Day{cell.DaysPerWeek, DaysPerYear, ownLength} {
			if offset <= days.First && days.Last <= cell.MaxDay {
				comparisons[offset] = append(comparisons[offset], days)
			}
		}
	}
	return comparisons
}
