package sums

import (
	"errors"
	"math"
	"slices"
	"unsafe"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/cell"
)

// overlayDay holds what was published for one day after the period's base was built. It is immutable, but a successor
// may append to the array behind corrections.
type overlayDay struct {
	corrections []correction
	live        *liveDay // Nil if there are only corrections.
}

// countFixedBytes returns the heap of o apart from the sums in its live rows.
func (o *overlayDay) countFixedBytes() int {
	byteCount := countArrayBytes(o.corrections)
	if o.live != nil {
		byteCount += int(unsafe.Sizeof(*o.live))
		for index := range o.live.storeLogs {
			log := &o.live.storeLogs[index]
			byteCount += countArrayBytes(log.byColumn) + countArrayBytes(log.columnLengths) + countArrayBytes(log.lastRows)
		}
	}
	return byteCount
}

// correction is a change of the refunds of one existing cell. Late returns reach every day of the correction window in
// every release, so they get this form, which costs nothing to add.
type correction struct {
	store, product uint16
	slot           uint8
	refundUnits    int16
	refundCents    int32
}

// wholeDay follows the slots as an index of liveDay.sets.
const wholeDay = SlotCount

// liveDay holds the sums of all other changes. Each row may be empty.
type liveDay struct {
	// stores has those with changes.
	stores   Bitmap
	occupied Occupancy
	// hasSales replaces the base's for those stores.
	hasSales Bitmap
	// storeLogs has whole days, in an element for each schema. Single stores' slots are read from storage.
	storeLogs []liveStores
	// sets is indexed by slot and then by findSet, so its row 0 has only the stores without a class.
	sets [SlotCount + 1][]liveRow
}

// appendCorrections appends the rows of a change if all of them are corrections.
func appendCorrections(corrections []correction, change storage.StoreChange) (_ []correction, isAppended bool) {
	rows := change.Block.GetRows()
	for index := range rows {
		values := &rows[index].Values
		isOther := values[cell.SalesCents]|values[cell.Units]|values[cell.Baskets]|values[cell.Footfall] != 0
		cents, units := values[cell.RefundCents], values[cell.RefundUnits]
		isTooLarge := max(cents, -cents) > math.MaxInt32 || max(units, -units) > math.MaxInt16
		if isOther || values[block.CellCount] != 0 || isTooLarge {
			return corrections, false
		}
	}
	for index := range rows {
		key, values := rows[index].Key, &rows[index].Values
		if slot := key.GetSetSlot(); block.AllSlots.Has(slot) {
			corrections = append(corrections, correction{
				uint16(change.StoreIndex), uint16(key.GetProduct()), uint8(slot),
				int16(values[cell.RefundUnits]), int32(values[cell.RefundCents]),
			})
		}
	}
	return corrections, rows != nil
}

// overlayEditor adds changes to overlays, and keeps its buffers between them.
type overlayEditor struct {
	cells  *storage.ShardSnapshot
	schema *Schema
	log    *changeLog

	cellReader block.CellReader
	encoder    pageEncoder
	vector     Vector
	loggedRow  RowChange
	weeklyRows []block.Row
	// changedColumns has at least those that are not zero in the rows of one store. spareRows are all zero.
	changedColumns Bitmap
	spareRows      []row
	// oldSlots and newSlots hold, by product, the slots with a cell before and after a store's changes.
	oldSlots, newSlots []block.SlotSet
	// oldBreakdown and newBreakdown are those before and after a store's changes.
	oldBreakdown, newBreakdown breakdown
	totals                     block.Sums
}

// addChanges changes a period that no snapshot holds yet. changes lead to e.cells.
func (e *overlayEditor) addChanges(p *period, day cell.Day, changes []storage.StoreChange) error {
	overlay := &p.days[day-p.first]
	p.changedDays |= 1 << (day - p.first)
	p.overlayBytes -= overlay.countFixedBytes()
	defer func() { p.overlayBytes += overlay.countFixedBytes() }()
	var others []storage.StoreChange
	for _, change := range changes {
		count, isAppended := len(overlay.corrections), false
		overlay.corrections, isAppended = appendCorrections(overlay.corrections, change)
		if !isAppended {
			others = append(others, change)
		}
		for _, c := range overlay.corrections[count:] {
			p.hasUnknownProducts = p.hasUnknownProducts || int(c.product) >= len(e.schema.Columns.Products)
			e.logCorrection(day, c)
		}
	}
	if len(others) == 0 {
		return nil
	}
	if _, isExpired := e.cells.FindExpiredDay(day, day); isExpired {
		return storage.ErrExpired // Its cell counts are sums, so they do not say which slots have cells.
	}
	live := &liveDay{}
	if overlay.live != nil {
		*live = *overlay.live
	}
	live.storeLogs = extendLiveStores(live.storeLogs, e.schema)
	overlay.live = live
	slices.SortStableFunc(others, func(a, b storage.StoreChange) int { return a.StoreIndex - b.StoreIndex })
	for len(others) > 0 {
		count := 1
		for count < len(others) && others[count].StoreIndex == others[0].StoreIndex {
			count++
		}
		if err := e.addStoreChanges(p, day, others[:count]); err != nil {
			return err
		}
		others = others[count:]
	}
	return nil
}

func growCopy[T any](values []T, length int) []T {
	result := make([]T, length)
	copy(result, values)
	return result
}

