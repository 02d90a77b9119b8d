package query

import (
	"encoding/binary"
	"encoding/json"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/coverage"
	"github.com/storesum/storesum/internal/encoding"
)

var tagInputPool = sync.Pool{New: func() any { return new([]byte) }}

// computeTag hashes everything that the answer depends on. A version names one content, so it needs no sums.
func (r *batchRun) computeTag(now coverage.ChainTime) uint64 {
	pooled := tagInputPool.Get().(*[]byte)
	defer tagInputPool.Put(pooled)
	input := append((*pooled)[:0], r.revision.Catalog.ChainID...)
	for index, query := range r.queries {
		// The two long lists take less time without JSON, and a batch usually repeats its list of stores.
		stores, columns := query.Filter.Store, query.Columns
		isRepeated := index > 0 && len(stores) > 0 && slices.Equal(stores, r.queries[index-1].Filter.Store)
		query.Filter.Store, query.Columns = stores[:min(1, len(stores))], nil
		text, _ := json.Marshal(&query) // Query has only encodable fields.
		input = append(input, text...)
		if isRepeated {
			stores = nil
		}
		for _, list := range [][]string{stores, columns} {
			input = binary.AppendUvarint(input, uint64(len(list)))
			for _, element := range list {
				input = encoding.AppendBytes(input, element)
			}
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
