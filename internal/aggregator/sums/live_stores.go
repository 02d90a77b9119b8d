package sums

import (
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/storesum/storesum/internal/aggregator/block"
)

// liveEntry is a change of one column of one store's whole day. It has no pointer, and two fill a cache line.
type liveEntry struct {
	// key is twice the store or the column, plus 1 if values are the high halves of those of the entry before it.
	key    uint32
	values [OwnCells]int32
}

func appendEntries(entries []liveEntry, column int, values *block.Values) []liveEntry {
	low, high := liveEntry{key: uint32(2 * column)}, liveEntry{key: uint32(2*column + 1)}
	var highBits int32
	for measure := range low.values {
		low.values[measure] = int32(values[measure])
		high.values[measure] = int32((values[measure] - int64(low.values[measure])) >> 32)
		highBits |= high.values[measure]
	}
	if highBits != 0 {
		return append(entries, low, high)
	}
	return append(entries, low)
}

// changedRow holds one publication's changes of a store, ascending by column. It is immutable.
type changedRow struct {
	entries  []liveEntry
	previous *changedRow
	// sequence is the number of earlier rows of all stores.
	sequence int
}

// liveStores holds changes of single stores' whole days twice, so that both one column of all stores and all columns of
// one store are sequential reads. Successors append to its arrays, so it reads only up to its own counts.
type liveStores struct {
	columns *Columns
	// byColumn is replaced whenever one of its arrays is. columnLengths has their lengths.
	byColumn             [][]liveEntry
	columnLengths        []int32
	lastRows             []atomic.Pointer[changedRow]
	rowCount, entryCount int
}

// extendLiveStores returns a successor of logs whose last element takes the rows of schema.
func extendLiveStores(logs []liveStores, schema *Schema) []liveStores {
	logs, columnCount := slices.Clone(logs), schema.Columns.GetCount()
	if count := len(logs); count > 0 {
		last := &logs[count-1]
		if last.columns.Fingerprint == schema.Columns.Fingerprint && len(last.lastRows) == len(schema.Stores) {
			last.columnLengths = slices.Clone(last.columnLengths)
			return logs
		}
	}
	return append(logs, liveStores{
		columns: schema.Columns, byColumn: make([][]liveEntry, columnCount), columnLengths: make([]int32, columnCount),
		lastRows: make([]atomic.Pointer[changedRow], len(schema.Stores)),
	})
}

// appendRow appends the finished row of a store's changes. It overwrites buffer.
func (l *liveStores) appendRow(store int, changes row, buffer *[]liveEntry) {
	entries, isShared := (*buffer)[:0], true
	for column := range changes {
		if !changes[column].IsEmpty() {
			entries = appendEntries(entries, column, &changes[column])
		}
	}
	for _, entry := range entries {
		column := entry.key >> 1
		length := int(l.columnLengths[column])
		if length == len(l.byColumn[column]) {
			if isShared {
				l.byColumn, isShared = slices.Clone(l.byColumn), false
			}
			// This leaves room for a row of each store, at the column's rate so far.
			l.byColumn[column] = growCopy(l.byColumn[column], length+8+max(length/2, length*len(l.lastRows)/max(l.rowCount, 1)))
		}
		entry.key = uint32(2*store) | entry.key&1
		l.byColumn[column][length] = entry
		l.columnLengths[column]++
	}
	l.lastRows[store].Store(&changedRow{slices.Clone(entries), l.findLastRow(store), l.rowCount})
	*buffer, l.rowCount, l.entryCount = entries, l.rowCount+1, l.entryCount+len(entries)
}

func (l *liveStores) findLastRow(store int) *changedRow {
	last := l.lastRows[store].Load()
	for last != nil && last.sequence >= l.rowCount {
		last = last.previous
	}
	return last
}

// rowLookupCost is the time of the cache misses that lead to a changedRow, in sequential entries.
const rowLookupCost = 48

// addLiveStores adds the changes of stores, each of which has some, by row or by column, whichever costs less.
func (r *Reader) addLiveStores(live *liveDay, stores Bitmap, lane int, sign int64) {
	storeCount := stores.Count()
	for index := 0; index < len(live.storeLogs) && storeCount > 0; index++ {
		log, columnCost := &live.storeLogs[index], 0
		plan, rowCost := r.getPlan(log.columns), log.rowCount*rowLookupCost
		for _, term := range plan.terms {
			columnCost += int(log.columnLengths[term.stored])
		}
		if plan.hasProducts {
			rowCost += log.entryCount
		}
		if storeCount*rowCost >= columnCost*live.stores.Count() {
			for _, term := range plan.terms {
				entries := log.byColumn[term.stored][:log.columnLengths[term.stored]]
				r.addColumnEntries(entries, term, stores, lane, sign*int64(term.sign))
			}
			continue
		}
		for store := range stores.IterateStores {
			if store >= len(log.lastRows) {
				break
			}
			for changed := log.findLastRow(store); changed != nil; changed = changed.previous {
				r.addRowEntries(changed.entries, plan.terms, r.getFirstIndex(lane, store), sign)
			}
		}
	}
}

func (r *Reader) addColumnEntries(entries []liveEntry, term columnTerm, stores Bitmap, lane int, sign int64) {
	first, stride := r.getFirstIndex(lane, 0)+int(term.index), r.getFirstIndex(0, 1)
	for index := range entries {
		if e := &entries[index]; stores[e.key>>7]>>(e.key>>1&63)&1 != 0 {
			e.addTo(r.output, first+int(e.key>>1)*stride, term.measures, sign)
		}
	}
}

// addRowEntries merges entries with terms.
func (r *Reader) addRowEntries(entries []liveEntry, terms []columnTerm, firstIndex int, sign int64) {
	for _, term := range terms {
		for len(entries) > 0 && Column(entries[0].key>>1) < term.stored {
			entries = entries[1:]
		}
		for index := 0; index < len(entries) && Column(entries[index].key>>1) == term.stored; index++ {
			entries[index].addTo(r.output, firstIndex+int(term.index), term.measures, sign*int64(term.sign))
		}
	}
}

func (e *liveEntry) addTo(output *Vector, index int, measures block.MeasureSet, sign int64) {
	for measures &= output.set &^ (1 << OwnCells); measures != 0; measures &= measures - 1 {
		measure := bits.TrailingZeros8(uint8(measures))
		output.Sums[measure][index] += sign * int64(e.values[measure]) << (e.key << 5 & 32)
	}
}
