package query

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire/querypb"
)

// dimension is an index into dimensionNames. Its value is a bit position in querypb.Spec.
type dimension int

const (
	dimensionRegion dimension = iota
	dimensionStore
	dimensionDepartment
	dimensionCategory
	dimensionDay
	dimensionWeek
	dimensionHour
	dimensionHourOfDay
	dimensionUTCHour
	dimensionMonth
	dimensionDayOfWeek
	dimensionFiscalWeek
	dimensionFiscalPeriod
	dimensionFiscalQuarter
	dimensionFiscalYear
	dimensionStoreGroup
)

var dimensionNames = []string{
	model.DimensionRegion, model.DimensionStore, model.DimensionDepartment, model.DimensionCategory,
	model.DimensionDay, model.DimensionWeek, model.DimensionHour, model.DimensionHourOfDay, model.DimensionUTCHour,
	model.DimensionMonth, model.DimensionDayOfWeek, model.DimensionFiscalWeek, model.DimensionFiscalPeriod,
	model.DimensionFiscalQuarter, model.DimensionFiscalYear, model.DimensionStoreGroup,
}

// periodDimensions lists the dimensions whose values are runs of several days.
var periodDimensions = []dimension{
	dimensionWeek, dimensionMonth, dimensionFiscalWeek, dimensionFiscalPeriod, dimensionFiscalQuarter, dimensionFiscalYear,
}

type dimensionSet uint32

const (
	storeDimensions   dimensionSet = 1<<dimensionRegion | 1<<dimensionStore | 1<<dimensionStoreGroup
	productDimensions dimensionSet = 1<<dimensionDepartment | 1<<dimensionCategory
	// calendarDimensions have labels that depend on a store's calendar.
	calendarDimensions dimensionSet = 1<<dimensionHour | 1<<dimensionUTCHour
	hourDimensions                  = calendarDimensions | 1<<dimensionHourOfDay
	// dailyDimensions tell any two consecutive days apart.
	dailyDimensions = calendarDimensions | 1<<dimensionDay | 1<<dimensionDayOfWeek
)

func (s dimensionSet) has(d dimension) bool { return s>>d&1 != 0 }

const (
	daysPerWeek = 7
	// yearFactor combines a year and a number within it into one ascending value.
	yearFactor = 100
)

// getDayValue returns a day's value in a dimension of whole days. Values sort as their rows do.
func getDayValue(catalog *chain.Catalog, d dimension, day cell.Day) int64 {
	switch d {
	case dimensionDay:
		return int64(day)
	case dimensionWeek:
		return int64(catalog.GetWeekStart(day))
	case dimensionDayOfWeek:
		return int64(day - catalog.GetWeekStart(day))
	case dimensionMonth:
		return int64(day.Time().Year()*yearFactor + int(day.Time().Month()))
	}
	date := catalog.GetFiscalDate(day)
	return int64(date.Year*yearFactor + [...]int{date.Week, date.Period, date.Quarter, 0}[d-dimensionFiscalWeek])
}

func formatTime(catalog *chain.Catalog, d dimension, value int64) string {
	switch d {
	case dimensionHour:
		return time.Unix(value, 0).UTC().Format("2006-01-02T15")
	case dimensionHourOfDay:
		return strconv.FormatInt(value, 10)
	case dimensionUTCHour:
		return time.Unix(value, 0).UTC().Format(time.RFC3339)
	case dimensionDayOfWeek:
		return strings.ToLower(time.Weekday((catalog.WeekStart + int(value)) % daysPerWeek).String())
	case dimensionMonth:
		return fmt.Sprintf("%d-%02d", value/yearFactor, value%yearFactor)
	case dimensionFiscalWeek:
		return fmt.Sprintf("FY%d-W%02d", value/yearFactor, value%yearFactor)
	case dimensionFiscalPeriod:
		return fmt.Sprintf("FY%d-P%02d", value/yearFactor, value%yearFactor)
	case dimensionFiscalQuarter:
		return fmt.Sprintf("FY%d-Q%d", value/yearFactor, value%yearFactor)
	case dimensionFiscalYear:
		return fmt.Sprintf("FY%d", value/yearFactor)
	}
	return cell.Day(value).String()
}

// getStoreDimension returns the labels of a dimension of stores, and a function that gives a selected store's code.
func (l *layout) getStoreDimension(name string, spec *querypb.Spec) ([]string, func(chain.StoreCode) uint32) {
	d := l.stores
	switch name {
	case model.DimensionStore:
	case model.DimensionRegion:
		return l.regions.labels, func(code chain.StoreCode) uint32 { return l.regions.ranks[l.catalog.Stores[code].Region] }
	case model.DimensionStoreGroup:
		return l.storeGroups.labels, func(code chain.StoreCode) uint32 { return l.findStoreGroup(spec.StoreGroups, code) }
	default:
		d = l.attributes[strings.TrimPrefix(name, model.DimensionAttributePrefix)]
	}
	return d.labels, func(code chain.StoreCode) uint32 { return d.ranks[code] }
}

// findStoreGroup returns the rank of the first of groups that has a store, or model.NullCode.
func (l *layout) findStoreGroup(groups []uint32, code chain.StoreCode) uint32 {
	for _, group := range groups {
		if _, found := slices.BinarySearch(l.catalog.StoreGroups[group].Stores, code); found {
			return l.storeGroups.ranks[group]
		}
	}
	return model.NullCode
}

// FormatDayLabel returns the label of the rows that hold day, or false unless name is a dimension of whole days.
func FormatDayLabel(catalog *chain.Catalog, name string, day cell.Day) (string, bool) {
	d := dimension(slices.Index(dimensionNames, name))
	if d != dimensionDay && d != dimensionDayOfWeek && !slices.Contains(periodDimensions, d) {
		return "", false
	}
	return formatTime(catalog, d, getDayValue(catalog, d, day)), true
}
