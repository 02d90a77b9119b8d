package signed

import (
	"slices"

	"github.com/storesum/storesum/internal/chain"
)

// hasChangedSince reports whether a header of s that other lacks has changed the hash that getHash selects.
func (s *Snapshot) hasChangedSince(other *Snapshot, getHash func(*Header) Hash) bool {
	return !other.Contains(s.history.findLastChange(getHash).hash)
}

func getPlacementHash(header *Header) Hash { return header.Placement }

// hasMovedSince reports whether s has changed the placement since it forked from other, except by copying a predecessor
// of the placement of other.
func (s *Snapshot) hasMovedSince(other *Snapshot) bool {
	return s.hasChangedSince(other, getPlacementHash) &&
		!s.history.isSupersededCopy(s.GetPlacement(), other.GetPlacement(), other.Contains)
}

// mergeAggregators lists the aggregators of all branches, base first. It omits one that a branch has removed, which has
// revoked its certificates.
func (m *Merge) mergeAggregators(base *Snapshot) {
	catalog := m.Catalog
	catalog.Aggregators = nil
	for _, branch := range slices.Concat([]*Snapshot{base}, m.branches) {
		for _, aggregator := range branch.shared.value.Aggregators {
			if listed := catalog.GetAggregator(aggregator.ID); listed != nil {
				listed.Lost, listed.Leaving = listed.Lost || aggregator.Lost, listed.Leaving || aggregator.Lost
			} else if !m.isRemoved(branch, aggregator.ID) {
				catalog.Aggregators = append(catalog.Aggregators, aggregator)
			}
		}
	}
}

// isRemoved reports whether some branch lacks an aggregator of source, and has revoked a certificate of it that source
// has not.
func (m *Merge) isRemoved(source *Snapshot, aggregatorID string) bool {
	knownSerials, _ := source.history.listRevocations()
	return slices.ContainsFunc(m.branches, func(branch *Snapshot) bool {
		serials, _ := branch.history.listRevocations()
		serials = listAdditions(knownSerials, serials)
		isRevoked := func(certificate chain.Certificate) bool {
			return certificate.IsAggregator && certificate.ID == aggregatorID && slices.Contains(serials, certificate.Serial)
		}
		return branch.shared.value.GetAggregator(aggregatorID) == nil &&
			slices.ContainsFunc(m.Catalog.Certificates, isRevoked)
	})
}

// mergePlacement takes the placement of the branch that has changed it. If several have, a shard in which they differ
// gets the joint quorum of both.
func (m *Merge) mergePlacement(base *Snapshot) {
	catalog, placement := m.Catalog, base.GetPlacement().Clone()
	isChanged := false
	for _, fork := range m.branches {
		if fork == base || !fork.hasMovedSince(base) {
			continue
		}
		isChanged = isChanged || base.hasMovedSince(fork)
		other := fork.GetPlacement()
		for code, shard := range other.Shards {
			switch {
			case code == len(placement.Shards):
				placement.Shards = append(placement.Shards, shard)
			case !isChanged || catalog.HasRemovedMember(placement.Shards[code]):
				placement.Shards[code] = shard
			case !catalog.HasRemovedMember(shard):
				placement.Shards[code] = chain.MergeShard(placement.Shards[code], shard)
			}
		}
		placement.Replaced = append(placement.Replaced, listAdditions(placement.Replaced, other.Replaced)...)
		placement.Number, isChanged = max(placement.Number, other.Number)+1, true
	}
	catalog.Placement = placement
	// Each branch can have removed a replica that the other has kept. The node then stays listed until its shards move.
	for _, shard := range placement.Shards {
		for _, id := range shard.ListMembers() {
			for _, branch := range m.branches {
				if aggregator := branch.shared.value.GetAggregator(id); aggregator != nil && catalog.GetAggregator(id) == nil {
					catalog.Aggregators = append(catalog.Aggregators, *aggregator)
					catalog.GetAggregator(id).Leaving, catalog.GetAggregator(id).Lost = true, true
				}
			}
		}
	}
}
