package sums

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
)

// A source is the sum of some slots of each store-day. Between an older and a newer position it therefore changes by
// the older cells of the slots that have entered or left it, plus the logged changes of the cells in its newer slots.

var (
	errUnknownChanges = errors.New("the changes between two snapshots of sums are unknown")
	errSnapshotTooOld = errors.New("the sums of a group cannot be reverted to an older snapshot")
)

// sourceChange is a change of one source, for each of some cohorts.
type sourceChange struct {
	cohorts Bitmap
	// day is the later day of the pair. slot is that of a cellChange.
	day  cell.Day
	slot int
	// isOnlyHourly means that another change has the sums of the whole day.
	isOnlyHourly bool
	sign         int64
	rowChange
}

func (o *offsetSums) findPosition(snapshot *Snapshot) (result position, err error) {
	result.Snapshot = snapshot
	if o.offset != 0 {
		result.comparison, err = snapshot.Compare(o.sources[0].days, o.offset)
	}
	return result, err
}

// moveTo returns the view of snapshots. No position moves to older cells, since later views would have to undo that.
func (o *offsetSums) moveTo(g *Group, snapshots []*Snapshot) (offsetView, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	view := offsetView{offsetSums: o, move: o.lastMove}
	if o.positions == nil {
		return view, errUnknownChanges
	}
	isCurrent := func(p position, snapshot *Snapshot) bool { return snapshot == nil || snapshot == p.Snapshot }
	if slices.EqualFunc(o.positions, snapshots, isCurrent) {
		return view, nil
	}
	f := newChangeFinder(g, o)
	defer f.close()
	var changes sourceChanges
	positions, columnCount := slices.Clone(o.positions), o.lastMove.columnCount
	for shard, snapshot := range snapshots {
		if isCurrent(positions[shard], snapshot) {
			continue
		}
		f.memberships = g.storeMemberships[shard]
		target, err := o.findPosition(snapshot)
		if snapshot.shard == positions[shard].shard && snapshot.log.sequence < positions[shard].log.sequence {
			if err != nil || f.appendChanges(&view.reversals, target, positions[shard], -1) != nil {
				return view, errSnapshotTooOld
			}
			continue
		}
		if err == nil {
			err = f.appendChanges(&changes, positions[shard], target, 1)
		}
		if err != nil {
			return view, err
		}
		positions[shard] = target
	}
	o.positions = positions
	for _, p := range positions {
		columnCount = max(columnCount, p.Schema.Columns.GetCount())
	}
	if slices.ContainsFunc(changes[:], func(list []sourceChange) bool { return len(list) > 0 }) {
		view.move = &move{sequence: o.lastMove.sequence + 1, columnCount: columnCount, changes: changes}
		o.lastMove.next, o.lastMove = view.move, view.move
	}
	return view, nil
}

// changeFinder lists the changes of the sources of one offset.
type changeFinder struct {
	*offsetSums
	group  *Group
	reader *Reader
	// memberships is that of the shard, and the others are the arguments of appendChanges.
	memberships  []int32
	older, newer position
	output       *sourceChanges
	sign         int64
	// err is the first failure of a read.
	err error
	// vector has SlotCount lanes of all columns. It is zero between reads.
	vector Vector
	row    rowChange
}

var changeFinderPool = sync.Pool{New: func() any { return new(changeFinder) }}

func newChangeFinder(g *Group, o *offsetSums) *changeFinder {
	f := changeFinderPool.Get().(*changeFinder)
	f.group, f.offsetSums, f.reader = g, o, NewReader(func() error { return nil })
	return f
}

// close discards a finder that was interrupted, whose vector may not be zero.
func (f *changeFinder) close() {
	f.reader.Close()
	if f.err == nil && f.output == nil {
		*f = changeFinder{vector: f.vector, row: f.row}
		changeFinderPool.Put(f)
	}
}

// appendChanges appends sign times the changes from older to newer.
func (f *changeFinder) appendChanges(output *sourceChanges, older, newer position, sign int64) error {
	if older.shard != newer.shard || !slices.Equal(older.hidden, newer.hidden) ||
		len(older.Schema.Stores) < len(f.memberships) || older.Schema.Columns.GetCount() < f.group.columns.GetCount() ||
		len(newer.Schema.Stores) < len(f.memberships) ||
		older.Schema != newer.Schema && !newer.Schema.Columns.keepsNumbers(older.Schema.Columns) {
		return errUnknownChanges
	}
	if !newer.Schema.Columns.extends(older.Schema.Columns) {
		f.group.hasMovedProducts.Store(true)
	}
	f.output, f.older, f.newer, f.sign = output, older, newer, sign
	for entry := older.log; entry != newer.log; {
		entry = entry.next.Load()
		if entry.isIncomplete {
			return errUnknownChanges
		}
		for index := range entry.changes {
			f.appendCellChange(&entry.changes[index])
		}
	}
	if older.comparison != newer.comparison {
		f.appendPairChanges()
	}
	f.output = nil
	return f.err
}

func (f *changeFinder) getShift(s *sourceSums) cell.Day {
	if s.isEarlier {
		return f.offset
	}
	return 0
}

func (f *changeFinder) appendCellChange(c *cellChange) {
	if c.store >= len(f.memberships) {
		return
	}
	for _, s := range f.sources {
		day := c.day + f.getShift(s)
		if s.days.Contains(day) &&
			(s.kind == Everything || f.newer.comparison.getPair(day, c.store).selectSlots(s.kind).Has(c.slot)) {
			f.output.add(s, sourceChange{f.group.memberships[f.memberships[c.store]], day, c.slot, false, f.sign, c.rowChange})
		}
	}
}

