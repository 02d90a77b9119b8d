package sums

import (
	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
)

// addSlots adds some slots of one day of the period, without the breakdown. No store is in two of parts. Under BySlot,
// each slot has its own lane.
//
// Sets always have sums by slot. A single store has them only in the base, and there only for the first columns or on a
// detail day. Its other slots are read from storage, whose cells already include the overlay.
func (r *Reader) addSlots(dayIndex int, parts []slotStores, lane int, sign int64) {
	b, overlay := r.base, &r.period.days[dayIndex]
	stored, live := &b.Occupied[dayIndex], &Occupancy{}
	if overlay.live != nil {
		live = &overlay.live.occupied
	}
	var slots block.SlotSet
	for _, part := range parts {
		if !part.stores.isEmpty() {
			slots |= part.slots
		}
	}
	slots &= (stored.Slots | live.Slots) &^ (1 << block.BreakdownSlot)
	if slots == 0 {
		return
	}
	defer r.bitmaps.restore(r.bitmaps.size)
	c, stores, occupied, changed := r.newCover(), r.bitmaps.allocate(), r.bitmaps.allocate(), r.bitmaps.allocate()
	hasStoreSums := b.DetailDays.has(dayIndex) || r.getPlan(b.Columns).isBasic
	r.cells.reset(len(r.Schema.Stores))
	for slots != 0 {
		slot := getTableSlot(slots.GetFirst())
		slots &^= expandTableSlot(slot)
		clear(stores)
		for _, part := range parts {
			if part.slots.Has(slot) {
				stores.addAll(part.stores)
			}
		}
		clear(changed)
		live.addStoresTo(changed, expandTableSlot(slot))
		copy(occupied, changed)
		stored.addStoresTo(occupied, expandTableSlot(slot))
		r.coverStores(&c, stores, occupied)
		if hasStoreSums {
			r.cells.takeStores(&c, changed, slot)
		} else {
			r.cells.takeStores(&c, occupied, slot)
		}
		r.addTables([]signedTable{{b.BySlot[dayIndex][slot], sign}}, &c, r.getSlotLane(lane, slot))
		if overlay.live != nil && c.sets != 0 {
			r.addLiveSets(overlay.live.sets[slot], c.sets, r.getSlotLane(lane, slot), sign)
		}
	}
	if r.output.set&refundMeasures != 0 {
		r.addSlotCorrections(overlay.corrections, parts, lane, sign)
	}
	r.addCells(r.period.first+cell.Day(dayIndex), lane, sign)
}

func (r *Reader) getSlotLane(lane, slot int) int {
	if r.axis == BySlot {
		return slot
	}
	return lane
}

// addSlotCorrections adds the corrections in parts, less those that the reads from storage add or subtract.
func (r *Reader) addSlotCorrections(corrections []correction, parts []slotStores, lane int, sign int64) {
	for position := range corrections {
		c := &corrections[position]
		if int(c.slot) == block.BreakdownSlot {
			continue
		}
		slot := getTableSlot(int(c.slot))
		weight := -r.cells.getSign(int(c.store), slot)
		for _, part := range parts {
			if part.slots.Has(slot) && part.stores.Contains(int(c.store)) {
				weight++
			}
		}
		if weight != 0 {
			r.addCorrection(c, r.getSlotLane(lane, slot), sign*weight)
		}
	}
}
