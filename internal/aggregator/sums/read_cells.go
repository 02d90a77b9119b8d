package sums

import (
	"cmp"
	"errors"
	"slices"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
)

// maxProductLookups is the number of products up to which single lookups are faster than decoding a whole block.
const maxProductLookups = 96

// cellReader collects the slots of single stores that a read of one day needs from storage, and holds its buffers.
type cellReader struct {
	// slots holds, by store, the slots to add and to subtract. It is zero outside stores.
	slots  [][2]block.SlotSet
	stores Bitmap

	// pending is the scan whose sums are in the accumulators, if its Reader is not nil.
	pending cellScan
	reads   []cellRead
	hourSums
	blockCopy block.CopyBuffer
	lookups   []block.Sums
	cellSlots []block.SlotSet
	reader    block.CellReader
}

type cellRead struct {
	store int
	slots block.SlotSet
	sign  int64
}

func (c *cellReader) reset(storeCount int) {
	for store := range c.stores.IterateStores {
		c.slots[store] = [2]block.SlotSet{}
	}
	clear(c.stores)
	if len(c.slots) < storeCount {
		c.slots, c.stores = make([][2]block.SlotSet, storeCount), make(Bitmap, countWords(storeCount))
	}
}

// takeStores removes stores from the single stores of rows, and will read their slots instead.
func (c *cellReader) takeStores(rows *cover, stores Bitmap, slots block.SlotSet) {
	for side, single := range [...]Bitmap{rows.added, rows.subtracted} {
		for word := range single {
			taken := single[word] & stores.getWord(word)
			single[word] &^= taken
			c.stores[word] |= taken
			for bit := range (Bitmap{taken}).IterateStores {
				c.slots[64*word+bit][side] |= slots
			}
		}
	}
}

// getSign returns the factor with which a store's slot is read.
func (c *cellReader) getSign(store, slot int) int64 {
	return int64(c.slots[store][0]>>slot&1) - int64(c.slots[store][1]>>slot&1)
}

// addCells performs the reads that takeStores has collected. Consecutive reads with the same slots, sign and
// destination share accumulators, across days too. flushCells adds the last ones to the output.
func (r *Reader) addCells(day cell.Day, lane int, sign int64) {
	c := &r.cells
	c.reads = c.reads[:0]
	for store := range c.stores.IterateStores {
		for side, slots := range c.slots[store] {
			if slots != 0 {
				c.reads = append(c.reads, cellRead{store, slots, sign * int64(1-2*side)})
			}
		}
	}
	if len(c.reads) == 0 || r.err != nil {
		return
	}
	for _, read := range c.reads {
		r.Cells.AddToBatch(&r.batch, read.store, day)
	}
	r.readBatch()
	slices.SortStableFunc(c.reads, compareReads)
	for index := 0; index < len(c.reads) && r.err == nil; index++ {
		r.err = errors.Join(r.joinCellScan(c.reads[index], lane).addStoreDay(c.reads[index].store, day), r.checkLimits())
	}
}

func compareReads(a, b cellRead) int {
	return cmp.Or(cmp.Compare(a.slots, b.slots), cmp.Compare(a.sign, b.sign))
}

// joinCellScan returns the pending scan, after replacing it unless it can take read.
func (r *Reader) joinCellScan(read cellRead, lane int) *cellScan {
	scan := &r.cells.pending
	if scan.Reader == nil || scan.lane != lane || compareReads(read, scan.cellRead) != 0 || r.axis == ByStore {
		r.flushCells()
		r.startCellScan(read, lane)
	}
	return scan
}

// flushCells adds the sums of the pending scan to the output.
func (r *Reader) flushCells() {
	if r.cells.pending.Reader != nil {
		r.cells.pending.addSums()
		r.cells.pending = cellScan{}
	}
}

// cellScan sums the same slots of some store-days of one period.
type cellScan struct {
	*Reader
	lane int
	// products lists those in the columns, apart from AllProducts. Under readsAll, whole blocks are decoded instead.
	products             []int
	needsTotal, readsAll bool
	needsOwnDays         bool
	// cellRead is the first of the reads that are being summed.
	cellRead
}

func resetSums(sums *block.Sums, measures block.MeasureSet) {
	sums.Reset()
	sums.Measures = measures
}

// startCellScan makes an empty scan the pending one.
func (r *Reader) startCellScan(first cellRead, lane int) {
	c, s := &r.cells, &r.cells.pending
	*s = cellScan{Reader: r, lane: lane, products: r.columns.getTargets().products, cellRead: first}
	s.needsTotal = r.columns.GetIndex(AllProducts) >= 0
	if s.needsTotal && r.output.set.Has(FoldedSales) {
		s.products = r.columns.getTargets().productsAndFolded
	}
	s.readsAll = len(s.products) > maxProductLookups || s.needsTotal && r.output.set.Has(OwnCells) ||
		r.base.HasUnknownProducts || r.period.hasUnknownProducts
	measures := r.output.set&^(1<<OwnDays) | 1<<cell.SalesCents
	if measures.Has(Transactions) {
		measures |= 1 << cell.Footfall
	}
	c.hourSums.reset(measures)
	c.lookups = slices.Grow(c.lookups[:0], maxProductLookups)[:min(len(s.products), maxProductLookups)]
	for index := range c.lookups {
		resetSums(&c.lookups[index], measures)
	}
	s.needsOwnDays = s.output.set.Has(OwnDays) && s.slots&block.HourSlots != 0
}

