package scan

import (
	"math"
	"sync"

	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
)

// rowPosition orders the rows of a ranking: by sort key, and then by the store's rank.
type rowPosition struct {
	key  uint64
	rank uint32
}

func (a rowPosition) isBefore(b rowPosition) bool {
	return a.key < b.key || a.key == b.key && a.rank < b.rank
}

// firstPositions is a max-heap of the first positions so far, so its first element is the cutoff. container/heap would
// take two indirect calls for each level.
type firstPositions []rowPosition

func (h *firstPositions) reset(count int) {
	for *h = (*h)[:0]; len(*h) < count; {
		*h = append(*h, rowPosition{math.MaxUint64, math.MaxUint32})
	}
}

// addPosition replaces the cutoff, unless position comes later.
func (h firstPositions) addPosition(position rowPosition) {
	if !position.isBefore(h[0]) {
		return
	}
	index := 0
	for child := 1; child < len(h); child = 2*index + 1 {
		if child+1 < len(h) && h[child].isBefore(h[child+1]) {
			child++
		}
		if !position.isBefore(h[child]) {
			break
		}
		h[index], index = h[child], child
	}
	h[index] = position
}

// rankedStore bounds the sort key of a store's row, whatever its doubts.
type rankedStore struct {
	earliestKey, latestKey uint64
	rank                   uint32
	// shard is an index into candidateFinder.shards, and index the store's in it.
	shard, index int32
	// hasRow is set if the row is known to exist. isEvaluated is set once the keys are those of evaluateKeys.
	hasRow, isEvaluated bool
}

// candidateFinder selects the stores of some shards that can be among the first rows.
type candidateFinder struct {
	*ranking
	days   cell.DayRange
	shards []*layout.ShardSelection
	// selectStores returns the Source of some stores of the shard at a position, which is valid until the next call.
	selectStores func(position int, stores sums.Bitmap) Source
	// stores ascends by shard and index. It lacks only those that are known to follow the first rows.
	stores []rankedStore
	first  firstPositions
	// selected is the buffer of visitCandidates, and buffers are those of readKeys.
	selected sums.Bitmap
	buffers  [4][]int64
}

var candidateFinderPool = sync.Pool{New: func() any { return new(candidateFinder) }}

func newCandidateFinder(r *ranking, days cell.DayRange, selectStores func(int, sums.Bitmap) Source) *candidateFinder {
	f := candidateFinderPool.Get().(*candidateFinder)
	f.ranking, f.days, f.selectStores = r, days, selectStores
	f.first.reset(r.limit)
	return f
}

func (f *candidateFinder) release() {
	clear(f.shards)
	*f = candidateFinder{
		shards: f.shards[:0], stores: f.stores[:0], first: f.first, selected: f.selected, buffers: f.buffers,
	}
	candidateFinderPool.Put(f)
}

// findCutoff sets the cutoff from the stores that have a row.
func (f *candidateFinder) findCutoff() {
	f.first.reset(f.limit)
	for index := range f.stores {
		if store := &f.stores[index]; store.hasRow {
			f.first.addPosition(rowPosition{store.latestKey, store.rank})
		}
	}
}

func (f *candidateFinder) isCandidate(store *rankedStore) bool {
	return !f.first[0].isBefore(rowPosition{store.earliestKey, store.rank})
}

func (f *candidateFinder) countCandidates() (count int) {
	for index := range f.stores {
		if f.isCandidate(&f.stores[index]) {
			count++
		}
	}
	return count
}

// visitCandidates calls visit for each shard with candidates that isIncluded accepts. Those are in selected, and stores
// has all of the shard's elements of f.stores.
func (f *candidateFinder) visitCandidates(
	isIncluded func(*rankedStore) bool, visit func(position int, selected sums.Bitmap, stores []rankedStore) error,
) (err error) {
	for stores := f.stores; len(stores) > 0 && err == nil; {
		count, position := 0, stores[0].shard
		for f.selected = f.selected[:0]; count < len(stores) && stores[count].shard == position; count++ {
			if store := &stores[count]; f.isCandidate(store) && isIncluded(store) {
				f.selected.Add(int(store.index))
			}
		}
		if len(f.selected) > 0 {
			err = visit(int(position), f.selected, stores[:count])
		}
		stores = stores[count:]
	}
	return err
}
