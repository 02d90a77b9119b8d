package scan

import (
	"math"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// nullTime is the value of an hour dimension that is not grouped, or that a cell is coarser than.
const nullTime = math.MaxInt64

// timeKey identifies one combination of the grouped time dimensions. It holds the range's first day that has the same
// value in each dimension of whole days, then the values of hour, hour_of_day and utc_hour.
type timeKey [4]int64

func (k *timeKey) getValue(catalog *chain.Catalog, d layout.Dimension) int64 {
	if layout.HourDimensions.Has(d) {
		return k[1+d-layout.DimensionHour]
	}
	return layout.GetDayValue(catalog, d, cell.Day(k[0]))
}

// listPeriodStarts returns the range's first day, and each later one on which a grouped period dimension changes.
func (p *Plan) listPeriodStarts() []cell.Day {
	starts := []cell.Day{p.First}
	for _, d := range layout.PeriodDimensions {
		previous := int64(nullTime)
		for day := p.First; day <= p.Last && p.dimensions.Has(d); day++ {
			if value := layout.GetDayValue(p.layout.Catalog, d, day); value != previous {
				starts, previous = append(starts, day), value
			}
		}
	}
	slices.Sort(starts)
	return slices.Compact(starts)
}

// getPeriod returns the days around day, within the range, on which no grouped period dimension changes.
func (p *Plan) getPeriod(day cell.Day) cell.DayRange {
	next, _ := slices.BinarySearch(p.periodStarts, day+1)
	if next == len(p.periodStarts) {
		return cell.DayRange{First: p.periodStarts[next-1], Last: p.Last}
	}
	return cell.DayRange{First: p.periodStarts[next-1], Last: p.periodStarts[next] - 1}
}

// buildTimeKey returns the key of the cells in one slot of day. c is the stores' calendar, if a label depends on it.
func (p *Plan) buildTimeKey(day cell.Day, c *layout.Calendar, slot cell.Slot) timeKey {
	first := p.getPeriod(day).First
	if p.dimensions.Has(layout.DimensionDay) {
		first = day
	} else if p.dimensions.Has(layout.DimensionDayOfWeek) {
		first += (day - first) % cell.DaysPerWeek
	}
	key := timeKey{int64(first), nullTime, nullTime, nullTime}
	if slot == cell.NoSlot {
		return key
	}
	if p.dimensions.Has(layout.DimensionHour) {
		key[1] = c.GetHours(day).LocalStart[slot]
	}
	if p.dimensions.Has(layout.DimensionHourOfDay) {
		key[2] = int64(slot.HourOfDay())
	}
	if p.dimensions.Has(layout.DimensionUTCHour) {
		key[3] = c.GetHours(day).UTCStart[slot]
	}
	return key
}

// findBucketDays returns the days whose cells can go to the time bucket with key.
func (p *Plan) findBucketDays(key *timeKey) layout.DaySet {
	first, localTime := cell.Day(key[0]), key.getValue(p.layout.Catalog, layout.DimensionHour)
	utcTime, days := key.getValue(p.layout.Catalog, layout.DimensionUTCHour), cell.DayRange{First: cell.MaxDay}
	addDay := func(day cell.Day) { days = cell.DayRange{First: min(days.First, day), Last: max(days.Last, day)} }
	switch {
	case p.dimensions.Has(layout.DimensionDay):
		addDay(first)
	case localTime != nullTime:
		for _, calendar := range p.Selection.Calendars {
			startHour := calendar.GetStartHour(cell.Day(localTime / cell.SecondsPerDay))
			day := cell.Day((localTime - int64(startHour)*cell.SecondsPerHour) / cell.SecondsPerDay)
			addDay(day)
			for other := max(day-1, p.First); other <= min(day+1, p.Last) && calendar.CanShareLabels(); other++ {
				if slices.Contains(calendar.GetHours(other).LocalStart[:], localTime) {
					addDay(other)
				}
			}
		}
		days = cell.DayRange{First: max(days.First, p.First), Last: min(days.Last, p.Last)}
	case utcTime != nullTime:
		for _, calendar := range p.Selection.Calendars {
			day, _ := calendar.Rules.GetSlot(time.Unix(utcTime, 0))
			addDay(min(max(day, p.First), p.Last))
		}
	case p.dimensions.Has(layout.DimensionDayOfWeek):
		return layout.DaySet{DayRange: cell.DayRange{First: first, Last: p.getPeriod(first).Last}, Step: cell.DaysPerWeek}
	default:
		days = cell.DayRange{First: first, Last: p.getPeriod(first).Last}
	}
	return layout.DaySet{DayRange: days, Step: 1}
}
