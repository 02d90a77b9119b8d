package sums

import (
	"math/bits"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
)

// tableSlots has the slots that have sums.
const tableSlots block.SlotSet = 1<<SlotCount - 1

// Up to either of these numbers, a detail day's rows of many products are faster to read than their cells, which share
// one accumulator.
const maxDetailStores, maxDetailSlots = 16, 3

// addSlots adds some slots of one day of the period, without the breakdown. No store is in two of parts. Under BySlot,
// each slot has its own lane.
//
// Sets always have sums by slot. A single store has them only in the base, and there only for the first columns or on a
// detail day. Its other slots are read from storage, whose cells already include the overlay. So are all slots of a day
// on which another store has expired.
func (r *Reader) addSlots(dayIndex int, parts []slotStores, lane int, sign int64) {
	var slots block.SlotSet
	for _, part := range parts {
		if !part.stores.isEmpty() {
			slots |= part.slots
		}
	}
	b, overlay := r.base, &r.period.days[dayIndex]
	slots &= tableSlots
	if slots == 0 {
		return
	}
	defer r.bitmaps.restore(r.bitmaps.size)
	c, stores, occupied := r.newCover(), r.bitmaps.allocate(), r.bitmaps.allocate()
	changed := r.bitmaps.allocate()
	classes := r.listHourClasses(dayIndex)
	day := r.period.first + cell.Day(dayIndex)
	hasExpiredStores := r.hasExpiredStores(day)
	r.cells.reset(len(r.Schema.Stores))
	for slots != 0 {
		// same has the slots that the same stores select as the first one.
		same := slots
		clear(stores)
		for _, part := range parts {
			if part.slots.Has(slots.GetFirst()) {
				stores.addAll(part.stores)
				same &= part.slots
			} else {
				same &^= part.slots
			}
		}
		slots &^= same
		r.findOccupiedStores(dayIndex, same, occupied, changed)
		r.coverStores(&c, classes, stores, occupied)
		if hasExpiredStores {
			c.setSingleStores(stores, occupied)
		}
		isFasterFromCells := r.axis == BySlot && len(r.getPlan(b.Columns).terms) > maxProductLookups &&
			c.added.Count()+c.subtracted.Count() > maxDetailStores && bits.OnesCount64(uint64(same)) > maxDetailSlots
		if !hasExpiredStores && (b.DetailDays.has(dayIndex) && !isFasterFromCells || r.hasStoreHours(same)) {
			r.cells.takeStores(&c, changed, same)
		} else {
			r.cells.takeStores(&c, occupied, same)
		}
		r.addStoredSlots(dayIndex, same, &c, lane, sign)
		for ; overlay.live != nil && c.sets != 0 && same != 0; same &= same - 1 {
			r.addLiveSets(overlay.live.sets[same.GetFirst()], c.sets, r.getSlotLane(lane, same.GetFirst()), sign)
		}
	}
	if r.output.set&refundMeasures != 0 && len(overlay.corrections) > 0 {
		r.addSlotCorrections(overlay.corrections, parts, lane, sign)
	}
	r.addCells(day, lane, sign)
}

// listHourClasses returns the classes that have sums by slot of the read's columns, on one day of the period.
func (r *Reader) listHourClasses(dayIndex int) []Bitmap {
	if b := r.base; !b.HasClassHours && r.getPlan(b.Columns).hasProducts && b.StoredDays.has(dayIndex) {
		return nil
	}
	return r.period.classes
}

// PrefetchHours reads from the disk the cells that reads of days under axis will need. Those take one day at a
// time, and would wait for the disk on each.
func (r *Reader) PrefetchHours(days cell.DayRange, stores Bitmap, columns *ColumnList, axis Axis) {
	if days.CountDays() == 1 {
		return // The read itself starts them all at once.
	}
	r.startRead(nil, stores, columns, BySlot)
	c := r.newCover()
	for _, r.period = range r.listPeriods(days) {
		r.base = r.period.base.getIfBuilt()
		if r.base == nil || r.getPlan(r.base.Columns).isBasic {
			continue
		}
		remaining := r.base.StoredDays & r.period.selectDays(days)
		for _, span := range r.base.Spans {
			if axis == BySlot && span.isShorterThan(remaining) {
				remaining ^= span.Days
			}
		}
		for remaining &^= r.base.DetailDays; remaining != 0; remaining &= remaining - 1 {
			index := remaining.getFirst()
			day := r.period.first + cell.Day(index)
			c.findCover(r.listHourClasses(index), r.stores, r.base.DayStores[index])
			c.added.addAll(c.subtracted)
			for store := range c.added.IterateStores {
				r.Cells.AddToBatch(&r.batch, store, day)
			}
		}
	}
	r.readBatch()
}

// hasStoreHours reports whether a hoursTable has the read's columns in slots for each store.
func (r *Reader) hasStoreHours(slots block.SlotSet) bool {
	return r.getPlan(r.base.Columns).isBasic && (slots&block.HourSlots == 0 || r.columns.GetIndex(AnyCategory) < 0)
}

