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
	versionsByCode := make([]uint64, len(r.revision.StoreLayouts))
	isListed := make([]bool, len(r.revision.Shards))
	for _, entry := range r.listEntries(false) {
		for _, shard := range entry.stores.Shards {
			if isListed[shard.Code] {
				continue
			}
			isListed[shard.Code] = shard.IsWhole()
			codes, status := r.revision.Shards[shard.Code].Stores, r.statuses[shard.Code]
			for _, member := range r.revision.RemoveStores(shard, r.unavailable).Members {
				stores.Add(codes[member.Index])
				versionsByCode[codes[member.Index]] = status.Versions[member.Index]
			}
		}
	}
	versions = versionsByCode[:0]
	for code := range stores.IterateCodes() {
		versions = append(versions, versionsByCode[code])
	}
	return stores, versions
}
