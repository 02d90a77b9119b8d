package scan

import (
	"math"
	"slices"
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

// rankedStore is a store whose row, if it has one, comes no earlier than its key says.
type rankedStore struct {
	key uint64
	// rank is set once all keys have been read. Few stores remain by then, and each lookup is two cache misses.
	rank uint32
	// shard is an index into candidateFinder.shards, and index the store's in it.
	shard, index int32
	// isExact means that the row exists and has that key. Otherwise isEvaluated means that only its full row can tell.
	isExact, isEvaluated bool
}

func (s *rankedStore) getPosition() rowPosition { return rowPosition{s.key, s.rank} }

func (s *rankedStore) isPending() bool { return !s.isExact && !s.isEvaluated }

// candidateFinder selects the stores of some shards that can be among the first rows.
type candidateFinder struct {
	*ranking
	days   cell.DayRange
	shards []*layout.ShardSelection
	// selectStores returns the Source of some stores of the shard at a position, which is valid until the next call.
	selectStores func(position int, stores sums.Bitmap) Source
	// stores ascends by shard and index. It lacks only those that are known to follow the first rows.
	stores []rankedStore
	// first has the first exact rows, and batch the first pending stores.
	first, batch firstPositions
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
		shards: f.shards[:0], stores: f.stores[:0], first: f.first, batch: f.batch, selected: f.selected,
		buffers: f.buffers,
	}
	candidateFinderPool.Put(f)
}

// rankStores sets the ranks of the stores that can still be candidates, and removes the others.
func (f *candidateFinder) rankStores(groupRanks []uint32) {
	f.stores = slices.DeleteFunc(f.stores, func(store rankedStore) bool { return store.key > f.first[0].key })
	for index := range f.stores {
		store := &f.stores[index]
		store.rank = groupRanks[f.shards[store.shard].FindMember(store.index).Group]
	}
}

// keepCandidates removes the stores that follow the first exact rows, and returns the number of pending ones left.
func (f *candidateFinder) keepCandidates() (pendingCount int) {
	f.first.reset(f.limit)
	for index := range f.stores {
		if store := &f.stores[index]; store.isExact {
			f.first.addPosition(store.getPosition())
		}
	}
	kept := f.stores[:0]
	for _, store := range f.stores {
		if !f.first[0].isBefore(store.getPosition()) {
			kept = append(kept, store)
			if store.isPending() {
				pendingCount++
			}
		}
	}
	f.stores = kept
	return pendingCount
}

// findBatchEnd returns the position of the last of the first count pending stores, apart from those without a key.
func (f *candidateFinder) findBatchEnd(count int) rowPosition {
	f.batch.reset(min(count, len(f.stores)))
	for index := range f.stores {
		if store := &f.stores[index]; store.isPending() && store.key != unknownKey {
			f.batch.addPosition(store.getPosition())
		}
	}
	return f.batch[0]
}

// visitCandidates calls visit for each shard with candidates that isIncluded accepts. Those are in selected, and stores
// has all of the shard's elements of f.stores.
func (f *candidateFinder) visitCandidates(
	isIncluded func(*rankedStore) bool, visit func(position int, selected sums.Bitmap, stores []rankedStore) error,
) (err error) {
	for stores := f.stores; len(stores) > 0 && err == nil; {
		count, position := 0, stores[0].shard
		for f.selected = f.selected[:0]; count < len(stores) && stores[count].shard == position; count++ {
			if store := &stores[count]; isIncluded(store) {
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
