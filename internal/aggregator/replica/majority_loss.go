package replica

import (
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
)

// R2 assumes that only a minority has lost data. If a majority has, the others may have missed its last acks, and
// nothing but the store's gateway can tell. An old disk shows no loss, but an empty or damaged one does.
//
// Invariant R7: if a quorum has been without a store's current state (R8) or has had a damaged WAL since it was last
// ready, and a state exists that is not final, no replica becomes ready before every ready one has promised an epoch
// that shows a restore. So the store is one of the RestoredStores. See journal/decisions/majority-loss.md.

// hasLostMajority reports whether R7 applies to s, which has merged its peers' states.
func (n *Node) hasLostMajority(s *store) bool {
	sh, acceptedEpoch, empty := s.shard, n.catalog.Stores[s.code].AcceptedEpoch, s.selectEmpty()
	// An excluded replica can bring a state later.
	mayHaveState := s.summary != nil ||
		s.local.promise.Epoch > acceptedEpoch && !(sh.selectReported()|sh.lost).Includes(sh.Current)
	if !mayHaveState || sh.hasSoleReplica() || IsFinal(s.summary, &n.catalog.Stores[s.code]) {
		return false
	}
	// By E2, a committed member holds every ack. So do the former replicas after a skipped move (H2, H3).
	return sh.hasMajorityOfBoth(empty) && sh.FindCommittedSet() == 0 && s.findSkippedMove() == 0 ||
		s.summary != nil && n.lacksCurrentState(s, s.summary.Epoch) ||
		s.summary != nil && n.isOtherHistory(s, s.local.historyID)
}

// promiseRestoredEpoch takes the next step of R7, and reports whether s may become ready.
func (n *Node) promiseRestoredEpoch(s *store) bool {
	restored := s.selectEntries(func(e *entry) bool { return n.showsRestore(s, s.local.head.Epoch, e.promise) })
	if restored.Has(s.shard.self.index) {
		return restored.Includes(s.selectReady())
	}
	// A report from before the state was written may be of a replica that has been ready since, as in a new cluster.
	if s.lossProbeID == 0 {
		s.lossProbeID = n.nextProbeID
	}
	n.requestReplies(s.lossProbeID)
	fresh := s.shard.selectSelfAndPeers(func(p *peer) bool { return p.hasReplied(s.lossProbeID) })
	if s.canWrite() && fresh.Includes(s.selectEntries(func(e *entry) bool { return e.wasEmpty })) && !n.expectsReport() {
		n.saveLossPromise(s, s.local.head.Epoch)
	}
	return false
}

// saveLossPromise promises an epoch that shows a restore for a state of stateEpoch, and is above those of the lost
// replicas. Theirs can have followed a restore that this disk has missed.
func (n *Node) saveLossPromise(s *store, stateEpoch uint64) {
	listed := &n.catalog.Stores[s.code]
	n.Logger.Error("a majority of the replicas has lost the store; it is unavailable until its gateway reconnects",
		"store", listed.ID)
	knownEpoch := max(s.local.getMinEpoch(), stateEpoch, listed.AcceptedEpoch, n.catalog.MinEpoch)
	n.savePromise(s, crdt.Promise{Epoch: knownEpoch + crdt.LossMargin})
}

// awaitsEmptyStores reports whether s must not take a peer's state yet. A restart would then hide that it was empty, so
// the disk must list it first.
func (n *Node) awaitsEmptyStores(s *store) bool {
	isUnlisted := s.local.wasEmpty && !n.state.emptyStores[s.code]
	n.state.areEmptyStoresDue = n.state.areEmptyStoresDue || isUnlisted
	return isUnlisted
}

// expireEmptyStores asks for a save if the disk lists a store that has become ready, or has moved away.
func (n *Node) expireEmptyStores() {
	for code := range n.state.emptyStores {
		if s := n.getStore(code); s == nil || !s.local.wasEmpty {
			n.state.areEmptyStoresDue = true
			return
		}
	}
}

// listEmptyStores returns the stores with entry.wasEmpty, ascending.
func (n *Node) listEmptyStores() (codes []chain.StoreCode) {
	for _, s := range n.stores {
		if s != nil && s.local.wasEmpty {
			codes = append(codes, s.code)
		}
	}
	return codes
}

// setEmptyStores records the list that the disk has, and resumes the writes that waited for it.
func (n *Node) setEmptyStores(codes []chain.StoreCode) {
	n.state.emptyStores = map[chain.StoreCode]bool{}
	for _, code := range codes {
		n.state.emptyStores[code] = true
	}
	n.state.areEmptyStoresDue = false
	for _, s := range n.stores {
		if s != nil && len(s.queued) > 0 {
			n.advanceStore(s)
		}
	}
}
