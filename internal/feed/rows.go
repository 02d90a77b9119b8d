package feed

import (
	"cmp"
	"iter"
	"strconv"
	"strings"
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
)

// valueEncoder takes the values of a table's rows, in the order of its columns.
type valueEncoder interface {
	addNull()
	addBoolean(bool)
	addInteger(int32)
	addBigint(int64)
	addText(string)
	addDate(cell.Day)
	addTime(time.Time)
}

// rowWriter turns pages into the rows of one table.
type rowWriter struct {
	valueEncoder
	// err is the first date or time that did not parse.
	err error
}

// addTexts writes null for an empty text. PostgreSQL's text cannot hold NUL, which a display name can.
func (w *rowWriter) addTexts(texts ...string) {
	for _, text := range texts {
		if text == "" {
			w.addNull()
		} else {
			w.addText(strings.ReplaceAll(text, "\x00", "\uFFFD"))
		}
	}
}

func (w *rowWriter) parseTime(layout, text string) time.Time {
	instant, err := time.Parse(layout, text)
	w.err = cmp.Or(w.err, err)
	return instant
}

func (w *rowWriter) addDates(texts ...string) {
	for _, text := range texts {
		if text == "" {
			w.addNull()
		} else {
			w.addDate(cell.GetDay(w.parseTime(time.DateOnly, text)))
		}
	}
}

func (w *rowWriter) addAmounts(a *model.Amounts) {
	w.addBigint(a.SalesCents)
	w.addBigint(a.Units)
	w.addBigint(a.RefundCents)
	w.addBigint(a.RefundUnits)
}

// countStoredRows returns the column row_count, which is 0 only for a deletion.
func countStoredRows(day *model.StoreDay) int64 {
	if day.IsDeleted {
		return 0
	}
	return int64(day.CountRows())
}

// writeDay writes a row of daysTable. A partial day of which nothing has arrived has null measures, not zeros.
func (w *rowWriter) writeDay(id int64, day *model.StoreDay) {
	w.addBigint(id)
	w.addText(day.Store)
	w.addDates(day.Day)
	w.addBigint(countStoredRows(day))
	w.addBigint(int64(day.Version))
	for _, flag := range [...]bool{day.IsComplete, day.IsExact, day.AreHoursExact, day.AreCategoriesExact} {
		w.addBoolean(flag)
	}
	w.addText(strings.Join(day.Signals, ","))
	isUnknown := !day.IsComplete && len(day.Hours) == 0
	for _, value := range [...]int64{
		day.SalesCents, day.Units, day.RefundCents, day.RefundUnits, day.Footfall, day.RefundPaidCents, day.RefundPaidUnits,
	} {
		if isUnknown && value == 0 {
			w.addNull()
		} else {
			w.addBigint(value)
		}
	}
}

// categoriesPerPart bounds the rows that PostgreSQL rewrites for one changed amount, and fits 3 parts in its page.
const categoriesPerPart = 64

// rowGroup is a few rows of one detail table and store-day. Its number stays the same when other rows come or go.
type rowGroup struct {
	number int32
	hour   *model.StoreHour // Nil in a table without hours.
	rows   []model.CategoryRow
}