func (e *overlayEditor) takeSpareRow() (spare row) {
	if last := len(e.spareRows) - 1; last >= 0 {
		spare, e.spareRows = e.spareRows[last], e.spareRows[:last]
	}
	return slices.Grow(spare[:0], e.schema.Columns.GetCount())[:e.schema.Columns.GetCount()]
}

// addStoreChanges adds the changes of one store to the live rows of the store and of its set, and logs them.
func (e *overlayEditor) addStoreChanges(p *period, day cell.Day, changes []storage.StoreChange) error {
	columns, store, live := e.schema.Columns, changes[0].StoreIndex, p.days[day-p.first].live
	hasAnySales, err := e.readStoreDay(store, day)
	if err != nil {
		return err
	}
	storeRow := e.takeSpareRow()
	e.changedColumns = AppendFirstIndexes(e.changedColumns[:0], int(firstDepartment))
	e.oldSlots, e.oldBreakdown = append(e.oldSlots[:0], e.newSlots...), append(e.oldBreakdown[:0], e.newBreakdown...)
	var slotRows [SlotCount]row
	set := findSet(p.classes, store)
	getSlotRow := func(slot int) row {
		if slotRows[slot] == nil {
			slotRows[slot] = e.takeSpareRow()
		}
		return slotRows[slot]
	}
	var occupied block.SlotSet
	for _, change := range changes {
		err := e.cellReader.VisitCells(change.Block, block.AllSlots, func(product, slot int, values *block.Values) {
			column := columns.getCellColumn(product, slot)
			occupied |= 1 << slot
			e.changedColumns.Add(int(column))
			e.changedColumns.Add(int(columns.getProduct(product).Department))
			if slot != block.BreakdownSlot {
				getSlotRow(getTableSlot(slot))[column].Add(values)
			}
			e.oldBreakdown.addCell(columns, product, slot, values, -1)
			values[OwnCells] = 0
			storeRow[column].Add(values)
			p.hasUnknownProducts = p.hasUnknownProducts || product >= len(columns.Products)
		})
		if err == nil {
			err = errors.Join(e.cellReader.ToggleCellSlots(change.Block, e.oldSlots), e.logWeek(p, day, change))
		}
		if err != nil {
			return err
		}
	}
	startHour := e.schema.Calendars[store].GetStartHour(day)
	for product, old := range e.oldSlots {
		if old == e.newSlots[product] || columns.Products[product].IsFolded {
			continue
		}
		current, column := e.newSlots[product], columns.Products[product].Own
		storeRow[column][OwnDays] = int64(min(current, 1)) - int64(min(old, 1))
		e.changedColumns.Add(int(column))
		e.changedColumns.Add(int(columns.Products[product].Department))
		oldFirst, hadHour := findFirstSlot(old, startHour)
		first, hasHour := findFirstSlot(current, startHour)
		// The day can move to a slot whose cells have not changed, and whose sums in the base are then outdated too.
		if hadHour && (!hasHour || first != oldFirst) {
			getSlotRow(oldFirst)[column][OwnDays]--
			occupied |= 1 << oldFirst
		}
		if hasHour && (!hadHour || first != oldFirst) {
			getSlotRow(first)[column][OwnDays]++
			occupied |= 1 << first
		}
	}
	columns.finishColumns(storeRow, e.changedColumns)
	if !slices.Equal(e.oldBreakdown, e.newBreakdown) {
		e.changedColumns = AppendFirstIndexes(e.changedColumns[:0], columns.GetCount())
		columns.addExcludedSales(storeRow, e.oldBreakdown, -1)
		columns.addExcludedSales(storeRow, e.newBreakdown, 1)
	}
	change := e.compressRow(storeRow)
	p.overlayBytes += e.addToSet(&live.sets[wholeDay], set, change)
	p.overlayBytes += live.storeLogs[len(live.storeLogs)-1].appendRow(store, change)
	live.stores = live.stores.copyWith(store, true)
	live.occupied.addStore(store, occupied)
	live.hasSales = live.hasSales.copyWith(store, hasAnySales)
	for slot, slotRow := range slotRows {
		if slotRow == nil {
			continue
		}
		columns.finishColumns(slotRow, e.changedColumns)
		change := e.logRow(store, day, slot, slotRow)
		p.overlayBytes += e.addToSet(&live.sets[slot], set, change)
		for index := range change {
			remainder := &storeRow[change[index].getColumn()]
			change[index].addTo(remainder, -1)
			remainder[OwnCells] = 0
		}
	}
	e.logRow(store, day, block.BreakdownSlot, storeRow)
	return nil
}

// readStoreDay sets newSlots and newBreakdown from storage, and reports whether the store-day has sales. None of them
// follows from a change.
func (e *overlayEditor) readStoreDay(store int, day cell.Day) (bool, error) {
	var total block.Values
	e.newSlots = append(e.newSlots[:0], make([]block.SlotSet, len(e.schema.Columns.Products))...)
	e.newBreakdown.reset(e.schema.Columns)
	addCell := func(product, slot int, values *block.Values) {
		e.newBreakdown.addCell(e.schema.Columns, product, slot, values, 1)
	}
	err := e.cells.VisitBlocks(store, day, func(input *block.Block) error {
		return errors.Join(input.AddTotal(&total, &e.totals), e.cellReader.ToggleCellSlots(input, e.newSlots),
			e.cellReader.VisitCells(input, 1<<block.BreakdownSlot, addCell))
	})
	return hasSales(&total), err
}
