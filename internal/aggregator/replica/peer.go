package replica

import (
	"slices"
	"time"

	"github.com/storesum/storesum/internal/aggregator/replica/exclusion"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// responseTimeout is how long a peer counts as responsive after its last reply to a probe.
const responseTimeout = 600 * time.Millisecond

// peer holds another aggregator's report, and its subscription to this node's changes.
type peer struct {
	id              string
	repliedAt       time.Duration
	hasEverReplied  bool
	responsiveUntil time.Duration
	// mismatchedAt is when the peer last sent a message under another digest, as one that cannot save the catalog does.
	mismatchedAt time.Duration
	// promptProbeSentAt is when the last probe was sent that the peer answered within stallTimeout.
	promptProbeSentAt time.Duration
	// avoidedUntil is when fetches stop preferring other sources, after one has given up on the peer.
	avoidedUntil time.Duration
	watchedUntil time.Duration
	// reportedDelay and isSlow are from the peer's last status; see delay.go.
	reportedDelay time.Duration
	isSlow        bool

	// The report is the peer's entries and state as of sequence.
	//
	// Invariant R1: no vote from before a peer's restart is counted after this node has answered the restarted peer.
	// A message of another incarnation discards the report, and only the reply to a probe with an id of at least
	// minProbeID starts the next. So whatever this node counted with the old vote, the peer learns from that answer.
	hasReport   bool
	incarnation uint64
	sequence    uint64
	minProbeID  uint64
	state       *wire.ReplicaState
	// isIncarnationListed means that Q1 applies to a shard that this node shares with the peer.
	isIncarnationListed bool

	repliedProbeID uint64
	outbox
	stall
	peerHandover
	peerConfirmation
}

// hasReplied reports whether the report is at least as new as the peer's receipt of the probe probeID or a later one.
func (p *peer) hasReplied(probeID uint64) bool { return p.hasReport && p.repliedProbeID >= probeID }

func (n *Node) loadPeers() {
	now := n.GetTime()
	var peers []*peer
	for _, aggregator := range n.catalog.Aggregators {
		p := &peer{id: aggregator.ID, repliedAt: now, responsiveUntil: now + responseTimeout}
		p.uncopiedCounts = map[chain.ShardCode]int{}
		if previous := n.getPeer(p.id); previous != nil {
			p.repliedAt, p.hasEverReplied = previous.repliedAt, previous.hasEverReplied
			p.probes, p.mismatchedAt = previous.probes, previous.mismatchedAt
		}
		if p.id != n.ID {
			peers = append(peers, p)
		}
	}
	n.peers = peers
}

func (n *Node) getPeer(id string) *peer {
	if index := slices.IndexFunc(n.peers, func(p *peer) bool { return p.id == id }); index >= 0 {
		return n.peers[index]
	}
	return nil
}

// IsPeerResponsive reports whether the aggregator nodeID has answered recently.
func (n *Node) IsPeerResponsive(nodeID string) bool {
	p := n.getPeer(nodeID)
	return p != nil && n.GetTime() < p.responsiveUntil
}

// HandleDisconnect marks a peer unresponsive without waiting for the timeout.
func (n *Node) HandleDisconnect(nodeID string) {
	if p := n.getPeer(nodeID); p != nil {
		p.responsiveUntil = 0
	}
}

// HandlePeerMessage processes a message from the aggregator nodeID. It ignores one sent under another digest;
// the owner delivers the newer catalog to the other side.
//
// Invariant B2: a node takes no state from a peer with a later revision. So a barrier ends only under a catalog as new
// as those of a quorum, with their revocations and stores. The node still answers that peer, which keeps its quorum.
func (n *Node) HandlePeerMessage(nodeID string, message *wire.PeerMessage) {
	p := n.getPeer(nodeID)
	if p == nil {
		return
	} else if message.CatalogDigest != n.catalogDigest {
		p.mismatchedAt = n.GetTime()
		return
	}
	p.stallDeadline = 0
	// Incarnations are random, so a delayed message from an old one looks like a restart. To discard is safe in both
	// cases (R1). Without a report, a reply is left to handleStatus, since to discard would make that reply too old.
	if message.Incarnation != p.incarnation && (p.hasReport || message.GetStatus().GetProbeId() == 0) {
		p.incarnation = message.Incarnation
		n.discardReport(p)
	}
	if message.ChainRevision > n.catalog.Revision && message.GetProbe() == nil && message.GetFetch() == nil {
		return
	}
	for _, delta := range message.Forwards {
		n.queueDelta(delta, false)
	}
	switch body := message.Body.(type) {
	case *wire.PeerMessage_Probe:
		status := &wire.Status{ProbeId: body.Probe.Id, ProbeIncarnation: message.Incarnation}
		if body.Probe.KnownIncarnation == n.incarnation {
			status.FromSequence = body.Probe.KnownSequence
		}
		n.sendStatus(p, status)
	case *wire.PeerMessage_Status:
		n.handleStatus(p, message.Incarnation, body.Status)
	case *wire.PeerMessage_Fetch:
		n.serveFetch(p, body.Fetch)
	case *wire.PeerMessage_Repair:
		n.queueDelta(body.Repair, true)
	}
}

// discardReport discards everything known about p, and asks for it again. Until the reply, p has zero entries, which
// are not ready and so count toward no ack, claim or barrier.
func (n *Node) discardReport(p *peer) {
	n.setReportPresence(p, false)
	p.sequence, p.minProbeID, p.state, p.copiedShards = 0, n.nextProbeID, nil, nil
	n.recoveryProbeID = n.nextProbeID
	for _, sh := range n.heldShards {
		m := sh.getMember(p)
		if m == nil {
			continue
		}
		m.unreadyCount, m.requirements = len(sh.stores), nil
		sh.Exclusions[m.index], sh.mergedCount = exclusion.State{}, 0
		sh.updateUnconfirmed()
		for _, s := range sh.stores {
			*s.entries[m.index] = entry{}
		}
	}
	n.sendProbe(p)
}

// handleStatus joins status into the report of p. Statuses are deltas with the same from/to rule as a store's.
func (n *Node) handleStatus(p *peer, incarnation uint64, status *wire.Status) {
	// Probe ids start again with each process, so the id alone could match a probe of an earlier incarnation.
	isReply := status.ProbeIncarnation == n.incarnation && status.ProbeId >= p.minProbeID
	if !p.hasReport {
		if !isReply || status.FromSequence != 0 {
			return
		}
		p.incarnation = incarnation
		n.setReportPresence(p, true)
	}
	p.reportedDelay, p.isSlow = time.Duration(status.DelayMs)*time.Millisecond, status.IsSlow
	if status.FromSequence > p.sequence {
		if p.hasReplied(p.getLastProbeID()) {
			n.sendProbe(p) // A status was lost.
		}
		return
	}
	// This follows the test for a lost status: a barrier may count a reply only if the report has everything before it.
	if isReply {
		p.repliedProbeID = max(p.repliedProbeID, status.ProbeId)
		if !status.IsCatalogUnrecovered {
			p.recoveredProbeID = max(p.recoveredProbeID, status.ProbeId)
		}
		p.repliedAt, p.hasEverReplied = n.GetTime(), true
		p.responsiveUntil = p.repliedAt + responseTimeout
		sentAt, isKnown := p.probes.RecordReply(status.ProbeId, p.repliedAt)
		if isKnown && p.repliedAt-sentAt < stallTimeout+n.getAllowedRoundTrip(p) {
			p.promptProbeSentAt = sentAt
		}
		n.recordCopiedShards(p, status.CopiedShards)
	}
	if status.ToSequence <= p.sequence {
		return
	}
	p.sequence = status.ToSequence
	// A report is consistent only between statuses, so no store advances until the entries and the state are in.
	changed := n.setPeerEntries(p, status.Entries)
	if status.State != nil {
		changed = append(changed, n.setPeerState(p, status.State)...)
	}
	if status.FormerStores != nil || status.FromSequence == 0 {
		changed = append(changed, n.setFormerStates(p, status.FormerStores.GetEntries())...)
	}
	if status.FromSequence == 0 {
		// Fetches start in this order, and a rebuild that goes shard by shard writes fewer files.
		slices.SortStableFunc(changed, func(a, b *store) int { return int(a.shard.code) - int(b.shard.code) })
	}
	for _, s := range changed {
		n.advanceStore(s)
	}
}

func (n *Node) setPeerEntries(p *peer, entries []*wire.Entry) []*store {
	changed := make([]*store, 0, len(entries))
	for _, e := range entries {
		s := n.getStore(e.Store)
		if s == nil {
			continue
		}
		if m := s.shard.getMember(p); m != nil {
			n.setEntry(s, m, entry{
				head:            crdt.Head{Epoch: e.Epoch, Version: e.Version},
				announced:       crdt.Head{Epoch: e.AnnouncedEpoch, Version: e.AnnouncedVersion},
				promise:         crdt.Promise{Epoch: e.PromisedEpoch, Claimant: e.Claimant},
				isReady:         e.Ready,
				lostEpoch:       e.LostEpoch,
				digest:          e.Digest,
				historyID:       e.HistoryId,
				finalRetirement: e.FinalRetirement,
				wasEmpty:        e.WasEmpty,
				skippedFrom:     e.SkippedFrom,
			})
			changed = append(changed, s)
		}
	}
	return changed
}
