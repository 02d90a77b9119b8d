package replica

import (
	"slices"

	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
)

// These methods implement cut.Replica.

// GetShardState describes a shard of which this node is a replica.
func (n *Node) GetShardState(code chain.ShardCode) cut.ShardState {
	sh := n.shards[code]
	return cut.ShardState{
		Incarnation: n.incarnation, ChangeCount: sh.changeCount, HasUnreadyStores: sh.self.unreadyCount > 0,
		IsCounted: sh.self.unreadyCount < len(sh.stores) && !sh.isSuspended, // One recovered store is a witness for R5.
	}
}

// ListStoreStates returns the committed state of each store of such a shard, ascending.
func (n *Node) ListStoreStates(code chain.ShardCode) []cut.StoreState {
	states := slices.Clone(n.shards[code].states)
	for store, days := range *n.conflicts {
		if s := n.stores[store]; s != nil && s.shard == n.shards[code] && s.local.isReady {
			states[s.index].Conflict = &days
		}
	}
	return states
}

// updateState follows each change of the local entry or the committed state of s, which is in sh.
func (sh *shard) updateState(s *store) {
	state := cut.StoreState{Store: s.code, IsUnavailable: !s.local.isReady}
	if s.local.isReady {
		state.State = cut.GetStateID(s.committed)
		if crdt.IsRestored(state.State.Epoch, s.local.promise.Epoch) {
			state.RestoreEpoch = s.local.promise.Epoch
		}
	}
	if state != sh.states[s.index] {
		sh.states[s.index] = state
		sh.changeCount++
	}
}
