package sums

import (
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/cell"
)

// matrix holds the rows of one table: the sets, then the stores.
type matrix struct {
	values []block.Values
	width  int
}

func (m *matrix) reset(rowCount, width int) {
	if cap(m.values) < rowCount*width {
		m.values = make([]block.Values, rowCount*width)
	}
	m.values, m.width = m.values[:rowCount*width], width
	for index := range rowCount { // Clearing all at once could not be preempted; see chunkSize.
		clear(m.getRow(index))
	}
}

func (m *matrix) getRow(index int) row { return m.values[index*m.width:][:m.width] }

// builder computes bases from storage, and keeps its buffers between them.
type builder struct {
	cells  *storage.ShardSnapshot
	schema *Schema
	header *baseHeader

	cellReader block.CellReader
	encoders   [sectionCount]pageEncoder
	staging    Vector
	// current is the table that is being built, and total that of the period.
	current, total matrix
	// series holds the sets' rows by day. setHours has a row of a day's slots for each set and column, and storeHours for
	// each store and column before firstDepartment. Blocks list a product's hours together, so that order saves cache
	// misses.
	series, setHours, storeHours matrix
	slotRow                      row
	breakdown                    breakdown
	// cellSlots holds, by store and then product, the slots that have a cell on the day.
	cellSlots []block.SlotSet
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
	b.staging.Reset(block.AllMeasures, pageLanes)
	b.total.reset(b.countRows(), schema.Columns.GetCount())
	b.series.reset(PeriodDays*b.countSets(), schema.Columns.GetCount())
	for index := range PeriodDays {
		if day := first + cell.Day(index); cells.HasDay(day) {
			if err := b.addDay(day, index); err != nil {
				return nil, nil, err
			}
		}
	}
	b.header.Total, b.header.SeriesPage = b.addTable(&b.total, mainSection), b.addTransposed(&b.series, PeriodDays)
	return encodeBase(b.header, &b.encoders)
}

func (b *builder) countSets() int { return 1 + len(b.schema.Classes) }

func (b *builder) countRows() int { return b.countSets() + len(b.schema.Stores) }

func (b *builder) addDay(day cell.Day, index int) error {
	h, columns := b.header, b.schema.Columns
	b.cells.PrefetchDay(day)
	b.current.reset(b.countRows(), columns.GetCount())
	b.setHours.reset(b.countSets()*columns.GetCount(), SlotCount)
	b.storeHours.reset(h.StoreCount*int(firstDepartment), SlotCount)
	b.cellSlots = append(b.cellSlots[:0], make([]block.SlotSet, h.StoreCount*len(columns.Products))...)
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
	row(b.total.values).add(b.current.values)
	h.Tables[index] = b.addTable(&b.current, rowsSection)
	setSize := b.countSets() * b.current.width
	copy(b.series.values[index*setSize:], b.current.values[:setSize])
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
			h.BySlot[index][slot] = b.addTable(&b.current, mainSection)
		}
	}
	h.Hours[index].FirstPage = b.countPages(hoursSection)
	laneCount := 1 + bits.Len64(uint64(h.Hours[index].Slots&block.HourSlots))
	for position := range b.countSets() * columns.GetCount() {
		if position < columns.GetCount() || position%columns.GetCount() < h.countClassHourColumns() {
			b.addPages(hoursSection, b.setHours.getRow(position), 1, laneCount)
		}
	}
	for position := range h.StoreCount * int(firstDepartment) {
		b.addPages(hoursSection, b.storeHours.getRow(position), 1, laneCount)
	}
	return nil
}

