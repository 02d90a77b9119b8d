package query

import (
	"encoding/binary"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/chain"
)

// listVersionSegments returns the versions of the available stores of selected.
func (r *batchRun) listVersionSegments(selected *layout.Selection) []model.VersionSegment {
	segments := make([]model.VersionSegment, 0, len(selected.Shards))
	for _, stores := range selected.Shards {
		stores = r.revision.RemoveStores(stores, r.cuts.Unavailable)
		if len(stores.Members) == 0 {
			continue
		}
		status, segment := r.cuts.Status.Statuses[stores.Code], model.VersionSegment{Shard: stores.Code}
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
func (r *batchRun) listVersions() (stores model.StoreSet, _ []uint64) {
	for _, entry := range r.listEntries(false) {
		stores.AddAll(entry.stores.StoreSet)
	}
	for index := range min(len(stores), len(r.cuts.Unavailable)) {
		stores[index] &^= r.cuts.Unavailable[index]
	}
	for len(stores) > 0 && stores[len(stores)-1] == 0 {
		stores = stores[:len(stores)-1]
	}
	return stores, r.cuts.Status.ListVersions(stores)
}
