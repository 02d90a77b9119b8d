package gateway

// The date in the id of an unknown original narrows the days on which that original can be. Eight digits can also be a
// year and a receipt number, so they count only at an index at which the recorded ids of that origin have their dates.

import (
	"slices"
	"strings"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/importer/receipt"
)

// minDatedIDCount is the number of ids from which their dates cannot be consecutive receipt numbers.
const minDatedIDCount = 10

var idDateLayouts = [...]string{receipt.IDDateLayout, "02012006", "01022006"}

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
	for index := 0; scheme.idCount == 0 && index+len(receipt.IDDateLayout) <= len(id); index++ {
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

// listDates returns the bounds of the dates that id, of origin, can stand for, or nil if it states none.
func (s dateSchemes) listDates(origin originSet, id string) []cell.Day {
	dates, scheme := listDerivedDates(id), s[idScheme{origin, len(id)}]
	if dates != nil || scheme.idCount < minDatedIDCount {
		return dates
	}
	for _, field := range scheme.fields {
		if date, isDate := field.parseDate(id); isDate {
			dates = append(dates, date+field.minLag, date+field.maxLag)
		}
	}
	return dates
}

// listDerivedDates returns the date that id has between hyphens, as a mapping writes it, or nil.
func listDerivedDates(id string) []cell.Day {
	if date, hasDate := receipt.ParseID(id).GetDay(); hasDate {
		return []cell.Day{date}
	}
	return nil
}
