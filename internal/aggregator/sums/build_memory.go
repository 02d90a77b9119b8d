package sums

import (
	"slices"

	"github.com/storesum/storesum/internal/aggregator/block"
)

// A builder has dense rows only for the sets, and for one store at a time. So its memory follows the cells, and not the
// product of stores and columns.

// estimateBuildBytes returns about the size of a builder's rows if every store has cells in every column.
func estimateBuildBytes(schema *Schema) int64 {
	const valuesBytes = 8 * block.MeasureCount
	setCount := 1 + len(schema.Classes)
	rowCount := 2*(setCount+len(schema.Stores)) + setCount*(PeriodDays+SlotCount)
	return int64(rowCount) * int64(schema.Columns.GetCount()) * int64(valuesBytes)
}

// matrix holds dense rows.
type matrix struct {
	values []block.Values
	width  int
}

func (m *matrix) reset(rowCount, width int) {
	if cap(m.values) < rowCount*width {
		m.values = make([]block.Values, rowCount*width)
	}
	m.values, m.width = m.values[:rowCount*width], width
	for index := range rowCount { // Clearing all at once could not be preempted; see chunkSize.
		clear(m.getRow(index))
	}
}

func (m *matrix) getRow(index int) row { return m.values[index*m.width:][:m.width] }

// sparseRow holds the columns of a row that are not empty, in order.
type sparseRow struct {
	columns []Column
	values  []block.Values
}

// resetRows returns count empty rows, which reuse the memory of rows.
func resetRows(rows []sparseRow, count int) []sparseRow {
	rows = slices.Grow(rows[:0], count)[:count]
	for index := range rows {
		rows[index] = sparseRow{rows[index].columns[:0], rows[index].values[:0]}
	}
	return rows
}

// moveFrom makes s equal to dense, and leaves dense empty.
func (s *sparseRow) moveFrom(dense row) {
	s.columns = s.columns[:0]
	for column := range dense {
		if !dense[column].IsEmpty() {
			s.columns = append(s.columns, Column(column))
		}
	}
	s.values = slices.Grow(s.values[:0], len(s.columns))[:len(s.columns)]
	for index, column := range s.columns {
		s.values[index], dense[column] = dense[column], block.Values{}
	}
}

func (s *sparseRow) addTo(dense row) {
	for index, column := range s.columns {
		dense[column].Add(&s.values[index])
	}
}

// addRow adds other to s in place, from the last column down.
func (s *sparseRow) addRow(other *sparseRow) {
	source, length := 0, len(s.columns)
	for _, column := range other.columns {
		for source < len(s.columns) && s.columns[source] < column {
			source++
		}
		if source == len(s.columns) || s.columns[source] != column {
			length++
		}
	}
	source = len(s.columns) - 1
	s.columns, s.values = slices.Grow(s.columns, length-source-1)[:length], slices.Grow(s.values, length-source-1)[:length]
	for index, target := len(other.columns)-1, length-1; index >= 0; target-- {
		if source < 0 || s.columns[source] < other.columns[index] {
			s.columns[target], s.values[target] = other.columns[index], block.Values{}
		} else {
			s.columns[target], s.values[target] = s.columns[source], s.values[source]
			source--
		}
		if s.columns[target] == other.columns[index] {
			s.values[target].Add(&other.values[index])
			index--
		}
	}
}

// hourRow has a lane for each slot; see getHoursLane.
type hourRow [SlotCount]block.Values

// hourRows allocates each row at its first write.
type hourRows struct {
	// rows is nil where a row is empty.
	rows, spareRows []*hourRow
}

func (h *hourRows) reset(count int) {
	for _, used := range h.rows {
		if used != nil {
			clear(used[:])
			h.spareRows = append(h.spareRows, used)
		}
	}
	h.rows = append(h.rows[:0], make([]*hourRow, count)...)
}

func (h *hourRows) ensureRow(index int) *hourRow {
	if h.rows[index] != nil {
		return h.rows[index]
	}
	if last := len(h.spareRows) - 1; last >= 0 {
		h.rows[index], h.spareRows = h.spareRows[last], h.spareRows[:last]
	} else {
		h.rows[index] = new(hourRow)
	}
	return h.rows[index]
}

var emptyHourRow hourRow

// getRow returns a row that the caller must not change.
func (h *hourRows) getRow(index int) *hourRow {
	if h.rows[index] == nil {
		return &emptyHourRow
	}
	return h.rows[index]
}
