package csvfile

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/receipt"
	"github.com/storesum/storesum/internal/receiptid"
)

// rowIdentity is what a row says about its receipt. If err is set, the fields that were unreadable are zero.
type rowIdentity struct {
	fields           [mapping.IdentityColumnCount]string
	id, lane, number string
	time, plainTime  time.Time
	hasOffset        bool
	// date is set if only the time of day is unreadable.
	date cell.Day
	err  error
}

func (r *csvReader) getIdentity() *rowIdentity {
	fields := [mapping.IdentityColumnCount]string(r.fields[:mapping.IdentityColumnCount])
	if fields == r.identity.fields && r.identity.id != "" {
		return &r.identity
	}
	r.identity = rowIdentity{fields: fields}
	identity := &r.identity
	day, timeError := r.parseTime(identity)
	_, storeError := r.parseNumber(mapping.ColumnStore)
	if _, isEmptyMapped := r.StoreAliases[""]; isEmptyMapped {
		storeError = nil
	}
	lane, laneError := r.parseNumber(mapping.ColumnLane)
	number, numberError := r.parseNumber(mapping.ColumnReceipt)
	identity.lane, identity.number = lane, number
	identity.err = cmp.Or(timeError, storeError, laneError, numberError)
	if identity.err == nil {
		key := receipt.NewKey(r.Mapping.ReceiptScope, lane, day, number)
		if r.Mapping.ReceiptScope == mapping.ScopeTime {
			key.TimeOfDay = identity.time.Format(receiptid.TimeOfDayLayout)
		}
		identity.id = key.FormatID()
	}
	return identity
}

// errorValuePattern matches what a spreadsheet writes for a failed formula, or for a column that is too narrow.
var errorValuePattern = regexp.MustCompile(`^#(?:#+|N/A|[A-Z/0]+[!?])$`)

func isErrorValue(field string) bool {
	return strings.HasPrefix(field, "#") && errorValuePattern.MatchString(field)
}

// parseNumber returns the normalized id in a column, or "" if the column is not mapped.
func (r *csvReader) parseNumber(c mapping.Column) (string, error) {
	if r.names[c] != "" && r.fields[c] == "" {
		return "", fmt.Errorf("column %q is empty", r.names[c])
	}
	if c != mapping.ColumnOriginalReceipt && isErrorValue(r.fields[c]) {
		return "", fmt.Errorf("column %q has a spreadsheet's error %.20q; restore its value", r.names[c], r.fields[c])
	}
	if err := receipt.CheckNotRounded(r.names[c], r.fields[c]); err != nil {
		return "", err
	}
	return receiptid.NormalizeNumber(r.fields[c]), nil
}

// parseTime sets the times of identity, and returns the date for its id.
func (r *csvReader) parseTime(identity *rowIdentity) (cell.Day, error) {
	text := r.fields[mapping.ColumnTime]
	if r.names.CountMapped(mapping.ColumnDate, mapping.ColumnBusinessDate) > 0 {
		date, _ := mapping.SplitTimestamp(cmp.Or(r.fields[mapping.ColumnDate], r.fields[mapping.ColumnBusinessDate]))
		text = date + " " + text
	}
	parsed, err := mapping.ParseTimestamp(text, r.parseDate)
	if err != nil {
		date, _, _ := strings.Cut(strings.Replace(text, "T", " ", 1), " ")
		identity.date, _ = r.parseDate(date)
		return 0, err
	}
	identity.time, identity.plainTime = r.ResolveTimestamp(parsed)
	identity.hasOffset = parsed.HasOffset
	if r.names[mapping.ColumnBusinessDate] == "" {
		return cell.GetDay(identity.time), nil
	}
	businessDay := cell.GetDay(parsed.Written)
	bookedDay := r.GetBusinessDay(identity.time)
	parsed.Written = parsed.Written.AddDate(0, 0, int(businessDay-bookedDay))
	identity.time, _ = r.ResolveTimestamp(parsed)
	return businessDay, nil
}

func (r *csvReader) parseOriginalID() (string, error) {
	if r.fields[mapping.ColumnOriginalReceipt] == "" {
		return "", nil
	}
	number, err := r.parseNumber(mapping.ColumnOriginalReceipt)
	var day cell.Day
	if err == nil && r.Mapping.ReceiptScope != mapping.ScopeStore {
		day, err = r.parseOriginalDate()
	}
	return receipt.NewKey(r.Mapping.ReceiptScope, r.fields[mapping.ColumnOriginalLane], day, number).FormatID(), err
}

// parseOriginalDate returns the date in the original's id, as parseTime gives it to the original.
func (r *csvReader) parseOriginalDate() (cell.Day, error) {
	text := r.fields[mapping.ColumnOriginalDate]
	parsed, err := mapping.ParseTimestamp(text, r.parseDate)
	if err != nil || mapping.IsPlainDate(text) && !r.hasOriginalTimes() {
		return r.parseDate(text)
	}
	instant, _ := r.ResolveTimestamp(parsed)
	if r.names[mapping.ColumnBusinessDate] != "" {
		return r.GetBusinessDay(instant), nil
	}
	return cell.GetDay(instant), nil
}

func (r *csvReader) findOriginalTime() (isFound bool) {
	r.scanFields([]mapping.Column{mapping.ColumnOriginalDate}, func(field string) bool {
		isFound = !mapping.IsPlainDate(field)
		return !isFound
	})
	return isFound
}
