package mapping

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/storesum/storesum/internal/cell"
)

// The values of Mapping.DateOrder.
const orderMonthFirst, orderDayFirst, orderYearFirst = "mdy", "dmy", "ymd"

const DaysPerYear, SecondsPerMinute = 365, 60

var (
	// NumericDatePattern captures a leading date whose fields can be in several orders.
	NumericDatePattern = regexp.MustCompile(`^(\d{1,2}[-/.]\d{1,2}[-/.](?:\d{4}|\d{1,2}))(?:\D|$)`)
	dateSeparators     = strings.NewReplacer("-", " ", "/", " ", ".", " ", ",", " ")
	timeNormalizer     = strings.NewReplacer(" ", "", "\u00a0", "", "\u202f", "", "UTC", "Z", "GMT", "Z")
	// meridiemNormalizer translates the halves of the day, in upper case and without spaces. Longer spellings precede.
	meridiemNormalizer = strings.NewReplacer(
		"A.M.", "AM", "P.M.", "PM", "A.M", "AM", "P.M", "PM", "AM.", "AM", "PM.", "PM", "VORM.", "AM", "NACHM.", "PM",
		"Π.Μ.", "AM", "Μ.Μ.", "PM", "ΠΜ", "AM", "ΜΜ", "PM", "ÖÖ", "AM", "ÖS", "PM", "ص", "AM", "م", "PM",
		"上午", "AM", "下午", "PM", "午前", "AM", "午後", "PM", "오전", "AM", "오후", "PM")
	// leadingMeridiemPattern matches a half of the day that precedes the time of day.
	leadingMeridiemPattern = regexp.MustCompile(`(?i)(?:[AP]M|ÖÖ|ÖS|上午|下午|午前|午後|오전|오후)$`)
	// offsetLayouts holds the layout of a UTC offset by its length.
	offsetLayouts      = map[int]string{1: "Z07", 3: "Z07", 5: "Z0700", 6: "Z07:00"}
	unambiguousLayouts = []string{
		"2006 1 2", "20060102", "2 Jan 2006", "2 January 2006", "Jan 2 2006", "January 2 2006", "2 Jan 06",
	}
	NumericLayouts = map[string][]string{
		orderMonthFirst: {"1 2 2006", "1 2 06"}, orderDayFirst: {"2 1 2006", "2 1 06"}, orderYearFirst: {"06 1 2"},
	}
)

// ErrAmbiguousDate stops the import, since it applies to the whole file.
var ErrAmbiguousDate = errors.New("set date_order to mdy, dmy or ymd in the mapping")

// InferDateOrder returns the order that a file's numeric dates prove, or "". dateCounts holds the number of fields with
// each date. One rare date proves nothing about the others, since it can be mistyped. opened may be nil.
func InferDateOrder(dateCounts map[string]int, opened *cell.Day) string {
	const rareDateRatio = 20 // An export of the first 13 days of a month has its order in one of them.
	dates, fieldCount := slices.Collect(maps.Keys(dateCounts)), 0
	for _, count := range dateCounts {
		fieldCount += count
	}
	order := FindOnlyOrder(dates, opened)
	for otherOrder := range NumericLayouts {
		var others []string
		decidingCount := 0
		for _, date := range dates {
			_, err := ParseDate(date, order)
			if _, otherError := ParseDate(date, otherOrder); err == nil && otherError != nil {
				decidingCount = dateCounts[date]
			} else {
				others = append(others, date)
			}
		}
		if len(others) == len(dates)-1 && others != nil && (decidingCount == 1 || decidingCount*rareDateRatio < fieldCount) &&
			FindOnlyOrder(others, opened) == "" {
			return ""
		}
	}
	return order
}

