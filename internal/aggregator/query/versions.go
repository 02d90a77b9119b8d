package query

import (
	"encoding/binary"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/chain"
)

// listVersionSegments returns the versions of the available stores of selected.
func (r *batchRun) listVersionSegments(selected *selection) []model.VersionSegment {
	segments := make([]model.VersionSegment, 0, len(selected.shards))
	for _, stores := range selected.shards {
		stores = r.revision.removeStores(stores, r.unavailable)
		if len(stores.members) == 0 {
			continue
		}
		status, segment := r.statuses[stores.code], model.VersionSegment{Shard: stores.code}
		if stores.isWhole() {
			segment.Packed = status.getPackedVersions()
		} else {
			segment.Stores = make([]chain.StoreCode, len(stores.members))
			for position, member := range stores.members {
				segment.Stores[position] = r.revision.shards[stores.code].stores[member.index]
				segment.Packed = binary.AppendUvarint(segment.Packed, status.Versions[member.index])
			}
		}
		segments = append(segments, segment)
	}
	return segments
}

// listVersions returns the available stores that any answered query selects, and their versions by ascending code.
func (r *batchRun) listVersions() (stores model.StoreSet, versions []uint64) {
	versionsByCode := make([]uint64, len(r.revision.storeLayouts))
	isListed := make([]bool, len(r.revision.shards))
	for _, entry := range r.listEntries(false) {
		for _, shard := range entry.stores.shards {
			if isListed[shard.code] {
				continue
			}
			isListed[shard.code] = shard.isWhole()
			codes, status := r.revision.shards[shard.code].stores, r.statuses[shard.code]
			for _, member := range r.revision.removeStores(shard, r.unavailable).members {
				stores.Add(codes[member.index])
				versionsByCode[codes[member.index]] = status.Versions[member.index]
			}
		}
	}
	versions = versionsByCode[:0]
	for code := range stores.IterateCodes() {
		versions = append(versions, versionsByCode[code])
	}
	return stores, versions
}
