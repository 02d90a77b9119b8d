package replica

import (
	"slices"
	"time"

	"github.com/storesum/storesum/internal/aggregator/replica/quorum"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// A read barrier waits for announced states only. So a state that a quorum has fsynced waits for the remaining
// replicas before it is announced: their barriers then wait for one message, and not for a disk or a write queue.
// These timeouts, each plus a round trip, end that wait. They affect only latency. See
// journal/decisions/storm-scheduling.md.
const (
	// stallTimeout is how long a peer may send nothing at all after a probe or a forward. Once it has passed, no write
	// waits for the peer until its next message.
	stallTimeout = 30 * time.Millisecond
	// announceTimeout is how long a state waits for a peer that sends messages, but does not write it. Once it has
	// passed, no write waits for the peer for slowPeerInterval.
	announceTimeout  = 150 * time.Millisecond
	slowPeerInterval = time.Second
)

// stall tracks whether announcements wait for a peer. It is a failure detector for latency only: a wrong guess moves
// the wait from the write to the peer's barriers.
type stall struct {
	stallDeadline time.Duration // 0 while no message is expected.
	slowUntil     time.Duration
	isSkipped     bool // As of the last tick.
}

// expectMessage starts stallTimeout. A running one is kept, or steady sends to a paused peer would postpone it forever.
func (n *Node) expectMessage(p *peer) {
	if p.stallDeadline == 0 {
		p.stallDeadline = n.GetTime() + stallTimeout + n.getAllowedRoundTrip(p)
	}
}

func (s *stall) isStalled(now time.Duration) bool {
	return s.stallDeadline != 0 && now >= s.stallDeadline
}

// IsPeerStalled reports whether the aggregator nodeID has let stallTimeout pass since a probe or a forward.
func (n *Node) IsPeerStalled(nodeID string) bool {
	p := n.getPeer(nodeID)
	return p != nil && p.isStalled(n.GetTime())
}

func (n *Node) getAnnounceDeadline() time.Duration {
	return n.GetTime() + announceTimeout + n.quorumRoundTrip
}

// writtenHead is a state that this node has fsynced, and whose announcement may be waiting for a peer.
type writtenHead struct {
	store    *store
	head     crdt.Head
	deadline time.Duration // Of announceTimeout.
}

// includesHead reports whether later is head or a successor by the same writer. A head of a higher epoch does not
// count, although it sorts after head: its writer may have continued from a state before head.
func includesHead(later, head crdt.Head) bool {
	return later.Epoch == head.Epoch && later.Version >= head.Version
}

// isOfOtherHistory reports whether the state of e is known not to be of historyID, so that its heads say nothing about
// head. A new gateway after a total loss reuses heads (R9). Within one epoch, an id of 0 is that of a history too.
func (e *entry) isOfOtherHistory(head crdt.Head, historyID uint64) bool {
	return e.historyID != historyID && (e.head.Epoch == head.Epoch || e.historyID != 0 && historyID != 0)
}

// selectHolders returns the members that have fsynced head of historyID, or a successor.
func (s *store) selectHolders(head crdt.Head, historyID uint64) quorum.Set {
	return s.selectEntries(func(e *entry) bool {
		return includesHead(e.head, head) && !e.isOfOtherHistory(head, historyID)
	})
}

// selectAnnouncers returns the members that have announced the state of summary, or a successor.
func (s *store) selectAnnouncers(summary *wire.Summary) quorum.Set {
	head := crdt.GetHead(summary)
	return s.selectEntries(func(e *entry) bool {
		return includesHead(e.announced, head) && !e.isOfOtherHistory(head, summary.GetHistoryId())
	})
}

// announceHead announces the newest local state that needs no further wait. An announcement is a vote: it says that the
// state is durable on a quorum, and obliges every barrier that hears of it to wait until the state is committed.
//
// Invariant W1: apart from recoverStore, a replica announces only a head that it and a quorum have fsynced. So the loss
// of a minority of disks leaves a copy of each state that a barrier waits for.
func (n *Node) announceHead(s *store) {
	sh := s.shard
	for _, summary := range slices.Backward(s.uncommitted) {
		head := crdt.GetHead(summary)
		if !s.local.announced.Less(head) {
			return
		}
		holders := s.selectHolders(head, summary.GetHistoryId())
		// By E1, an excluded holder does not count.
		if !sh.IsQuorum(sh.GetLocal().SelectCounted(holders)) {
			continue
		}
		// Once any member has announced head, barriers wait for it, so a further delay would only slow them. An
		// excluded replica never announces first: barriers would wait for a state that no other replica may announce.
		awaited := s.selectReady() & sh.selectSelfAndPeers(func(p *peer) bool { return !p.isSkipped })
		if s.selectAnnouncers(summary) != 0 || holders.Includes(awaited) && sh.isWriteQuorum(holders) {
			n.updateLocalEntry(s, func(e *entry) { e.announced = head })
			return
		}
	}
}

// expireAnnouncements stops waiting for the peers that are stalled, slow or disconnected.
func (n *Node) expireAnnouncements(now time.Duration) {
	// Node.unannounced is sorted by deadline, so the scan ends at the first head that may still wait.
	expiredCount := 0
	for _, written := range n.unannounced {
		if written.isAwaited() && now < written.deadline {
			break
		}
		written.markSlowPeers(now)
		expiredCount++
	}
	hasNewSkip := false
	for _, p := range n.peers {
		isSkipped := p.isStalled(now) || now < p.slowUntil || now >= p.responsiveUntil || p.isSlow
		hasNewSkip = hasNewSkip || isSkipped && !p.isSkipped
		p.isSkipped = isSkipped
	}
	// No message will arrive to advance the stores that waited for a newly skipped peer.
	if hasNewSkip {
		for _, written := range n.unannounced {
			n.advanceStore(written.store)
		}
	}
	expired := n.unannounced[:expiredCount]
	n.unannounced = n.unannounced[expiredCount:]
	for _, written := range expired {
		if written.isAwaited() && written.head == written.store.local.head { // It has no quorum yet.
			written.deadline = n.getAnnounceDeadline()
			n.unannounced = append(n.unannounced, written)
		}
	}
}

func (w writtenHead) isAwaited() bool {
	return w.store.shard != nil && w.store.local.announced.Less(w.head)
}

// markSlowPeers marks the peers that lack w although a quorum holds it. Without a quorum the delay is not one peer's,
// and to skip a peer would not end it.
func (w writtenHead) markSlowPeers(now time.Duration) {
	if !w.isAwaited() {
		return
	}
	holders := w.store.selectHolders(w.head, w.store.local.historyID)
	for _, m := range w.store.shard.members {
		if m.peer != nil && !holders.Has(m.index) && w.store.shard.IsQuorum(holders) {
			m.peer.slowUntil = now + slowPeerInterval
		}
	}
}

// commitHeads commits the newest local state that it may, which a cut can then take. Older ones are dropped, since a
// state includes its predecessors.
//
// Invariant W2: a state is committed only after a quorum that includes this replica has announced it. That it is
// fsynced on a quorum is not enough: a later barrier elsewhere waits only for announcements, and could answer from an
// older state. Without itself, a replica could count a vote that its owner has lost and then failed to recover from
// this replica.
func (n *Node) commitHeads(s *store) {
	for index, summary := range slices.Backward(s.uncommitted) {
		head := crdt.GetHead(summary)
		announcers := s.selectAnnouncers(summary)
		if !announcers.Has(s.shard.self.index) || !s.shard.IsQuorum(announcers) {
			continue
		}
		s.uncommitted = slices.Delete(s.uncommitted, 0, index+1)
		if summary != s.committed && !head.Less(crdt.GetHead(s.committed)) { // adoptFinalMark repeats a head.
			s.committed = summary
			n.trackRestore(s)
			if n.state.conflicts[s.code] != nil {
				n.listConflicts()
			}
		}
		return
	}
}
