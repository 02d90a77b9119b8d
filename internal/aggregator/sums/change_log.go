package sums

import (
	"slices"
	"sync/atomic"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/cell"
)

// cellChange is the change of the sums of one slot of a store-day. Its slot is a result of getTableSlot, or else
// block.BreakdownSlot, which here stands for the whole day minus all other slots. Every Kind is then a sum of slots.
type cellChange struct {
	store, slot int
	day         cell.Day
	RowChange
}

type storeDay struct {
	store int
	day   cell.Day
}

// changeLog lists the changes that led to one snapshot of storage. Only earlier snapshots refer to an entry, so it
// lasts as long as one of them can be compared with a later one.
type changeLog struct {
	sequence uint64
	changes  []cellChange
	// weeks lists the store-days whose weekly cells have changed.
	weeks []storeDay
	// isIncomplete means that a period was reset, and so changes lacks some, or that columns have changed their numbers.
	isIncomplete bool
	next         atomic.Pointer[changeLog]
}

// compressRow returns the columns of r that are not zero, ascending.
func (e *overlayEditor) compressRow(r row) RowChange {
	for column := range e.changedColumns.IterateStores {
		if !r[column].IsEmpty() {
			e.loggedRow.AppendColumn(Column(column), &r[column])
		}
	}
	return e.loggedRow.takeCopy()
}

// logRow logs a finished row, unless it is zero, and recycles it.
func (e *overlayEditor) logRow(store int, day cell.Day, slot int, r row) RowChange {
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
		e.loggedRow.AppendColumn(column, &values)
	}
	e.log.changes = append(e.log.changes, cellChange{int(c.store), slot, day, e.loggedRow.takeCopy()})
}

// logWeek logs the store-day of change if that has weekly cells. The overlay has no sums of those.
func (e *overlayEditor) logWeek(p *period, day cell.Day, change storage.StoreChange) (err error) {
	e.weeklyRows, err = e.cellReader.AppendWeeklyRows(e.weeklyRows[:0], change.Block)
	for index := range e.weeklyRows {
		p.hasUnknownProducts = p.hasUnknownProducts || e.weeklyRows[index].Key.GetProduct() >= len(e.schema.Columns.Products)
	}
	if len(e.weeklyRows) > 0 {
		e.log.weeks = append(e.log.weeks, storeDay{change.StoreIndex, day})
	}
	return err
}
