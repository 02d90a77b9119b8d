package replica

import (
	"github.com/storesum/storesum/internal/aggregator/replica/exclusion"
	"github.com/storesum/storesum/internal/aggregator/replica/quorum"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
)

// HandleDamage re-reads the records of stores whose data the disk has dropped, and recovers them as after a restart.
// Peers assume that within one incarnation an entry never moves backward, so it starts a new one.
func (n *Node) HandleDamage(codes []chain.StoreCode) {
	for _, code := range codes {
		s := n.getStore(code)
		if s != nil {
			n.resetStore(s)
			n.setExclusion(s.shard, s.shard.GetLocal().GetStateAfterDamage())
		}
	}
	n.startIncarnation()
}

// resetStore reads the record of s and marks it unready. The caller starts a new incarnation.
func (n *Node) resetStore(s *store) {
	summary, promise := n.Disk.GetRecord(s.code)
	s.summary, s.forkState, s.lossProbeID = summary, forkState{}, 0
	isEmpty := summary == nil || n.showsRestore(s, summary.Epoch, promise) && !IsFinal(summary, &n.catalog.Stores[s.code])
	s.local = entry{promise: promise, wasEmpty: isEmpty || n.state.emptyStores[s.code]}
	s.local.setSummary(summary)
	s.startPromiseEpoch, s.isMarkRejected = 0, false
	// A restore can have replaced a disk with later votes, and does not know the epochs that have followed its backup.
	lastEpoch := max(summary.GetEpoch(), n.catalog.Stores[s.code].AcceptedEpoch)
	if isEmpty && summary != nil && !n.state.emptyStores[s.code] && promise.Epoch < lastEpoch+crdt.RestoreMargin {
		s.startPromiseEpoch = promise.Epoch
	}
	s.uncommitted = append(s.uncommitted[:0], summary)
	s.committed = nil
	n.recordChange(s)
}

// startIncarnation makes the peers discard what they know about this node, and the reverse.
func (n *Node) startIncarnation() {
	n.incarnation = n.GetRandom()
	n.loadFormerShards()
	for _, p := range n.peers {
		p.isSubscribed = false
		n.discardReport(p)
	}
	for _, sh := range n.heldShards {
		n.rebuildRequirements(sh)
		n.advanceShard(sh)
	}
	n.listConflicts()
}

// recoverStore makes s ready once this node has merged what it may have forgotten.
//
// Invariant R2: a ready replica holds every head and promise that an earlier incarnation of it voted for in a quorum.
// A disk can be old without looking it, so the disk proves nothing. But whoever counted such a vote held the same
// head or promise, so it is enough to have merged from every peer or, by E2, from the in-sync set. By Q1, a ready
// quorum is enough too.
func (n *Node) recoverStore(s *store) {
	sh := s.shard
	if !n.canRecover(sh) || s.hasRivalAtHead() || !s.hasMergedReadyQuorum() && !s.hasMergedRequired() &&
		(!s.mustRetryWrite || !s.lacksOnlyUnannounced()) {
		return
	}
	if n.awaitsFormerReplica(s) || !sh.hasSoleReplica() && !n.confirmPlacement(sh) {
		return
	}
	if n.state.conflicts[s.code] != nil && !n.state.isSaved() {
		return // An earlier incarnation may have confirmed it.
	}
	// An earlier incarnation may have announced anything up to the recovered head. To announce it is a vote, under E1.
	holders := s.selectEntries(func(e *entry) bool { return !e.head.Less(s.local.head) })
	if local := sh.GetLocal(); local.IsBound() && !sh.IsQuorum(local.SelectCounted(holders)) {
		return
	}
	if n.hasLostMajority(s) && !n.promiseRestoredEpoch(s) {
		return
	}
	n.updateLocalEntry(s, func(e *entry) {
		e.isReady, e.announced, e.lostEpoch, e.skippedFrom = true, e.head, e.getMinEpoch(), s.findSkippedMove()
	})
}

// hasMergedReadyQuorum reports whether s holds all that a quorum of ready peers does. That shares a member with each
// quorum in which this replica has voted, and by Q1 and R2 that member holds the vote. An exclusion can remain from an
// earlier catalog. By E2, a ready quorum without one proves that no member relies on it.
func (s *store) hasMergedReadyQuorum() bool {
	sh := s.shard
	unbound := sh.SelectExclusions(func(e exclusion.State) bool { return e == exclusion.State{} })
	return sh.HasQuorumRecovery() && unbound.Has(sh.self.index) && sh.IsQuorum(s.selectMerged()&s.selectReady()&unbound)
}

// hasMergedRequired reports whether s holds all that every peer does, or else the in-sync set, ready or not.
func (s *store) hasMergedRequired() bool {
	sh, merged, ready := s.shard, s.selectMerged(), s.selectReady()
	required := (sh.Current | sh.Next) &^ sh.lost
	if !sh.Current.Has(sh.self.index) && (merged & ready).HasMajorityOf(sh.Current) {
		required &= sh.Next // For a joining replica, a ready majority stands in for the one that is leaving.
	}
	sources, isAllowed := sh.SelectRecoverySources(required)
	if !isAllowed || !merged.Includes(sources) {
		return false
	}
	return sh.AreConcurrent(sources &^ ready)
}

// lacksOnlyUnannounced reports whether every member has reported, and s holds each promise, each state of an unready
// peer, and all that the ready ones have announced. That is enough for R2, since by W2 and W3 a vote for a head counts
// only beside another member's announcement. So a full disk need not copy a state that has no quorum.
//
// It leaves exclusions to their own rules, and an empty replica to R7.
func (s *store) lacksOnlyUnannounced() bool {
	sh := s.shard
	covered := s.selectMerged() | s.selectEntries(func(e *entry) bool {
		return e.isReady && !s.local.head.Less(e.announced) && s.local.getMinEpoch() >= e.getMinEpoch()
	})
	unbound := sh.SelectExclusions(func(e exclusion.State) bool { return e == exclusion.State{} })
	members := sh.Current | sh.Next
	return !s.local.wasEmpty && (covered & unbound).Includes(members) && sh.AreConcurrent(members)
}

// selectMerged returns this node, and the peers that have reported no newer head or promise than it has fsynced. A peer
// need not be ready, or a cluster whose nodes all start together would never recover.
func (s *store) selectMerged() quorum.Set {
	return s.shard.selectReported() & s.selectEntries(func(e *entry) bool {
		return !s.local.head.Less(e.head) && s.local.getMinEpoch() >= e.getMinEpoch()
	})
}