// FindOnlyOrder returns the order under which all dates are valid, or "" if none or several with other readings are.
func FindOnlyOrder(dates []string, opened *cell.Day) string {
	readings := map[string][]cell.Day{}
	validCount := 0
	for _, date := range dates {
		isValid := false
		for order := range NumericLayouts {
			if day, err := ParseDate(date, order); err == nil {
				readings[order] = append(readings[order], day)
				isValid = true
			}
		}
		if isValid {
			validCount++
		}
	}
	maps.DeleteFunc(readings, func(_ string, days []cell.Day) bool { return len(days) < validCount })
	if isYearFirstImplausible(readings, opened) {
		delete(readings, orderYearFirst)
	}
	order := ""
	for candidate, days := range readings {
		if order != "" && !slices.Equal(days, readings[order]) {
			return ""
		}
		order = candidate
	}
	return order
}

// isYearFirstImplausible reports whether the year-first reading puts every date before the store's opening, or
// spreads over years what another reading keeps within one. Most day-first dates are also valid year-first.
func isYearFirstImplausible(readings map[string][]cell.Day, opened *cell.Day) bool {
	days := readings[orderYearFirst]
	if days == nil || len(readings) == 1 {
		return false
	}
	isWithinYear := func(days []cell.Day) bool { return slices.Max(days)-slices.Min(days) < DaysPerYear }
	return opened != nil && slices.Max(days) < *opened ||
		!isWithinYear(days) && slices.ContainsFunc(slices.Collect(maps.Values(readings)), isWithinYear)
}

// ParseDate reads a date, and ignores a time of day after it.
func ParseDate(text, order string) (cell.Day, error) {
	if len(text) > len(time.DateOnly) && offsetPattern.MatchString(text[len(time.DateOnly):]) {
		text = text[:len(time.DateOnly)]
	}
	if _, err := time.Parse(time.DateOnly, text); err == nil {
		return cell.ParseDay(text)
	}
	text, _ = SplitTimestamp(text)
	layouts := unambiguousLayouts
	if NumericDatePattern.MatchString(text) {
		if order == "" {
			return 0, fmt.Errorf("the order of day, month and year in %.40q is ambiguous; %w", text, ErrAmbiguousDate)
		}
		layouts = NumericLayouts[order]
	}
	normalized := strings.Join(strings.Fields(dateSeparators.Replace(text)), " ")
	for _, layout := range layouts {
		if date, err := time.Parse(layout, normalized); err == nil {
			return cell.ParseDay(date.Format(time.DateOnly))
		}
	}
	return 0, fmt.Errorf("%.40q is not a date such as 2027-01-07", text)
}

// offsetPattern matches what XML Schema allows after a date.
var offsetPattern = regexp.MustCompile(`^(?:Z|[+-]\d\d:\d\d)$`)

// Timestamp is a date and time of day as a file has it.
type Timestamp struct {
	// Written is in UTC unless HasOffset is set.
	Written   time.Time
	HasOffset bool
}

// ToInstant returns the instant, with location as the zone of a timestamp that has no offset.
func (t Timestamp) ToInstant(location *time.Location) time.Time {
	if t.HasOffset {
		return t.Written
	}
	year, month, day := t.Written.Date()
	hour, minute, second := t.Written.Clock()
	return time.Date(year, month, day, hour, minute, second, t.Written.Nanosecond(), location)
}

// dottedTimePattern captures a date, and the hours, minutes and rest of a time such as 09.00.01, 9.05 or 9h05 after it.
// Only a date that starts with its year can have a hyphen before the time, as in Db2.
var dottedTimePattern = regexp.MustCompile(
	`^(.*\d(?:T|\.?,?[ \x{a0}]+(?:klo |kl\. )?)|\d{4}-\d\d-\d\d-)(\d\d?)[.h](\d\d)(\.\d\d(?:[.,]\d+)?)?([^\d.].*)?$`)

