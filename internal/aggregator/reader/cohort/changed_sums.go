package cohort

import (
	"slices"
	"sync"

	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/sums"
)

// move is a section in the terms of one generation. Moves form a list in the order of the frames.
type move struct {
	sequence uint64
	// columnCount is above each column of this move and of the earlier ones.
	columnCount int
	// changes is indexed by source, and classCohorts by change.class.
	changes      [][]change
	classCohorts []sums.Bitmap
	next         *move
}

// changedSums holds the sum of some moves, for one source.
type changedSums struct {
	// cohorts is nil until the first change. Each table has sums.PackedLanes rows.
	cohorts [][grainCount][]laneTable
	arena   valueArena
}

// followedSums holds the changes of one source since the load, through the last applied move. A read first applies the
// moves of its view, and then subtracts any later ones. So a frame costs nothing under the node's mutex, the sources
// that pages seldom read get many frames at once, and no view holds up a frame.
type followedSums struct {
	mutex   sync.RWMutex
	applied *move
	changedSums
}

// applyMoves applies the moves through last, unless that has been done. It returns the bytes that it has allocated.
func (f *followedSums) applyMoves(source *sourceShape, cohorts []layout.Cohort, last *move) (byteCount int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.applied.sequence >= last.sequence {
		return 0
	}
	m, oldByteCount := rowMergerPool.Get().(*rowMerger), f.arena.byteCount
	for f.applied != last {
		f.applied = f.applied.next
		m.addMove(source, f.applied)
		if len(m.entries) > maxMergedEntries || f.applied == last {
			m.flushRows(&f.changedSums, source, cohorts, last.columnCount)
		}
	}
	rowMergerPool.Put(m)
	return f.arena.byteCount - oldByteCount
}

// rowMerger sums the changes of each row in a dense vector, so a laneTable gets one update for each changed column.
// Most releases of a storm change the same few rows.
type rowMerger struct {
	// changes are decoded into entries. A frame stays encoded until then, which takes a third of the memory.
	changes []decodedChange
	entries sums.RowChange
	// targets has, from the highest bits down, a grain, a row and an index into changes.
	targets []uint64
	// byCohort has the changes of one row, and changedCohorts its elements that are not empty.
	byCohort       [layout.MaxCohorts][]uint32
	changedCohorts []int
	sum            sums.RowSum
}

type decodedChange struct {
	row     sums.RowChange
	cohorts sums.Bitmap
}

const (
	// maxMergedEntries keeps the entries of one flush within about 4 MiB of the cache.
	maxMergedEntries = 100_000

	rowShift, grainShift = 32, 60
)

var rowMergerPool = sync.Pool{New: func() any { return new(rowMerger) }}

func (m *rowMerger) addMove(source *sourceShape, added *move) {
	changes := added.changes[source.index]
	for index := range changes {
		c, targetCount := &changes[index], len(m.targets)
		for g := range grainCount {
			if row := source.findRow(c, g); row >= 0 {
				m.targets = append(m.targets, uint64(g)<<grainShift|uint64(row)<<rowShift|uint64(len(m.changes)))
			}
		}
		if start := len(m.entries); len(m.targets) > targetCount {
			m.entries = c.row.AppendDecoded(m.entries)
			m.changes = append(m.changes, decodedChange{m.entries[start:], added.classCohorts[c.class]})
		}
	}
}

// flushRows adds all changes to output, and empties m.
func (m *rowMerger) flushRows(output *changedSums, source *sourceShape, cohorts []layout.Cohort, columnCount int) {
	if output.cohorts == nil && len(m.targets) > 0 {
		output.cohorts = make([][grainCount][]laneTable, len(cohorts))
	}
	slices.Sort(m.targets)
	for position, target := range m.targets {
		g, row := grain(target>>grainShift), int(target&(1<<grainShift-1)>>rowShift)
		for cohort := range m.changes[uint32(target)].cohorts.IterateStores {
			if g == segmentGrain || cohorts[cohort].HasSeries {
				if len(m.byCohort[cohort]) == 0 {
					m.changedCohorts = append(m.changedCohorts, cohort)
				}
				m.byCohort[cohort] = append(m.byCohort[cohort], uint32(target))
			}
		}
		if position+1 < len(m.targets) && m.targets[position+1]>>rowShift == target>>rowShift {
			continue
		}
		for _, cohort := range m.changedCohorts {
			m.sum.SetColumnCount(len(source.packedColumns[0].GetColumns()))
			if source.hasProducts(&cohorts[cohort]) {
				m.sum.SetColumnCount(columnCount)
			}
			for _, index := range m.byCohort[cohort] {
				m.sum.Add(m.changes[index].row, 1)
			}
			m.byCohort[cohort] = m.byCohort[cohort][:0]
			output.takeRow(cohort, g, row, &m.sum)
		}
		m.changedCohorts = m.changedCohorts[:0]
	}
	clear(m.changes)
	m.changes, m.entries, m.targets = m.changes[:0], m.entries[:0], m.targets[:0]
}

// takeRow adds the row of sum, and clears sum.
func (c *changedSums) takeRow(cohort int, g grain, row int, sum *sums.RowSum) {
	tables := &c.cohorts[cohort][g]
	for len(*tables) <= row/sums.PackedLanes {
		*tables = append(*tables, nil)
	}
	c.arena.takeRow(&(*tables)[row/sums.PackedLanes], row%sums.PackedLanes, sum)
}
