package replica

import (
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
	states := make([]cut.StoreState, len(n.shards[code].stores))
	for index, s := range n.shards[code].stores {
		state := &states[index]
		state.Store, state.IsUnavailable = s.code, !s.local.isReady
		if state.IsUnavailable {
			continue
		}
		state.Summary = s.committed
		if crdt.IsRestored(s.committed.GetEpoch(), s.local.promise.Epoch) {
			state.RestoreEpoch = s.local.promise.Epoch
		}
		if days, isListed := (*n.conflicts)[s.code]; isListed {
			state.Conflict = &days
		}
	}
	return states
}
