package sums

import (
	"math/bits"
	"slices"
	"unsafe"

	"github.com/storesum/storesum/internal/aggregator/block"
)

// RowChange holds some columns of a finished row, in half the bytes of block.Values. The other columns are zero.
type RowChange []columnChange

// columnChange adds values << shift to a column. A column with larger values has a second one, whose shift is 32.
type columnChange struct {
	// key is twice the column or, in liveStores.byColumn, twice the store, plus 1 for the shift.
	key    uint32
	values [block.MeasureCount]int32
}

func (c *columnChange) getColumn() Column { return Column(c.key >> 1) }

func (c *columnChange) addTo(v *block.Values, sign int64) {
	f, w := sign<<(c.key<<5&32), &c.values
	v[0], v[1], v[2], v[3] = v[0]+f*int64(w[0]), v[1]+f*int64(w[1]), v[2]+f*int64(w[2]), v[3]+f*int64(w[3])
	v[4], v[5], v[6], v[7] = v[4]+f*int64(w[4]), v[5]+f*int64(w[5]), v[6]+f*int64(w[6]), v[7]+f*int64(w[7])
}

func (c *columnChange) addToVector(output *Vector, index int, measures block.MeasureSet, sign int64) {
	for measures &= output.set; measures != 0; measures &= measures - 1 {
		measure := bits.TrailingZeros8(uint8(measures))
		output.Sums[measure][index] += sign * int64(c.values[measure]) << (c.key << 5 & 32)
	}
}

// AppendColumn adds values to a column.
func (r *RowChange) AppendColumn(column Column, values *block.Values) {
	*r = append(*r, columnChange{key: uint32(2 * column)})
	low, highBits := &(*r)[len(*r)-1].values, int64(0)
	for measure, value := range values {
		low[measure], highBits = int32(value), highBits|(value-int64(int32(value)))
	}
	if highBits != 0 {
		high := columnChange{key: uint32(2*column + 1)}
		for measure, value := range values {
			high.values[measure] = int32((value - int64(int32(value))) >> 32)
		}
		*r = append(*r, high)
	}
}

// takeCopy returns a copy without spare capacity, and empties r.
func (r *RowChange) takeCopy() RowChange {
	result := slices.Clone(*r)
	*r = (*r)[:0]
	return result
}

// AddTo adds the listed columns of r to the lane of output that starts at firstIndex.
func (r RowChange) AddTo(output *Vector, firstIndex int, columns *ColumnList, sign int64) {
	for position := range r {
		if index := columns.GetIndex(r[position].getColumn()); index >= 0 {
			r[position].addToVector(output, firstIndex+index, block.AllMeasures, sign)
		}
	}
}

// RowSum adds up RowChanges in a dense vector, so that each changed column is written once.
type RowSum struct {
	// Values is indexed by column. It is zero between two rows: the caller of ListColumns clears what that returns.
	Values  []block.Values
	changed Bitmap
	columns []Column
}

// SetColumnCount precedes a row. Add ignores the columns from columnCount on.
func (s *RowSum) SetColumnCount(columnCount int) {
	if cap(s.Values) < columnCount {
		s.Values, s.changed = make([]block.Values, columnCount), make(Bitmap, countWords(columnCount))
	}
	s.Values = s.Values[:columnCount]
}

// Add adds sign, which is 1 or -1, times change.
func (s *RowSum) Add(change RowChange, sign int64) {
	addColumnChanges(s.Values, s.changed, change, sign)
}

// ListColumns ends the row, and returns its changed columns, ascending. They are valid until the next call.
func (s *RowSum) ListColumns() []Column {
	s.columns = s.columns[:0]
	for column := range s.changed.IterateStores {
		s.columns = append(s.columns, Column(column))
	}
	clear(s.changed)
	return s.columns
}

// addColumnChangesPortably adds sign, which is 1 or -1, times entries to sums, and their columns to changed. It ignores
// the columns that sums lacks.
func addColumnChangesPortably(sums []block.Values, changed Bitmap, entries RowChange, sign int64) {
	for index := range entries {
		if column := int(entries[index].getColumn()); column < len(sums) {
			entries[index].addTo(&sums[column], sign)
			changed[column/64] |= 1 << (column % 64)
		}
	}
}

// prefetchElements starts to load elements into the cache.
func prefetchElements[T any](elements []T) {
	if len(elements) > 0 {
		prefetchLines(unsafe.Slice((*byte)(unsafe.Pointer(&elements[0])), uintptr(len(elements))*unsafe.Sizeof(elements[0])))
	}
}
