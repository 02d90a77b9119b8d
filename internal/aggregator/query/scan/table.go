package scan

import (
	"slices"
	"sync"

	"github.com/storesum/storesum/internal/arena"
)

const (
	// initialValueCount bounds the first allocation of a table, which is for all records that its plan allows.
	initialValueCount = 1 << 14
	// maxDoubledValueCount is the size from which a table grows by a quarter, so that little of its limit is unused.
	maxDoubledValueCount = 1 << 21
	// maxPooledBytes keeps the large buffers that have no arena.Pool from outliving their reservation.
	maxPooledBytes = 1 << 20
	// maxSearchedKeys is the number of time buckets up to which a search is faster than a map.
	maxSearchedKeys = 8
	bucketBytes     = 128
)

// Table holds the sums of a query, or of a part of its stores, as columns. It has a record for each time bucket and
// store group with cells. Each accumulator of the plan is a column with groupCount values for each record, and each
// pair count is a column with one. A Table is not safe for concurrent use.
type Table struct {
	plan   *Plan
	memory *MemoryReservation
	// countedBytes is its part of memory.
	countedBytes int

	// keys has the key of each time bucket. bucketsByKey is empty up to maxSearchedKeys.
	keys         []timeKey
	bucketsByKey map[timeKey]uint32
	records      []recordKey
	// recordIndexes holds 1 + the index of a record, or 0, by bucket and store group. The rest of its array is zero.
	recordIndexes []uint32
	indexArray    *arena.Array[uint32]
	// values holds the columns in order, each with room for capacity records. It is zero after the last record.
	values     []int64
	valueArray *arena.Array[int64]
	capacity   int
	// totals holds the results of getUnallocated, getUndated, and getStoreBaskets for each side.
	totals []int64

	rowDoubts
}

type recordKey struct{ bucket, storeGroup uint32 }

// prunedRecord sums the records that have none of the plan's top rows. It exists only if the plan has a Top, and then
// has no key.
const prunedRecord = 0

var (
	tablePool = sync.Pool{New: func() any { return &Table{bucketsByKey: map[timeKey]uint32{}} }}
	valuePool arena.Pool[int64]
	// indexPool has only zeros. A ranking has an index for every store, but a record for few of them.
	indexPool arena.Pool[uint32]
)

// NewTable returns an empty table. Release recycles it.
func NewTable(p *Plan, memory *MemoryReservation) *Table {
	t := tablePool.Get().(*Table)
	t.plan, t.memory = p, memory
	t.totals = append(t.totals[:0], make([]int64, 2*p.accumulatorCount+2*int(sideCount))...)
	if p.Spec.Top != nil {
		t.reserveRecords(1)
		t.records = append(t.records, recordKey{})
	}
	return t
}

// Release recycles t, which must not be used afterward. Its memory stays counted.
func (t *Table) Release() {
	for _, key := range t.records[t.getFirstRecord():] {
		*t.findRecordIndex(key) = 0
	}
	indexPool.Put(t.indexArray)
	valuePool.Put(t.valueArray)
	if 8*cap(t.records)+bucketBytes*cap(t.keys) > maxPooledBytes {
		return
	}
	clear(t.bucketsByKey)
	t.resetDoubts()
	*t = Table{
		keys: t.keys[:0], bucketsByKey: t.bucketsByKey, records: t.records[:0], totals: t.totals, rowDoubts: t.rowDoubts,
	}
	tablePool.Put(t)
}

func (t *Table) countBytes(byteCount int) {
	t.countedBytes += byteCount
	t.memory.addBytes(byteCount)
}

// getFirstRecord returns the index of the first record that has a key.
func (t *Table) getFirstRecord() int {
	if t.plan.Spec.Top != nil {
		return prunedRecord + 1
	}
	return 0
}

// getColumn returns the values of a column, and their number for each record. The accumulators come first, and then the
// pair counts. The result is valid until a record is added.
func (t *Table) getColumn(column int) (values []int64, width int) {
	start, width := t.plan.locateColumn(column)
	return t.values[start*t.capacity:][:width*len(t.records)], width
}

// getAccumulator is getColumn for an accumulator. A group's value is at record*groupCount + group.
func (t *Table) getAccumulator(accumulator int) []int64 {
	width := t.plan.groupCount
	return t.values[accumulator*width*t.capacity:][:width*len(t.records)]
}

// getPairCounts is getColumn for a measure of sums.CountedPairs and an index into pairOffsets.
func (t *Table) getPairCounts(offsetIndex, count int) []int64 {
	values, _ := t.getColumn(t.plan.accumulatorCount + offsetIndex*t.plan.pairCountWidth + count)
	return values
}

// getUnallocated returns, by accumulator, the sums of the cells that only overlap the filter.
func (t *Table) getUnallocated() []int64 { return t.totals[:t.plan.accumulatorCount] }

// getUndated returns, by accumulator, the sums of the cells in sums.Undated.
func (t *Table) getUndated() []int64 {
	return t.totals[t.plan.accumulatorCount:][:t.plan.accumulatorCount]
}

// getStoreBaskets returns a side's baskets over all products: in the cells inside the query, and in those that may be.
func (t *Table) getStoreBaskets(s sideIndex) []int64 {
	return t.totals[2*t.plan.accumulatorCount+2*int(s):][:2]
}

