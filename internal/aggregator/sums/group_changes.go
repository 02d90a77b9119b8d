package sums

import (
	"math/bits"
	"runtime"
	"slices"
	"sync"
	"unsafe"

	"github.com/storesum/storesum/internal/aggregator/block"
)

// grain selects the totals, the series or the hours of a cohortSums.
type grain int

const (
	segmentGrain grain = iota
	dayGrain
	hourGrain
	grainCount
)

// changedSums holds the changes of one source, cohort and grain since the build, through the last applied move.
// Applying every move to every cohort at once would take a cache miss for each value, so a read applies only its own
// moves, and Group.ApplyMoves applies many to one cohort after another.
type changedSums struct {
	mutex   sync.RWMutex
	applied *move
	// tables has pageLanes rows each. A row is a segment, a day, or a slot in the table of an hourly day.
	tables []laneTable
}

// laneTable holds the lanes of each column that have changed. A column's values are contiguous, so a read of a few
// columns takes two cache misses for each, whatever its days. It is empty if columns is nil.
type laneTable struct {
	columns []laneRun
	values  []block.Values
}

// laneRun locates the values of lanes, which ascend. Their capacity is the next power of two.
type laneRun struct {
	lanes uint64
	start int
}

func (r *laneRun) countLanes() int { return bits.OnesCount64(r.lanes) }

func (r *laneRun) findPosition(lane int) int {
	return r.start + bits.OnesCount64(r.lanes&(1<<(lane&63)-1))
}

// prefetchLane makes the cache misses of one lane of count columns overlap.
func (t *laneTable) prefetchLane(lane, count int, getColumn func(index int) Column) {
	var sum uint64
	for index := range count {
		sum += t.columns[min(int(getColumn(index)), len(t.columns)-1)].lanes
	}
	for index := range count {
		if position := t.columns[min(int(getColumn(index)), len(t.columns)-1)].findPosition(lane); position < len(t.values) {
			sum += uint64(t.values[position][0])
		}
	}
	runtime.KeepAlive(sum)
}

// prefetchElements starts to load elements into the cache.
func prefetchElements[T any](elements []T) {
	if len(elements) > 0 {
		prefetchLines(unsafe.Slice((*byte)(unsafe.Pointer(&elements[0])), uintptr(len(elements))*unsafe.Sizeof(elements[0])))
	}
}

// insertLane adds a zero to run.
func (t *laneTable) insertLane(run *laneRun, lane int) {
	count := run.countLanes()
	if count&(count-1) == 0 {
		if len(t.values)+2*count+1 > cap(t.values) {
			t.compact()
		}
		t.appendRun(run, t.values, max(1, 2*count))
	}
	position := run.findPosition(lane)
	copy(t.values[position+1:], t.values[position:run.start+count])
	t.values[position], run.lanes = block.Values{}, run.lanes|1<<lane
}

// appendRun moves run from source to the end of t.values.
func (t *laneTable) appendRun(run *laneRun, source []block.Values, capacity int) {
	start := len(t.values)
	t.values = slices.Grow(t.values, capacity)[:start+capacity]
	copy(t.values[start:], source[run.start:][:run.countLanes()])
	run.start = start
}

// compact copies the runs to a larger array, without the gaps that moved ones have left.
func (t *laneTable) compact() {
	old := t.values
	t.values = make([]block.Values, 0, len(old)*3/2+8)
	for column := range t.columns {
		if run := &t.columns[column]; run.lanes != 0 {
			t.appendRun(run, old, 1<<bits.Len(uint(run.countLanes()-1)))
		}
	}
}

// findRow returns the row of change, or -1 if g has none.
func (s *sourceSums) findRow(change *sourceChange, g grain) int {
	switch {
	case g == hourGrain:
		if index, isHourly := slices.BinarySearch(s.hourlyDays, change.day); isHourly && change.slot < SlotCount {
			return index*pageLanes + change.slot
		}
	case change.isOnlyHourly:
	case g == dayGrain && change.day == s.days.Last: // Most changes are of today, which is a segment by itself.
	case g == dayGrain:
		return int(change.day - s.days.First)
	default:
		next, _ := slices.BinarySearch(s.bounds, change.day+1)
		return next - 1
	}
	return -1
}

// applyMoves applies the moves through last to one grain of a cohort, unless they have been applied.
func (s *sourceSums) applyMoves(cohort int, g grain, last *move) {
	c := &s.cohorts[cohort].changed[g]
	c.mutex.Lock()
	defer c.mutex.Unlock()
	type rowUpdate struct {
		*sourceChange
		row int
	}
	// The changes of a batch are fetched together.
	batch := make([]rowUpdate, 0, 16)
	applyBatch := func() {
		for _, update := range batch {
			c.addToRow(update.row, update.sourceChange, len(s.cohorts[cohort].columns.columns))
		}
		batch = batch[:0]
	}
	for c.applied.sequence < last.sequence {
		c.applied = c.applied.next
		changes := c.applied.changes[s.index]
		for index := range changes {
			change := &changes[index]
			if !change.cohorts.Contains(cohort) {
				continue
			}
			if row := s.findRow(change, g); row >= 0 {
				prefetchElements(change.rowChange)
				batch = append(batch, rowUpdate{change, row})
			}
			if len(batch) == cap(batch) {
				applyBatch()
			}
		}
	}
	applyBatch()
}

func (c *changedSums) addToRow(row int, change *sourceChange, columnCount int) {
	if row < 0 {
		return
	}
	for len(c.tables) <= row/pageLanes {
		c.tables = append(c.tables, laneTable{})
	}
	t, lane := &c.tables[row/pageLanes], row%pageLanes
	if t.columns == nil {
		t.columns = make([]laneRun, columnCount)
	}
	entries := change.rowChange
	t.prefetchLane(lane, len(entries), func(index int) Column { return entries[index].getColumn() })
	for index := range entries {
		column := entries[index].getColumn()
		if int(column) >= len(t.columns) {
			continue
		}
		run := &t.columns[column]
		if run.lanes>>lane&1 == 0 {
			t.insertLane(run, lane)
		}
		entries[index].addTo(&t.values[run.findPosition(lane)], change.sign)
	}
}

// ApplyMoves applies each move to all cohorts, which releases it.
func (g *Group) ApplyMoves() {
	for _, o := range g.offsets {
		o.mutex.Lock()
		last, isApplied := o.lastMove, o.lastMove.sequence == o.appliedSequence
		o.appliedSequence = last.sequence
		if g.IsOutdated() {
			o.positions = nil // They would keep every later changeLog alive.
		}
		o.mutex.Unlock()
		for index := 0; index < len(o.sources) && !isApplied; index++ {
			for cohort := range g.cohorts {
				for grain := range g.cohorts[cohort].countGrains() {
					o.sources[index].applyMoves(cohort, grain, last)
				}
			}
		}
	}
}

func (c *Cohort) countGrains() grain {
	if c.HasSeries {
		return grainCount
	}
	return segmentGrain + 1
}
