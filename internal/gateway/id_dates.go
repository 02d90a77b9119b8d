package gateway

// The date in the id of an unknown original narrows the days on which that original can be. Eight digits can also be a
// year and a receipt number, or the leading digits of a counter. So they count only at an index at which the recorded
// ids of that origin have their dates, on two days.

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/receiptid"
)

// minDatedIDCount is the number of ids from which their dates cannot be consecutive receipt numbers.
const minDatedIDCount = 10

const decimalDigits = "0123456789"

var idDateLayouts = [...]string{receiptid.IDDateLayout, "02012006", "01022006"}

// dateField locates a date within an id.
type dateField struct {
	index  int
	layout string
	// minLag and maxLag are the least and the greatest number of days by which a sale has followed the date in its id.
	minLag, maxLag cell.Day
}

func (f dateField) parseDate(id string) (_ cell.Day, isDate bool) {
	date, err := time.Parse(f.layout, id[f.index:f.index+len(f.layout)])
	return cell.GetDay(date), err == nil
}

type idScheme struct {
	origin   originSet
	idLength int
}

// dateScheme has the fields that hold the date in each of idCount ids.
type dateScheme struct {
	fields  []dateField
	idCount int
}

// dateSchemes describes the ids of the sales of one day.
type dateSchemes map[idScheme]dateScheme

// addID adds the id of a sale of day. Its calendar date, also in UTC, is at most one day away.
func (s dateSchemes) addID(origin originSet, id string, day cell.Day) {
	key := idScheme{origin, len(id)}
	scheme := s[key]
	for index := 0; scheme.idCount == 0 && index+len(receiptid.IDDateLayout) <= len(id); index++ {
		for _, layout := range idDateLayouts {
			if strings.Trim(id[index:index+len(layout)], decimalDigits) == "" {
				scheme.fields = append(scheme.fields, dateField{index: index, layout: layout})
			}
		}
	}
	scheme.fields = slices.DeleteFunc(scheme.fields, func(field dateField) bool {
		date, isDate := field.parseDate(id)
		return !isDate || date < day-1 || date > day+1
	})
	for index := range scheme.fields {
		field := &scheme.fields[index]
		date, _ := field.parseDate(id)
		field.minLag, field.maxLag = min(field.minLag, day-date), max(field.maxLag, day-date)
	}
	s[key] = dateScheme{scheme.fields, scheme.idCount + 1}
}

// listFields returns the fields of the ids of key, if they are enough.
func (s dateSchemes) listFields(key idScheme) []dateField {
	if s[key].idCount < minDatedIDCount {
		return nil
	}
	return s[key].fields
}

func (e *engine) loadDateSchemes(day cell.Day) (dateSchemes, error) {
	noted := e.state.Origins[day]
	if noted.dateSchemes != nil {
		return noted.dateSchemes, nil
	}
	schemes := dateSchemes{}
	isWhole, err := e.scanDay(day, noted.recordSpan, func(r *link.Record) error {
		if r.Kind == link.KindSale {
			schemes.addID(e.getOrigin(r), r.ID, day)
		}
		return nil
	})
	if isWhole {
		noted.dateSchemes = schemes
		e.state.Origins[day] = noted
	}
	return schemes, err
}

// isSchemeRepeated reports whether an ended day other than day has one of fields with the same lags. Digits that stay
// constant have other lags on each day.
func (e *engine) isSchemeRepeated(day cell.Day, key idScheme, fields []dateField) (bool, error) {
	isOwn := func(field dateField) bool { return slices.Contains(fields, field) }
	for _, other := range slices.Backward(slices.Sorted(maps.Keys(e.state.Origins))) {
		if other == day || other >= e.getDay(e.builder.releasedThrough) || e.state.Origins[other].Origins&key.origin == 0 {
			continue
		}
		schemes, err := e.loadDateSchemes(other)
		isRepeated := slices.ContainsFunc(schemes.listFields(key), isOwn)
		if isRepeated || err != nil {
			return isRepeated, err
		}
	}
	return false, nil
}

// findDates returns the bounds of the dates that id can stand for in a refund of day and origin, or nil if it states
// none. isPending is set if another day's ids can still show that it does.
func (e *engine) findDates(day cell.Day, origin originSet, id string) (dates []cell.Day, isPending bool, _ error) {
	if dates := listDerivedDates(id); dates != nil {
		return dates, false, nil
	}
	key := idScheme{origin, len(id)}
	schemes, err := e.loadDateSchemes(day)
	fields := schemes.listFields(key)
	if err != nil || len(fields) == 0 {
		return nil, false, err
	}
	if isRepeated, err := e.isSchemeRepeated(day, key, fields); !isRepeated {
		return nil, true, err
	}
	for _, field := range fields {
		if date, isDate := field.parseDate(id); isDate {
			dates = append(dates, date+field.minLag, date+field.maxLag)
		}
	}
	return dates, false, nil
}

// listDerivedDates returns the date that id has between hyphens, as a mapping writes it, or nil.
func listDerivedDates(id string) []cell.Day {
	if date, hasDate := receiptid.ParseID(id).GetDay(); hasDate {
		return []cell.Day{date}
	}
	return nil
}
