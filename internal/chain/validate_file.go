package chain

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"go.yaml.in/yaml/v3"

	"github.com/storesum/storesum/internal/cell"
)

const (
	// MinShoppersFloor is the default and the lowest value of privacy.min_shoppers.
	MinShoppersFloor = 10

	defaultReplicationFactor    = 3
	defaultCorrectionWindowDays = 30
	defaultCurrencyDecimals     = 2
	defaultLateWindowHours      = 6
	defaultHourlyRetentionDays  = 400

	maxIDBytes         = 128
	maxNameBytes       = 512
	maxAggregators     = 256
	maxMinShoppers     = 1_000_000
	maxWindowDays      = 3660
	maxWeight          = 1e12
	maxCalendarChanges = 100
	maxLateWindowHours = 168

	maxCurrencyDecimals = 3
	maxAttributes       = 32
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
	departments[UnknownID] = true
	v.checkCategories(departments)
	stores := v.checkStores(regions)
	v.checkStoreGroups(stores)
	v.checkClosures(regions, stores)
	v.checkSignIn(regions, stores)
	v.checkAggregators()
	v.checkSettings()
	return v.toError()
}

func (v *validator) checkNamed(path keyPath, named Named, seen map[string]bool) {
	if err := checkID(named.ID); err != nil {
		v.reportProblem(path.extend("id"), "%v", err)
	} else if seen[named.ID] {
		v.reportProblem(path.extend("id"), "%q is listed twice", named.ID)
	}
	seen[named.ID] = true
	if len(named.Name) > maxNameBytes {
		v.reportProblem(path.extend("name"), "has %d bytes; the limit is %d", len(named.Name), maxNameBytes)
	}
}

func checkID(id string) error {
	switch {
	case id == "":
		return errors.New("is required")
	case len(id) > maxIDBytes:
		return fmt.Errorf("%.20q... has %d bytes; the limit is %d", id, len(id), maxIDBytes)
	case !utf8.ValidString(id) || strings.ContainsFunc(id, unicode.IsControl) || id != strings.TrimSpace(id):
		return fmt.Errorf("%q has a control character, invalid UTF-8, or leading or trailing space", id)
	}
	return nil
}

// checkNodeID refuses an id that cannot be the name of a bundle directory.
func checkNodeID(id string) error {
	if strings.ContainsAny(id, `/\`) || strings.HasPrefix(id, ".") {
		return fmt.Errorf("%q names a bundle directory, so it cannot contain a slash or start with a dot", id)
	}
	return nil
}

func (v *validator) checkNode(path keyPath, named Named, seen map[string]bool) {
	v.checkNamed(path, named, seen)
	if err := checkNodeID(named.ID); err != nil {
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
		v.checkNamed(path, Named{category.ID, category.Name}, seen)
		v.checkReference(path.extend("department"), category.Department, "departments", departments)
		if category.ID == UnknownID && category.Department != UnknownID {
			v.reportProblem(path.extend("department"), "is %q, but category %q is always in department %[2]q",
				category.Department, UnknownID)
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
	if count := len(v.file.Aggregators); count == 0 || count > maxAggregators {
		v.reportProblem(keyPath{"aggregators"}, "has %d entries; expected 1 to %d", count, maxAggregators)
	} else if v.file.countRegularAggregators() == 0 {
		v.reportProblem(keyPath{"aggregators"}, "has only spares; expected at least one aggregator without spare: true")
	}
	seen, addresses := map[string]bool{}, map[string]bool{}
	for index, aggregator := range v.file.Aggregators {
		path := keyPath{"aggregators", index}
		v.checkNode(path, Named{aggregator.ID, aggregator.Name}, seen)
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
	v.checkInteger(keyPath{"planned_aggregators"}, f.PlannedAggregators, 1, maxAggregators)
	if _, isValid := parseReplaceAfter(f.ReplaceAfter); !isValid {
		v.reportProblem(keyPath{"replace_after"}, "is %q; expected never, or whole seconds from %s, such as 90s, 30m or 2h",
			f.ReplaceAfter, minReplaceAfter)
	}
	v.checkInteger(keyPath{"correction_window_days"}, f.CorrectionWindowDays, 1, maxWindowDays)
	v.checkInteger(keyPath{"hourly_retention_days"}, f.HourlyRetentionDays, windowDays, int(cell.MaxDay))
	v.checkInteger(keyPath{"earlier_hourly_retention_days"}, f.EarlierHourlyRetentionDays, 1, int(cell.MaxDay))
	v.checkInteger(keyPath{"business_day_start_hour"}, f.BusinessDayStartHour, 0, cell.HoursPerDay-1)
	v.checkInteger(keyPath{"privacy", "min_shoppers"}, f.Privacy.MinShoppers, MinShoppersFloor, maxMinShoppers)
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
		v.checkInteger(keyPath{"currency_decimals"}, *f.CurrencyDecimals, 0, maxCurrencyDecimals)
	}
	if f.LateWindowHours != nil {
		v.checkInteger(keyPath{"late_window_hours"}, *f.LateWindowHours,
			0, min(maxLateWindowHours, windowDays*cell.HoursPerDay))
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
