package replica

import (
	"slices"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
)

// Counters are totals since the node started.
type Counters struct {
	AppliedDeltas    uint64
	InvalidDeltas    uint64
	DigestMismatches uint64
	DiskFailures     uint64
	Fetches          uint64
	// ShedPushes counts the pushes refused because the queue was full.
	ShedPushes uint64
	// RedirectedPushes counts those refused because the node was slow.
	RedirectedPushes uint64
	// Exclusions counts, over all shards, the in-sync sets that the node has prepared.
	Exclusions uint64
}

// GetCounters returns the node's counters.
func (n *Node) GetCounters() Counters { return n.counters }

// IsReady reports whether the node has recovered every store of which it is a replica, and no peer still excludes it.
// From then on, another replica can be stopped.
func (n *Node) IsReady() bool {
	return !n.lacksCatalogOfQuorum() && !slices.ContainsFunc(n.heldShards, (*shard).isRecovering)
}

// IsServing is IsReady without the shards that are moving to the node, which no query reads from it yet, and without
// the forked stores, which wait for the restore of the next replica.
func (n *Node) IsServing() bool {
	return !n.lacksCatalogOfQuorum() && !slices.ContainsFunc(n.heldShards, func(sh *shard) bool {
		return sh.Current.Has(sh.self.index) && (sh.self.unreadyCount > len(sh.forkedStores) || sh.selectExcluders() != 0)
	})
}

// HasServedShard reports whether queries may read some shard from the node.
func (n *Node) HasServedShard() bool {
	isReplica := func(sh *shard) bool { return sh.Current.Has(sh.self.index) }
	return n.IsServing() && slices.ContainsFunc(n.heldShards, isReplica)
}

func (sh *shard) isRecovering() bool { return sh.self.unreadyCount > 0 || sh.selectExcluders() != 0 }

// ListBoundExclusions returns the exclusions that restrict this node's votes.
func (n *Node) ListBoundExclusions() (exclusions []*wire.Exclusion) {
	for _, sh := range n.heldShards {
		if local := sh.GetLocal(); local.IsBound() {
			exclusions = append(exclusions, sh.encodeExclusion(local))
		}
	}
	return exclusions
}

// ListSilences returns, by id, the time since the last reply of each peer that is not responsive, or since its last
// message under another placement. A peer that has sent neither counts from this node's start.
func (n *Node) ListSilences() map[string]time.Duration {
	silences := map[string]time.Duration{}
	for _, p := range n.peers {
		if !n.IsPeerResponsive(p.id) {
			silences[p.id] = n.GetTime() - max(p.repliedAt, p.mismatchedAt)
		}
	}
	return silences
}

// CommittedStates is what a replica has committed at one moment, which can be a cut ahead of its storage.
type CommittedStates struct {
	// Summaries has each store of which the node is a replica. It is nil for one without a state.
	Summaries map[chain.StoreCode]*wire.Summary
	Conflicts Conflicts
	Restored  RestoredStores
}

// GetCommittedStates has only onlyStore in Summaries, unless that is nil.
func (n *Node) GetCommittedStates(onlyStore *chain.StoreCode) CommittedStates {
	states := CommittedStates{Conflicts: *n.conflicts, Restored: *n.GetRestoredStores()}
	stores := n.stores
	if onlyStore != nil {
		stores = []*store{n.getStore(*onlyStore)}
	}
	states.Summaries = make(map[chain.StoreCode]*wire.Summary, min(len(stores), n.changes.Len()))
	for _, s := range stores {
		if s != nil {
			states.Summaries[s.code] = s.committed
		}
	}
	return states
}

// ShardStatus describes one shard of which this node is a replica.
type ShardStatus struct {
	Code       chain.ShardCode
	StoreCount int
	// UnreadyCount counts the stores that this node has not yet recovered.
	UnreadyCount int
	// BehindCount counts the stores for which a peer has a newer state.
	BehindCount int
	HasQuorum   bool
	// Excluded lists the replicas outside the in-sync set, from the exclusion's commit until its end.
	Excluded []string
	// WritesWaitFor lists the silent replicas, if no write can commit through this node without one of them.
	WritesWaitFor []string
}

// ListShards returns the status of each shard of which this node is a replica.
func (n *Node) ListShards() []ShardStatus {
	var statuses []ShardStatus
	for _, sh := range n.heldShards {
		status := ShardStatus{
			Code: sh.code, StoreCount: len(sh.stores), UnreadyCount: sh.self.unreadyCount, HasQuorum: n.hasReadyQuorum(sh),
		}
		local := sh.GetLocal()
		if local.Phase == wire.Exclusion_COMMITTED && n.state.isSaved() || local.Phase == wire.Exclusion_CANCELLING {
			status.Excluded = sh.listIDs(sh.Current &^ local.InSync)
		}
		responsive := n.selectResponsive(sh)
		isJoiningQuorum := !sh.Current.Has(sh.self.index) && sh.IsQuorum(responsive) // An in-sync set writes without it.
		if !sh.isWriteQuorum(responsive) && !isJoiningQuorum && !n.isOutdated() {
			status.WritesWaitFor = sh.listIDs(^(responsive | sh.lost))
		} else if sh.hasSoleReplica() && !n.isStartConfirmed && !n.isOutdated() {
			status.WritesWaitFor = n.listUnheardPeers()
		} else if !sh.hasSoleReplica() && status.UnreadyCount > 0 && !n.confirmPlacement(sh) {
			status.WritesWaitFor = n.listUnreportedPeers()
		}
		for _, s := range sh.stores {
			if s.isBehind() {
				status.BehindCount++
			}
		}
		statuses = append(statuses, status)
	}
	return statuses
}
