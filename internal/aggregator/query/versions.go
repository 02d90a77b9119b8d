package query

import (
	"encoding/binary"
	"math/bits"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/chain"
)

// listVersionSegments returns the versions of the available stores of selected.
func (r *batchRun) listVersionSegments(selected *layout.Selection) []model.VersionSegment {
	segments := make([]model.VersionSegment, 0, len(selected.Shards))
	for _, stores := range selected.Shards {
		stores = r.revision.RemoveStores(stores, r.unavailable)
		if len(stores.Members) == 0 {
			continue
		}
		status, segment := r.statuses[stores.Code], model.VersionSegment{Shard: stores.Code}
		if stores.IsWhole() {
			segment.Packed = status.GetPackedVersions()
		} else {
			segment.Stores = make([]chain.StoreCode, len(stores.Members))
			for position, member := range stores.Members {
				segment.Stores[position] = r.revision.Shards[stores.Code].Stores[member.Index]
				segment.Packed = binary.AppendUvarint(segment.Packed, status.Versions[member.Index])
			}
		}
		segments = append(segments, segment)
	}
	return segments
}

// listVersions returns the available stores that any answered query selects, and their versions by ascending code.
func (r *batchRun) listVersions() (stores model.StoreSet, versions []uint64) {
	for _, entry := range r.listEntries(false) {
		stores.AddAll(entry.stores.StoreSet)
	}
	for index := range min(len(stores), len(r.unavailable)) {
		stores[index] &^= r.unavailable[index]
	}
	for len(stores) > 0 && stores[len(stores)-1] == 0 {
		stores = stores[:len(stores)-1]
	}
	// firstPositions holds the number of stores before each word.
	firstPositions := make([]int, len(stores)+1)
	for index, word := range stores {
		firstPositions[index+1] = firstPositions[index] + bits.OnesCount64(word)
	}
	versions = make([]uint64, firstPositions[len(stores)])
	isWholeChain := len(versions) == len(r.revision.StoreLayouts)
	for shard, status := range r.statuses {
		if status.Status == nil {
			continue
		}
		for index, code := range r.revision.Shards[shard].Stores {
			if isWholeChain {
				versions[code] = status.Versions[index]
			} else if stores.Contains(code) {
				versions[firstPositions[code/64]+bits.OnesCount64(stores[code/64]&(1<<(code%64)-1))] = status.Versions[index]
			}
		}
	}
	return stores, versions
}
