package sums

import (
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

// addTo adds measures of e to output.
func (e *liveEntry) addTo(output *Vector, index int, measures block.MeasureSet, sign int64) {
	sign <<= 32 * (e.key & 1)
	for _, measure := range output.measures {
		if measure < len(e.values) && measures.Has(measure) {
			output.Sums[measure][index] += sign * int64(e.values[measure])
		}
	}
}

// entryLists holds append-only lists. All versions share arrays, and each reads only the first counts of its entries.
type entryLists struct {
	arrays []atomic.Pointer[[]liveEntry]
	counts []int32
}

func newEntryLists(listCount int) entryLists {
	return entryLists{make([]atomic.Pointer[[]liveEntry], listCount), make([]int32, listCount)}
}

func (l *entryLists) getList(index int) []liveEntry {
	if index >= len(l.counts) || l.counts[index] == 0 {
		return nil
	}
	return (*l.arrays[index].Load())[:l.counts[index]]
}

func (l *entryLists) appendValues(index, key int, values *block.Values) {
	low, high := liveEntry{key: uint32(2 * key)}, liveEntry{key: uint32(2*key + 1)}
	var highBits int32
	for measure := range low.values {
		low.values[measure] = int32(values[measure])
		high.values[measure] = int32((values[measure] - int64(low.values[measure])) >> 32)
		highBits |= high.values[measure]
	}
	old := l.getList(index)
	list := append(old, low)
	if highBits != 0 {
		list = append(list, high)
	}
	if cap(list) != cap(old) {
		l.arrays[index].Store(new(list))
	}
	l.counts[index] = int32(len(list))
}

// liveStores holds changes of single stores' whole days twice, so that both one column of all stores and all columns of
// one store are sequential reads.
type liveStores struct {
	columns           *Columns
	byColumn, byStore entryLists
	entryCount        int
}

// extendLiveStores returns a successor of logs whose last element takes the rows of schema.
func extendLiveStores(logs []liveStores, schema *Schema) []liveStores {
	logs = slices.Clone(logs)
	if count := len(logs); count > 0 {
		last := &logs[count-1]
		if last.columns.Fingerprint == schema.Columns.Fingerprint && len(last.byStore.counts) == len(schema.Stores) {
			last.byColumn.counts, last.byStore.counts = slices.Clone(last.byColumn.counts), slices.Clone(last.byStore.counts)
			return logs
		}
	}
	byColumn, byStore := newEntryLists(schema.Columns.GetCount()), newEntryLists(len(schema.Stores))
	return append(logs, liveStores{columns: schema.Columns, byColumn: byColumn, byStore: byStore})
}

// appendRow appends the finished row of a store's changes. Each row has an entry in AllProducts, so those count them.
func (l *liveStores) appendRow(store int, changes row) {
	for column := range changes {
		if values := &changes[column]; !values.IsEmpty() || Column(column) == AllProducts {
			l.byColumn.appendValues(column, store, values)
			l.byStore.appendValues(store, column, values)
			l.entryCount++
		}
	}
}

// addLiveStores adds the changes of stores, each of which has some, from the lists with fewer entries to visit.
func (r *Reader) addLiveStores(live *liveDay, stores Bitmap, lane int, sign int64) {
	storeCount := stores.Count()
	for index := 0; index < len(live.storeLogs) && storeCount > 0; index++ {
		log, columnEntryCount := &live.storeLogs[index], 0
		terms := r.getPlan(log.columns).terms
		for _, term := range terms {
			columnEntryCount += int(log.byColumn.counts[term.stored])
		}
		if storeCount*log.entryCount < columnEntryCount*live.stores.Count() {
			for store := range stores.IterateStores {
				r.addStoreEntries(log.byStore.getList(store), terms, r.getFirstIndex(lane, store), sign)
			}
			continue
		}
		for _, term := range terms {
			r.addColumnEntries(log.byColumn.getList(int(term.stored)), term, stores, lane, sign*int64(term.sign))
		}
	}
}

func (r *Reader) addColumnEntries(entries []liveEntry, term columnTerm, stores Bitmap, lane int, sign int64) {
	first, stride := r.getFirstIndex(lane, 0)+int(term.index), r.getFirstIndex(0, 1)
	for _, measure := range r.output.measures {
		if measure >= OwnCells || !term.measures.Has(measure) {
			continue
		}
		sums := r.output.Sums[measure][first:]
		for index := range entries {
			if e := &entries[index]; stores[e.key>>7]>>(e.key>>1&63)&1 != 0 {
				sums[int(e.key>>1)*stride] += sign * int64(e.values[measure]) << (e.key << 5 & 32)
			}
		}
	}
}

// addStoreEntries merges the ascending columns of each row in entries with terms.
func (r *Reader) addStoreEntries(entries []liveEntry, terms []columnTerm, firstIndex int, sign int64) {
	position := 0
	for index := range entries {
		column := Column(entries[index].key >> 1)
		if column == AllProducts {
			position = 0
		}
		for position < len(terms) && terms[position].stored < column {
			position++
		}
		for _, term := range terms[position:] {
			if term.stored != column {
				break
			}
			entries[index].addTo(r.output, firstIndex+int(term.index), term.measures, sign*int64(term.sign))
		}
	}
}
