package sums

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
)

// A source is the sum of some slots of each store-day. Between an older and a newer snapshot it therefore changes by
// the older cells of the slots that have entered or left it, plus the logged changes of the cells in its newer slots.
// A store whose changes are not logged, or that only one snapshot includes, is subtracted and added as a whole.

// maxReadEntries bounds the columns of the rows that one result reads, and so its time to about a second. The write
// path bounds the logged ones.
const maxReadEntries = 4 << 20

var (
	errOtherSchema    = errors.New("the schemas of the snapshots give the same cells other sums")
	errTooManyChanges = errors.New("the snapshots of sums differ in too many cells")
)

// State is a snapshot without some of its stores.
type State struct {
	*Snapshot
	Excluded Bitmap
}

// ListStores returns the stores whose cells count.
func (s State) ListStores() Bitmap {
	stores := s.Schema.listAllStores()
	return stores.setDifference(stores, s.Excluded).setDifference(stores, s.hidden)
}

// Precedes reports whether s is an earlier publication than other, which is of the same shard.
func (s *Snapshot) Precedes(other *Snapshot) bool { return s.log.sequence < other.log.sequence }

// Change is a change of one source on one day, in the stores of one class.
type Change struct {
	Source SourceID
	Class  int32
	// Day is the later day of the pair. Slot is below SlotCount, or else stands for cells that no sum by slot has.
	Day  cell.Day
	Slot int
	// IsOnlyHourly means that another change has the sums of the whole day.
	IsOnlyHourly bool
	Sign         int64
	Row          RowChange
}

// Changes is the difference between two states of a shard.
type Changes struct {
	Rows []Change
	// Stores has at least those with a part in Rows, and none that has never released.
	Stores Bitmap
	// AffectsChainTime means that the difference that CopyAtTime makes, on the recent days, may have changed.
	AffectsChainTime bool

	// entries has the rows that were read. vector has SlotCount lanes of all columns, and is zero between reads.
	entries RowChange
	vector  Vector
}

var changesPool = sync.Pool{New: func() any { return new(Changes) }}

// Release recycles the memory of c, which must not be used afterward. Calling it is optional.
func (c *Changes) Release() {
	clear(c.Rows)
	*c = Changes{Rows: c.Rows[:0], entries: c.entries[:0], vector: c.vector}
	changesPool.Put(c)
}

// changeFinder computes one result of FindChanges.
type changeFinder struct {
	*Changes
	scope   *Scope
	classes []int32
	older   pairedState
	newer   pairedState
	// kept has the stores that both states include, and whose changes are in log.
	kept         Bitmap
	log          []*changeLog
	changedHours map[cell.Day]Bitmap
	// offsetIndex is the position in scope.Offsets of sources, and of the comparisons of both states, which cover days.
	offsetIndex int
	sources     []SourceID
	days        cell.DayRange
	// changedWeeks has the kept stores with a changed pair, by the first day of its week.
	changedWeeks map[cell.Day]Bitmap
	// err is the first failure.
	err    error
	reader *Reader
}

// pairedState is a State with its pairs of one offset.
type pairedState struct {
	State
	// stores is the result of ListStores, and wholeStores those of them that are not kept.
	stores, wholeStores Bitmap
	comparison          *Comparison
}

// FindChanges returns the sums of newer minus those of older, in scope. classes has the class of each store of newer.
// If a product has moved to another department, the columns of the departments are undefined.
func FindChanges(older, newer State, scope *Scope, classes []int32) (*Changes, error) {
	changedHours, isComplete := newer.listChangedHours(older.Snapshot, scope.Offsets[0].Days)
	if !isComplete || len(newer.Schema.Stores) < len(older.Schema.Stores) ||
		!newer.Schema.Columns.keepsNumbers(older.Schema.Columns) {
		return nil, errOtherSchema
	}
	f := &changeFinder{
		scope: scope, classes: classes, older: pairedState{State: older, stores: older.ListStores()},
		newer: pairedState{State: newer, stores: newer.ListStores()}, reader: NewReader(func() error { return nil }),
		changedHours: changedHours, Changes: changesPool.Get().(*Changes),
	}
	defer f.reader.Close()
	if length := SlotCount * newer.Schema.Columns.listAll().Width; len(f.vector.Sums[0]) != length {
		f.vector.Reset(block.AllMeasures, length)
	}
	f.readLog()
	firstDay := scope.GetWeekStart(f.findFirstChangedDay())
	for index := 0; index < len(scope.Offsets) && f.err == nil; index++ {
		f.offsetIndex, f.days = index, scope.Offsets[index].Days
		f.days.First = max(f.days.First, firstDay)
		if f.days.First <= f.days.Last {
			f.findOffsetChanges(scope.Offsets[index].Offset)
		}
	}
	if f.err != nil { // The vector may not be zero.
		return nil, f.err
	}
	return f.Changes, nil
}

