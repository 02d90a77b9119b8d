package replica

import (
	"slices"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// A placement can arrive without the moves that lead to it: from an old disk, a bundle, or a merge of forks. So no
// catalog proves that a shard's replicas hold its data.
//
// Invariant H1: a former replica keeps a shard until a majority of its replicas, ready, has reported states at least as
// new, and of no other history (R9).
// Invariant H2: a replica does not recover while a former one reports a newer state, and fetches that state. By
// R5, all former replicas but one have reported before replicas recover without a witness.
//
// See journal/decisions/shard-handover.md.

// formerShard is a shard that has states on the disk, and of which this node is no member.
type formerShard struct {
	code    chain.ShardCode
	entries []*wire.Entry // Immutable.
}

// handoverState is this node's part as a former replica.
type handoverState struct {
	formerShards []formerShard
	// formerSequence is the Node.sequence of the last change of formerShards.
	formerSequence uint64
	// formerWriters lists the stores that have moved away during a write, until it ends.
	formerWriters []*store
	// formerSkipDigests has the entry.skippedFrom with which each store has left this process, unless that is 0.
	formerSkipDigests map[chain.StoreCode]uint64
}

// peerHandover is the part of a peer's report that concerns former replicas.
type peerHandover struct {
	// isSuccessor means that the peer is a member of one of Node.formerShards.
	isSuccessor bool
	// copiedShards lists the Node.formerShards that the peer has copied.
	copiedShards []chain.ShardCode
	// uncopiedCounts has, for each shard that the peer keeps, the number of stores that still list it in store.formers.
	uncopiedCounts map[chain.ShardCode]int
}

// formerState is a store's state on a former replica, until this node is ready with one at least as new.
type formerState struct {
	peer          *peer
	head          crdt.Head
	promisedEpoch uint64
	skippedFrom   uint64
	historyID     uint64
	// isRejected means that R4 or R9 forbids the state.
	isRejected bool
}

// loadFormerShards reads the shards of which this node is no member. The caller starts a new incarnation.
func (n *Node) loadFormerShards() {
	entries := make([][]*wire.Entry, len(n.shards))
	for _, store := range n.catalog.Stores {
		if n.shards[store.Shard] != nil {
			continue
		}
		if summary, promise := n.Disk.GetRecord(store.Code); summary != nil {
			entries[store.Shard] = append(entries[store.Shard], &wire.Entry{
				Store: store.Code, Epoch: summary.Epoch, Version: summary.Version, PromisedEpoch: promise.Epoch,
				SkippedFrom: n.formerSkipDigests[store.Code], HistoryId: summary.HistoryId,
			})
		}
	}
	var formerShards []formerShard
	var emptyShards []chain.ShardCode // Damage or an unfinished write can leave days without a state.
	for code := range chain.ShardCode(len(n.shards)) {
		if len(entries[code]) > 0 {
			formerShards = append(formerShards, formerShard{code, entries[code]})
		} else if n.shards[code] == nil && !n.hasFormerWrite(code) {
			emptyShards = append(emptyShards, code)
		}
	}
	n.setFormerShards(formerShards, emptyShards)
}

func (n *Node) setFormerShards(kept []formerShard, dropped []chain.ShardCode) {
	n.sequence++
	n.formerShards, n.formerSequence = kept, n.sequence
	for _, p := range n.peers {
		p.isSuccessor = slices.ContainsFunc(kept, func(former formerShard) bool { return n.isShardMember(p, former.code) })
	}
	if len(dropped) > 0 {
		n.Disk.DropShards(dropped, n.catalogDigest)
	}
}

func (n *Node) isShardMember(p *peer, code chain.ShardCode) bool {
	placed := n.catalog.Placement.Shards[code]
	return slices.Contains(placed.Replicas, p.id) || slices.Contains(placed.Next, p.id)
}

// addHandover completes a status for p.
func (n *Node) addHandover(p *peer, status *wire.Status) {
	if n.formerSequence > status.FromSequence && (p.isSuccessor || status.FromSequence > 0) {
		status.FormerStores = &wire.FormerStores{}
		for _, former := range n.formerShards {
			if n.isShardMember(p, former.code) {
				status.FormerStores.Entries = append(status.FormerStores.Entries, former.entries...)
			}
		}
	}
	for code, count := range p.uncopiedCounts {
		if count == 0 && p.hasReport {
			status.CopiedShards = append(status.CopiedShards, code)
		}
	}
	slices.Sort(status.CopiedShards)
}

// recordCopiedShards takes the list from a reply, whose sender has seen this incarnation and so its former stores. It
// drops each shard for which H1 allows that.
func (n *Node) recordCopiedShards(p *peer, codes []chain.ShardCode) {
	p.copiedShards = codes
	if len(codes) == 0 {
		return
	}
	var kept []formerShard
	var dropped []chain.ShardCode
	for _, former := range n.formerShards {
		placed := n.catalog.Placement.Shards[former.code]
		if n.hasMajorityCopied(former.code, placed.Replicas) && n.hasMajorityCopied(former.code, placed.GetFinalReplicas()) {
			dropped = append(dropped, former.code)
		} else {
			kept = append(kept, former)
		}
	}
	if len(dropped) > 0 {
		n.setFormerShards(kept, dropped)
	}
}

func (n *Node) hasMajorityCopied(code chain.ShardCode, ids []string) bool {
	count := 0
	for _, id := range ids {
		if slices.Contains(n.getPeer(id).copiedShards, code) {
			count++
		}
	}
	return 2*count > len(ids)
}

// isFormerStore reports whether the store is in one of Node.formerShards.
func (n *Node) isFormerStore(code chain.StoreCode) bool {
	store := n.catalog.GetStore(code)
	return store != nil && slices.ContainsFunc(n.formerShards, func(f formerShard) bool { return f.code == store.Shard })
}

func (n *Node) hasFormerWrite(code chain.ShardCode) bool {
	return slices.ContainsFunc(n.formerWriters, func(s *store) bool { return n.catalog.Stores[s.code].Shard == code })
}

// recordFormerWrite follows a write that has outlasted its store's move, and may be its first state on this disk.
func (n *Node) recordFormerWrite(s *store) {
	n.formerWriters = slices.DeleteFunc(n.formerWriters, func(other *store) bool { return other == s })
	isListed := slices.ContainsFunc(n.formerShards, func(former formerShard) bool {
		return slices.ContainsFunc(former.entries, func(e *wire.Entry) bool { return e.Store == s.code })
	})
	summary, _ := n.Disk.GetRecord(s.code)
	// The deletion of an empty shard has waited for its last write. A later fsync can still save one that has failed.
	isLast := !n.hasFormerWrite(n.catalog.Stores[s.code].Shard)
	if (summary != nil || isLast) && n.getStore(s.code) == nil && !isListed {
		n.startIncarnation()
	}
}

// setFormerStates replaces the states that p keeps, and returns the stores that the caller must advance. The states
// outlast a discarded report, since R5 may have counted it.
func (n *Node) setFormerStates(p *peer, entries []*wire.Entry) (changed []*store) {
	for _, sh := range n.heldShards {
		if p.uncopiedCounts[sh.code] == 0 {
			continue
		}
		for _, s := range sh.stores {
			s.formers = slices.DeleteFunc(s.formers, func(former formerState) bool { return former.peer == p })
		}
		changed = append(changed, sh.stores...)
	}
	p.uncopiedCounts = map[chain.ShardCode]int{}
	for _, e := range entries {
		if s := n.getStore(e.Store); s != nil {
			head := crdt.Head{Epoch: e.Epoch, Version: e.Version}
			s.formers = append(s.formers, formerState{
				peer: p, head: head, promisedEpoch: e.PromisedEpoch, skippedFrom: e.SkippedFrom, historyID: e.HistoryId,
			})
			p.uncopiedCounts[s.shard.code]++
			changed = append(changed, s)
		}
	}
	return changed
}

// reloadFormerStates moves the former states of s to the peers of a new catalog. R5 takes a store that has recovered
// for a witness, so the others would recover before the former replicas have reported again.
func (n *Node) reloadFormerStates(s *store) {
	previous := s.formers
	s.formers = nil
	for _, former := range previous {
		if p := n.getPeer(former.peer.id); p != nil && s.shard.getMember(p) == nil {
			former.peer = p
			s.formers = append(s.formers, former)
			p.uncopiedCounts[s.shard.code]++
		}
	}
}

// trackCopies removes the former states that s includes. A higher head does not include a state of another history,
// which can be the only copy of acked sales.
func (n *Node) trackCopies(s *store) {
	s.formers = slices.DeleteFunc(s.formers, func(former formerState) bool {
		isCopied := s.local.isReady && !s.local.head.Less(former.head) &&
			(!s.hasOtherHistory(former.historyID) || n.catalog.Stores[s.code].Retirement.IsPurged)
		if isCopied {
			former.peer.uncopiedCounts[s.shard.code]--
		}
		return isCopied
	})
}

// needsFormerState reports whether s must fetch former. R4 checks a state only during a recovery, so a ready replica
// keeps a backup's state.
func (s *store) needsFormerState(former formerState) bool {
	return s.local.head.Less(former.head) && !former.isRejected && (!s.local.isReady || !s.holdsBackup())
}

func (s *store) rejectFormerStates(head crdt.Head) {
	for index, former := range s.formers {
		s.formers[index].isRejected = former.isRejected || former.head == head
	}
}

func (s *store) isBehindFormer() bool { return slices.ContainsFunc(s.formers, s.needsFormerState) }

// listFormerSources returns the responsive former replicas from which s must fetch.
func (n *Node) listFormerSources(s *store) (sources []*peer) {
	for _, former := range s.formers {
		if s.needsFormerState(former) && n.GetTime() < former.peer.responsiveUntil {
			sources = append(sources, former.peer)
		}
	}
	return sources
}

// canOmitFormerStates reports whether s may recover without the newer states of former replicas that have stopped since
// their reports. They count as unreported once a member is ready. That member may have been ready, and behind, since
// before the move, so either the ready members meet every quorum, or too few nodes are unreported to be one.
func (n *Node) canOmitFormerStates(s *store) bool {
	ready, silentIDs := s.selectReady(), n.listUnreportedPeers()
	for _, former := range s.formers {
		if id := former.peer.id; s.needsFormerState(former) && former.peer.hasReport && !n.catalog.GetAggregator(id).Lost {
			silentIDs = append(silentIDs, id)
		}
	}
	return ready != 0 && len(n.listFormerSources(s)) == 0 &&
		(!(^ready).HasMajorityOf(s.shard.Current) || !n.mayHaveMovedTo(s.shard, silentIDs))
}

// awaitsFormerReplica reports whether H2 keeps s from recovering.
//
// R5 does not apply to a sole replica. It waits for the peers' first reports, for as long as they count as responsive.
func (n *Node) awaitsFormerReplica(s *store) bool {
	return s.isBehindFormer() && !n.canOmitFormerStates(s) || s.shard.hasSoleReplica() && n.expectsReport()
}

// expectsReport reports whether a peer that counts as responsive has not reported, and so may be a former replica.
func (n *Node) expectsReport() bool {
	return slices.ContainsFunc(n.peers, func(p *peer) bool { return !p.hasReport && n.GetTime() < p.responsiveUntil })
}
