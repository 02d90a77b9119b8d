package sums

import (
	"slices"
	"sync/atomic"
	"unsafe"
)

// changedRow holds one publication's changes of a store, ascending by column. It is immutable.
type changedRow struct {
	entries  []columnChange
	previous *changedRow
	// sequence is the number of earlier rows of all stores.
	sequence int
}

// liveStores holds changes of single stores' whole days twice, so that both one column of all stores and all columns of
// one store are sequential reads. Successors append to its arrays, so it reads only up to its own counts.
type liveStores struct {
	columns *Columns
	// byColumn is replaced whenever one of its arrays is. columnLengths has their lengths.
	byColumn             [][]columnChange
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
		columns: schema.Columns, byColumn: make([][]columnChange, columnCount), columnLengths: make([]int32, columnCount),
		lastRows: make([]atomic.Pointer[changedRow], len(schema.Stores)),
	})
}

// An array of byColumn grows by minColumnGrowth entries, plus at most maxColumnGrowth times its length. That keeps the
// heap in proportion to the changes, also on a day that only a few stores change.
const minColumnGrowth, maxColumnGrowth = 4, 3

// appendRow appends a store's changes, whose columns ascend, and returns the growth of the heap.
func (l *liveStores) appendRow(store int, entries RowChange) (addedBytes int) {
	isShared := true
	for _, entry := range entries {
		column := entry.key >> 1
		length := int(l.columnLengths[column])
		if length == len(l.byColumn[column]) {
			if isShared {
				l.byColumn, isShared = slices.Clone(l.byColumn), false
			}
			// This leaves room for a row of each store, at the column's rate so far.
			growth := min(max(length/2, length*len(l.lastRows)/max(l.rowCount, 1)), maxColumnGrowth*length)
			addedBytes -= countArrayBytes(l.byColumn[column])
			l.byColumn[column] = growCopy(l.byColumn[column], length+minColumnGrowth+growth)
			addedBytes += countArrayBytes(l.byColumn[column])
		}
		entry.key = uint32(2*store) | entry.key&1
		l.byColumn[column][length] = entry
		l.columnLengths[column]++
	}
	l.lastRows[store].Store(&changedRow{entries, l.findLastRow(store), l.rowCount})
	l.rowCount, l.entryCount = l.rowCount+1, l.entryCount+len(entries)
	return addedBytes + countArrayBytes(entries) + int(unsafe.Sizeof(changedRow{}))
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

func (r *Reader) addColumnEntries(entries []columnChange, term columnTerm, stores Bitmap, lane int, sign int64) {
	first, stride := r.getFirstIndex(lane, 0)+int(term.index), r.getFirstIndex(0, 1)
	for index := range entries {
		if e := &entries[index]; stores[e.key>>7]>>(e.key>>1&63)&1 != 0 {
			e.addToVector(r.output, first+int(e.key>>1)*stride, term.measures, sign)
		}
	}
}

// addRowEntries merges entries with terms.
func (r *Reader) addRowEntries(entries []columnChange, terms []columnTerm, firstIndex int, sign int64) {
	for _, term := range terms {
		for len(entries) > 0 && Column(entries[0].key>>1) < term.stored {
			entries = entries[1:]
		}
		for index := 0; index < len(entries) && Column(entries[index].key>>1) == term.stored; index++ {
			entries[index].addToVector(r.output, firstIndex+int(term.index), term.measures, sign*int64(term.sign))
		}
	}
}
