package chain

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

const (
	weeksPerQuarter   = 13
	periodsPerQuarter = 3
	quartersPerYear   = 4
)

// periodWeeks maps each fiscal pattern to the weeks in a quarter's periods.
var periodWeeks = map[string][periodsPerQuarter]int{
	"": {4, 5, 4}, "4-5-4": {4, 5, 4}, "4-4-5": {4, 4, 5}, "5-4-4": {5, 4, 4},
}

// FiscalCalendar defines a year of 52 or 53 weeks. With weeks from Sunday, the zero value is the NRF's 4-5-4 calendar.
type FiscalCalendar struct {
	Pattern string `json:"pattern,omitempty"`
	// EndMonthIndex is the month in which the year nominally ends, from 0 for January.
	EndMonthIndex int `json:"end_month_index,omitempty"`
	// EndsInMonth ends the year with the month's last whole week, not with the week that ends nearest to its last day.
	EndsInMonth bool `json:"ends_in_month,omitempty"`
	// IsNamedByEnd numbers a year by the calendar year of its last month, not of its first.
	IsNamedByEnd bool `json:"is_named_by_end,omitempty"`
}

// FiscalDate locates a day in the fiscal calendar. Quarter, Period and Week count from 1 within the year.
// Week 53 is in period 12.
type FiscalDate struct{ Year, Quarter, Period, Week int }

// GetWeekStart returns the first date of the week that contains day.
func (c *Catalog) GetWeekStart(day cell.Day) cell.Day {
	return day - cell.Day((int(day.Time().Weekday())-c.WeekStart+cell.DaysPerWeek)%cell.DaysPerWeek)
}

// getFiscalYearStart returns the first date of the fiscal year whose last month is in the calendar year endYear.
func (c *Catalog) getFiscalYearStart(endYear int) cell.Day {
	nominalStart := cell.GetDay(time.Date(endYear-1, time.Month(c.Fiscal.EndMonthIndex+2), 1, 0, 0, 0, 0, time.UTC))
	if c.Fiscal.EndsInMonth {
		return c.GetWeekStart(nominalStart)
	}
	return c.GetWeekStart(nominalStart + cell.DaysPerWeek/2)
}

// GetFiscalDate returns the fiscal year, quarter, period and week that contain day.
func (c *Catalog) GetFiscalDate(day cell.Day) FiscalDate {
	year := day.Time().Year() + 1
	for c.getFiscalYearStart(year) > day {
		year--
	}
	weekIndex := int(day-c.getFiscalYearStart(year)) / cell.DaysPerWeek
	if !c.Fiscal.IsNamedByEnd && time.Month(c.Fiscal.EndMonthIndex+1) != time.December {
		year--
	}
	quarterIndex := min(weekIndex/weeksPerQuarter, quartersPerYear-1)
	date := FiscalDate{year, quarterIndex + 1, quarterIndex*periodsPerQuarter + 1, weekIndex + 1}
	weekCounts, periodEnd := periodWeeks[c.Fiscal.Pattern], quarterIndex*weeksPerQuarter
	for _, weekCount := range weekCounts[:periodsPerQuarter-1] {
		periodEnd += weekCount
		if weekIndex >= periodEnd {
			date.Period++
		}
	}
	return date
}

// RangeNames lists the fixed names that ResolveRange accepts. A period, quarter or year is fiscal.
var RangeNames = []string{
	"today", "yesterday", "week_to_date", "month_to_date", "period_to_date", "quarter_to_date", "year_to_date",
	"last_week", "last_month", "last_period", "last_quarter", "last_year",
}

// RangeSyntax describes every name that ResolveRange accepts.
var RangeSyntax = strings.Join(RangeNames, ", ") + ", last_N_days, last_N_weeks (N from 1 to 999)"

var rollingRangePattern = regexp.MustCompile(`^last_([1-9]\d{0,2})_(days|weeks)$`)

// ResolveRange returns the dates of a named range. A to-date range includes today, and any that starts with "last_" has
// only units that have ended.
func (c *Catalog) ResolveRange(name string, today cell.Day) (cell.DayRange, error) {
	if match := rollingRangePattern.FindStringSubmatch(name); match != nil {
		dayCount, _ := strconv.Atoi(match[1]) // The group has only digits.
		end := today
		if match[2] == "weeks" {
			dayCount, end = 7*dayCount, c.GetWeekStart(today)
		}
		return cell.DayRange{First: max(0, end-cell.Day(dayCount)), Last: end - 1}, nil
	}
	for _, unit := range []struct {
		currentName, previousName string
		getNumber                 func(cell.Day) int
	}{
		{"today", "yesterday", func(day cell.Day) int { return int(day) }},
		{"week_to_date", "last_week", func(day cell.Day) int { return int(c.GetWeekStart(day)) }},
		{"month_to_date", "last_month", func(day cell.Day) int { return int(day.Time().Month()) }},
		{"period_to_date", "last_period", func(day cell.Day) int { return c.GetFiscalDate(day).Period }},
		{"quarter_to_date", "last_quarter", func(day cell.Day) int { return c.GetFiscalDate(day).Quarter }},
		{"year_to_date", "last_year", func(day cell.Day) int { return c.GetFiscalDate(day).Year }},
	} {
		getRangeEndingOn := func(last cell.Day) cell.DayRange {
			days, number := cell.DayRange{First: last, Last: last}, unit.getNumber(last)
			for unit.getNumber(days.First-1) == number {
				days.First--
			}
			return days
		}
		switch name {
		case unit.currentName:
			return getRangeEndingOn(today), nil
		case unit.previousName:
			return getRangeEndingOn(getRangeEndingOn(today).First - 1), nil
		}
	}
	return cell.DayRange{}, fmt.Errorf("%.40q is not a range; expected one of %s", name, RangeSyntax)
}
