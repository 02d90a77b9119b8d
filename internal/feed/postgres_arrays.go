package feed

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/storesum/storesum/client/model"
)

// arrayColumns are those of a category row. PostgreSQL spends most of a write on each tuple's header, index entry and
// WAL record, so it stores a part as one tuple, with an array for each of them. journal/decisions/change-feed.md has
// the figures.
var arrayColumns = slices.Concat(amountColumns, categoryKeyColumns)

// postgresDetailTables is aligned with detailTables. A table with categories is a view on its entry here.
var postgresDetailTables = [len(detailTables)]*table{
	hoursIndex:           detailTables[hoursIndex],
	categoryHoursIndex:   newArrayTable(detailTables[categoryHoursIndex]),
	categoryDaysIndex:    newArrayTable(detailTables[categoryDaysIndex]),
	weekAdjustmentsIndex: newArrayTable(detailTables[weekAdjustmentsIndex]),
}

func newArrayTable(t *table) *table {
	arrayTable := newTable(t.name+"_arrays", t.columns)
	for index, c := range t.columns {
		if slices.Contains(arrayColumns, c) {
			arrayTable.columns[index].valueType += "[]"
		}
	}
	return arrayTable
}

// formatArrayView returns the statements that define t on arrayTable. A query reads only the arrays that it names, and
// subscripts them in place, since plain storage compresses nothing.
func formatArrayView(t, arrayTable *table) string {
	var script strings.Builder
	var expressions []string
	for _, c := range t.columns {
		expression := "a." + c.name
		if slices.Contains(arrayColumns, c) {
			fmt.Fprintf(&script, "ALTER TABLE %s ALTER %s SET STORAGE PLAIN;\n", arrayTable.name, c.name)
			expression += "[k.position]"
		}
		if c.name == "category_key" {
			expression = "k.category_key"
		}
		expressions = append(expressions, expression+" AS "+c.name)
	}
	fmt.Fprintf(&script, "CREATE VIEW %s AS SELECT %s FROM %s a, unnest(a.category_key) WITH ORDINALITY k (%s);\n",
		t.name, strings.Join(expressions, ", "), arrayTable.name, "category_key, position")
	return script.String()
}

// addArray writes a field of rows' values, each of which is the last valueBytes bytes of getValue in big-endian order.
func (e *copyEncoder) addArray(
	rows []model.CategoryRow, elementOID uint32, valueBytes int, getValue func(*model.CategoryRow) int64,
) {
	// These are the number of dimensions, whether there is a null, the type, the length and the first subscript.
	header := [...]uint32{1, 0, elementOID, uint32(len(rows)), 1}
	output := e.startField(uint32(4*len(header) + (4+valueBytes)*len(rows)))
	for _, value := range header {
		output = binary.BigEndian.AppendUint32(output, value)
	}
	for index := range rows {
		output = binary.BigEndian.AppendUint32(output, uint32(valueBytes))
		end := len(output) + valueBytes
		output = binary.BigEndian.AppendUint64(output, uint64(getValue(&rows[index]))<<(64-8*valueBytes))[:end]
	}
	e.row = output
}

// writeTuple writes p as one row of its entry of postgresDetailTables.
func (w *copyWriter) writeTuple(dayID int64, p rowGroup) {
	if p.rows == nil {
		w.writePart(dayID, p)
		return
	}
	w.addRowPrefix(w.parseRowPrefix(dayID, p))
	e := w.encoder
	e.addArray(p.rows, pgtype.Int8OID, 8, func(row *model.CategoryRow) int64 { return row.SalesCents })
	e.addArray(p.rows, pgtype.Int8OID, 8, func(row *model.CategoryRow) int64 { return row.Units })
	e.addArray(p.rows, pgtype.Int8OID, 8, func(row *model.CategoryRow) int64 { return row.RefundCents })
	e.addArray(p.rows, pgtype.Int8OID, 8, func(row *model.CategoryRow) int64 { return row.RefundUnits })
	e.addInteger(p.number)
	e.addArray(p.rows, pgtype.Int4OID, 4, func(row *model.CategoryRow) int64 { return int64(row.CategoryKey) })
	e.addArray(p.rows, pgtype.BoolOID, 1, func(row *model.CategoryRow) int64 {
		if row.MayLackFolded {
			return 1
		}
		return 0
	})
}
