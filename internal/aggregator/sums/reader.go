package sums

import (
	"cmp"
	"sync"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/vfs"
)

// Axis says what the lanes of a read's output are.
type Axis int

const (
	// NoAxis has one lane.
	NoAxis Axis = iota
	// ByDay has a lane for each day of the source.
	ByDay
	// BySlot has SlotCount lanes. It leaves out the breakdown views, and needs store-days that have not expired.
	BySlot
	// ByStore has a lane for each store of the shard.
	ByStore
	// ByDayAndSlot has the lanes of BySlot for each day of the source.
	ByDayAndSlot
)

// Reader adds sums of a Snapshot to vectors, and keeps its buffers between calls. It is not safe for concurrent use.
type Reader struct {
	// Snapshot may be replaced between reads.
	*Snapshot
	checkLimits func() error

	// The arguments of the current read. stores has no hidden store.
	output  *Vector
	stores  Bitmap
	columns *ColumnList
	// axis is BySlot for ByDayAndSlot too. dayStride is the distance between the lanes of two days.
	axis      Axis
	dayStride int
	// source is nil or holds the prepared sums of the read.
	source *preparedSource
	// period, base and plan are those that are being read.
	period *period
	base   *base
	plan   *readPlan
	// err is the read's first failure, after which its output is invalid.
	err error

	pipeline
	diskReader
	bitmaps   bitmapStack
	storeRows storeRows
	setHours  setHoursQueue
	cells     cellReader
	// weekReader is not kept across Close, since few readers need it.
	weekReader weekReader
	// tables is a buffer for appendTables, and parts for selectCells.
	tables []signedTable
	parts  []slotStores
}

var readerPool = sync.Pool{New: func() any { return &Reader{pipeline: pipeline{pageCopy: new(pageBuffer)}} }}

// NewReader returns a reader that calls checkLimits between long steps, and fails with its error. The caller must set
// its Snapshot, and call Close.
func NewReader(checkLimits func() error) *Reader {
	r := readerPool.Get().(*Reader)
	r.checkLimits = checkLimits
	return r
}

// Close recycles the reader's buffers.
func (r *Reader) Close() {
	clear(r.tables[:cap(r.tables)])
	clear(r.storeRows.tables)
	r.dropDeferred()
	*r = Reader{
		pipeline:   pipeline{scratch: r.scratch, pageCopy: r.pageCopy},
		diskReader: diskReader{deferred: r.deferred, batch: r.batch},
		bitmaps:    r.bitmaps, storeRows: r.storeRows, setHours: r.setHours,
		cells: r.cells, tables: r.tables, parts: r.parts,
	}
	r.cells.reader, r.cells.pending = block.CellReader{}, cellScan{}
	readerPool.Put(r)
}

func (r *Reader) startRead(output *Vector, stores Bitmap, columns *ColumnList, axis Axis) {
	r.setOutput(output, columns, axis)
	r.bitmaps.size, r.bitmaps.wordCount = 0, countWords(len(r.Schema.Stores))
	r.storeRows = storeRows{tables: r.storeRows.tables[:0], stores: r.newCover()}
	r.setHours, r.cells.pending = setHoursQueue{firstPages: r.setHours.firstPages[:0]}, cellScan{}
	r.stores = r.bitmaps.allocate().setDifference(stores, r.hidden)
}

func (r *Reader) setOutput(output *Vector, columns *ColumnList, axis Axis) {
	r.output, r.axis, r.dayStride, r.err = output, axis, [...]int{ByDay: 1, ByDayAndSlot: SlotCount}[axis], nil
	if axis == ByDayAndSlot {
		r.axis = BySlot
	}
	r.decoded, r.located, r.isSumming = r.queued, r.queued, false
	r.dropDeferred() // A fault can have ended the last read.
	if r.columns != columns {
		r.columns, r.plan = columns, nil
	}
}

func (r *Reader) getDayLane(dayIndex cell.Day) int {
	return int(dayIndex) * r.dayStride
}

