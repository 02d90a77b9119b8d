package rollup

import (
	"errors"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/cell"
)

// entry is one element of a sparse vector.
type entry struct {
	index  int32
	values block.Values
}

// findEntries returns those of the ascending entries that have an index from first to before end.
func findEntries(entries []entry, first, end int32) []entry {
	limit := min(len(entries), int(first)) // Indexes are distinct, so this many entries can precede first.
	entries = entries[sort.Search(limit, func(index int) bool { return entries[index].index >= first }):]
	count := 0
	for count < len(entries) && entries[count].index < end {
		count++
	}
	return entries[:count]
}

// projection is one of the sparse vectors that describe a change.
type projection int

const (
	// totalsProjection is indexed by column. It lacks OwnCount, which ownDaysProjection has alone.
	totalsProjection projection = iota
	ownDaysProjection
	// coarseHoursProjection and fineHoursProjection are indexed by column*chunkLanes + slot.
	coarseHoursProjection
	fineHoursProjection
	projectionCount
)

// change is a difference between two versions of one store's sums in a leaf. Most are a late return, which revises one
// existing cell. Those are held in the change itself, so that a list of them is read sequentially.
type change struct {
	store int32
	day   cell.Day
	// columnFilter has the bit of each column that may differ.
	columnFilter uint64
	// lazy is nil if the remaining fields describe the change.
	lazy *lazyChange
	// measures has each measure that may differ, also if lazy is set.
	measures block.MeasureSet
	slot     uint8
	product  int32
	values   block.Values
}

// lazyChange is any other change. Each projection is computed when a read first needs it, so that neither ingest nor an
// unrelated query waits for cells to be decoded.
type lazyChange struct {
	// readyBits has a bit for each of entries that is computed. mutex guards the others, and input.
	readyBits atomic.Uint32
	entries   [projectionCount][]entry
	mutex     sync.Mutex
	input     changeInput
}

// changeInput is what the projections of a change are computed from. It keeps two snapshots alive until all are.
type changeInput struct {
	subset          Subset
	sign            int64
	oldCells, cells *storage.ShardSnapshot
	oldMask, mask   block.SlotSet
	// blocks sums to the store-day in cells minus that in oldCells.
	blocks []storage.StoreChange
}

// appendChanges appends the changes of one store-day that sum to input.
func (x *forest) appendChanges(changes []change, store int, day cell.Day, input *changeInput) []change {
	addsCells := func(b storage.StoreChange) bool {
		rows := b.Block.GetRows()
		return rows == nil || slices.ContainsFunc(rows, func(row block.Row) bool { return row.Values[block.CellCount] != 0 })
	}
	c := change{store: int32(store), day: day, columnFilter: allLanes, measures: block.AllMeasures}
	key := maskChange{input.subset, day, input.oldCells.GetSummary(store), input.oldMask, input.mask, input.sign}
	if input.oldMask != input.mask {
		if lazy, isPredicted := (*x.predictions.Load())[key]; isPredicted {
			c.lazy, input.oldMask = lazy, input.mask
		}
	}
	if c.lazy != nil {
		changes = append(changes, c)
		c.lazy = nil
	}
	if input.oldMask != input.mask || slices.ContainsFunc(input.blocks, addsCells) {
		c.lazy = &lazyChange{input: *input}
		return append(changes, c)
	}
	for _, b := range input.blocks {
		for _, row := range b.Block.GetRows() {
			c.product, c.slot, c.values = int32(row.Key.GetProduct()), uint8(row.Key.GetSetSlot()), row.Values
			columns := x.schema.Columns.getProduct(int(c.product))
			c.columnFilter = 1<<AllProducts | 1<<RefundsPaid | columns.own.getFilter() | columns.department.getFilter()
			columns.convertValues(&c.values)
			c.measures = listMeasures(&c.values)
			if input.sign < 0 {
				c.values.Negate()
			}
			if input.mask.Has(int(c.slot)) {
				changes = append(changes, c)
			}
		}
	}
	return changes
}

// listMeasures returns the measures in which values is not zero.
func listMeasures(values *block.Values) (measures block.MeasureSet) {
	for measure, value := range values {
		if value != 0 {
			measures |= 1 << measure
		}
	}
	return measures
}

// getSize estimates the number of entries in a projection of c.
func (c *change) getSize() int {
	if c.lazy == nil {
		return 3
	}
	return 256
}

// getEntries returns one projection of c, which is valid until the next call.
func (r *Reader) getEntries(c *change, p projection) ([]entry, error) {
	if c.lazy == nil {
		return r.projectCell(c, p), nil
	}
	if c.lazy.isReady(p) {
		return c.lazy.entries[p], nil
	}
	c.lazy.mutex.Lock()
	defer c.lazy.mutex.Unlock()
	if p == fineHoursProjection && r.lookupColumns != nil && !c.lazy.isReady(p) {
		return r.lookUpHours(c.lazy.input.blocks)
	}
	err := r.computeProjection(c, p)
	return c.lazy.entries[p], err
}

