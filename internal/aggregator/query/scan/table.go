package scan

import (
	"slices"
	"sync"

	"github.com/storesum/storesum/internal/aggregator/query/layout"
)

// pageSize is the number of accumulators in a page, unless one record needs more.
const pageSize = 1 << 13

var pagePool = sync.Pool{New: func() any { return new([pageSize]int64) }}

// minPooledGroups is the number of store groups from which a bucket is recycled. A ranking has a group for every store,
// although few of them have a record. Recycling a small bucket costs more in cache misses than allocating it.
const minPooledGroups = 1 << 8

var largeBucketPool = sync.Pool{New: func() any { return new(timeBucket) }}

// Table holds the sums of a query, or of a part of its shards, as one record for each time bucket and store group that
// has cells. It is not safe for concurrent use.
type Table struct {
	plan    *Plan
	memory  *MemoryReservation
	buckets map[timeKey]*timeBucket
	// bucketList has the values of buckets. They are mostly added in order, which makes sorting them cheap.
	bucketList []*timeBucket
	pages      [][]int64
	// totals holds the results of getUnallocated, getUndated, getStoreFootfall for each side, and getPrunedRecord.
	totals []int64
	// prunedCount is the number of records that PruneRecords has left in pages.
	prunedCount int
	// SetDoubts sets doubts, and the caches of it.
	doubts             layout.Doubts
	getReportedCaveats func() caveatIndex
	flagTests          map[bucketDays]*flagTests
	flagged            [layout.DayFlagCount]*layout.FlaggedDays
	testedFlags        uint8
	// splitGroups caches the shares that isSplit computes, by the caveat's kind and product.
	splitGroups map[[2]int][]memberShare
}

type timeBucket struct {
	key        timeKey
	records    []recordAddress // By store group.
	flagTests  *flagTests      // See Table.getFlagTests.
	bucketDays                 // See Plan.findBucketDays.
}

// recordAddress holds 1 + a page index in its high 16 bits and an offset in its low 16 bits. It is 0 for no record.
type recordAddress uint32

func NewTable(p *Plan, memory *MemoryReservation) *Table {
	totalCount := 2*p.groupWidth + 2*int(sideCount)
	if p.Spec.Top != nil {
		totalCount += p.recordSize
	}
	return &Table{
		plan: p, memory: memory, buckets: map[timeKey]*timeBucket{}, totals: make([]int64, totalCount),
		getReportedCaveats: listNoCaveats,
	}
}

// getUnallocated returns the groupWidth accumulators of the cells that only overlap the filter.
func (t *Table) getUnallocated() []int64 { return t.totals[:t.plan.groupWidth] }

// getUndated returns the groupWidth accumulators of the cells in sums.Undated.
func (t *Table) getUndated() []int64 { return t.totals[t.plan.groupWidth:][:t.plan.groupWidth] }

// getStoreFootfall returns a side's footfall over all products: in the cells inside the query, and in those that may
// be.
func (t *Table) getStoreFootfall(s comparisonOperand) []int64 {
	return t.totals[2*t.plan.groupWidth+2*int(s):][:2]
}

// getPrunedRecord returns the sum of the records that PruneRecords has removed. It is empty if the plan does not prune.
func (t *Table) getPrunedRecord() []int64 { return t.totals[2*t.plan.groupWidth+2*int(sideCount):] }

// HasUnallocated reports whether a cell of any side only overlaps the filter, even if its amounts cancel out.
func (t *Table) HasUnallocated() bool {
	p := t.plan
	mayHaveCaveat := p.hasProductFilter || p.hasHourFilter()
	return !isZero(t.getUnallocated()) || t.hasMisplacedSales() || t.hasUnallocatedReplay() ||
		mayHaveCaveat && t.hasUnboundedSums(new(p.getTotalKey()))
}

