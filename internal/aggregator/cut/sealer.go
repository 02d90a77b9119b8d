package cut

import (
	"slices"

	"github.com/storesum/storesum/internal/chain"
)

// maxCoveredCount bounds Stamp.Covered. It exceeds the four ids of each status in a move of nine replicas.
const maxCoveredCount = 80

// sealer numbers one replica's cuts, and knows what they cover. It lasts for one ShardState.Incarnation, within which
// the replica's committed states only rise. So each cut covers the sealer's earlier ones.
//
// Invariant S1: a cut covers another id only if the sealer knew it before the start of a read barrier that has ended.
// Every state of a cut with that id was committed by then, so by B1 the sealer has it or a later one.
//
// Invariant S2: B1 holds store by store. A store that the last barrier has not covered is unavailable, and so is one
// that the sealer did not know then. Only a barrier that covers every store proves, by B2, that the latter was empty.
type sealer struct {
	shard chain.ShardCode
	// stamp is that of the last cut, with what barriers have covered since.
	stamp       Stamp
	isInBarrier bool
	isComplete  bool
	// coveredStores holds the result of the last barrier unless that isComplete. It is nil before the first.
	coveredStores map[chain.StoreCode]bool
}

func newSealer(shard chain.ShardCode, incarnation uint64) *sealer {
	return &sealer{shard: shard, stamp: Stamp{ID: ID{Incarnation: incarnation}}}
}

// canSeal reports whether the next cut would cover ids.
func (s *sealer) canSeal(ids []ID) bool { return s.coveredStores != nil && s.stamp.coversAll(ids) }

// needsBarrier reports whether a barrier could make the next cut cover more ids or stores.
func (s *sealer) needsBarrier(ids []ID) bool {
	return !s.isInBarrier && (!s.isComplete || !s.stamp.coversAll(ids))
}

// recordBarrier takes the ids that were known at the barrier's start, the most needed first, and the stores at its end.
// A barrier that has covered no store is ignored: its cut would answer nothing, and empty every reader.
func (s *sealer) recordBarrier(ids []ID, stores []StoreState, unavailable []chain.StoreCode) {
	if len(unavailable) >= len(stores) {
		return
	}
	s.isComplete, s.coveredStores = len(unavailable) == 0, map[chain.StoreCode]bool{}
	if !s.isComplete {
		for _, state := range stores {
			s.coveredStores[state.Store] = true
		}
		for _, code := range unavailable {
			delete(s.coveredStores, code)
		}
	}
	s.stamp.Covered = mergeIDs(slices.Concat(ids, s.stamp.Covered), s.stamp.ID.Incarnation)
}

// mergeIDs returns the last id of each of the first maxCoveredCount incarnations in ids, other than ownIncarnation.
func mergeIDs(ids []ID, ownIncarnation uint64) (merged []ID) {
	for _, id := range ids {
		index := slices.IndexFunc(merged, func(other ID) bool { return other.Incarnation == id.Incarnation })
		if index >= 0 {
			merged[index].Sequence = max(merged[index].Sequence, id.Sequence)
		} else if id != (ID{}) && id.Incarnation != ownIncarnation && len(merged) < maxCoveredCount {
			merged = append(merged, id)
		}
	}
	return merged
}

// listSealedStates applies S2 to the replica's committed states.
func (s *sealer) listSealedStates(committed []StoreState) []StoreState {
	states := slices.Clone(committed)
	for index, state := range states {
		if !s.isComplete && !s.coveredStores[state.Store] {
			states[index] = StoreState{Store: state.Store, IsUnavailable: true}
		} else if state.IsUnavailable { // A store that is new since the barrier, and still recovering.
			states[index] = StoreState{Store: state.Store}
		}
	}
	return states
}

// sealCut takes a result of listSealedStates.
func (s *sealer) sealCut(states []StoreState) *Cut {
	s.stamp.ID.Sequence++
	return &Cut{Stamp: s.stamp, Shard: s.shard, Stores: states, IsComplete: s.isComplete}
}
