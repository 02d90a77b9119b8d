package layout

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

// Dimension is an index into DimensionNames. Its value is a bit position in querypb.Spec.
type Dimension int

const (
	DimensionRegion Dimension = iota
	DimensionStore
	DimensionDepartment
	DimensionCategory
	DimensionDay
	DimensionWeek
	DimensionHour
	DimensionHourOfDay
	DimensionUTCHour
	DimensionMonth
	DimensionDayOfWeek
	DimensionFiscalWeek
	DimensionFiscalPeriod
	DimensionFiscalQuarter
	DimensionFiscalYear
	DimensionStoreGroup
)

var DimensionNames = []string{
	model.DimensionRegion, model.DimensionStore, model.DimensionDepartment, model.DimensionCategory,
	model.DimensionDay, model.DimensionWeek, model.DimensionHour, model.DimensionHourOfDay, model.DimensionUTCHour,
	model.DimensionMonth, model.DimensionDayOfWeek, model.DimensionFiscalWeek, model.DimensionFiscalPeriod,
	model.DimensionFiscalQuarter, model.DimensionFiscalYear, model.DimensionStoreGroup,
}

// PeriodDimensions lists the dimensions whose values are runs of several days.
var PeriodDimensions = []Dimension{
	DimensionWeek, DimensionMonth, DimensionFiscalWeek, DimensionFiscalPeriod, DimensionFiscalQuarter, DimensionFiscalYear,
}

// DimensionSet has one bit for each Dimension.
type DimensionSet uint32

const (
	StoreDimensions   DimensionSet = 1<<DimensionRegion | 1<<DimensionStore | 1<<DimensionStoreGroup
	ProductDimensions DimensionSet = 1<<DimensionDepartment | 1<<DimensionCategory
	// calendarDimensions have labels that depend on a store's calendar.
	calendarDimensions DimensionSet = 1<<DimensionHour | 1<<DimensionUTCHour
	HourDimensions                  = calendarDimensions | 1<<DimensionHourOfDay
	// DailyDimensions tell any two consecutive days apart.
	DailyDimensions = calendarDimensions | 1<<DimensionDay | 1<<DimensionDayOfWeek
)

func (s DimensionSet) Has(d Dimension) bool { return s>>d&1 != 0 }

const (
	// yearFactor combines a year and a number within it into one ascending value.
	yearFactor = 100
)

// GetDayValue returns a day's value in a dimension of whole days. Values sort as their rows do.
func GetDayValue(catalog *chain.Catalog, d Dimension, day cell.Day) int64 {
	switch d {
	case DimensionDay:
		return int64(day)
	case DimensionWeek:
		return int64(catalog.GetWeekStart(day))
	case DimensionDayOfWeek:
		return int64(day - catalog.GetWeekStart(day))
	case DimensionMonth:
		return int64(day.Time().Year()*yearFactor + int(day.Time().Month()))
	}
	date := catalog.GetFiscalDate(day)
	return int64(date.Year*yearFactor + [...]int{date.Week, date.Period, date.Quarter, 0}[d-DimensionFiscalWeek])
}

// FormatTime returns the label of a value of the time dimension d.
func FormatTime(catalog *chain.Catalog, d Dimension, value int64) string {
	return string(AppendTime(make([]byte, 0, 32), catalog, d, value))
}

// AppendTime appends the result of FormatTime.
func AppendTime(label []byte, catalog *chain.Catalog, d Dimension, value int64) []byte {
	switch d {
	case DimensionHour:
		return time.Unix(value, 0).UTC().AppendFormat(label, "2006-01-02T15")
	case DimensionHourOfDay:
		return strconv.AppendInt(label, value, 10)
	case DimensionUTCHour:
		return time.Unix(value, 0).UTC().AppendFormat(label, time.RFC3339)
	case DimensionDayOfWeek:
		return append(label, strings.ToLower(time.Weekday((catalog.WeekStart+int(value))%cell.DaysPerWeek).String())...)
	case DimensionMonth:
		return fmt.Appendf(label, "%d-%02d", value/yearFactor, value%yearFactor)
	case DimensionFiscalWeek:
		return fmt.Appendf(label, "FY%d-W%02d", value/yearFactor, value%yearFactor)
	case DimensionFiscalPeriod:
		return fmt.Appendf(label, "FY%d-P%02d", value/yearFactor, value%yearFactor)
	case DimensionFiscalQuarter:
		return fmt.Appendf(label, "FY%d-Q%d", value/yearFactor, value%yearFactor)
	case DimensionFiscalYear:
		return fmt.Appendf(label, "FY%d", value/yearFactor)
	}
	return cell.Day(value).Time().AppendFormat(label, time.DateOnly)
}

// GetStoreDimension returns the labels of a dimension of stores, and a function that gives a selected store's code.
func (l *Layout) GetStoreDimension(name string, spec *querypb.Spec) ([]string, func(chain.StoreCode) uint32) {
	d := l.Stores
	switch name {
	case model.DimensionStore:
	case model.DimensionRegion:
		return l.regions.Labels, func(code chain.StoreCode) uint32 { return l.regions.Ranks[l.Catalog.Stores[code].Region] }
	case model.DimensionStoreGroup:
		return l.StoreGroups.Labels, func(code chain.StoreCode) uint32 { return l.FindStoreGroup(spec.StoreGroups, code) }
	default:
		d = l.Attributes[strings.TrimPrefix(name, model.DimensionAttributePrefix)]
	}
	return d.Labels, func(code chain.StoreCode) uint32 { return d.Ranks[code] }
}

// FindStoreGroup returns the rank of the first of groups that has a store, or model.NullCode.
func (l *Layout) FindStoreGroup(groups []uint32, code chain.StoreCode) uint32 {
	for _, group := range groups {
		if _, found := slices.BinarySearch(l.Catalog.StoreGroups[group].Stores, code); found {
			return l.StoreGroups.Ranks[group]
		}
	}
	return model.NullCode
}

// FormatDayLabel returns the label of the rows that hold day, or false unless name is a dimension of whole days.
func FormatDayLabel(catalog *chain.Catalog, name string, day cell.Day) (string, bool) {
	d := Dimension(slices.Index(DimensionNames, name))
	if d != DimensionDay && d != DimensionDayOfWeek && !slices.Contains(PeriodDimensions, d) {
		return "", false
	}
	return FormatTime(catalog, d, GetDayValue(catalog, d, day)), true
}
