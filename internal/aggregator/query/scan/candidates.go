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

// rankedPart holds the sort keys of one shard, by store index.
type rankedPart struct {
	keys []uint64
	// isCertain is set for the stores whose row exists, and comes no later than their key says.
	isCertain []bool
	// candidates has those of stores that the last call of findCandidates has added to scanned.
	stores, candidates, scanned sums.Bitmap
}

type rankedStore struct {
	key         uint64
	part, index int32
	isCertain   bool
}

// candidateFinder selects the stores of all of a node's shards that can be among the first rows.
type candidateFinder struct {
	parts []rankedPart
	best  smallestKeys
	// stores has each store whose key was not over the cutoff when it was visited.
	stores []rankedStore
	// part holds the candidates that are being scanned.
	part [1]scanPartition
}

var candidateFinderPool = sync.Pool{New: func() any { return new(candidateFinder) }}

// findCutoff returns the key of the last of the first limit certain rows, and sets f.stores.
func (f *candidateFinder) findCutoff(limit int) uint64 {
	f.best.reset(limit)
	f.stores = f.stores[:0]
	for position := range f.parts {
		of, cutoff := &f.parts[position], f.best[0]
		of.candidates = of.candidates[:0]
		for store, key := range of.keys {
			if key > cutoff || !of.stores.Contains(store) {
				continue
			}
			f.stores = append(f.stores, rankedStore{key, int32(position), int32(store), of.isCertain[store]})
			if key < cutoff && of.isCertain[store] {
				f.best.replaceLargest(key)
				cutoff = f.best[0]
			}
		}
	}
	return f.best[0]
}

// findCandidates sets those of each part. Stores that tie with the last row follow getRank.
func (f *candidateFinder) findCandidates(limit int, getRank func(part, store int32) uint32) {
	cutoff := f.findCutoff(limit)
	ties := f.stores[:0]
	for _, store := range f.stores {
		if store.key == cutoff {
			store.key = uint64(getRank(store.part, store.index))
			ties = append(ties, store)
		} else if store.key < cutoff {
			f.addCandidate(store)
			if store.isCertain {
				limit--
			}
		}
	}
	f.best.reset(limit)
	for _, store := range ties {
		if store.isCertain && store.key < f.best[0] {
			f.best.replaceLargest(store.key)
		}
	}
	for _, store := range ties {
		if store.key <= f.best[0] {
			f.addCandidate(store)
		}
	}
}

func (f *candidateFinder) addCandidate(store rankedStore) {
	if of := &f.parts[store.part]; !of.scanned.Contains(int(store.index)) {
		of.scanned.Add(int(store.index))
		of.candidates.Add(int(store.index))
	}
}
