package query

import (
	"encoding/binary"
	"slices"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/coverage"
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
	if stores.Count() == len(r.revision.StoreLayouts) {
		return stores, r.revision.listChainVersions(r.listStatuses())
	}
	versions = make([]uint64, 0, stores.Count())
	for code := range stores.IterateCodes() {
		store := &r.revision.StoreLayouts[code]
		versions = append(versions, r.statuses[store.Shard].Versions[store.IndexInShard])
	}
	return stores, versions
}

// chainVersions holds the versions of all stores by code, and by shard the statuses that they are from. It is
// immutable.
type chainVersions struct {
	statuses []*coverage.Status
	versions []uint64
}

// listChainVersions reads only the shards that have changed since the last call. Batches share its result.
func (l *revisionState) listChainVersions(statuses []*coverage.Status) []uint64 {
	last := l.chainVersions.Load()
	if last == nil {
		last = &chainVersions{make([]*coverage.Status, len(statuses)), make([]uint64, len(l.StoreLayouts))}
	} else if slices.Equal(last.statuses, statuses) {
		return last.versions
	}
	versions := slices.Clone(last.versions)
	for shard, status := range statuses {
		if status != last.statuses[shard] {
			for index, code := range l.Shards[shard].Stores {
				versions[code] = status.Versions[index]
			}
		}
	}
	l.chainVersions.Store(&chainVersions{statuses, versions})
	return versions
}