// pairChange is equal for the stores of one day whose changes are read together.
type pairChange struct {
	membership   int32
	older, newer pairState
}

func (f *changeFinder) appendPairChanges() {
	older, newer := f.older.comparison, f.newer.comparison
	if length := SlotCount * f.older.Schema.Columns.listAll().Width; len(f.vector.Sums[0]) != length {
		f.vector.Reset(block.AllMeasures, length)
	}
	changedHours := f.newer.listChangedHours(f.older.Snapshot, f.sources[0].days)
	for day, changed := range newer.listChangedPairs(older, f.sources[0].days, changedHours) {
		batches := map[pairChange]Bitmap{}
		for store := range changed.IterateStores {
			if store >= len(f.memberships) {
				break
			}
			key := pairChange{f.memberships[store], older.getPair(day, store), newer.getPair(day, store)}
			stores := batches[key]
			stores.Add(store)
			batches[key] = stores
		}
		for key, stores := range batches {
			for _, s := range f.sources {
				change := sourceChange{cohorts: f.group.memberships[key.membership], day: day, sign: f.sign}
				if s.kind == CountedPairs {
					f.appendCounts(s, change, stores)
					continue
				}
				before, after := key.older.selectSlots(s.kind), key.newer.selectSlots(s.kind)
				f.appendSlots(s, change, slotStores{after &^ before, stores})
				change.sign = -f.sign
				f.appendSlots(s, change, slotStores{before &^ after, stores})
			}
		}
	}
}

// appendSlots appends change with the older cells of part.
func (f *changeFinder) appendSlots(s *sourceSums, change sourceChange, part slotStores) {
	if part.slots == 0 {
		return
	}
	r, day, list := f.reader, change.day-f.getShift(s), f.older.Schema.Columns.listAll()
	r.Snapshot = f.older.Snapshot
	_, isHourly := slices.BinarySearch(s.hourlyDays, change.day)
	readSlots := func(slots block.SlotSet, axis Axis, sign int64) block.SlotSet {
		occupied, err := r.addDaySlots(&f.vector, day, slotStores{slots, part.stores}, axis, sign)
		f.err = cmp.Or(f.err, err)
		return occupied
	}
	if part.slots.Has(block.BreakdownSlot) { // It has no sums by itself.
		whole := Source{Days: cell.DayRange{First: day, Last: day}, Sign: 1}
		f.err = cmp.Or(f.err, r.Add(&f.vector, whole, part.stores, list, NoAxis))
		readSlots(block.AllSlots&^part.slots, NoAxis, -1)
		f.appendLane(s, change, block.BreakdownSlot, list.Width)
		change.isOnlyHourly = true
	} else if !isHourly && readSlots(part.slots, NoAxis, 1) != 0 {
		f.appendLane(s, change, block.BreakdownSlot, list.Width)
	}
	if isHourly {
		for slots := readSlots(part.slots, BySlot, 1); slots != 0; slots &= slots - 1 {
			f.appendLane(s, change, slots.GetFirst(), list.Width)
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

// appendCounts appends change with the newer counts of the pairs of stores, minus the older ones.
func (f *changeFinder) appendCounts(s *sourceSums, change sourceChange, stores Bitmap) {
	readDifference := func(axis Axis) {
		for side, p := range [...]position{f.newer, f.older} {
			days := cell.DayRange{First: change.day, Last: change.day}
			source := Source{Kind: CountedPairs, Comparison: p.comparison, Days: days, Sign: int64(1 - 2*side)}
			f.reader.Snapshot = p.Snapshot
			f.err = cmp.Or(f.err, f.reader.Add(&f.vector, source, stores, s.cohorts[0].columns, axis))
		}
	}
	readDifference(NoAxis)
	f.appendLane(s, change, block.BreakdownSlot, 1)
	_, change.isOnlyHourly = slices.BinarySearch(s.hourlyDays, change.day)
	if change.isOnlyHourly {
		readDifference(BySlot)
		for slot := range SlotCount {
			if !f.vector.IsZero(slot) {
				f.appendLane(s, change, slot, 1)
			}
		}
	}
}

// appendLane moves the lane of slot from f.vector to change, and appends that. block.BreakdownSlot has lane 0.
func (f *changeFinder) appendLane(s *sourceSums, change sourceChange, slot, width int) {
	first, sums := slot%block.BreakdownSlot*width, &f.vector.Sums
	s0, s1, s2, s3 := sums[0][first:][:width], sums[1][first:][:width], sums[2][first:][:width], sums[3][first:][:width]
	s4, s5, s6, s7 := sums[4][first:][:width], sums[5][first:][:width], sums[6][first:][:width], sums[7][first:][:width]
	for c := range s0 {
		if s0[c]|s1[c]|s2[c]|s3[c]|s4[c]|s5[c]|s6[c]|s7[c] != 0 {
			f.row.appendColumn(Column(c), &block.Values{s0[c], s1[c], s2[c], s3[c], s4[c], s5[c], s6[c], s7[c]})
			s0[c], s1[c], s2[c], s3[c], s4[c], s5[c], s6[c], s7[c] = 0, 0, 0, 0, 0, 0, 0, 0
		}
	}
	if len(f.row) > 0 {
		change.slot, change.rowChange = slot, f.row.takeCopy()
		f.output.add(s, change)
	}
}
