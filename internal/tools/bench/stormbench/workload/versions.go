package workload

import (
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// A version of the model counts closed hours, and is the same for all stores. Real stores have opened at different
// times, and some have been restored, so their version list hardly compresses. A wire version is what the store sends
// and the aggregators report. It leaves the model's at the first release after the history, so that a history from any
// build serves.
const (
	// maxVersionOffset is two years of hourly releases.
	maxVersionOffset = 2 * 365 * hoursPerDay
	// One store in restoredStoreStride continues at the first version of restoredEpoch, as a restored gateway does. That
	// is the epoch of a store's first claim after the history.
	restoredStoreStride = 20
	restoredEpoch       = 2
)

func (s Shape) getVersionOffset(store chain.StoreCode) uint64 {
	if !s.HasUnevenVersions {
		return 0
	}
	bits := s.hashKey(streamVersions, uint64(store), 0)
	offset := bits >> 32 % maxVersionOffset
	if uint32(bits)%restoredStoreStride == 0 {
		offset += restoredEpoch * crdt.VersionsPerEpoch
	}
	return offset
}

// GetWireVersion returns the number under which store sends a version of the model.
func (s Shape) GetWireVersion(store chain.StoreCode, version uint64) uint64 {
	if version <= s.GetVersion() {
		return version
	}
	return version + s.getVersionOffset(store)
}

// GetModelVersion is the inverse of GetWireVersion. It returns 0 for a number that store skips.
func (s Shape) GetModelVersion(store chain.StoreCode, wireVersion uint64) uint64 {
	if wireVersion <= s.GetVersion() {
		return wireVersion
	}
	if offset := s.getVersionOffset(store); wireVersion > s.GetVersion()+offset {
		return wireVersion - offset
	}
	return 0
}

// SetWireVersions renumbers a delta of BuildDelta in place.
func (s Shape) SetWireVersions(delta *wire.Delta) {
	delta.FromVersion = s.GetWireVersion(delta.Store, delta.FromVersion)
	delta.Summary.Version = s.GetWireVersion(delta.Store, delta.Summary.Version)
	for _, block := range delta.Blocks {
		block.Version = s.GetWireVersion(delta.Store, block.Version)
	}
}