func (s *cellScan) addStoreDay(store int, day cell.Day) error {
	if s.needsOwnDays {
		s.cells.cellSlots = append(s.cells.cellSlots[:0], make([]block.SlotSet, len(s.Schema.Columns.Products))...)
	}
	err := s.Cells.VisitBlocks(store, day, s.addBlock)
	if s.needsOwnDays && err == nil {
		s.addOwnDays(store, day)
	}
	return err
}

func (s *cellScan) addBlock(input *block.Block) (err error) {
	c := &s.cells
	if s.needsTotal || s.columns.GetIndex(RefundsPaid) >= 0 {
		err = input.AddSlotTotals(&c.totals)
	}
	if s.needsOwnDays && err == nil {
		err = c.reader.ToggleCellSlots(input, c.cellSlots)
	}
	if s.readsAll && err == nil {
		return input.AddCells(&c.grid)
	}
	if len(s.products) > 0 && err == nil {
		err = input.AddProductSlots(c.lookups, s.products)
	}
	return err
}

func (s *cellScan) getSlotIndex(slot int) int {
	return s.getFirstIndex(s.getSlotLane(s.lane, slot), s.store)
}

func (s *cellScan) addOwnDays(store int, day cell.Day) {
	startHour := s.Schema.Calendars[store].GetStartHour(day)
	for product, slots := range s.cells.cellSlots {
		columns := &s.Schema.Columns.Products[product]
		if slot, found := findFirstSlot(slots, startHour); found && s.slots.Has(slot) && !columns.IsFolded {
			for _, index := range s.columns.getTargets().get(product).indexes {
				if index >= 0 {
					s.output.Sums[OwnDays][s.getSlotIndex(slot)+int(index)] += s.sign
				}
			}
		}
	}
}

// addSums adds the accumulators to the output.
func (s *cellScan) addSums() {
	c := &s.cells
	for slot := 0; slot < SlotCount; slot += block.Lanes {
		for _, measure := range s.output.measures {
			switch index := s.columns.GetIndex(AllProducts); measure {
			case Transactions:
				s.addLanes(&c.totals, slot, slot, cell.Footfall, measure, index)
			case cell.SalesCents, cell.Units, cell.RefundCents, cell.RefundUnits:
				s.addLanes(&c.totals, slot, slot, measure, measure, index)
			}
		}
		for index := 0; index < len(c.lookups) && !s.readsAll; index++ {
			s.addProductLanes(s.products[index], &c.lookups[index], slot, slot)
		}
	}
	if index := s.columns.GetIndex(RefundsPaid); index >= 0 && s.slots.Has(int(cell.NoSlot)) {
		paid := c.totals.Get(block.RefundsPaidSlot)
		refunds := block.Values{cell.RefundCents: paid[cell.RefundCents], cell.RefundUnits: paid[cell.RefundUnits]}
		s.output.AddValues(s.getSlotIndex(int(cell.NoSlot))+index, &refunds, s.sign)
	}
	if !s.readsAll {
		return
	}
	for index := 0; index < max(c.grid.Hours.Len(), c.grid.RepeatedHours.Len()); index += block.Lanes {
		s.addProductLanes(index/block.Lanes, &c.grid.Hours, index, 0)
		s.addProductLanes(index/block.Lanes, &c.grid.RepeatedHours, index, block.Lanes)
	}
	c.totals.Reset()
	c.totals.Add(0, &c.grid.WholeDay)
	s.addProductLanes(int(cell.RestOfStore), &c.totals, 0, int(cell.NoSlot))
}

// addProductLanes adds one product's sums from position on, which are the slots from firstSlot on, to its columns. It
// converts the measures as finishValues does. AllProducts gets only those that the slot totals lack.
func (s *cellScan) addProductLanes(product int, sums *block.Sums, position, firstSlot int) {
	if position >= sums.Len() || !s.columns.getTargets().get(product).isRead {
		return
	}
	columns := s.Schema.Columns.getProduct(product)
	indexes := &s.columns.getTargets().get(product).indexes
	for _, measure := range s.output.measures {
		source, targets := measure, indexes[:2]
		switch {
		case measure == FoldedSales && columns.IsFolded:
			source, targets = cell.SalesCents, indexes[:]
		case measure == OwnCells && !columns.IsFolded:
			targets = indexes[:]
		case measure == Transactions && !columns.IsFolded:
			targets = indexes[:1]
		case measure == FoldedSales, measure == OwnCells, measure == Transactions, measure == OwnDays:
			continue
		}
		for _, index := range targets {
			s.addLanes(sums, position, firstSlot, source, measure, int(index))
		}
	}
}

// addLanes adds the block.Lanes sums from position on, which are the slots from firstSlot on, to a column's index.
func (s *cellScan) addLanes(sums *block.Sums, position, firstSlot int, source, measure cell.Measure, index int) {
	slots := s.slots >> firstSlot & (1<<block.Lanes - 1)
	if index < 0 || slots == 0 || position >= sums.Len() {
		return
	}
	lanes, output := sums.GetLanes(position, source), s.output.Sums[measure][s.getSlotIndex(firstSlot)+index:]
	stride := s.getSlotLane(0, 1) * s.columns.Width
	for ; slots != 0; slots &= slots - 1 {
		output[slots.GetFirst()*stride] += s.sign * lanes[slots.GetFirst()]
	}
}
