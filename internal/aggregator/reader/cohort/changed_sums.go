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
	m := rowMergerPool.Get().(*rowMerger)
	for f.applied != last {
		f.applied = f.applied.next
		m.addMove(source, cohorts, f.applied)
	}
	oldByteCount := f.arena.byteCount
	m.flushRows(&f.changedSums, source, cohorts, last.columnCount)
	rowMergerPool.Put(m)
	return f.arena.byteCount - oldByteCount
}

// rowMerger sums the changes of each row in a dense vector, so a laneTable gets one update for each changed column.
// Most releases of a storm change the same few rows.
type rowMerger struct {
	rows []sums.RowChange
	// targets has, from the highest bits down, a cohort, a grain, a row and an index into rows.
	targets []uint64
	sum     sums.RowSum
}

const (
	rowShift    = 32
	grainShift  = rowShift + 20
	cohortShift = grainShift + 2
)

var rowMergerPool = sync.Pool{New: func() any { return new(rowMerger) }}

func (m *rowMerger) addMove(source *sourceShape, cohorts []layout.Cohort, added *move) {
	changes := added.changes[source.index]
	for index := range changes {
		c := &changes[index]
		for g := range grainCount {
			row := source.findRow(c, g)
			if row < 0 {
				continue
			}
			target := uint64(g)<<grainShift | uint64(row)<<rowShift | uint64(len(m.rows))
			for cohort := range added.classCohorts[c.class].IterateStores {
				if g == segmentGrain || cohorts[cohort].HasSeries {
					m.targets = append(m.targets, uint64(cohort)<<cohortShift|target)
				}
			}
		}
		m.rows = append(m.rows, c.row)
	}
}

// flushRows adds all changes to output, and empties m.
func (m *rowMerger) flushRows(output *changedSums, source *sourceShape, cohorts []layout.Cohort, columnCount int) {
	if output.cohorts == nil && len(m.targets) > 0 {
		output.cohorts = make([][grainCount][]laneTable, len(cohorts))
	}
	slices.Sort(m.targets)
	for targets := m.targets; len(targets) > 0; {
		key := targets[0] >> rowShift << rowShift
		cohort, g, row := key>>cohortShift, key>>grainShift&3, int(key&(1<<grainShift-1)>>rowShift)
		if source.hasProducts(&cohorts[cohort]) {
			m.sum.SetColumnCount(columnCount)
		} else {
			m.sum.SetColumnCount(len(source.packedColumns[0].GetColumns()))
		}
		for ; len(targets) > 0 && targets[0]>>rowShift<<rowShift == key; targets = targets[1:] {
			m.sum.Add(m.rows[uint32(targets[0])], 1)
		}
		tables := &output.cohorts[cohort][g]
		for len(*tables) <= row/sums.PackedLanes {
			*tables = append(*tables, nil)
		}
		output.arena.takeRow(&(*tables)[row/sums.PackedLanes], row%sums.PackedLanes, &m.sum)
	}
	clear(m.rows)
	m.rows, m.targets = m.rows[:0], m.targets[:0]
}