func (t *Table) getBucket(key timeKey) *timeBucket {
	bucket := t.buckets[key]
	if bucket == nil {
		const bucketOverheadBytes = 160
		groupCount := len(t.plan.Selection.GroupStores)
		t.memory.addBytes(bucketOverheadBytes + 4*groupCount)
		if groupCount >= minPooledGroups {
			bucket = largeBucketPool.Get().(*timeBucket)
		} else {
			bucket = &timeBucket{}
		}
		bucket.key, bucket.records = key, append(bucket.records[:0], make([]recordAddress, groupCount)...)
		bucket.bucketDays = bucketDays{} // A recycled bucket has those of another query.
		t.buckets[key], t.bucketList = bucket, append(t.bucketList, bucket)
	}
	return bucket
}

// sortBuckets returns the buckets in ascending order of key.
func (t *Table) sortBuckets() []*timeBucket {
	slices.SortFunc(t.bucketList, func(a, b *timeBucket) int { return slices.Compare(a.key[:], b.key[:]) })
	return t.bucketList
}

// getRecord returns a store group's accumulators, and allocates them on first use.
func (t *Table) getRecord(bucket *timeBucket, storeGroup uint32) []int64 {
	if bucket.records[storeGroup] == 0 {
		bucket.records[storeGroup] = t.allocateRecord()
	}
	return t.resolveAddress(bucket.records[storeGroup])
}

func (t *Table) resolveAddress(address recordAddress) []int64 {
	return t.pages[address>>16-1][uint16(address):][:t.plan.recordSize]
}

func (t *Table) allocateRecord() recordAddress {
	size, pageCount := t.plan.recordSize, len(t.pages)
	if pageCount == 0 || len(t.pages[pageCount-1])+size > cap(t.pages[pageCount-1]) {
		t.memory.addBytes(8 * max(pageSize, size))
		if size > pageSize {
			t.pages = append(t.pages, make([]int64, 0, size))
		} else {
			t.pages = append(t.pages, pagePool.Get().(*[pageSize]int64)[:0])
		}
		pageCount++
	}
	page := &t.pages[pageCount-1]
	address := recordAddress(pageCount<<16 | len(*page))
	*page = (*page)[:len(*page)+size]
	clear((*page)[uint16(address):])
	return address
}

func (t *Table) countAccumulators() (count int) {
	for _, page := range t.pages {
		count += len(page)
	}
	return count
}

// ReleaseRecords recycles the records of t. Only its totals may be used afterward.
func (t *Table) ReleaseRecords() {
	for _, page := range t.pages {
		if cap(page) == pageSize {
			pagePool.Put((*[pageSize]int64)(page[:pageSize]))
		}
	}
	for _, bucket := range t.bucketList {
		bucket.release()
	}
	t.pages, t.buckets, t.bucketList = nil, nil, nil
}

func (b *timeBucket) release() {
	if len(b.records) >= minPooledGroups {
		b.flagTests = nil
		largeBucketPool.Put(b)
	}
}

// subtractRecordsFromTotals prepares the totals for a scan of all stores into the pruned record, which adds the stores
// that have records a second time.
func (t *Table) subtractRecordsFromTotals() {
	clear(t.totals)
	pruned := t.getPrunedRecord()
	for _, page := range t.pages {
		for record := range slices.Chunk(page, len(pruned)) {
			for index, value := range record {
				pruned[index] -= value
			}
		}
	}
}

// Merge adds other to t, and takes over its pages: other must not be used afterward.
func (t *Table) Merge(other *Table) {
	addVector(t.totals, other.totals)
	pageOffset := recordAddress(len(t.pages) << 16)
	t.pages = append(t.pages, other.pages...)
	for _, source := range other.bucketList {
		target := t.buckets[source.key]
		if target == nil {
			t.buckets[source.key], t.bucketList, target = source, append(t.bucketList, source), source
		}
		for group, address := range source.records {
			switch {
			case address == 0:
			case target == source || target.records[group] == 0:
				target.records[group] = address + pageOffset
			default:
				addVector(t.resolveAddress(target.records[group]), other.resolveAddress(address))
			}
		}
		if target != source {
			source.release()
		}
	}
}

func addVector(target, source []int64) {
	target = target[:len(source)]
	for index, value := range source {
		target[index] += value
	}
}
