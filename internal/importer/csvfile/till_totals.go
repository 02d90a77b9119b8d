package csvfile

import (
	"cmp"
	"errors"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/importer/dayreport"
	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/receipt"
)

// ErrNoTotalsHeader reports that a file is no totals file.
var ErrNoTotalsHeader = errors.New("it has no header with the columns date, sales, refunds and footfall")

// tillHeaders are the names of a totals file's till column, beside that of the mapping's lane column.
var tillHeaders = []string{"till", "lane", "register", "terminal"}

// TillTotals is a row of a watched totals file.
type TillTotals struct {
	Line int
	// Day is 0 if the date is invalid. Till is normalized, and empty if the row names none.
	Day  cell.Day
	Till string
	// Totals is nil if Err is set.
	Totals dayreport.Totals
	Err    error
}

// ReadTillTotals is ReadTotals for a watched file, which can have a row for each till. Tills keep appending to it, so
// an invalid row fails alone.
func ReadTillTotals(s *receipt.Source) (rows []TillTotals, err error) {
	if format, _ := s.DetectFormat(); format != "csv" {
		return nil, ErrNoTotalsHeader
	}
	r, err := openTotals(s)
	if r.table == nil {
		return nil, ErrNoTotalsHeader
	} else if err != nil {
		return nil, err
	}
	headers := append(slices.Clone(tillHeaders), cmp.Or(s.Mapping.Columns[mapping.ColumnKeys[mapping.ColumnLane]], "till"))
	err = r.forEachTotalsRow(func() error {
		row := TillTotals{Line: r.line}
		for _, header := range headers {
			till, _ := r.getNamedField(header)
			row.Till = cmp.Or(row.Till, till)
		}
		row.Day, row.Totals, row.Err = r.parseTotalsRow()
		if (row.Totals != nil || row.Err != nil) && !isTotalLabel(row.Till) {
			row.Till = mapping.NormalizeCode(row.Till)
			rows = append(rows, row)
		}
		return nil
	})
	return rows, err
}