// Add adds the sums of source over stores to output, which has columns.Width indexes for each lane of axis. It can fail
// with storage.ErrDamaged or ErrRebuilding.
func (r *Reader) Add(output *Vector, source Source, stores Bitmap, columns *ColumnList, axis Axis) error {
	days := source.Days
	if days.First > days.Last || !source.HasCells() {
		return nil
	}
	r.startRead(output, stores, columns, axis)
	if r.stores.isEmpty() {
		return nil
	}
	r.source = r.findPreparedSource(&source)
	r.finishRead(func() {
		added := r.addRunningTotals(&source, days)
		r.addPeriods(&source, cell.DayRange{First: days.First, Last: added.First - 1})
		r.addPeriods(&source, cell.DayRange{First: added.Last + 1, Last: days.Last})
	})
	return r.err
}

// addPeriods adds some of the days of source, which may be none.
func (r *Reader) addPeriods(source *Source, days cell.DayRange) {
	days = source.findDays(days)
	if days.First > days.Last {
		return
	}
	if source.Kind == CountedPairs {
		for holder, days := range source.Comparison.splitDays(days) {
			r.addPairCounts(holder, days, days.First-source.Days.First, source.Sign)
		}
		return
	}
	days = days.Shift(-source.getShift())
	for _, r.period = range r.listPeriods(days) {
		if r.err == nil {
			r.base, r.err = r.period.base.get()
		}
		if r.err == nil {
			r.addPeriod(source, r.period.selectDays(days))
			r.err = cmp.Or(r.err, r.checkLimits())
		}
	}
}

// finishRead calls queuePages, and then adds all that it has deferred to the output.
func (r *Reader) finishRead(queuePages func()) {
	fault := vfs.CatchFault(func() error {
		queuePages()
		r.flushStoreRows()
		r.drainPipeline()
		return nil
	})
	if fault != nil {
		r.err = r.shard.reportDamage(r.touched)
	}
}

// addPeriod adds the cells of source on some days of r.period.
func (r *Reader) addPeriod(source *Source, days daySet) {
	bitmapsSize := r.bitmaps.size
	if r.axis == BySlot {
		r.addHours(source, days)
	} else if days != 0 {
		r.addDays(source, days&r.base.StoredDays, days&r.period.changedDays)
	}
	r.flushSetHours()
	r.flushCells()
	r.bitmaps.restore(bitmapsSize)
}

// addDays is addPeriod for the days that have sums in the base, and those that have an overlay.
func (r *Reader) addDays(source *Source, storedDays, changedDays daySet) {
	p, firstDay := r.period, r.period.first+source.getShift()-source.Days.First
	if source.Kind == Everything {
		r.addStoresOnDays(r.stores, storedDays, firstDay, source.Sign)
		for ; changedDays != 0; changedDays &= changedDays - 1 {
			index := changedDays.getFirst()
			r.addOverlayDay(&p.days[index], r.stores, r.getDayLane(firstDay+cell.Day(index)), source.Sign)
		}
		return
	}
	var lanes [2]exceptionLanes
	var x *exceptionIndex
	if source.Kind == Missing || source.Kind == Unpaired {
		x = r.base.findExceptions(source)
	}
	if x != nil {
		storedDays = x.takeDays(&lanes[0], source, r.stores, p.first+source.getShift(), storedDays)
	}
	if storedDays|changedDays != 0 {
		r.addOtherDays(source, storedDays, changedDays, x, &lanes)
	}
	r.addExceptions(x, &lanes[0], firstDay, source.Sign)
	r.addExceptions(x, &lanes[1], firstDay, -source.Sign)
}

