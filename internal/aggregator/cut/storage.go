package cut

import (
	"slices"

	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// PublishStates advances a shard of db to the heads of states, and reports whether it then shows exactly the summary of
// each available one. It does no I/O.
func PublishStates(db *storage.DB, shard chain.ShardCode, states []StoreState) (isExact bool) {
	differing := ListDifferingStates(db.GetSnapshot(shard), states)
	if len(differing) == 0 {
		return true
	}
	heads := make([]crdt.StoreHead, 0, len(differing))
	for _, state := range differing {
		if state.State != (StateID{}) {
			heads = append(heads, crdt.StoreHead{Store: state.Store, Head: state.State.Head})
		}
	}
	db.Publish(heads)
	return len(ListDifferingStates(db.GetSnapshot(shard), differing)) == 0
}

// ListDifferingStates returns the available ones of states for which snapshot has another summary.
func ListDifferingStates(snapshot *storage.ShardSnapshot, states []StoreState) (differing []StoreState) {
	codes := snapshot.GetStoreCodes()
	for index, state := range states {
		isFound := index < len(codes) && codes[index] == state.Store
		if !isFound {
			index, isFound = slices.BinarySearch(codes, state.Store)
		}
		var shown *wire.Summary
		if isFound {
			shown = snapshot.GetSummary(index)
		}
		if !state.IsUnavailable && GetStateID(shown) != state.State {
			differing = append(differing, state)
		}
	}
	return differing
}
