package sums

import (
	"errors"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/cell"
)

// builder computes bases from storage, and keeps its buffers between them.
type builder struct {
	cells  *storage.ShardSnapshot
	schema *Schema
	header *baseHeader

	cellReader block.CellReader
	weekReader weekReader
	encoders   [sectionCount]pageEncoder
	// staging and pending, which holds a range of the columns of sparse rows, are empty between uses.
	staging pendingPage
	pending []pendingPage
	// current holds the stores' rows of the table that is being built, and total those of the period. series holds the
	// rows of each set and day.
	current, total, series []sparseRow
	// sets holds the sets' rows of the last encoded table.
	sets matrix
	// denseRow is empty between uses.
	denseRow row
	// setHours has a row for each set and column, and storeHours for each store and column before firstDepartment. Blocks
	// list a product's hours together, so that order saves cache misses.
	setHours   hourRows
	storeHours matrix
	breakdown  breakdown
	// spanHours sums one store's span, and shardHours those of all.
	spanHours, shardHours hourSums
	codec                 block.Codec
	// cellSlots holds, by product, the slots that have a cell on one store-day. firstCells is by store.
	cellSlots  []block.SlotSet
	firstCells [][]firstCell
}

// firstCell is the slot of a category's earliest cell on a store-day.
type firstCell struct {
	column Column
	slot   int32
}

// computeDigest identifies everything that the base of the period from first depends on, apart from its Columns.
func computeDigest(cells *storage.ShardSnapshot, schema *Schema, first cell.Day) (uint64, error) {
	return cells.HashDays(first, first+PeriodDays-1, func(store int, day cell.Day) uint64 {
		return uint64(schema.Calendars[store].GetStartHour(day))
	})
}

func listExpiredDays(cells *storage.ShardSnapshot, first cell.Day) (days daySet) {
	for last := first + PeriodDays - 1; ; {
		day, found := cells.FindExpiredDay(first, last)
		if !found {
			return days
		}
		days, last = days|1<<(day-first), day-1
	}
}

// buildBase returns the base of the period from first, and the content of its file.
func (b *builder) buildBase(
	cells *storage.ShardSnapshot, schema *Schema, first cell.Day, optional details,
) (*base, []byte, error) {
	digest, err := computeDigest(cells, schema, first)
	if err != nil {
		return nil, nil, err
	}
	b.cells, b.schema, b.header = cells, schema, &baseHeader{
		Digest: digest, Seed: rand.Uint32(),
		StoreCount: len(schema.Stores), Columns: schema.Columns, Classes: schema.Classes,
		ExpiredDays: listExpiredDays(cells, first), DetailDays: optional.days, HasClassHours: optional.hasClassHours,
		Stores: make(Bitmap, countWords(len(schema.Stores))),
	}
	defer func() { b.cells, b.cellReader = nil, block.CellReader{} }()
	for index := range sectionCount {
		b.encoders[index].reset(b.header.getSeed(index))
	}
	b.total, b.series = resetRows(b.total, len(schema.Stores)), resetRows(b.series, b.countSets()*PeriodDays)
	b.denseRow = append(b.denseRow[:0], make(row, schema.Columns.GetCount())...)
	b.firstCells = slices.Grow(b.firstCells[:0], len(schema.Stores))[:len(schema.Stores)]
	for index := range PeriodDays {
		if day := first + cell.Day(index); cells.HasDay(day) {
			if err := errors.Join(b.addDay(day, index), b.addWeek(day, index)); err != nil {
				return nil, nil, err
			}
		}
	}
	if err := b.addSpans(first); err != nil {
		return nil, nil, err
	}
	b.header.Total = b.addTable(b.total, mainSection)
	b.header.SeriesPage = int(b.countPages(mainSection))
	for days := range slices.Chunk(b.series, PeriodDays) {
		b.addTransposed(days)
	}
	return encodeBase(b.header, &b.encoders)
}

func (b *builder) countSets() int { return 1 + len(b.schema.Classes) }

func (b *builder) addDay(day cell.Day, index int) error {
	h, columns := b.header, b.schema.Columns
	b.cells.PrefetchDay(day)
	b.current = resetRows(b.current, h.StoreCount)
	b.setHours.reset(b.countSets() * columns.GetCount())
	b.storeHours.reset(h.StoreCount*int(firstDepartment), SlotCount)
	for set := range b.countSets() {
		for store := range h.StoreCount {
			if findSet(h.Classes, store) != set {
				continue
			}
			if err := b.sumStoreDay(store, day, index); err != nil {
				return err
			}
		}
	}
	if h.Occupied[index].Slots == 0 {
		return nil
	}
	h.StoredDays |= 1 << index
	h.Stores.addAll(h.DayStores[index])
	h.Tables[index] = b.addTable(b.current, rowsSection)
	for set := range b.countSets() {
		b.series[set*PeriodDays+index].moveFrom(b.sets.getRow(set))
	}
	if h.ExpiredDays.has(index) {
		return nil
	}
	for slot := range SlotCount {
		if h.Occupied[index].Slots&expandTableSlot(slot) == 0 {
			continue
		}
		h.Hours[index].Slots |= 1 << slot
		b.finishSetHours(getHoursLane(slot))
		if h.DetailDays.has(index) {
			if err := b.sumSlot(day, slot); err != nil {
				return err
			}
			h.BySlot[index][slot] = b.addTable(b.current, mainSection)
		}
	}
	h.Hours[index].FirstPage = b.countPages(hoursSection)
	laneCount := 1 + bits.Len64(uint64(h.Hours[index].Slots&block.HourSlots))
	for position := range b.countSets() * columns.GetCount() {
		if position < columns.GetCount() || position%columns.GetCount() < h.countClassHourColumns() {
			b.addPages(hoursSection, b.setHours.getRow(position)[:laneCount])
		}
	}
	for position := range h.StoreCount * int(firstDepartment) {
		b.addPages(hoursSection, b.storeHours.getRow(position)[:laneCount])
	}
	return nil
}

