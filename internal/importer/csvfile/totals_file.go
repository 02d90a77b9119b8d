package csvfile

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/importer/dayreport"
	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/receipt"
)

// totalsHeaders holds the required columns of a totals file, with amounts in minor units and in major units. They take
// the roles of the line-item columns that are read alike.
var totalsHeaders = [...]mapping.ColumnNames{
	{
		mapping.ColumnDate:        "date",
		mapping.ColumnAmountCents: dayreport.SalesCents,
		mapping.ColumnRefunded:    dayreport.RefundCents,
		mapping.ColumnQuantity:    dayreport.Footfall,
	},
	{
		mapping.ColumnDate:     "date",
		mapping.ColumnAmount:   "sales",
		mapping.ColumnRefunded: "refunds",
		mapping.ColumnQuantity: dayreport.Footfall,
	},
}

// ReadTotals reads the tills' daily reports into s.totals. Any invalid row fails the whole file.
func ReadTotals(s *receipt.Source) (err error) {
	if _, err := s.DetectFormat(); err != nil {
		return err
	}
	r, err := openTotals(s)
	if errors.Is(err, errNoHeader) {
		return fmt.Errorf("%w has the columns date, sales_cents, refund_cents and footfall, "+
			"or date, sales, refunds and footfall", errNoHeader)
	} else if err != nil {
		return err
	}
	s.Totals = map[cell.Day]dayreport.Totals{}
	err = r.forEachTotalsRow(func() error {
		day, totals, err := r.parseTotalsRow()
		if s.Totals[day] != nil {
			return fmt.Errorf("%s has a second row; give each date one row, with the sum of all tills", day)
		} else if totals != nil {
			s.Totals[day] = totals
		}
		return err
	})
	if err == nil && len(s.Totals) == 0 && (s.HasOwnStore || s.OtherStore == "") {
		return errors.New("no row has a date and totals")
	}
	return err
}

// openTotals returns a reader without a table if s has none of totalsHeaders.
func openTotals(s *receipt.Source) (r *csvReader, err error) {
	r = &csvReader{Source: s, days: map[string]cell.Day{}}
	for _, r.names = range totalsHeaders {
		r.table, err = openTable(s.OpenText(), &r.names)
		if !errors.Is(err, errNoHeader) {
			break
		}
	}
	if err == nil {
		err = r.checkAmountDecimals()
	}
	return r, err
}

func (r *csvReader) forEachTotalsRow(readCurrentRow func() error) error {
	for {
		isHeader, err := r.readRow(&r.names)
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case isHeader:
			continue
		}
		if err := readCurrentRow(); err != nil {
			return fmt.Errorf("line %d: %w", r.line, err)
		}
	}
}

// getNamedField returns the current row's field under a header, and whether the file has that header.
func (t *table) getNamedField(name string) (string, bool) {
	index := slices.Index(t.header, mapping.NormalizeName(name))
	if index < 0 || index >= len(t.row) {
		return "", index >= 0
	}
	return strings.TrimSpace(t.row[index]), true
}

// parseTotalsRow returns neither totals nor an error for a row that is no report of this store. day is 0 unless the row
// is a report with a valid date.
func (r *csvReader) parseTotalsRow() (day cell.Day, totals dayreport.Totals, err error) {
	day, err = r.parseDate(r.fields[mapping.ColumnDate])
	labelIndex := slices.IndexFunc(r.row, isFilled)
	label := strings.TrimSpace(r.row[labelIndex])
	store, hasStore := r.getNamedField(mapping.ColumnKeys[mapping.ColumnStore])
	switch {
	// A note, a date that has no report yet, or the sum of the rows.
	case !slices.ContainsFunc(r.row[labelIndex+1:], isFilled), err != nil && isTotalLabel(label):
		return 0, nil, nil
	case hasStore && store != "" && !r.MatchStore(store):
		return 0, nil, nil
	case errors.Is(err, mapping.ErrAmbiguousDate):
		return 0, nil, fmt.Errorf("%w, or write dates such as 2027-01-07", err)
	case err != nil:
		return 0, nil, err
	}
	totals, err = r.parseTotals()
	switch {
	case err != nil:
		return day, nil, err
	case r.IsValidDay(day):
		return day, totals, nil
	case dayreport.Day{}.FindDifferences(totals) != nil:
		return day, nil, fmt.Errorf("%s is before the store opened", day)
	}
	return day, nil, nil
}

// parseTotals takes empty refunds for 0, and leaves out an empty count.
func (r *csvReader) parseTotals() (dayreport.Totals, error) {
	totals := dayreport.Totals{dayreport.RefundCents: 0}
	for _, total := range [...]struct {
		key, header  string
		decimalCount int
	}{
		{dayreport.SalesCents, r.names[mapping.ColumnAmount] + r.names[mapping.ColumnAmountCents], r.getAmountDecimals()},
		{dayreport.RefundCents, r.names[mapping.ColumnRefunded], r.getAmountDecimals()},
		{dayreport.Footfall, dayreport.Footfall, 0},
		{dayreport.TransactionCount, dayreport.TransactionCount, 0},
		{dayreport.Units, dayreport.Units, 0},
	} {
		text, _ := r.getNamedField(total.header)
		if total.key != dayreport.SalesCents && receipt.IsMissingValue(text) && !isErrorValue(text) {
			continue
		}
		value, err := r.parseTotal(text, total.decimalCount)
		if err != nil {
			return nil, fmt.Errorf("column %q: %w", total.header, err)
		}
		if total.key != dayreport.SalesCents && total.key != dayreport.Units { // Reports differ in the sign of refunds.
			value = mapping.GetMagnitude(value)
		}
		totals[total.key] = value
	}
	return totals, r.checkWidth(func(int) int { return len(r.row) })
}

// parseTotal takes the separator of 1,250 or 1.250 for a thousands separator, unless the total has three decimals.
func (r *csvReader) parseTotal(text string, decimalCount int) (int64, error) {
	const groupLength = 3
	separator := cmp.Or(mapping.InferSeparator(text), r.Mapping.DecimalSeparator, ".")
	if mapping.IsAmbiguousNumber(text) && decimalCount != groupLength && strings.Contains(text, separator) {
		separator = strings.Trim(".,", separator)
	}
	expanded, err := mapping.ExpandExponent(text, decimalCount)
	if err != nil {
		return 0, err
	}
	if expanded != "" {
		text, separator = expanded, "."
	}
	number, err := mapping.ParseDecimal(text, separator)
	if err != nil {
		return 0, err
	}
	value, isExact := number.ToMinorUnits(decimalCount)
	if !isExact {
		return 0, fmt.Errorf("%.40q has more than %d decimals; amounts in major units need the headers sales and refunds",
			text, decimalCount)
	}
	return value, r.CheckCurrency(number.Currency)
}