// readLog sets log, and divides the stores. Without a complete log, only those with the same version are kept.
func (f *changeFinder) readLog() {
	oldStores := f.older.Schema.listAllStores() // A later store has no older cells, so the log has all of its sums.
	f.kept = make(Bitmap, len(f.newer.stores)).setDifference(oldStores, f.older.stores)
	f.kept.setDifference(f.newer.stores, f.kept)
	for entry := f.older.log; entry != f.newer.log; f.log = append(f.log, entry) {
		entry = entry.next.Load()
		if entry != nil && !entry.isIncomplete {
			continue
		}
		if f.older.Schema.Columns.Fingerprint != f.newer.Schema.Columns.Fingerprint { // Cells may have changed columns.
			f.err = errOtherSchema
		}
		for store := range f.kept.IterateStores {
			if f.older.getVersion(store) != f.newer.getVersion(store) {
				f.kept.remove(store)
			}
		}
		f.log = nil
		break
	}
	for store := range f.newer.Schema.Stores {
		if f.newer.getVersion(store) == (storeVersion{}) && f.older.getVersion(store) == (storeVersion{}) {
			for _, stores := range [...]Bitmap{f.kept, f.older.stores, f.newer.stores} {
				stores.remove(store)
			}
		}
	}
	for _, side := range [...]*pairedState{&f.older, &f.newer} {
		side.wholeStores = make(Bitmap, len(side.stores)).setDifference(side.stores, f.kept)
		f.AffectsChainTime = f.AffectsChainTime || side.wholeStores.overlaps(side.states.closed)
	}
}

// storeVersion identifies the cells of a store. It is zero if the store has never released.
type storeVersion struct {
	crdt.Head
	digest uint64
}

func (s *Snapshot) getVersion(store int) storeVersion {
	if store >= len(s.Schema.Stores) {
		return storeVersion{}
	}
	summary := s.Cells.GetSummary(store)
	return storeVersion{crdt.GetHead(summary), summary.GetDigest()}
}

// findFirstChangedDay returns a day before which the states have the same cells and pairs.
func (f *changeFinder) findFirstChangedDay() cell.Day {
	older, newer := &f.older, &f.newer
	if older.Schema != newer.Schema || older.firstHourlyDay != newer.firstHourlyDay ||
		older.Cells.GetExpiryCount() != newer.Cells.GetExpiryCount() ||
		!older.wholeStores.isEmpty() || !newer.wholeStores.isEmpty() {
		return 0
	}
	first := older.states.findFirstChange(&newer.states)
	for _, entry := range f.log {
		for index := range entry.changes {
			first = min(first, entry.changes[index].day)
		}
		for _, week := range entry.weeks {
			first = min(first, week.day)
		}
	}
	return first
}

func (f *changeFinder) findOffsetChanges(offset cell.Day) {
	f.sources, f.changedWeeks = ListSources(offset), map[cell.Day]Bitmap{}
	for _, side := range [...]*pairedState{&f.older, &f.newer} {
		side.comparison, f.err = side.Compare(f.days, offset)
		if f.err != nil {
			return
		}
	}
	for _, entry := range f.log {
		for index := range entry.changes {
			f.appendCellChange(&entry.changes[index])
		}
	}
	for day, stores := range f.newer.comparison.listChangedPairs(f.older.comparison, f.days, f.changedHours) {
		f.appendChangedPairs(day, stores.setIntersection(stores, f.kept))
	}
	f.appendWholeStores(&f.older, -1)
	f.appendWholeStores(&f.newer, 1)
	f.appendWeeks()
}

// noteStore records that a store has a change on a later day.
func (f *changeFinder) noteStore(store int, laterDay cell.Day) {
	f.Stores.Add(store)
	closed := f.newer.Schema.Stores[store].Closed
	f.AffectsChainTime = f.AffectsChainTime ||
		f.offsetIndex > 0 && laterDay >= f.scope.FirstRecentDay && closed != nil && *closed < laterDay
}