// findOccupiedStores sets changed to the stores whose slots have live changes, and occupied to at least those that have
// cells in them.
func (r *Reader) findOccupiedStores(dayIndex int, slots block.SlotSet, occupied, changed Bitmap) {
	const maxExactSlots = 3 // Each costs a cache miss, and few stores have no cell in more slots.
	if slots.Has(int(cell.NoSlot)) {
		slots |= undatedSlots
	}
	clear(changed)
	if live := r.period.days[dayIndex].live; live != nil {
		live.occupied.addStoresTo(changed, slots)
	}
	copy(occupied, changed)
	if bits.OnesCount64(uint64(slots)) <= maxExactSlots {
		r.base.Occupied[dayIndex].addStoresTo(occupied, slots)
	} else {
		occupied.addAll(r.base.DayStores[dayIndex])
	}
}

// addStoredSlots adds the base's slots of c. A detail day has two layouts, and it reads the one with fewer pages.
func (r *Reader) addStoredSlots(dayIndex int, slots block.SlotSet, c *cover, lane int, sign int64) {
	b := r.base
	hours, requested := b.Hours[dayIndex], slots
	slots &= hours.Slots
	if slots == 0 {
		return
	}
	plan, slotCount, isDetailed := r.getPlan(b.Columns), bits.OnesCount64(uint64(slots)), b.DetailDays.has(dayIndex)
	lanes := r.newHourTargets(slots, lane)
	for sets := c.sets; sets != 0; sets &= sets - 1 {
		set := bits.TrailingZeros8(sets)
		if !isDetailed || len(plan.terms) <= slotCount*len(plan.pages) {
			r.queueSetHours(signedPage{hours.getSetPage(b, set), sign}, requested, slots, lane)
			continue
		}
		for remaining := slots; remaining != 0; remaining &= remaining - 1 {
			firstIndex := r.getSlotLane(lane, remaining.GetFirst()) * r.columns.Width
			r.queueRow(b.getMainPages(), b.getSetPage(b.BySlot[dayIndex][remaining.GetFirst()], set), plan, firstIndex, sign)
		}
	}
	if r.hasStoreHours(slots) && (!isDetailed || c.added.Count()+c.subtracted.Count() <= slotCount*len(c.added)) {
		for side, stores := range [...]Bitmap{c.added, c.subtracted} {
			for store := range stores.IterateStores {
				lanes.first = r.getFirstIndex(lane, store)
				first := signedPage{hours.getStorePage(b, store), sign * int64(1-2*side)}
				r.queueColumns(&b.sections[hoursSection], []signedPage{first}, plan, &lanes)
			}
		}
		return
	}
	for ; isDetailed && slots != 0; slots &= slots - 1 {
		tables := [...]signedTable{{b.BySlot[dayIndex][slots.GetFirst()], sign, r.period, b}}
		r.queueStoreRows(tables[:], c, r.getSlotLane(lane, slots.GetFirst()))
	}
}

// setHoursQueue holds rows of sets in hoursTables of the period, from which the same slots go to the same lane. Adding
// up their pages first costs less than scattering each of them to the output.
type setHoursQueue struct {
	firstPages []signedPage
	// stored has the requested slots in which any of the tables has sums. A table's other lanes are zero.
	requested, stored block.SlotSet
	lane              int
}

func (r *Reader) queueSetHours(firstPage signedPage, requested, stored block.SlotSet, lane int) {
	q := &r.setHours
	if len(q.firstPages) == PeriodDays || q.requested != requested || q.lane != lane {
		r.flushSetHours()
	}
	*q = setHoursQueue{append(q.firstPages, firstPage), requested, q.stored | stored, lane}
}

func (r *Reader) flushSetHours() {
	if q := &r.setHours; len(q.firstPages) > 0 {
		lanes := r.newHourTargets(q.stored, q.lane)
		r.queueColumns(&r.base.sections[hoursSection], q.firstPages, r.getPlan(r.base.Columns), &lanes)
		q.firstPages, q.stored = q.firstPages[:0], 0
	}
}

// newHourTargets returns the targets of slots in a page of a hoursTable.
func (r *Reader) newHourTargets(slots block.SlotSet, lane int) laneTargets {
	added, width := uint64(slots&block.HourSlots<<1|slots>>cell.NoSlot), r.columns.Width
	return laneTargets{added: added, first: lane * width, stride: r.getSlotLane(0, 1) * width, positions: hourPositions}
}

// hourPositions is the inverse of getHoursLane. The later lanes have positions after the last slot.
var hourPositions = newLanePositions(func(lane int) int {
	return lane/SlotCount*SlotCount + (lane+SlotCount-1)%SlotCount
})

func (r *Reader) getSlotLane(lane, slot int) int {
	if r.axis == BySlot {
		return lane + slot
	}
	return lane
}

// addSlotCorrections adds the corrections in parts, less those that the reads from storage add or subtract.
func (r *Reader) addSlotCorrections(corrections []correction, parts []slotStores, lane int, sign int64) {
	targets := r.columns.getTargets()
	for position := range corrections {
		c := &corrections[position]
		target := targets.find(c)
		if !target.isRead || int(c.slot) == block.BreakdownSlot {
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
			r.addCorrection(c, target, r.getSlotLane(lane, slot), sign*weight)
		}
	}
}
