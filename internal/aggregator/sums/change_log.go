package sums

import (
	"slices"
	"sync/atomic"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
)

// rowChange holds some columns of a finished row. The others are zero.
type rowChange struct {
	columns []Column
	values  []block.Values
}

func (r *rowChange) appendColumn(column Column, values block.Values) {
	r.columns, r.values = append(r.columns, column), append(r.values, values)
}

// takeCopy returns a copy without spare capacity, and empties r.
func (r *rowChange) takeCopy() rowChange {
	result := rowChange{slices.Clone(r.columns), slices.Clone(r.values)}
	r.columns, r.values = r.columns[:0], r.values[:0]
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
	// isIncomplete means that a period was reset, and so changes lacks some.
	isIncomplete bool
	next         atomic.Pointer[changeLog]
}

// logRow logs a finished row, unless it is zero.
func (e *overlayEditor) logRow(store int, day cell.Day, slot int, r row) rowChange {
	for column := range r {
		if !r[column].IsEmpty() {
			e.loggedRow.appendColumn(Column(column), r[column])
		}
	}
	change := cellChange{store, slot, day, e.loggedRow.takeCopy()}
	if len(change.columns) > 0 {
		e.log.changes = append(e.log.changes, change)
	}
	return change.rowChange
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
	values := []block.Values{{cell.RefundCents: int64(c.refundCents), cell.RefundUnits: int64(c.refundUnits)}}
	row := rowChange{changed, slices.Repeat(values, len(changed))}
	e.log.changes = append(e.log.changes, cellChange{int(c.store), slot, day, row})
}

// logStoreChanges finishes and logs a store's changes by slot, adds them to its set's, and recycles slotRows. It
// overwrites e.storeRow, which has the finished changes of the whole day.
func (e *overlayEditor) logStoreChanges(store, set int, day cell.Day, slotRows *[SlotCount]row) {
	for slot, r := range slotRows {
		if r == nil {
			continue
		}
		e.schema.Columns.finishRow(r)
		change, setRow := e.logRow(store, day, slot, r), e.getSetRow(slot, set)
		for position, column := range change.columns {
			setRow[column].Add(&change.values[position])
			addSigned(&e.storeRow[column], &change.values[position], -1)
			r[column], e.storeRow[column][OwnCells] = block.Values{}, 0
		}
		e.spareRows = append(e.spareRows, r)
	}
	e.logRow(store, day, block.BreakdownSlot, e.storeRow)
}

func addSigned(v, other *block.Values, sign int64) {
	v[0], v[1], v[2], v[3] = v[0]+sign*other[0], v[1]+sign*other[1], v[2]+sign*other[2], v[3]+sign*other[3]
	v[4], v[5], v[6], v[7] = v[4]+sign*other[4], v[5]+sign*other[5], v[6]+sign*other[6], v[7]+sign*other[7]
}
