package block

import (
	"math/bits"

	"github.com/storesum/storesum/internal/cell"
)

// BreakdownSlot is the bit of a SlotSet that stands for the cells of both breakdown views.
const BreakdownSlot = RefundsPaidSlot + 1

// SlotSet selects parts of one day. It has a bit for each hourly slot, for cell.NoSlot, and for the slots above.
type SlotSet uint64

// The sets of the hourly cells, and of all cells.
const (
	HourSlots SlotSet = 1<<cell.NoSlot - 1
	AllSlots  SlotSet = 1<<(BreakdownSlot+1) - 1
)

// Has reports whether the set contains slot.
func (s SlotSet) Has(slot int) bool { return s>>uint(slot)&1 != 0 }

// GetFirst returns the lowest slot of a set that is not empty.
func (s SlotSet) GetFirst() int { return bits.TrailingZeros64(uint64(s)) }

// GetSetSlot returns the cell's bit in a SlotSet. No set has that of a cell that covers several days.
func (k Key) GetSetSlot() int { return getSetSlot(k.getPlane()) }

func getSetSlot(plane uint32) int {
	switch {
	case plane <= uint32(cell.NoSlot):
		return int(plane)
	case plane == refundsPaidPlane:
		return RefundsPaidSlot
	case plane == breakdownInPlane || plane == breakdownOutPlane:
		return BreakdownSlot
	}
	return BreakdownSlot + 1
}

// CellVisitor receives one row of a block, whose Shoppers is 0. It may modify values, but must not keep it.
type CellVisitor func(product, slot int, values *Values)

// CellReader reads single rows of blocks, and keeps its buffers between calls. The zero value is ready.
type CellReader struct {
	group  group
	values Values
}

// VisitCells calls visit for each row of b that is in slots.
func (r *CellReader) VisitCells(b *Block, slots SlotSet, visit CellVisitor) error {
	if b.rows != nil {
		for key, values := range b.listRows {
			if slot := getSetSlot(key.getPlane()); slots.Has(slot) {
				r.values = *values
				r.values[cell.Shoppers] = 0
				visit(key.GetProduct(), slot, &r.values)
			}
		}
		return nil
	}
	g := &r.group
	for plane := range b.listPlanes(refundsPaidPlane + 1) {
		slot := getSetSlot(plane)
		if !slots.Has(slot) {
			continue
		}
		err := b.visitGroups(g, getPlaneStart(plane), getPlaneStart(plane+1), func() {
			for lanes := g.laneMask; lanes != 0; lanes &= lanes - 1 {
				lane := bits.TrailingZeros32(lanes)
				g.readLane(lane, &r.values)
				visit(int(g.id%planeStride)*Lanes+lane, slot, &r.values)
			}
		})
		if err != nil {
			return err
		}
	}
	if slots&allLanes == 0 {
		return nil
	}
	g.skippedLanes = ^uint32(slots)
	defer func() { g.skippedLanes = 0 }()
	return b.visitGroups(g, hoursRegion, hoursRegion+productLimit, func() {
		for lanes := g.laneMask & uint32(slots); lanes != 0; lanes &= lanes - 1 {
			lane := bits.TrailingZeros32(lanes)
			g.readLane(lane, &r.values)
			visit(int(g.id-hoursRegion), lane, &r.values)
		}
	})
}

// ToggleCellSlots flips, in slots[product], the bit of each row with an odd CellCount. Over all blocks of a day that
// has not expired, that leaves the slots in which each category has a cell. It skips the products past the end of
// slots.
func (r *CellReader) ToggleCellSlots(b *Block, slots []SlotSet) error {
	toggle := func(product int, flipped SlotSet) {
		if product < len(slots) {
			slots[product] ^= flipped & AllSlots
		}
	}
	if b.rows != nil {
		for key, values := range b.listRows {
			toggle(key.GetProduct(), SlotSet(values[CellCount]&1)<<key.GetSetSlot())
		}
		return nil
	}
	g := &r.group
	g.needsOnlyCounts = true
	defer func() { g.needsOnlyCounts = false }()
	return b.visitGroups(g, hoursRegion, getPlaneStart(refundsPaidPlane+1), func() {
		counts := &g.columns[CellCount]
		oddLanes := g.laneMask * uint32(counts.base&1)
		if counts.width != 0 {
			oddLanes = 0
			for rank, lanes := uint(0), g.laneMask; lanes != 0; rank, lanes = rank+1, lanes&(lanes-1) {
				oddLanes |= lanes & -lanes * uint32(counts.getValue(g.data, rank)&1)
			}
		}
		if g.id < planesRegion {
			toggle(int(g.id-hoursRegion), SlotSet(oddLanes))
			return
		}
		first, slot := int(g.id%planeStride)*Lanes, SlotSet(1)<<getSetSlot((g.id-planesRegion)/planeStride)
		for ; oddLanes != 0; oddLanes &= oddLanes - 1 {
			toggle(first+bits.TrailingZeros32(oddLanes), slot)
		}
	})
}

func getRank(laneMask uint32, lane int) uint { return uint(bits.OnesCount32(laneMask & (1<<lane - 1))) }

// readLane sets every measure, and Shoppers to 0.
func (g *group) readLane(lane int, values *Values) {
	data, columns, rank := g.data, &g.columns, getRank(g.laneMask, lane)
	values[cell.Baskets] = columns[cell.Baskets].getValue(data, rank)
	values[cell.Units] = values[cell.Baskets] + columns[cell.Units].getValue(data, rank)
	values[cell.SalesCents] = g.unitPrice*values[cell.Units] + columns[cell.SalesCents].getValue(data, rank)
	values[cell.Footfall] = columns[cell.Footfall].getValue(data, rank)
	values[CellCount] = columns[CellCount].getValue(data, rank)
	values[cell.RefundCents], values[cell.RefundUnits], values[cell.Shoppers] = 0, 0, 0
	if g.refundMask>>lane&1 != 0 {
		rank = getRank(g.refundMask, lane)
		values[cell.RefundCents] = columns[cell.RefundCents].getValue(data, rank)
		values[cell.RefundUnits] = columns[cell.RefundUnits].getValue(data, rank)
	}
}
