package deviation

import (
	"cmp"
	"maps"
	"slices"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/refusal"
)

var errChangedDays = refusal.New(refusal.Unavailable, "a store-day became unavailable or unsound between two queries")

type seriesKey struct{ region, category string }

// listPairedStores returns the positions of the stores that are sound on the day at dayIndex and on all its baseline
// days. Both sides then have the same stores, whose mix of categories differs.
func (s *storeDays) listPairedStores(dayIndex int) (positions []int) {
	for position := range s.Stores {
		week := 0
		for week <= baselineWeeks && s.getBaskets(position, dayIndex, week) > 0 {
			week++
		}
		if week > baselineWeeks {
			positions = append(positions, position)
		}
	}
	return positions
}

// buildCategorySeries returns the levels of the regions' categories, and of the categories.
func (s *storeDays) buildCategorySeries() (regionCategories, categories []*series, err error) {
	byKey, regions := map[seriesKey]*series{}, map[int]bool{}
	for position := range s.Stores {
		regions[s.getRegion(position)] = true
	}
	maxDayCount := max(1, maxQueryRows/max(1, len(regions)*len(s.Index.Categories)))
	// Consecutive days with the same stores share their queries.
	for start, end := 0, 0; start < seriesDays; start = end {
		positions := s.listPairedStores(start)
		end = start + 1
		for end < min(seriesDays, start+maxDayCount) && slices.Equal(s.listPairedStores(end), positions) {
			end++
		}
		if err := s.readCategories(byKey, positions, start, end); err != nil {
			return nil, nil, err
		}
	}
	keys := slices.SortedFunc(maps.Keys(byKey), func(a, b seriesKey) int {
		return cmp.Or(cmp.Compare(a.category, b.category), cmp.Compare(a.region, b.region))
	})
	totals := map[string]*series{}
	for _, key := range keys {
		if totals[key.category] == nil {
			totals[key.category] = &series{labels: map[string]string{model.DimensionCategory: key.category}}
			categories = append(categories, totals[key.category])
		}
		for dayIndex, p := range byKey[key].points {
			total := &totals[key.category].points[dayIndex]
			total.observed, total.expected = total.observed+p.observed, total.expected+p.expected
		}
	}
	for _, key := range keys {
		byKey[key].scaleByOtherRegions(totals[key.category])
		regionCategories = append(regionCategories, byKey[key])
	}
	return regionCategories, categories, nil
}

// scaleByOtherRegions removes what the region has in common with the others, such as a promotion. Where those have too
// few baskets to show it, the region is most of total, and only that is tested.
func (s *series) scaleByOtherRegions(total *series) {
	for dayIndex := range s.points {
		own, all := &s.points[dayIndex], total.points[dayIndex]
		if othersExpected := all.expected - own.expected; othersExpected >= MinExpectedBaskets {
			own.expected *= (all.observed - own.observed) / othersExpected
		} else {
			*own = point{}
		}
	}
}

// readCategories sets the points from start to end, exclusive, from the stores at positions. It expects a category to
// be in the share of the region's baskets that it had on the baseline days.
func (s *storeDays) readCategories(byKey map[seriesKey]*series, positions []int, start, end int) error {
	if len(positions) == 0 {
		return nil
	}
	filter := s.Filter
	if len(positions) < len(s.Stores) {
		filter = model.Filter{Department: filter.Department, Category: filter.Category}
		for _, position := range positions {
			filter.Store = append(filter.Store, s.Catalog.Stores[s.Stores[position]].ID)
		}
	}
	trends := make([][seriesDays]trend, len(s.Catalog.Regions))
	for _, position := range positions {
		for dayIndex := start; dayIndex < end; dayIndex++ {
			baseline := 0.0
			for week := 1; week <= baselineWeeks; week++ {
				baseline += s.getBaskets(position, dayIndex, week)
			}
			trends[s.getRegion(position)][dayIndex].addStore(s.getBaskets(position, dayIndex, 0), baseline)
		}
	}
	for week := range baselineWeeks + 1 {
		shift := -cell.Day(week * cell.DaysPerWeek)
		days := cell.DayRange{First: s.getSeriesDay(start), Last: s.getSeriesDay(end - 1)}.Shift(shift)
		err := s.readBasketCounts(days, filter, func(key seriesKey, day cell.Day, basketCount float64) {
			if byKey[key] == nil {
				labels := map[string]string{model.DimensionRegion: key.region, model.DimensionCategory: key.category}
				byKey[key] = &series{labels: labels}
			}
			dayIndex := start + int(day-days.First)
			if p, t := &byKey[key].points[dayIndex], trends[s.Index.Regions[key.region]][dayIndex]; week == 0 {
				p.observed = basketCount
			} else {
				p.expected += basketCount * t.current / t.earlier
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// readBasketCounts fails unless the store-days of filter and days are all still sound.
func (s *storeDays) readBasketCounts(
	days cell.DayRange, filter model.Filter, visit func(seriesKey, cell.Day, float64),
) error {
	request := *s.Request
	request.Execute = func(query *model.Query, use func(*model.Result) error) error {
		return s.Execute(query, func(result *model.Result) error {
			if len(result.IncompleteRows)+len(result.UnverifiedRows) > 0 {
				return errChangedDays
			}
			return use(result)
		})
	}
	return request.visitRows(days, filter, []string{model.DimensionRegion, model.DimensionCategory},
		func(labels []string, day cell.Day, basketCount float64, _ bool) {
			visit(seriesKey{labels[0], labels[1]}, day, basketCount)
		})
}
