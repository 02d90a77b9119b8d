package storage

import (
	"slices"

	"github.com/storesum/storesum/internal/aggregator/block"
)

// maxPointLookups is the number of old cells beyond which a patch decodes the whole day instead of looking each up.
const maxPointLookups = 64

// readPatchedRows fills oldRows with the rows of parts that have the keys of rows.
func (w *workspace) readPatchedRows(parts []blockReference) error {
	w.oldRows = w.oldRows[:0]
	if len(parts) == 0 {
		return nil
	}
	isLookupNeeded := func(block.Key) bool { return true }
	if len(w.rows) > 2 {
		// Most large patches add new hours, which the slot totals show to be empty.
		resetSums(&w.slots, 1<<block.CellCount)
		for _, p := range parts {
			if err := p.block.AddSlotTotals(&w.slots); err != nil {
				return err
			}
		}
		var isOccupied [block.RefundsPaidSlot + 1]bool
		for slot := range isOccupied {
			isOccupied[slot] = w.slots.Get(slot)[block.CellCount] != 0
		}
		isLookupNeeded = func(key block.Key) bool {
			slot, hasTotal := key.GetTotalSlot()
			return !hasTotal || isOccupied[slot]
		}
	}
	for index := range w.rows {
		if key := w.rows[index].Key; isLookupNeeded(key) {
			w.oldRows = append(w.oldRows, block.Row{Key: key})
		}
	}
	if err := w.lookUpOldRows(parts); err != nil {
		return err
	}
	w.oldRows = slices.DeleteFunc(w.oldRows, func(row block.Row) bool { return row.Values.IsEmpty() })
	return nil
}

// lookUpOldRows sets the values of oldRows from their keys.
func (w *workspace) lookUpOldRows(parts []blockReference) (err error) {
	if len(w.oldRows) <= maxPointLookups {
		for index := range w.oldRows {
			for _, p := range parts {
				if err := p.block.AddCell(&w.oldRows[index].Values, w.oldRows[index].Key); err != nil {
					return err
				}
			}
		}
		return nil
	}
	w.dayRows, err = w.readRows(w.dayRows, parts)
	if err != nil {
		return err
	}
	remaining := w.oldRows
	for index := range w.dayRows {
		for len(remaining) > 0 && remaining[0].Key < w.dayRows[index].Key {
			remaining = remaining[1:]
		}
		if len(remaining) > 0 && remaining[0].Key == w.dayRows[index].Key {
			remaining[0] = w.dayRows[index]
		}
	}
	return nil
}
