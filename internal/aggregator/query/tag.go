package query

import (
	"encoding/binary"
	"encoding/json"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/coverage"
)

var tagInputPool = sync.Pool{New: func() any { return new([]byte) }}

// computeTag hashes everything that the answer depends on. A version names one content, so it needs no sums.
func (r *batchRun) computeTag(now coverage.ChainTime) uint64 {
	pooled := tagInputPool.Get().(*[]byte)
	defer tagInputPool.Put(pooled)
	input := append((*pooled)[:0], r.revision.Catalog.ChainID...)
	for index := range r.entries {
		input = append(input, r.entries[index].digest[:]...)
		if minVersions := r.queries[index].MinVersions; len(minVersions) > 0 { // An unknown id is an error of the query.
			text, _ := json.Marshal(minVersions) // A map of strings to integers always encodes.
			input = append(input, text...)
		}
	}
	words := []uint64{r.revision.Catalog.Revision, uint64(now.Clock), uint64(now.Median)}
	if r.today != nil {
		words = append(words, uint64(*r.today))
	}
	for _, entry := range r.entries {
		if entry.plan != nil && entry.plan.Spec.ChainTime != 0 {
			words = append(words, uint64(*r.clock))
			break
		}
	}
	for _, entry := range r.entries {
		if entry.plan != nil {
			words = append(words, uint64(entry.plan.Spec.OverdueThrough))
		}
	}
	for _, status := range r.statuses {
		if status.Status != nil {
			words = append(words, r.hashSelectedStores(status))
		}
	}
	for _, word := range append(words, r.unavailable...) {
		input = binary.LittleEndian.AppendUint64(input, word)
	}
	*pooled = input
	return max(1, xxh3.Hash(input))
}

// hashSelectedStores hashes the state of those stores of a shard that a query selects. Other stores must not change
// the tag, because the caller's token may not permit them.
func (r *batchRun) hashSelectedStores(status reportedStatus) uint64 {
	var storeIndexes model.StoreSet
	for index, entry := range r.entries {
		if entry.stores == nil || r.queries[index].StoresOf != nil {
			continue
		}
		stores := entry.stores.FindShard(status.shard)
		if stores == nil {
			continue
		}
		if stores.IsWhole() {
			return status.GetFingerprint()
		}
		storeIndexes.AddAll(model.StoreSet(stores.All))
	}
	return status.HashStores(storeIndexes)
}
