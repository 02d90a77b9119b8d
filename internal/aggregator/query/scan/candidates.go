package scan

import (
	"math"
	"sync"

	"github.com/storesum/storesum/internal/aggregator/sums"
)

// smallestKeys is a max-heap of the smallest keys so far, so its first element is the cutoff. container/heap would take
// two indirect calls for each level.
type smallestKeys []uint64

func (h *smallestKeys) reset(count int) {
	for *h = (*h)[:0]; len(*h) < count; {
		*h = append(*h, math.MaxUint64)
	}
}

// replaceLargest inserts a key that is below h[0].
func (h smallestKeys) replaceLargest(key uint64) {
	index := 0
	for child := 1; child < len(h); child = 2*index + 1 {
		if child+1 < len(h) && h[child+1] > h[child] {
			child++
		}
		if h[child] <= key {
			break
		}
		h[index], index = h[child], child
	}
	h[index] = key
}

// rankedStore is a store's sort key. Unless isExact is set, its row may also be later in the order, or absent.
type rankedStore struct {
	key         uint64
	part, index int32
	isExact     bool
}

// candidateFinder collects the stores of all of a node's parts that can be among the first rows.
type candidateFinder struct {
	best smallestKeys
	// stores has each store whose key was not over the cutoff when it was added.
	stores []rankedStore
	// keys holds those of the current part, by store index.
	keys []uint64
}

var candidateFinderPool = sync.Pool{New: func() any { return new(candidateFinder) }}

func (f *candidateFinder) reset(limit int) {
	f.best.reset(limit)
	f.stores = f.stores[:0]
}

// addPart adds stores with their f.keys.
func (f *candidateFinder) addPart(part int, stores sums.Bitmap, isExact func(store int) bool) {
	cutoff := f.best[0]
	for store, key := range f.keys {
		if key > cutoff || !stores.Contains(store) {
			continue
		}
		f.stores = append(f.stores, rankedStore{key, int32(part), int32(store), isExact(store)})
		if key < cutoff && f.stores[len(f.stores)-1].isExact {
			f.best.replaceLargest(key)
			cutoff = f.best[0]
		}
	}
}

// listCandidates returns those of each part. Stores that tie with the last row follow getRank.
func (f *candidateFinder) listCandidates(partCount int, getRank func(part, store int32) uint32) []sums.Bitmap {
	candidates, cutoff, tiedRowCount, ties := make([]sums.Bitmap, partCount), f.best[0], len(f.best), f.stores[:0]
	for _, store := range f.stores {
		if store.key == cutoff {
			store.key = uint64(getRank(store.part, store.index))
			ties = append(ties, store)
		} else if store.key < cutoff {
			candidates[store.part].Add(int(store.index))
			if store.isExact {
				tiedRowCount--
			}
		}
	}
	f.best.reset(tiedRowCount)
	for _, store := range ties {
		if store.isExact && store.key < f.best[0] {
			f.best.replaceLargest(store.key)
		}
	}
	for _, store := range ties {
		if store.key <= f.best[0] {
			candidates[store.part].Add(int(store.index))
		}
	}
	return candidates
}
