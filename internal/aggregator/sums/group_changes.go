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

// prefetchLane makes the cache misses of one lane of columns overlap.
func (t *laneTable) prefetchLane(lane int, columns []Column) {
	var sum uint64
	for _, column := range columns {
		sum += t.columns[column].lanes
	}
	for _, column := range columns {
		if position := t.columns[column].findPosition(lane); position < len(t.values) {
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
	m := rowMergerPool.Get().(*rowMerger)
	for c.applied.sequence < last.sequence {
		c.applied = c.applied.next
		changes := c.applied.changes[s.index]
		for index := range changes {
			if change := &changes[index]; change.cohorts.Contains(cohort) {
				m.addChange(s.findRow(change, g), change)
			}
		}
	}
	columnCount := len(s.cohorts[cohort].columns.columns)
	if s.cohorts[cohort].hasProducts {
		columnCount = max(columnCount, last.columnCount)
	}
	m.flushRows(c, columnCount)
	rowMergerPool.Put(m)
}

// rowMerger sums the changes of each row in a dense vector, so a laneTable gets one update for each changed column.
// Most releases of a storm change the same few rows. See journal/decisions/group-sums.md.
type rowMerger struct {
	// changes is indexed by row, and rows lists its elements that are not empty.
	changes [][]*sourceChange
	rows    []int
	// sums is zero between two rows. changed and columns both have the columns that a row has changed.
	sums    []block.Values
	changed Bitmap
	columns []Column
}

var rowMergerPool = sync.Pool{New: func() any { return new(rowMerger) }}

// addChange ignores a negative row.
func (m *rowMerger) addChange(row int, change *sourceChange) {
	if row < 0 {
		return
	}
	if row >= len(m.changes) {
		m.changes = growCopy(m.changes, row+pageLanes)
	}
	if len(m.changes[row]) == 0 {
		m.rows = append(m.rows, row)
	}
	m.changes[row] = append(m.changes[row], change)
}

// flushRows adds the first columnCount columns of all changes to c, and empties m.
func (m *rowMerger) flushRows(c *changedSums, columnCount int) {
	if len(m.sums) < columnCount {
		m.sums, m.changed = make([]block.Values, columnCount), make(Bitmap, countWords(columnCount))
	}
	for _, row := range m.rows {
		m.sumChanges(m.changes[row], m.sums[:columnCount])
		clear(m.changes[row])
		m.changes[row] = m.changes[row][:0]
		for len(c.tables) <= row/pageLanes {
			c.tables = append(c.tables, laneTable{})
		}
		t, lane := &c.tables[row/pageLanes], row%pageLanes
		if len(t.columns) < columnCount {
			t.columns = growCopy(t.columns, columnCount)
		}
		t.prefetchLane(lane, m.columns)
		for _, column := range m.columns {
			run := &t.columns[column]
			if run.lanes>>lane&1 == 0 {
				t.insertLane(run, lane)
			}
			t.values[run.findPosition(lane)].Add(&m.sums[column])
			m.sums[column] = block.Values{}
		}
	}
	m.rows = m.rows[:0]
}

// sumChanges adds changes to sums, and sets m.columns.
func (m *rowMerger) sumChanges(changes []*sourceChange, sums []block.Values) {
	const prefetchDistance = 4
	for _, change := range changes[:min(prefetchDistance, len(changes))] {
		prefetchElements(change.rowChange)
	}
	for position, change := range changes {
		if position+prefetchDistance < len(changes) {
			prefetchElements(changes[position+prefetchDistance].rowChange)
		}
		addColumnChanges(sums, m.changed, change.rowChange, change.sign)
	}
	m.columns = m.columns[:0]
	for column := range m.changed.IterateStores {
		m.columns = append(m.columns, Column(column))
	}
	clear(m.changed)
}

// addColumnChangesPortably adds sign, which is 1 or -1, times entries to sums, and their columns to changed. It ignores
// the columns that sums lacks.
func addColumnChangesPortably(sums []block.Values, changed Bitmap, entries rowChange, sign int64) {
	for index := range entries {
		if column := int(entries[index].getColumn()); column < len(sums) {
			entries[index].addTo(&sums[column], sign)
			changed[column/64] |= 1 << (column % 64)
		}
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