// maxChangeLookups is the number of products up to which lookUpHours is faster than decoding a change.
const maxChangeLookups = 8

// lookUpHours returns the entries of lookupColumns in the fineHoursProjection of blocks.
func (r *Reader) lookUpHours(blocks []storage.StoreChange) (_ []entry, err error) {
	r.entries = r.entries[:0]
	for _, column := range r.lookupColumns {
		product := int(column - r.schema.Columns.coarseCount)
		resetSums(&r.sums, storedMeasures)
		for _, b := range blocks {
			err = errors.Join(err, b.Block.AddProductSlots(&r.sums, product))
		}
		for slot := range r.sums.Len() {
			if values := r.sums.Get(slot); !values.IsEmpty() {
				r.schema.Columns.products[product].convertValues(&values)
				r.entries = append(r.entries, entry{int32(column)*chunkLanes + int32(slot), values})
			}
		}
	}
	slices.SortFunc(r.entries, func(a, b entry) int { return int(a.index - b.index) })
	return r.entries, err
}

func (l *lazyChange) isReady(p projection) bool { return l.readyBits.Load()>>p&1 != 0 }

// isBusy reports whether getEntries would probably wait for another goroutine.
func (c *change) isBusy(p projection) bool {
	if c.lazy == nil || c.lazy.isReady(p) {
		return false
	}
	if !c.lazy.mutex.TryLock() {
		return true
	}
	c.lazy.mutex.Unlock()
	return false
}

func (r *Reader) projectCell(c *change, p projection) []entry {
	product := r.schema.Columns.getProduct(int(c.product))
	columns, slot := []Column{AllProducts, product.department, product.own}, int32(c.slot)
	if int(slot) == block.RefundsPaidSlot {
		columns, slot = []Column{RefundsPaid}, int32(cell.NoSlot)
	} else if product.department == AllProducts {
		columns = columns[1:]
	}
	entries := r.cellEntries[:0]
	for _, column := range columns {
		index, isCoarse := int32(column), column < r.schema.Columns.coarseCount
		if p != totalsProjection {
			index = index*chunkLanes + slot
			if p == ownDaysProjection || int(slot) >= SlotCount || isCoarse != (p == coarseHoursProjection) {
				continue
			}
		}
		entries = entries[:len(entries)+1]
		e := &entries[len(entries)-1]
		e.index, e.values = index, c.values
		if column != AllProducts {
			e.values[cell.Footfall] = 0
		}
	}
	return entries
}

// computeProjection computes p unless it is ready. The caller holds the mutex of c.
func (r *Reader) computeProjection(c *change, p projection) error {
	l, s := c.lazy, &r.summer
	if l.isReady(p) {
		return nil
	}
	s.reset(r.schema.Columns, p == fineHoursProjection)
	if err := r.sumChange(c, &l.input, p); err != nil {
		return err
	}
	s.sumColumns()
	switch p {
	case ownDaysProjection:
		l.entries[p] = s.totals.appendEntries(nil)
	case fineHoursProjection:
		l.entries[p] = s.hours.appendEntries(nil)
	default:
		s.sumCoarseHours()
		l.entries[totalsProjection] = s.totals.appendEntries(nil)
		l.entries[coarseHoursProjection] = s.hours.appendEntries(nil)
		l.readyBits.Or(1<<totalsProjection | 1<<coarseHoursProjection)
	}
	l.readyBits.Or(1 << p)
	if l.readyBits.Load() == 1<<projectionCount-1 {
		l.input = changeInput{}
	}
	return nil
}

func (r *Reader) sumChange(c *change, in *changeInput, p projection) error {
	s, source := &r.summer, storeDay{in.oldCells, int(c.store), c.day - in.subset.getShift()}
	switch {
	case p == fineHoursProjection && !in.subset.canHaveFineHours(), p == ownDaysProjection && in.subset.Kind == Pairs:
		return nil
	case in.subset.Kind == Pairs:
		s.addPairs(r.schema.Calendars[c.store], c.day, in.oldMask, -1)
		s.addPairs(r.schema.Calendars[c.store], c.day, in.mask, 1)
		return nil
	case p == ownDaysProjection:
		current := storeDay{in.cells, source.store, source.day}
		return errors.Join(s.addOwnDays(source, in.oldMask, -in.sign), s.addOwnDays(current, in.mask, in.sign))
	}
	err := errors.Join(s.addSlots(source, in.mask&^in.oldMask, in.sign), s.addSlots(source, in.oldMask&^in.mask, -in.sign))
	for _, b := range in.blocks {
		err = errors.Join(err, s.addBlock(b.Block, in.mask, in.sign))
	}
	return err
}

// releaseInput computes every projection of c, so that it no longer keeps snapshots alive.
func (r *Reader) releaseInput(c *change) error {
	for p := range projectionCount {
		if _, err := r.getEntries(c, p); err != nil {
			return err
		}
	}
	return nil
}
