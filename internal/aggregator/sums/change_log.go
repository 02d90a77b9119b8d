package sums

import (
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
)

// rowChange holds some columns of a finished row, in half the bytes of block.Values. The other columns are zero.
type rowChange []columnChange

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

func (r *rowChange) appendColumn(column Column, values *block.Values) {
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
func (r *rowChange) takeCopy() rowChange {
	result := slices.Clone(*r)
	*r = (*r)[:0]
	return result
}

// cellChange is the change of the sums of one slot of a store-day. Its slot is a result of getTableSlot, or else
// block.BreakdownSlot, which here stands for the whole day minus all other slots. Every Kind is then a sum of slots.
type cellChange struct {
	store, slot int
	day         cell.Day
	rowChange
}

// changeLog lists the changes that led to one snapshot of storage. Only earlier snapshots refer to an entry, so it
// lasts as long as one of them can be compared with a later one.
type changeLog struct {
	sequence uint64
	changes  []cellChange
	// isIncomplete means that a period was reset, and so changes lacks some, or that columns have changed their numbers.
	isIncomplete bool
	next         atomic.Pointer[changeLog]
}

// compressRow returns the columns of r that are not zero, ascending.
func (e *overlayEditor) compressRow(r row) rowChange {
	for column := range e.changedColumns.IterateStores {
		if !r[column].IsEmpty() {
			e.loggedRow.appendColumn(Column(column), &r[column])
		}
	}
	return e.loggedRow.takeCopy()
}

// logRow logs a finished row, unless it is zero, and recycles it.
func (e *overlayEditor) logRow(store int, day cell.Day, slot int, r row) rowChange {
	change := e.compressRow(r)
	if len(change) > 0 {
		e.log.changes = append(e.log.changes, cellChange{store, slot, day, change})
	}
	for index := range change {
		r[change[index].getColumn()] = block.Values{}
	}
	e.spareRows = append(e.spareRows, r)
	return change
}

func (e *overlayEditor) logCorrection(day cell.Day, c correction) {
	columns, slot := e.schema.Columns, int(c.slot)
	changed := append(make([]Column, 0, 3), columns.getCellColumn(int(c.product), slot))
	if slot != block.RefundsPaidSlot {
		changed = slices.Compact(append(changed, columns.getProduct(int(c.product)).Department, AllProducts))
	}
	if slot != block.BreakdownSlot {
		slot = getTableSlot(slot)
	}
	for _, column := range changed {
		values := block.Values{cell.RefundCents: int64(c.refundCents), cell.RefundUnits: int64(c.refundUnits)}
		e.loggedRow.appendColumn(column, &values)
	}
	e.log.changes = append(e.log.changes, cellChange{int(c.store), slot, day, e.loggedRow.takeCopy()})
}