// addOtherDays is addDays for the days that need more than lanes of x, which may be nil.
func (r *Reader) addOtherDays(
	source *Source, storedDays, changedDays daySet, x *exceptionIndex, lanes *[2]exceptionLanes,
) {
	p, firstDay := r.period, r.period.first+source.getShift()-source.Days.First
	var wholeDays [PeriodDays]Bitmap
	for remaining := storedDays | changedDays; remaining != 0; remaining &= remaining - 1 {
		index := remaining.getFirst()
		lane, sign := r.getDayLane(firstDay+cell.Day(index)), source.Sign
		whole, parts := r.selectCells(source, p.first+cell.Day(index)+source.getShift())
		for _, part := range parts {
			// A store without cells outside its known hours, as is usual today, needs no sums by slot.
			switch source.Kind {
			case Missing: // Whole days minus their known hours need no sums of the breakdown by itself.
				r.keepStoresWithOtherSlots(index, part)
				whole.addAll(part.stores)
				sign = -source.Sign
			case Unpaired:
				whole.addAll(part.stores)
				r.keepStoresWithOtherSlots(index, part)
				whole.setDifference(whole, part.stores)
			}
		}
		if len(parts) > 0 {
			r.addSlots(index, parts, lane, sign)
		}
		if whole.isEmpty() {
			storedDays &^= 1 << index
		} else if changedDays.has(index) {
			r.addOverlayDay(&p.days[index], whole, lane, source.Sign)
		}
		wholeDays[index] = whole
	}
	if storedDays != 0 {
		r.addStoredDays(&wholeDays, storedDays, firstDay, source.Sign, x, lanes)
	}
}

// addHours is addPeriod under BySlot.
func (r *Reader) addHours(source *Source, days daySet) {
	if source.Kind == Everything && r.dayStride == 0 && !r.output.set.Has(OwnDays) && !r.getPlan(r.base.Columns).isBasic {
		days = r.addSpans(days, source.Sign)
	}
	for ; days != 0; days &= days - 1 {
		laterDay := r.period.first + cell.Day(days.getFirst()) + source.getShift()
		r.addSlots(days.getFirst(), r.listParts(source, laterDay), r.getDayLane(laterDay-source.Days.First), source.Sign)
	}
}

// keepStoresWithOtherSlots removes the stores from part that have no cells outside its slots.
func (r *Reader) keepStoresWithOtherSlots(dayIndex int, part slotStores) {
	others := block.AllSlots &^ part.slots
	if r.columns.GetIndex(RefundsPaid) < 0 {
		others &^= 1 << block.RefundsPaidSlot
	}
	defer r.bitmaps.restore(r.bitmaps.size)
	occupied := r.bitmaps.allocate()
	r.base.Occupied[dayIndex].addStoresTo(occupied, others)
	if live := r.period.days[dayIndex].live; live != nil {
		live.occupied.addStoresTo(occupied, others)
	}
	part.stores.setIntersection(part.stores, occupied)
}

// addStoresTo adds the stores that have cells in slots to output.
func (o *Occupancy) addStoresTo(output Bitmap, slots block.SlotSet) {
	for slots &= o.Slots; slots != 0; slots &= slots - 1 {
		output.addAll(o.BySlot[slots.GetFirst()])
	}
}

func (r *Reader) getPlan(stored *Columns) *readPlan {
	if r.plan == nil || r.plan.fingerprint != stored.Fingerprint {
		r.plan = r.columns.getPlan(stored)
	}
	return r.plan
}

// newCover returns a cover whose bitmaps are on the stack.
func (r *Reader) newCover() cover {
	return cover{added: r.bitmaps.allocate(), subtracted: r.bitmaps.allocate()}
}

// coverStores sets c to the rows that a read of stores needs. ByStore cannot use sets.
func (r *Reader) coverStores(c *cover, classes []Bitmap, stores, occupied Bitmap) {
	if r.axis != ByStore {
		c.findCover(classes, stores, occupied)
		return
	}
	c.setSingleStores(stores, occupied)
}

// setSingleStores sets c to a cover without sets.
func (c *cover) setSingleStores(stores, occupied Bitmap) {
	c.sets = 0
	c.added.setIntersection(stores, occupied)
	clear(c.subtracted)
}

// getFirstIndex returns the index in the output of a store's first column, given the lane of the other axes.
func (r *Reader) getFirstIndex(lane, store int) int {
	if r.axis == ByStore {
		lane = store
	}
	return lane * r.columns.Width
}