// NormalizeTimeOfDay gives colons to a time of day that follows a date and has other separators.
func NormalizeTimeOfDay(text string) string {
	colonIndex := strings.IndexByte(text, ':')
	if colonIndex >= 0 && !offsetPattern.MatchString(text[max(colonIndex-len("+01"), 0):]) {
		return text
	}
	match := dottedTimePattern.FindStringSubmatch(text)
	if match == nil {
		return text
	}
	date := strings.TrimRightFunc(match[1], isNotDigit)
	return date + " " + match[2] + ":" + match[3] + strings.Replace(match[4], ".", ":", 1) + match[5]
}

// SplitTimestamp divides text before its time of day, if it has one.
func SplitTimestamp(text string) (date, timeOfDay string) {
	const separators = "Tt, \t\u00a0\u202f"
	text = NormalizeTimeOfDay(text)
	prefix, _, hasTime := strings.Cut(text, ":")
	if !hasTime {
		return text, ""
	}
	date = strings.TrimRightFunc(prefix, unicode.IsDigit)
	date, timeOfDay = strings.TrimRight(date, separators), text[len(date):]
	if date == "" || IsDigits(date[len(date)-1:]) {
		return date, timeOfDay
	}
	meridiem := leadingMeridiemPattern.FindString(date)
	return strings.TrimRight(strings.TrimSuffix(date, meridiem), separators), timeOfDay + meridiem
}

// ParseTimestamp reads a date with a time of day. parseDay reads the date.
func ParseTimestamp(text string, parseDay func(string) (cell.Day, error)) (Timestamp, error) {
	date, timeOfDay := SplitTimestamp(text)
	if date == "" || timeOfDay == "" {
		return Timestamp{}, fmt.Errorf("time %.60q is not a date with a time of day, such as 2027-01-07 14:05:09", text)
	}
	day, err := parseDay(date)
	if err != nil {
		return Timestamp{}, err
	}
	timeOfDay = meridiemNormalizer.Replace(timeNormalizer.Replace(strings.ToUpper(timeOfDay)))
	offsetStart := strings.IndexAny(timeOfDay+"Z", "Z+-")
	layout := "15:04"
	if strings.Count(timeOfDay[:offsetStart], ":") > 1 {
		layout = "15:04:05"
	}
	if strings.Contains(timeOfDay, "M") {
		layout = "3" + layout[2:] + "PM"
	}
	offsetLayout := offsetLayouts[len(timeOfDay)-offsetStart]
	parsed, err := time.ParseInLocation(layout+offsetLayout, timeOfDay, time.UTC)
	if err != nil {
		return Timestamp{}, fmt.Errorf("time %.60q has no valid time of day, such as 14:05:09 or 2:05 PM", text)
	}
	// A time without a date is in year 0, and a day counts from 1970.
	return Timestamp{parsed.AddDate(1970, 0, int(day)), offsetLayout != ""}, nil
}

// ListReorderedDays returns the dates that the numeric spelling of day in order has under each date_order.
func ListReorderedDays(day cell.Day, order string) (days []cell.Day) {
	layouts := map[string]string{orderMonthFirst: "01/02/06", orderDayFirst: "02/01/06", orderYearFirst: "06/01/02"}
	for otherOrder := range layouts {
		if date, err := time.Parse(layouts[otherOrder], day.Time().Format(layouts[order])); err == nil {
			days = append(days, cell.GetDay(date))
		}
	}
	return days
}

// CanBeSameTime reports whether a and b have the same second, or one is the other cut or rounded to a minute, as a
// spreadsheet saves it.
func CanBeSameTime(a, b time.Time) bool {
	difference := GetMagnitude(a.Unix() - b.Unix())
	return difference == 0 || difference < SecondsPerMinute && (IsWholeMinute(a) || IsWholeMinute(b))
}

func IsWholeMinute(instant time.Time) bool { return instant.Unix()%SecondsPerMinute == 0 }

// IsPlainDate reports whether text has no time of day, or midnight, which is how many programs write a date.
func IsPlainDate(text string) bool {
	parsed, err := ParseTimestamp(text, func(string) (cell.Day, error) { return 0, nil })
	return err != nil || parsed.Written.Format(time.TimeOnly) == "00:00:00"
}