// finishSetHours finishes one lane of each set, and adds the classes to set 0, which has the other stores so far.
func (b *builder) finishSetHours(lane int) {
	count := b.schema.Columns.GetCount()
	b.slotRow = slices.Grow(b.slotRow[:0], count)[:count]
	for set := range b.countSets() {
		hours := b.setHours.values[set*count*SlotCount+lane:]
		for column := range b.slotRow {
			b.slotRow[column] = hours[column*SlotCount]
		}
		b.schema.Columns.finishRow(b.slotRow)
		for column := range b.slotRow {
			hours[column*SlotCount] = b.slotRow[column]
			if set > 0 {
				b.setHours.values[column*SlotCount+lane].Add(&b.slotRow[column])
			}
		}
	}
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

func (b *builder) getCellSlots(store int) []block.SlotSet {
	count := len(b.schema.Columns.Products)
	return b.cellSlots[store*count:][:count]
}

// sumStoreDay fills in the store's row of the day, and adds its cells to the tables by slot.
func (b *builder) sumStoreDay(store int, day cell.Day, index int) error {
	h, columns, set := b.header, b.schema.Columns, findSet(b.schema.Classes, store)
	dayRow, cellSlots := b.current.getRow(b.countSets()+store), b.getCellSlots(store)
	// kinds sums each slot's cells: in the columns before firstDepartment, of other folded products, and of categories.
	var kinds [SlotCount]struct {
		first              [firstDepartment]block.Values
		folded, categories block.Values
	}
	setHours := b.setHours.values[set*columns.GetCount()*SlotCount:]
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
		setHours[int(column)*SlotCount+getHoursLane(slot)].Add(values)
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
		values := &dayRow[columns.Products[product].Own]
		values[OwnDays], values[OwnCells] = min(values[block.CellCount], 1), 0
		if slot, found := findFirstSlot(slots, startHour); found {
			setHours[int(columns.Products[product].Own)*SlotCount+getHoursLane(slot)][OwnDays]++
			kinds[slot].categories[OwnDays]++
		}
	}
	for slot := range SlotCount {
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
	return nil
}

// sumSlot fills current with the stores' rows of one slot. It follows sumStoreDay.
func (b *builder) sumSlot(day cell.Day, slot int) error {
	columns := b.schema.Columns
	b.current.reset(b.countRows(), columns.GetCount())
	for store := range b.schema.Stores {
		slotRow := b.current.getRow(b.countSets() + store)
		err := b.visitCells(store, day, expandTableSlot(slot), func(product, slot int, values *block.Values) {
			slotRow[columns.getCellColumn(product, slot)].Add(values)
		})
		if err != nil {
			return err
		}
		startHour := b.schema.Calendars[store].GetStartHour(day)
		for product, slots := range b.getCellSlots(store) {
			if first, found := findFirstSlot(slots, startHour); found && first == slot {
				slotRow[columns.Products[product].Own][OwnDays] = 1
			}
		}
		columns.finishRow(slotRow)
	}
	return nil
}

// addTable encodes m, of which only the stores' rows are filled in.
func (b *builder) addTable(m *matrix, storeRows section) table {
	for store := range b.schema.Stores {
		m.getRow(findSet(b.schema.Classes, store)).add(m.getRow(b.countSets() + store))
	}
	for set := 1; set < b.countSets(); set++ {
		m.getRow(0).add(m.getRow(set))
	}
	t := table{RowsPage: b.countPages(storeRows), RowsSection: storeRows, IsStored: true}
	for store := range b.schema.Stores {
		b.addPages(storeRows, m.getRow(b.countSets()+store), 1, m.width)
	}
	t.FirstPage = b.countPages(mainSection)
	for set := range b.countSets() {
		b.addPages(mainSection, m.getRow(set), 1, m.width)
	}
	b.addTransposed(&matrix{m.values[b.countSets()*m.width:], m.width}, len(b.schema.Stores))
	return t
}

// addTransposed divides m into laneCount equal parts, and encodes each element of a part with a lane for each part. It
// returns the first page.
func (b *builder) addTransposed(m *matrix, laneCount int) int {
	firstPage, partSize := int(b.countPages(mainSection)), len(m.values)/laneCount
	for index := range partSize {
		b.addPages(mainSection, m.values[index:], partSize, laneCount)
	}
	return firstPage
}

func (b *builder) countPages(s section) int32 { return int32(len(b.encoders[s].ends)) }

// addPages encodes every stride-th element of values.
func (b *builder) addPages(output section, values []block.Values, stride, laneCount int) {
	staging := (*[block.MeasureCount * pageLanes]int64)(b.staging.buffer)
	for first := 0; first < laneCount; first += pageLanes {
		if laneCount-first < pageLanes {
			clear(staging[:])
		}
		for lane := range min(pageLanes, laneCount-first) {
			v, s := &values[(first+lane)*stride], staging[lane&(pageLanes-1):]
			s[7*pageLanes], s[6*pageLanes], s[5*pageLanes], s[4*pageLanes] = v[7], v[6], v[5], v[4]
			s[3*pageLanes], s[2*pageLanes], s[pageLanes], s[0] = v[3], v[2], v[1], v[0]
		}
		b.encoders[output].addPage(&b.staging, 0)
	}
}