// finishSetHours finishes one lane of each set, and adds the classes to set 0, which has the other stores so far.
func (b *builder) finishSetHours(lane int) {
	count := b.schema.Columns.GetCount()
	for set := range b.countSets() {
		for column := range b.denseRow {
			b.denseRow[column] = b.setHours.getRow(set*count + column)[lane]
		}
		b.schema.Columns.finishRow(b.denseRow)
		for column := range b.denseRow {
			values := &b.denseRow[column]
			if values.IsEmpty() && b.setHours.rows[set*count+column] == nil {
				continue
			}
			b.setHours.ensureRow(set*count + column)[lane] = *values
			if set > 0 {
				b.setHours.ensureRow(column)[lane].Add(values)
			}
		}
	}
	clear(b.denseRow)
}

// expandTableSlot is the inverse of getTableSlot.
func expandTableSlot(slot int) block.SlotSet {
	if slot == int(cell.NoSlot) {
		return undatedSlots
	}
	return 1 << slot
}

// visitCells calls visit with the cells of a store-day that are in slots. Their OwnDays is 0.
func (b *builder) visitCells(store int, day cell.Day, slots block.SlotSet, visit block.CellVisitor) error {
	return b.cells.VisitBlocks(store, day, func(input *block.Block) error {
		return b.cellReader.VisitCells(input, slots, visit)
	})
}

// sumStoreDay fills in the store's row of the day, and adds it to the period's, and its cells to the tables by slot.
func (b *builder) sumStoreDay(store int, day cell.Day, index int) error {
	h, columns, set := b.header, b.schema.Columns, findSet(b.schema.Classes, store)
	b.cellSlots = append(b.cellSlots[:0], make([]block.SlotSet, len(columns.Products))...)
	b.firstCells[store] = b.firstCells[store][:0]
	dayRow, cellSlots := b.denseRow, b.cellSlots
	// kinds sums each slot's cells: in the columns before firstDepartment, of other folded products, and of categories.
	var kinds [SlotCount]struct {
		first              [firstDepartment]block.Values
		folded, categories block.Values
	}
	firstHourRow := set * columns.GetCount()
	var occupied block.SlotSet
	b.breakdown.reset(columns)
	err := b.visitCells(store, day, block.AllSlots, func(product, slot int, values *block.Values) {
		column := columns.getCellColumn(product, slot)
		dayRow[column].Add(values)
		occupied |= 1 << slot
		h.HasUnknownProducts = h.HasUnknownProducts || product >= len(cellSlots)
		if slot == block.BreakdownSlot {
			b.breakdown.addCell(columns, product, slot, values, 1)
			return
		}
		slot = getTableSlot(slot)
		b.setHours.ensureRow(firstHourRow + int(column))[getHoursLane(slot)].Add(values)
		switch {
		case column < firstDepartment:
			kinds[slot].first[column].Add(values)
		case columns.Products[product].IsFolded:
			kinds[slot].folded.Add(values)
		default:
			kinds[slot].categories.Add(values)
			cellSlots[product] ^= block.SlotSet(values[block.CellCount]&1) << slot
		}
	})
	if err != nil || occupied == 0 {
		return err
	}
	startHour := b.schema.Calendars[store].GetStartHour(day)
	for product, slots := range cellSlots {
		column := columns.Products[product].Own
		values := &dayRow[column]
		values[OwnDays], values[OwnCells] = min(values[block.CellCount], 1), 0
		if slot, found := findFirstSlot(slots, startHour); found {
			b.setHours.ensureRow(firstHourRow + int(column))[getHoursLane(slot)][OwnDays]++
			b.firstCells[store] = append(b.firstCells[store], firstCell{column, int32(slot)})
			kinds[slot].categories[OwnDays]++
		}
	}
	for slots := occupied&block.HourSlots | 1<<cell.NoSlot; slots != 0; slots &= slots - 1 {
		slot := slots.GetFirst()
		first := kinds[slot].first[:]
		finishFirstColumns(first)
		finishValues(&kinds[slot].folded, true, &first[AllProducts])
		finishValues(&kinds[slot].categories, false, &first[AllProducts])
		if slot != int(cell.NoSlot) {
			first[AnyCategory] = block.Values{}
		}
		for column := range first {
			b.storeHours.getRow(store*len(first) + column)[getHoursLane(slot)] = first[column]
		}
	}
	columns.finishRow(dayRow)
	columns.addExcludedSales(dayRow, b.breakdown, 1)
	h.Occupied[index].addStore(store, occupied)
	h.DayStores[index].Add(store)
	if dayRow[AllProducts][cell.SalesCents]|dayRow[AllProducts][Transactions] != 0 {
		h.HasSales[index].Add(store)
	}
	b.current[store].moveFrom(dayRow)
	b.total[store].addRow(&b.current[store])
	return nil
}

// sumSlot fills current with the stores' rows of one slot. It follows sumStoreDay.
func (b *builder) sumSlot(day cell.Day, slot int) error {
	columns, slotRow := b.schema.Columns, b.denseRow
	for store := range b.schema.Stores {
		err := b.visitCells(store, day, expandTableSlot(slot), func(product, slot int, values *block.Values) {
			slotRow[columns.getCellColumn(product, slot)].Add(values)
		})
		if err != nil {
			return err
		}
		for _, first := range b.firstCells[store] {
			if int(first.slot) == slot {
				slotRow[first.column][OwnDays] = 1
			}
		}
		columns.finishRow(slotRow)
		b.current[store].moveFrom(slotRow)
	}
	return nil
}