// findBucket returns the index of the time bucket with key, and adds it if there is none.
func (t *Table) findBucket(key timeKey) uint32 {
	if len(t.keys) <= maxSearchedKeys {
		if bucket := slices.Index(t.keys, key); bucket >= 0 {
			return uint32(bucket)
		}
	} else if bucket, found := t.bucketsByKey[key]; found {
		return bucket
	}
	t.keys = append(t.keys, key)
	for bucket := len(t.bucketsByKey); bucket < len(t.keys) && len(t.keys) > maxSearchedKeys; bucket++ {
		t.bucketsByKey[t.keys[bucket]] = uint32(bucket)
	}
	// Counting takes the budget's mutex, so small buckets are counted together.
	groupCount := len(t.plan.Selection.GroupStores)
	if batchSize := max(1, 256/(groupCount+1)); (len(t.keys)-1)%batchSize == 0 {
		t.countBytes(batchSize * (bucketBytes + 4*groupCount))
	}
	t.extendRecordIndexes(len(t.keys) * groupCount)
	return uint32(len(t.keys) - 1)
}

func (t *Table) extendRecordIndexes(length int) {
	const minLength = 256
	if length > cap(t.recordIndexes) {
		array := indexPool.Get(max(minLength, length, len(t.recordIndexes)*5/4))
		copy(array.Elements, t.recordIndexes)
		clear(t.recordIndexes)
		indexPool.Put(t.indexArray)
		t.indexArray, t.recordIndexes = array, array.Elements
	}
	t.recordIndexes = t.recordIndexes[:length]
}

func (t *Table) findRecordIndex(key recordKey) *uint32 {
	return &t.recordIndexes[int(key.bucket)*len(t.plan.Selection.GroupStores)+int(key.storeGroup)]
}

// findRecord returns the index of the record with key, and adds it if there is none.
func (t *Table) findRecord(key recordKey) int {
	index := t.findRecordIndex(key)
	if *index == 0 {
		if len(t.records) == t.capacity {
			t.reserveRecords(len(t.records) + 1)
		}
		t.records = append(t.records, key)
		*index = uint32(len(t.records))
	}
	return int(*index - 1)
}

// reserveRecords makes room for at least recordCount records.
func (t *Table) reserveRecords(recordCount int) {
	p := t.plan
	if recordCount <= t.capacity {
		return
	}
	capacity := 2 * t.capacity
	if t.capacity == 0 {
		capacity = min(p.estimateRecordCount(), initialValueCount/max(1, p.recordSize))
		if top := p.Spec.Top; top != nil { // A ranking reads few stores beside its rows.
			capacity = min(capacity+1, 2*int(top.Limit))
		}
	} else if len(t.values) > maxDoubledValueCount {
		capacity = t.capacity + t.capacity/4
	}
	t.resizeColumns(max(capacity, recordCount))
}

// resizeColumns moves the columns apart, within their array if it has room.
func (t *Table) resizeColumns(capacity int) {
	p, array := t.plan, t.valueArray
	t.countBytes((capacity - t.capacity) * (8*p.recordSize + 8))
	if array == nil || capacity*p.recordSize > len(array.Elements) {
		defer valuePool.Put(array)
		array = valuePool.Get(capacity * p.recordSize)
	}
	values := array.Elements[:capacity*p.recordSize]
	for column := p.columnCount - 1; column >= 0; column-- {
		start, width := p.locateColumn(column)
		old, _ := t.getColumn(column)
		moved := values[start*capacity:][:width*capacity]
		clear(moved[copy(moved, old):])
	}
	t.values, t.valueArray, t.capacity = values, array, capacity
	t.records = slices.Grow(t.records, capacity-len(t.records))
}

// Merge adds other to t, and releases it.
func (t *Table) Merge(other *Table) {
	other.countBytes(-other.countedBytes)
	addVector(t.totals, other.totals)
	firstRecord, newCount := other.getFirstRecord(), 0
	s := getScratch()
	defer s.release()
	buckets, targets := s.codes.Allocate(len(other.keys)), s.codes.AllocateZeros(len(other.records))
	for bucket, key := range other.keys {
		buckets[bucket] = t.findBucket(key)
	}
	for _, key := range other.records[firstRecord:] {
		if *t.findRecordIndex(recordKey{buckets[key.bucket], key.storeGroup}) == 0 {
			newCount++
		}
	}
	t.reserveRecords(len(t.records) + newCount)
	for record, key := range other.records[firstRecord:] {
		targets[firstRecord+record] = uint32(t.findRecord(recordKey{buckets[key.bucket], key.storeGroup}))
	}
	for column := range t.plan.columnCount {
		values, width := t.getColumn(column)
		added, _ := other.getColumn(column)
		for record, target := range targets {
			addVector(values[int(target)*width:], added[record*width:][:width])
		}
	}
	other.Release()
}

// Negate changes the sign of every sum, so that Merge subtracts t.
func (t *Table) Negate() {
	for _, values := range [...][]int64{t.totals, t.values} {
		for index, value := range values {
			values[index] = -value
		}
	}
}

func addVector(target, source []int64) {
	target = target[:len(source)]
	for index, value := range source {
		target[index] += value
	}
}

func isZero(values []int64) bool {
	return !slices.ContainsFunc(values, func(value int64) bool { return value != 0 })
}