func (f *changeFinder) appendCellChange(c *cellChange) {
	for _, shift := range slices.Compact([]cell.Day{0, f.newer.comparison.Offset}) {
		day := c.day + shift
		if !f.days.Contains(day) || !f.kept.Contains(c.store) {
			continue
		}
		f.noteStore(c.store, day)
		pair := f.newer.comparison.getPair(day, c.store)
		for _, id := range f.sources {
			if id.getShift() == shift && !id.IsWeekly && pair.selectSlots(id.Kind).Has(c.slot) {
				f.Rows = append(f.Rows, Change{id, f.classes[c.store], day, c.slot, false, 1, c.RowChange})
			}
		}
	}
}

// pairBatch has the stores of one class whose pairs of one day are equal in each state. They are read together.
type pairBatch struct {
	class        int32
	older, newer pairState
	stores       Bitmap
}

func (f *changeFinder) listBatches(older, newer *Comparison, day cell.Day, stores Bitmap) (batches []pairBatch) {
	for store := range stores.IterateStores {
		f.noteStore(store, day)
		batch := pairBatch{class: f.classes[store], older: older.getPair(day, store), newer: newer.getPair(day, store)}
		index := slices.IndexFunc(batches, func(other pairBatch) bool {
			return other.class == batch.class && other.older == batch.older && other.newer == batch.newer
		})
		if index < 0 {
			index, batches = len(batches), append(batches, batch)
		}
		batches[index].stores.Add(store)
	}
	return batches
}

func (f *changeFinder) appendChangedPairs(day cell.Day, stores Bitmap) {
	week := f.scope.GetWeekStart(day)
	f.changedWeeks[week] = growCopy(f.changedWeeks[week], len(stores))
	f.changedWeeks[week].addAll(stores)
	for _, batch := range f.listBatches(f.older.comparison, f.newer.comparison, day, stores) {
		for _, id := range f.sources {
			change := Change{Source: id, Class: batch.class, Day: day, Sign: 1}
			before, after := batch.older.selectSlots(id.Kind), batch.newer.selectSlots(id.Kind)
			if id.Kind == CountedPairs {
				f.appendCounts(change, batch.stores, &f.newer, &f.older)
			} else if !id.IsWeekly {
				f.appendSlots(f.older.Snapshot, change, slotStores{after &^ before, batch.stores})
				change.Sign = -1
				f.appendSlots(f.older.Snapshot, change, slotStores{before &^ after, batch.stores})
			}
		}
	}
}

// appendWholeStores appends sign times all sums of side.wholeStores, apart from the weekly ones.
func (f *changeFinder) appendWholeStores(side *pairedState, sign int64) {
	for day := f.days.First; day <= f.days.Last && f.err == nil && !side.wholeStores.isEmpty(); day++ {
		if !side.Cells.HasDay(day) && !side.Cells.HasDay(day-side.comparison.Offset) {
			continue
		}
		for _, batch := range f.listBatches(side.comparison, side.comparison, day, side.wholeStores) {
			for _, id := range f.sources {
				change := Change{Source: id, Class: batch.class, Day: day, Sign: sign}
				if id.Kind == CountedPairs {
					f.appendCounts(change, batch.stores, side)
				} else if !id.IsWeekly {
					f.appendSlots(side.Snapshot, change, slotStores{batch.newer.selectSlots(id.Kind), batch.stores})
				}
			}
		}
	}
}

