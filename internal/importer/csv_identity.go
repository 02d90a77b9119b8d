package importer

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

// rowIdentity is what a row says about its receipt. If err is set, the fields that were unreadable are zero.
type rowIdentity struct {
	fields           [identityColumnCount]string
	id, lane, number string
	time, plainTime  time.Time
	// date is set if only the time of day is unreadable.
	date cell.Day
	err  error
}

func (r *csvReader) getIdentity() *rowIdentity {
	fields := [identityColumnCount]string(r.fields[:identityColumnCount])
	if fields == r.identity.fields && r.identity.id != "" {
		return &r.identity
	}
	r.identity = rowIdentity{fields: fields}
	identity := &r.identity
	day, timeError := r.parseTime(identity)
	_, storeError := r.parseNumber(columnStore)
	if _, isEmptyMapped := r.storeAliases[""]; isEmptyMapped {
		storeError = nil
	}
	lane, laneError := r.parseNumber(columnLane)
	number, numberError := r.parseNumber(columnReceipt)
	identity.lane, identity.number = lane, number
	identity.err = cmp.Or(timeError, storeError, laneError, numberError)
	if identity.err == nil {
		key := newReceiptKey(r.mapping.ReceiptScope, lane, day, number)
		if r.mapping.ReceiptScope == scopeTime {
			key.timeOfDay = identity.time.Format(timeOfDayLayout)
		}
		identity.id = key.formatID()
	}
	return identity
}

// errorValuePattern matches what a spreadsheet writes for a failed formula, or for a column that is too narrow.
var errorValuePattern = regexp.MustCompile(`^#(?:#+|N/A|[A-Z/0]+[!?])$`)

func isErrorValue(field string) bool {
	return strings.HasPrefix(field, "#") && errorValuePattern.MatchString(field)
}

// parseNumber returns the normalized id in a column, or "" if the column is not mapped.
func (r *csvReader) parseNumber(c column) (string, error) {
	if r.names[c] != "" && r.fields[c] == "" {
		return "", fmt.Errorf("column %q is empty", r.names[c])
	}
	if c != columnOriginalReceipt && isErrorValue(r.fields[c]) {
		return "", fmt.Errorf("column %q has a spreadsheet's error %.20q; restore its value", r.names[c], r.fields[c])
	}
	if err := checkNotRounded(r.names[c], r.fields[c]); err != nil {
		return "", err
	}
	return normalizeNumber(r.fields[c]), nil
}

// parseTime sets the times of identity, and returns the date for its id.
func (r *csvReader) parseTime(identity *rowIdentity) (cell.Day, error) {
	text := r.fields[columnTime]
	if r.names.countMapped(columnDate, columnBusinessDate) > 0 {
		date, _ := splitTimestamp(cmp.Or(r.fields[columnDate], r.fields[columnBusinessDate]))
		text = date + " " + text
	}
	parsed, err := parseTimestamp(text, r.parseDate)
	if err != nil {
		date, _, _ := strings.Cut(strings.Replace(text, "T", " ", 1), " ")
		identity.date, _ = r.parseDate(date)
		return 0, err
	}
	identity.time, identity.plainTime = r.resolveTimestamp(parsed)
	if r.names[columnBusinessDate] == "" {
		return cell.GetDay(identity.time), nil
	}
	businessDay := cell.GetDay(parsed.written)
	bookedDay := r.getBusinessDay(identity.time)
	parsed.written = parsed.written.AddDate(0, 0, int(businessDay-bookedDay))
	identity.time, _ = r.resolveTimestamp(parsed)
	return businessDay, nil
}

func (r *csvReader) parseOriginalID() (string, error) {
	if r.fields[columnOriginalReceipt] == "" {
		return "", nil
	}
	number, err := r.parseNumber(columnOriginalReceipt)
	var day cell.Day
	if err == nil && r.mapping.ReceiptScope != scopeStore {
		day, err = r.parseOriginalDate()
	}
	return newReceiptKey(r.mapping.ReceiptScope, r.fields[columnOriginalLane], day, number).formatID(), err
}

// parseOriginalDate returns the date in the original's id, as parseTime gives it to the original.
func (r *csvReader) parseOriginalDate() (cell.Day, error) {
	text := r.fields[columnOriginalDate]
	parsed, err := parseTimestamp(text, r.parseDate)
	if err != nil || isPlainDate(text) && !r.hasOriginalTimes() {
		return r.parseDate(text)
	}
	instant, _ := r.resolveTimestamp(parsed)
	if r.names[columnBusinessDate] != "" {
		return r.getBusinessDay(instant), nil
	}
	return cell.GetDay(instant), nil
}

// isPlainDate reports whether text has no time of day, or midnight, which is how many programs write a date.
func isPlainDate(text string) bool {
	parsed, err := parseTimestamp(text, func(string) (cell.Day, error) { return 0, nil })
	return err != nil || parsed.written.Format(time.TimeOnly) == "00:00:00"
}

func (r *csvReader) findOriginalTime() (isFound bool) {
	r.scanFields([]column{columnOriginalDate}, func(field string) bool {
		isFound = !isPlainDate(field)
		return !isFound
	})
	return isFound
}