// iterateParts yields the parts of day in detailTables[tableIndex].
func iterateParts(day *model.StoreDay, tableIndex int) iter.Seq[rowGroup] {
	const partsPerHour = 1 << 16 / categoriesPerPart
	return func(yield func(rowGroup) bool) {
		yieldRows := func(firstNumber int32, hour *model.StoreHour, rows []model.CategoryRow) bool {
			for count := 0; len(rows) > 0; rows, count = rows[count:], 0 {
				number := rows[0].CategoryKey / categoriesPerPart
				for count < len(rows) && rows[count].CategoryKey/categoriesPerPart == number {
					count++
				}
				if !yield(rowGroup{firstNumber + int32(number), hour, rows[:count]}) {
					return false
				}
			}
			return true
		}
		switch tableIndex {
		case categoryDaysIndex:
			yieldRows(0, nil, day.Categories)
		case weekAdjustmentsIndex:
			yieldRows(0, nil, day.WeekAdjustments)
		default:
			for index, number := 0, int32(-1); index < len(day.Hours); index++ {
				hour, hourOfDay := &day.Hours[index], int(cell.NoSlot)
				if _, digits, hasHour := strings.Cut(hour.Hour, "T"); hasHour {
					hourOfDay, _ = strconv.Atoi(digits) // writePart reports a malformed hour.
				}
				number = max(number+1, int32(hourOfDay)) // A repeated hour follows the others.
				if tableIndex == hoursIndex && !yield(rowGroup{number: number, hour: hour}) ||
					tableIndex == categoryHoursIndex && !yieldRows(number*partsPerHour, hour, hour.Categories) {
					return
				}
			}
		}
	}
}

// rowPrefix holds the first columns of a detail table, which all rows of a part share.
type rowPrefix struct {
	dayID              int64
	hour               *model.StoreHour
	localHour, utcHour time.Time
}

func (w *rowWriter) parseRowPrefix(dayID int64, p rowGroup) *rowPrefix {
	prefix := &rowPrefix{dayID: dayID, hour: p.hour}
	if p.hour != nil && p.hour.Hour != "" {
		prefix.localHour = w.parseTime("2006-01-02T15", p.hour.Hour)
		prefix.utcHour = w.parseTime(time.RFC3339, p.hour.UTCHour)
	}
	return prefix
}

func (w *rowWriter) addRowPrefix(prefix *rowPrefix) {
	w.addBigint(prefix.dayID)
	switch {
	case prefix.hour == nil:
	case prefix.hour.Hour == "":
		w.addNull()
		w.addNull()
	default:
		w.addTime(prefix.localHour)
		w.addTime(prefix.utcHour)
	}
}

// writePart writes the rows of p.
func (w *rowWriter) writePart(dayID int64, p rowGroup) {
	prefix := w.parseRowPrefix(dayID, p)
	startRow := func(amounts *model.Amounts) {
		w.addRowPrefix(prefix)
		w.addAmounts(amounts)
	}
	if p.rows == nil {
		startRow(&p.hour.Amounts)
		w.addBigint(p.hour.Footfall)
		w.addInteger(p.number)
	}
	for index := range p.rows {
		startRow(&p.rows[index].Amounts)
		w.addInteger(p.number)
		w.addInteger(int32(p.rows[index].CategoryKey))
		w.addBoolean(p.rows[index].MayLackFolded)
	}
}

// writeDimension writes all rows of t, which is unavailableTable or one of dimensionTables.
func (w *rowWriter) writeDimension(t *table, page *model.Changes) {
	switch t {
	case unavailableTable:
		w.addTexts(page.Unavailable...)
	case currencyTable:
		w.addTexts(page.Dimensions.Currency)
		w.addInteger(int32(page.Dimensions.CurrencyDecimals))
	case categoriesTable:
		for _, c := range page.Dimensions.Categories {
			w.addInteger(int32(c.CategoryKey))
			w.addTexts(c.Category, c.Name, c.Department, c.DepartmentName)
		}
	case calendarTable:
		for _, d := range page.Dimensions.Calendar {
			w.addDates(d.Day, d.Week)
			w.addTexts(d.Month, d.DayOfWeek, d.FiscalWeek, d.FiscalPeriod, d.FiscalQuarter, d.FiscalYear)
		}
	case storesTable:
		for _, s := range page.Dimensions.Stores {
			w.addTexts(s.Store, s.Name, s.Region, s.RegionName)
			w.addDates(s.Opened, s.Closed)
		}
	case attributesTable, groupsTable:
		for _, s := range page.Dimensions.Stores {
			pairs := s.Attributes
			if t == groupsTable {
				pairs = s.Groups
			}
			for key, value := range pairs {
				w.addTexts(s.Store, key, value)
			}
		}
	}
}
