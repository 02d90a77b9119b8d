package chainfile

import (
	"cmp"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

const (
	defaultReplicationFactor    = 3
	defaultCorrectionWindowDays = 30
	defaultHourlyRetentionDays  = 400
	maxNameBytes                = 512
	maxCalendarChanges          = 100
	maxAttributes               = 32
)

// currencyPattern checks only the form of an ISO 4217 code, since the standard gains codes between releases.
var currencyPattern = regexp.MustCompile(`^[A-Za-z]{3}$`)

func newValidator(file *File) *validator {
	return &validator{file: file, locations: map[string]*time.Location{}}
}

func (v *validator) validate() error {
	f := v.file
	regions, departments := map[string]bool{}, map[string]bool{}
	for index, region := range f.Regions {
		v.checkNamed(keyPath{"regions", index}, region, regions)
	}
	for index, department := range f.Departments {
		v.checkNamed(keyPath{"departments", index}, department, departments)
	}
	departments[chain.UnknownID] = true
	v.checkCategories(departments)
	stores := v.checkStores(regions)
	v.checkStoreGroups(stores)
	v.checkClosures(regions, stores)
	v.checkSignIn(regions, stores)
	v.checkNotifications()
	v.checkAggregators()
	v.checkSettings()
	return v.toError()
}

func (v *validator) checkNamed(path keyPath, named chain.Named, seen map[string]bool) {
	if err := chain.CheckID(named.ID); err != nil {
		v.reportProblem(path.extend("id"), "%v", err)
	} else if seen[named.ID] {
		v.reportProblem(path.extend("id"), "%q is listed twice", named.ID)
	}
	seen[named.ID] = true
	if len(named.Name) > maxNameBytes {
		v.reportProblem(path.extend("name"), "has %d bytes; the limit is %d", len(named.Name), maxNameBytes)
	}
}

func (v *validator) checkNode(path keyPath, named chain.Named, seen map[string]bool) {
	v.checkNamed(path, named, seen)
	if err := chain.CheckNodeID(named.ID); err != nil {
		v.reportProblem(path.extend("id"), "%v", err)
	}
}

func (v *validator) checkReference(path keyPath, id, listName string, ids map[string]bool) {
	if id == "" {
		v.reportProblem(path, "is required")
	} else if !ids[id] {
		v.reportProblem(path, "%q is not listed in %s", id, listName)
	}
}

func (v *validator) checkCategories(departments map[string]bool) {
	seen := map[string]bool{}
	for index, category := range v.file.Categories {
		path := keyPath{"categories", index}
		v.checkNamed(path, chain.Named{ID: category.ID, Name: category.Name}, seen)
		v.checkReference(path.extend("department"), category.Department, "departments", departments)
		if category.ID == chain.UnknownID && category.Department != chain.UnknownID {
			v.reportProblem(path.extend("department"), "is %q, but category %q is always in department %[2]q",
				category.Department, chain.UnknownID)
		}
	}
}

func (v *validator) checkDate(path keyPath, text string) (isValid bool) {
	_, err := cell.ParseDay(text)
	if err != nil {
		v.reportProblem(path, "%v", err)
	}
	return err == nil
}

func (v *validator) checkChangeDates(path keyPath, dates []string) {
	if len(dates) > maxCalendarChanges {
		v.reportProblem(path, "has %d entries; the limit is %d", len(dates), maxCalendarChanges)
	}
	previous := cell.Day(0).String()
	for index, date := range dates {
		if v.checkDate(path.extend(index, "from"), date) && date <= previous {
			v.reportProblem(path.extend(index, "from"), "%s is not after %s; list the changes in date order", date, previous)
		}
		previous = date
	}
}

func (v *validator) checkAggregators() {
	if count := len(v.file.Aggregators); count == 0 || count > chain.MaxAggregators {
		v.reportProblem(keyPath{"aggregators"}, "has %d entries; expected 1 to %d", count, chain.MaxAggregators)
	} else if v.file.countRegularAggregators() == 0 {
		v.reportProblem(keyPath{"aggregators"}, "has only spares; expected at least one aggregator without spare: true")
	}
	seen, addresses := map[string]bool{}, map[string]bool{}
	for index, aggregator := range v.file.Aggregators {
		path := keyPath{"aggregators", index}
		v.checkNode(path, chain.Named{ID: aggregator.ID, Name: aggregator.Name}, seen)
		v.checkAddress(path.extend("sync_address"), aggregator.SyncAddress, addresses)
		v.checkAddress(path.extend("http_address"), aggregator.HTTPAddress, addresses)
	}
}

var hostNamePattern = regexp.MustCompile(`^[\w-]+(\.[\w-]+)*$`)

func isHost(host string) bool { return net.ParseIP(host) != nil || hostNamePattern.MatchString(host) }

func (v *validator) checkAddress(path keyPath, address string, seen map[string]bool) {
	host, portText, splitErr := net.SplitHostPort(address)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	if splitErr != nil || portErr != nil || port == 0 || !isHost(host) {
		v.reportProblem(path, "%q is not HOST:PORT with a port from 1 to 65535", address)
	} else if seen[address] {
		v.reportProblem(path, "%q is used twice", address)
	}
	seen[address] = true
}

func (v *validator) checkSettings() {
	f := v.file
	windowDays := cmp.Or(f.CorrectionWindowDays, defaultCorrectionWindowDays)
	v.checkInteger(keyPath{"replication_factor"}, f.ReplicationFactor, 1, max(1, f.countRegularAggregators()))
	v.checkInteger(keyPath{"planned_aggregators"}, f.PlannedAggregators, 1, chain.MaxAggregators)
	if _, isValid := parseReplaceAfter(f.ReplaceAfter); !isValid {
		v.reportProblem(keyPath{"replace_after"}, "is %q; expected never, or whole seconds from %s, such as 90s, 30m or 2h",
			f.ReplaceAfter, chain.MinReplaceAfter)
	}
	v.checkInteger(keyPath{"correction_window_days"}, f.CorrectionWindowDays, 1, chain.MaxWindowDays)
	v.checkInteger(keyPath{"hourly_retention_days"}, f.HourlyRetentionDays, windowDays, int(cell.MaxDay))
	v.checkInteger(keyPath{"earlier_hourly_retention_days"}, f.EarlierHourlyRetentionDays, 1, int(cell.MaxDay))
	v.checkInteger(keyPath{"business_day_start_hour"}, f.BusinessDayStartHour, 0, cell.HoursPerDay-1)
	v.checkInteger(keyPath{"privacy", "min_shoppers"}, f.Privacy.MinShoppers, chain.MinShoppersFloor, chain.MaxMinShoppers)
	var dates []string
	for index, change := range f.BusinessDayStartHourChanges {
		v.checkInteger(keyPath{"business_day_start_hour_changes", index, "hour"}, change.Hour, 0, cell.HoursPerDay-1)
		dates = append(dates, change.From)
	}
	v.checkChangeDates(keyPath{"business_day_start_hour_changes"}, dates)
	if _, isValid := parseWeekday(f.WeekStart); !isValid {
		v.reportProblem(keyPath{"week_start"}, "%q is not a weekday name, such as sunday or monday", f.WeekStart)
	}
	v.checkChoice(keyPath{"privacy", "anonymous_baskets"}, f.Privacy.AnonymousBaskets, "ignore", "distinct")
	v.checkChoice(keyPath{"privacy", "refund_detail"}, f.Privacy.RefundDetail, "cell", "day")
	v.checkChoice(keyPath{"fiscal_calendar", "pattern"}, f.FiscalCalendar.Pattern, "4-5-4", "4-4-5", "5-4-4")
	v.checkChoice(keyPath{"fiscal_calendar", "year_end"}, f.FiscalCalendar.YearEnd, "nearest", "last")
	v.checkChoice(keyPath{"fiscal_calendar", "year_name"}, f.FiscalCalendar.YearName, "start", "end")
	v.checkInteger(keyPath{"fiscal_calendar", "year_end_month"}, f.FiscalCalendar.YearEndMonth, 1, int(time.December))
	if f.Currency != "" && !currencyPattern.MatchString(f.Currency) {
		v.reportProblem(keyPath{"currency"}, "%q is not an ISO 4217 code, such as USD or EUR", f.Currency)
	}
	if f.BoundsFrom != "" {
		v.checkDate(keyPath{"bounds_from"}, f.BoundsFrom)
	}
	if f.CurrencyDecimals != nil {
		v.checkInteger(keyPath{"currency_decimals"}, *f.CurrencyDecimals, 0, chain.MaxCurrencyDecimals)
	} else if usualCount := chain.GetUsualDecimals(f.Currency); usualCount != chain.DefaultCurrencyDecimals {
		// A default would change the meaning of the amounts that a chain has stored.
		v.reportProblem(keyPath{"currency"}, "%s usually has %d decimals, so currency_decimals is required: set it to the "+
			"decimals of the amounts that the tills post. A chain that ran without it has imported and shown amounts with %d",
			f.Currency, usualCount, chain.DefaultCurrencyDecimals)
	}
	if f.LateWindowHours != nil {
		v.checkInteger(keyPath{"late_window_hours"}, *f.LateWindowHours,
			0, min(chain.MaxLateWindowHours, windowDays*cell.HoursPerDay))
	}
}

// checkChoice accepts an omitted key, and any letter case.
func (v *validator) checkChoice(path keyPath, value string, choices ...string) {
	if value != "" && !slices.Contains(choices, strings.ToLower(value)) {
		v.reportProblem(path, "is %q; expected %s", value, strings.Join(choices, " or "))
	}
}

// checkInteger accepts an omitted key. It compares the text too, because the decoder truncates 10.5 and reads 030 as
// octal.
func (v *validator) checkInteger(path keyPath, value, minimum, maximum int) {
	node, isPresent := v.file.findNode(path)
	if isPresent && node.Kind == yaml.ScalarNode {
		if decimal, err := strconv.ParseFloat(node.Value, 64); err != nil || decimal != float64(value) {
			v.reportProblem(path, "is %s; expected a decimal integer without leading zeros", node.Value)
			return
		}
	}
	if (isPresent || value != 0) && (value < minimum || value > maximum) {
		v.reportProblem(path, "is %d; expected %d to %d", value, minimum, maximum)
	}
}

func parseWeekday(name string) (weekday time.Weekday, isValid bool) {
	for weekday = time.Sunday; weekday <= time.Saturday; weekday++ {
		if strings.EqualFold(name, weekday.String()) {
			return weekday, true
		}
	}
	return time.Sunday, name == ""
}