// appendSlots appends change with the cells of part in snapshot.
func (f *changeFinder) appendSlots(snapshot *Snapshot, change Change, part slotStores) {
	if part.slots == 0 {
		return
	}
	r, day, list := f.reader, change.Day-change.Source.getShift(), snapshot.Schema.Columns.listAll()
	r.Snapshot = snapshot
	isHourly := f.scope.IsHourly(f.offsetIndex, change.Day)
	readSlots := func(slots block.SlotSet, axis Axis, sign int64) block.SlotSet {
		occupied, err := r.addDaySlots(&f.vector, day, slotStores{slots, part.stores}, axis, sign)
		f.err = cmp.Or(f.err, err)
		return occupied
	}
	if part.slots.Has(block.BreakdownSlot) { // It has no sums by itself.
		whole := Source{Days: cell.DayRange{First: day, Last: day}, Sign: 1}
		f.err = cmp.Or(f.err, r.Add(&f.vector, whole, part.stores, list, NoAxis))
		readSlots(block.AllSlots&^part.slots, NoAxis, -1)
		f.appendLane(change, block.BreakdownSlot, list.Width)
		change.IsOnlyHourly = true
	} else if !isHourly && readSlots(part.slots, NoAxis, 1) != 0 {
		f.appendLane(change, block.BreakdownSlot, list.Width)
	}
	if isHourly {
		for slots := readSlots(part.slots, BySlot, 1); slots != 0; slots &= slots - 1 {
			f.appendLane(change, slots.GetFirst(), list.Width)
		}
	}
}

// addDaySlots adds all columns of part on one day to output. It returns the slots in which it may have added any.
func (r *Reader) addDaySlots(
	output *Vector, day cell.Day, part slotStores, axis Axis, sign int64,
) (slots block.SlotSet, _ error) {
	position, found := r.findPeriod(day)
	if !found {
		return 0, nil
	}
	r.startRead(output, part.stores, r.Schema.Columns.listAll(), axis)
	r.period = r.periods[position]
	r.base, r.err = r.period.base.get()
	if r.err != nil {
		return 0, r.err
	}
	dayIndex, occupied, changed := int(day-r.period.first), r.bitmaps.allocate(), r.bitmaps.allocate()
	for remaining := part.slots & tableSlots; remaining != 0; remaining &= remaining - 1 {
		r.findOccupiedStores(dayIndex, remaining&-remaining, occupied, changed)
		if occupied.overlaps(r.stores) {
			slots |= remaining & -remaining
		}
	}
	r.finishRead(func() {
		r.addSlots(dayIndex, []slotStores{{slots, r.stores}}, 0, sign)
		r.flushSetHours()
		r.flushCells()
	})
	return slots, r.err
}

// appendCounts appends change with the counts of the pairs of stores in the first of sides, minus those in the second.
func (f *changeFinder) appendCounts(change Change, stores Bitmap, sides ...*pairedState) {
	readDifference := func(axis Axis) {
		for index, side := range sides {
			days := cell.DayRange{First: change.Day, Last: change.Day}
			source := Source{Kind: CountedPairs, Comparison: side.comparison, Days: days, Sign: int64(1 - 2*index)}
			f.reader.Snapshot = side.Snapshot
			f.err = cmp.Or(f.err, f.reader.Add(&f.vector, source, stores, side.Schema.Columns.GetCountColumns(), axis))
		}
	}
	readDifference(NoAxis)
	f.appendLane(change, block.BreakdownSlot, 1)
	change.IsOnlyHourly = f.scope.IsHourly(f.offsetIndex, change.Day)
	if change.IsOnlyHourly {
		readDifference(BySlot)
		for slot := range SlotCount {
			f.appendLane(change, slot, 1)
		}
	}
}

// appendLane moves the lane of slot from f.vector to change, and appends that. block.BreakdownSlot has lane 0.
func (f *changeFinder) appendLane(change Change, slot, width int) {
	first, sums, start := slot%block.BreakdownSlot*width, &f.vector.Sums, len(f.entries)
	s0, s1, s2, s3 := sums[0][first:][:width], sums[1][first:][:width], sums[2][first:][:width], sums[3][first:][:width]
	s4, s5, s6, s7 := sums[4][first:][:width], sums[5][first:][:width], sums[6][first:][:width], sums[7][first:][:width]
	for c := range s0 {
		if s0[c]|s1[c]|s2[c]|s3[c]|s4[c]|s5[c]|s6[c]|s7[c] != 0 {
			f.entries.AppendColumn(Column(c), &block.Values{s0[c], s1[c], s2[c], s3[c], s4[c], s5[c], s6[c], s7[c]})
			s0[c], s1[c], s2[c], s3[c], s4[c], s5[c], s6[c], s7[c] = 0, 0, 0, 0, 0, 0, 0, 0
		}
	}
	if len(f.entries) > start {
		change.Slot, change.Row = slot, f.entries[start:]
		f.Rows = append(f.Rows, change)
	}
	if len(f.entries) > maxReadEntries {
		f.err = errTooManyChanges
	}
}
