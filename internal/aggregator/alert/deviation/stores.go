package deviation

import (
	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
)

const (
	// A store's estimate needs minBaselineWeeks in which it was sound.
	minBaselineWeeks = 2
	// minPeerCount is the number of other stores whose trend is steadier than a store's own day.
	minPeerCount = 3
)

// storeDays has the basket count of each sound store-day, and 0 for any other.
type storeDays struct {
	*Request
	// basketCounts is indexed like Request.Stores.
	basketCounts [][baselineDays + seriesDays]float32
}

func readStoreDays(request *Request) (*storeDays, error) {
	s := &storeDays{request, make([][baselineDays + seriesDays]float32, len(request.Stores))}
	positions := make(map[string]int, len(request.Stores))
	for position, code := range request.Stores {
		positions[request.Catalog.Stores[code].ID] = position
	}
	filter, firstDay := request.Filter, request.getSeriesDay(0)-baselineDays
	filter.Department, filter.Category = nil, nil
	step := cell.Day(max(1, maxQueryRows/max(1, len(request.Stores))))
	for start := max(0, firstDay); start <= request.Day; start += step {
		days := cell.DayRange{First: start, Last: min(start+step-1, request.Day)}
		err := request.visitRows(days, filter, []string{model.DimensionStore},
			func(labels []string, day cell.Day, basketCount float64, isSound bool) {
				if position, found := positions[labels[0]]; found && isSound {
					s.basketCounts[position][day-firstDay] = float32(basketCount)
				}
			})
		if err != nil {
			return nil, err
		}
	}
	return s, nil
}

// getBaskets returns the count of the store at position, weekCount weeks before the day at dayIndex of a series.
func (s *storeDays) getBaskets(position, dayIndex, weekCount int) float64 {
	return float64(s.basketCounts[position][baselineDays+dayIndex-weekCount*cell.DaysPerWeek])
}

func (s *storeDays) getRegion(position int) int { return s.Catalog.Stores[s.Stores[position]].Region }

// trend sums the stores that are sound on both of two days.
type trend struct {
	current, earlier float64
	storeCount       int
}

func (t *trend) addStore(current, earlier float64) {
	t.current, t.earlier, t.storeCount = t.current+current, t.earlier+earlier, t.storeCount+1
}

// scaleByPeers returns earlier times the trend of the other stores in the first of trends that has enough.
func scaleByPeers(current, earlier float64, trends ...trend) float64 {
	for _, t := range trends {
		if t.storeCount > minPeerCount {
			return earlier * (t.current - current) / (t.earlier - earlier)
		}
	}
	return earlier
}

// buildStoreSeries expects each store to have changed since each baseline day as the rest of its region has.
func (s *storeDays) buildStoreSeries() []*series {
	level := make([]*series, len(s.Stores))
	for position, code := range s.Stores {
		level[position] = &series{labels: map[string]string{model.DimensionStore: s.Catalog.Stores[code].ID}}
	}
	for dayIndex := range seriesDays {
		// The last trend of each week is that of all regions.
		var trends [baselineWeeks + 1][]trend
		allRegions := len(s.Catalog.Regions)
		visitPairs := func(position int, visit func(week int, current, earlier float64)) {
			for week, current := 1, s.getBaskets(position, dayIndex, 0); week <= baselineWeeks && current > 0; week++ {
				if earlier := s.getBaskets(position, dayIndex, week); earlier > 0 {
					visit(week, current, earlier)
				}
			}
		}
		for week := range trends {
			trends[week] = make([]trend, allRegions+1)
		}
		for position := range s.Stores {
			visitPairs(position, func(week int, current, earlier float64) {
				trends[week][s.getRegion(position)].addStore(current, earlier)
				trends[week][allRegions].addStore(current, earlier)
			})
		}
		for position, store := range level {
			sum, weekCount := 0.0, 0
			visitPairs(position, func(week int, current, earlier float64) {
				sum += scaleByPeers(current, earlier, trends[week][s.getRegion(position)], trends[week][allRegions])
				weekCount++
			})
			if weekCount >= minBaselineWeeks {
				store.points[dayIndex] = point{s.getBaskets(position, dayIndex, 0), sum / float64(weekCount)}
			}
		}
	}
	return level
}
