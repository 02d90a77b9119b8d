package replica

import (
	"container/list"
	"time"

	"github.com/storesum/storesum/internal/aggregator/replica/quorum"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// entry is what one replica has fsynced for one store. For a peer that has not reported, it is zero. Within one
// incarnation head, announced and promise never move backward, and announced is never after head.
type entry struct {
	head    crdt.Head
	promise crdt.Promise
	digest  uint64 // Of a peer's head, or 0 if it has reported none.
	// historyID and finalRetirement are those of the summary of head, or 0 if they are unknown.
	historyID, finalRetirement uint64
	// announced is a head that the replica has fsynced and offers for reads; see announceHead.
	announced crdt.Head
	// lostEpoch is the highest epoch of which the replica may have lost states that no other replica had.
	lostEpoch uint64
	// skippedFrom is a digest of the replicas that the shard has left without a move, for as long as H3 allows, or 0.
	skippedFrom uint64
	// wasEmpty means that the replica has been without a current state (R8), or has had a damaged WAL, and has not been
	// ready since.
	wasEmpty bool
	// isReady is set by recoverStore. Until then the replica casts no vote, and covers no barrier.
	isReady   bool
	readyTime uint64 // The Node.logicalTime at which isReady was first seen.
}

// getMinEpoch returns the lowest epoch from which the replica takes a gateway's delta.
func (e *entry) getMinEpoch() uint64 { return max(e.promise.Epoch, e.head.Epoch) }

func (e *entry) setSummary(summary *wire.Summary) {
	e.head, e.historyID, e.finalRetirement = crdt.GetHead(summary), summary.GetHistoryId(), summary.GetFinalRetirement()
}

// store is the protocol state for one store of which this node is a replica.
type store struct {
	code    chain.StoreCode
	shard   *shard   // Nil after the shard has moved away.
	index   int      // In shard.stores.
	entries []*entry // Indexed like shard.members.
	local   entry
	formers []formerState
	summary *wire.Summary

	// A local state is uncommitted (ascending) until a quorum has announced it.
	uncommitted []*wire.Summary
	committed   *wire.Summary

	change   *list.Element
	sequence uint64

	needsMaintenance bool // It is in Node.maintenanceQueue.
	isReading        bool // The disk is reading for one of sessions.
	isWriting        bool
	mustRetryWrite   bool // The disk failed; wait for the next maintenance.
	queued           []queuedDelta
	recent           []recentDelta // The last deltas applied, oldest first.
	nextRedirectAt   time.Duration
	sessions         []*Session

	isFetchScheduled bool
	fetchTime        time.Duration // When a scheduled fetch starts, or a started one times out.
	fetchCount       int           // Fetches since the last one that succeeded.
	fetchPeer        *peer
	lastSource       *peer         // The peer to which the last fetch went.
	repairDeadline   time.Duration // Of repairTimeout; 0 while the store is not behind.
	isFetchHedged    bool
	isDiverged       bool
	// formerManifest is the local manifest that the last fetch for a former state of another history has sent, or nil.
	formerManifest *wire.Manifest
	// isMarkRejected keeps adoptFinalMark from repeating a delta that the join has rejected.
	isMarkRejected bool
	// lossProbeID is the first probe sent after a majority loss was suspected, or 0.
	lossProbeID uint64
	// startPromiseEpoch is the epoch of the promise on the disk if that alone has set entry.wasEmpty, and it cannot be a
	// restore's, or 0.
	startPromiseEpoch uint64
	forkState
}

func (n *Node) loadStore(code chain.StoreCode) *store {
	s := &store{code: code}
	s.change = n.changes.PushBack(s)
	n.stores[code] = s
	n.resetStore(s)
	s.local.lostEpoch = n.catalog.OmittedPromises[code] // A store that is new here can have had versions in a fork.
	return s
}

func (n *Node) dropStore(s *store) {
	if s == nil {
		return
	}
	for _, session := range s.sessions {
		n.refuseRequest(session, wire.Refusal_UNAVAILABLE, "the store's shard has moved")
	}
	for len(s.queued) > 0 {
		n.forwardedBytes -= s.dequeueDelta().size
	}
	if s.isWriting {
		n.formerWriters = append(n.formerWriters, s)
	}
	n.changes.Remove(s.change)
	s.shard, n.stores[s.code] = nil, nil
	n.trackRestore(s)
}

// recordChange makes the next status to each peer include s.
func (n *Node) recordChange(s *store) {
	n.sequence++
	s.sequence = n.sequence
	n.changes.MoveToBack(s.change)
	n.trackRestore(s)
}

func (n *Node) updateLocalEntry(s *store, update func(*entry)) {
	next := s.local
	update(&next)
	next.wasEmpty = next.wasEmpty && !next.isReady
	if next != s.local {
		n.setEntry(s, s.shard.self, next)
		n.recordChange(s)
	}
}

// advanceStore takes every step that the state of s allows. It is idempotent, so any event that may enable a step calls
// it, and no step depends on which message caused it. Each step can enable the ones after it.
func (n *Node) advanceStore(s *store) {
	if s.shard == nil {
		return
	}
	n.updateRepairDeadline(s)
	if !s.local.isReady {
		n.expireMissedPromise(s)
		n.recoverStore(s)
	}
	n.expireSkippedMove(s)
	n.announceHead(s)
	n.commitHeads(s)
	n.startQueuedWrite(s)
	for _, session := range s.sessions {
		n.advanceRequest(session)
	}
	n.scheduleFetch(s)
	s.trackFork()
	n.trackCopies(s)
	if !s.local.isReady || s.mustRetryWrite || s.isBehind() || s.isBehindFormer() {
		n.scheduleMaintenance(s)
	}
}

func (n *Node) advanceShard(sh *shard) {
	for _, s := range sh.stores {
		n.advanceStore(s)
	}
}

func (n *Node) scheduleMaintenance(s *store) {
	if !s.needsMaintenance {
		s.needsMaintenance = true
		n.maintenanceQueue = append(n.maintenanceQueue, s)
	}
}

func (s *store) selectEntries(predicate func(*entry) bool) quorum.Set {
	return s.shard.selectMembers(func(m *member) bool { return predicate(s.entries[m.index]) })
}

func (s *store) selectReady() quorum.Set {
	return s.selectEntries(func(e *entry) bool { return e.isReady })
}

// selectAhead returns the peers that have a newer state than this node.
func (s *store) selectAhead() quorum.Set {
	return s.selectEntries(func(e *entry) bool { return s.local.head.Less(e.head) })
}

func (s *store) isBehind() bool { return s.selectAhead() != 0 }

// getLatestEpochs returns the highest epoch that any member has promised or written, and the highest written one.
func (s *store) getLatestEpochs() (promised, written uint64) {
	for _, e := range s.entries {
		promised, written = max(promised, e.getMinEpoch()), max(written, e.head.Epoch)
	}
	return promised, written
}
