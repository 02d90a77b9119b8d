package scan

import (
	"math"
	"slices"

	"github.com/storesum/storesum/client/model"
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

// dimensionCoder gives each row its code in one dimension.
type dimensionCoder struct {
	axis   int
	labels []string // In the order of their rows.
	codes  []uint32 // By the row's group on the axis.
}

func (c *dimensionCoder) getCode(r *row) uint32 { return c.codes[r.groups[c.axis]] }

func newCoder[Group any](axis int, labels []string, groups []Group, getCode func(Group) uint32) dimensionCoder {
	coder := dimensionCoder{axis: axis, labels: labels, codes: make([]uint32, len(groups))}
	for index, group := range groups {
		coder.codes[index] = getCode(group)
	}
	return coder
}

// buildCoder returns the coder of an element of group_by.
func (p *Plan) buildCoder(name string, buckets []*timeBucket) dimensionCoder {
	l, d := p.layout, layout.Dimension(slices.Index(layout.DimensionNames, name))
	switch {
	case d == layout.DimensionStore:
		return dimensionCoder{axisStore, l.Stores.Labels, p.Selection.GroupRanks}
	case d < 0 || layout.StoreDimensions.Has(d):
		labels, getCode := l.GetStoreDimension(name, p.Spec)
		return newCoder(axisStore, labels, p.Selection.GroupStores, getCode)
	case d == layout.DimensionDepartment:
		getCode := func(group productGroup) uint32 { return group.department }
		return newCoder(axisProduct, l.Departments.Labels, p.productGroups, getCode)
	case d == layout.DimensionCategory:
		getCode := func(group productGroup) uint32 { return group.category }
		return newCoder(axisProduct, l.Categories.Labels, p.productGroups, getCode)
	}
	values := make([]int64, len(buckets))
	for index, bucket := range buckets {
		values[index] = bucket.key.getValue(l.Catalog, d)
	}
	distinct := slices.DeleteFunc(slices.Clone(values), func(value int64) bool { return value == nullTime })
	slices.Sort(distinct)
	distinct = slices.Compact(distinct)
	labels := make([]string, len(distinct))
	for index, value := range distinct {
		labels[index] = layout.FormatTime(l.Catalog, d, value)
	}
	return newCoder(axisTime, labels, values, func(value int64) uint32 {
		if code, found := slices.BinarySearch(distinct, value); found {
			return uint32(code)
		}
		return model.NullCode
	})
}
