package replica

import (
	"time"

	"github.com/storesum/storesum/internal/aggregator/replica/latency"
	"github.com/storesum/storesum/internal/wire"
)

// A barrier starts its round trip at once, unless minProbesInFlight are under way, and one more for each probeSpacing
// of the peer's distance. Beyond that, queries share a probe, and a paused peer gets only heartbeats.
const (
	minProbesInFlight = 3
	probeSpacing      = 2 * time.Millisecond
	// With busyQueryCount queries in progress, probes are probeSpacing apart: a barrier would wait for a core anyway.
	busyQueryCount = 6
)

// batchInterval is the least time between two unrequested messages to a peer at one priority while writes are in
// progress here. An idle node sends at once. See journal/decisions/peer-batching.md.
const batchInterval = 2 * time.Millisecond

// outbox is what this node has sent to one peer, and what it still has to.
type outbox struct {
	sharesShard bool
	// isSubscribed means that the peer gets each change after sentSequence without asking.
	isSubscribed bool
	sentSequence uint64

	forwards    [wire.PriorityCount][]*wire.Delta
	nextBatchAt time.Duration

	probes      latency.Probes
	lastProbeID uint64
	probeSentAt time.Duration
}

func (o *outbox) getLastProbeID() uint64 { return o.lastProbeID }

// sendToPeer stamps message with the incarnation and the catalog, without which the receiver may not count it (R1).
func (n *Node) sendToPeer(p *peer, priority wire.Priority, message *wire.PeerMessage) {
	message.Incarnation = n.incarnation
	message.ChainRevision, message.CatalogDigest = n.catalog.Revision, n.catalogDigest
	n.Network.Send(p.id, priority, message)
}

// forwardDelta queues a gateway's delta for the next batch to p.
func (n *Node) forwardDelta(p *peer, priority wire.Priority, delta *wire.Delta) {
	n.expectMessage(p)
	p.forwards[priority] = append(p.forwards[priority], delta)
}

// flushPeer sends p the queued forwards and the changed entries, in at most one message for each priority.
func (n *Node) flushPeer(p *peer) {
	hasChanges := p.isSubscribed && p.sentSequence < n.sequence
	if !hasChanges && len(p.forwards[wire.PriorityLive])+len(p.forwards[wire.PriorityBacklog]) == 0 {
		return
	}
	now := n.GetTime()
	if now < p.nextBatchAt && n.writeCount > 1 {
		return // The end of a write, or a tick, flushes again.
	}
	p.nextBatchAt = now + batchInterval
	if hasChanges {
		n.sendStatus(p, &wire.Status{FromSequence: p.sentSequence})
	}
	for priority := range wire.PriorityCount {
		if len(p.forwards[priority]) > 0 {
			n.sendToPeer(p, priority, &wire.PeerMessage{Forwards: p.takeForwards(priority)})
		}
	}
}

func (o *outbox) takeForwards(priority wire.Priority) []*wire.Delta {
	forwards := o.forwards[priority]
	o.forwards[priority] = nil
	return forwards
}

// sendProbe asks p for the changes after its report. Probe ids only grow, and come from one counter for all peers, so
// "sent after this event" is a comparison with the nextProbeID of that moment, and needs no clock.
func (n *Node) sendProbe(p *peer) {
	probe := &wire.Probe{Id: n.nextProbeID}
	if p.hasReport {
		probe.KnownIncarnation, probe.KnownSequence = p.incarnation, p.sequence
	}
	n.nextProbeID++
	p.lastProbeID, p.probeSentAt = probe.Id, n.GetTime()
	p.probes.AddProbe(probe.Id, p.probeSentAt)
	n.expectMessage(p)
	n.sendToPeer(p, wire.PriorityLive, &wire.PeerMessage{Body: &wire.PeerMessage_Probe{Probe: probe}})
}

// requestReplies probes each fellow replica whose last probe is older than minProbeID.
func (n *Node) requestReplies(minProbeID uint64) {
	for _, p := range n.peers {
		if p.sharesShard && p.getLastProbeID() < minProbeID && p.hasReport && n.canSendProbe(p) {
			n.sendProbe(p)
		}
	}
}

// canSendProbe spaces the probes to a distant peer. A burst would use them all, and the next barrier would wait a whole
// round trip for its turn.
func (n *Node) canSendProbe(p *peer) bool {
	if n.GetTime() < p.probeSentAt+probeSpacing && n.CountQueries != nil && n.CountQueries() >= busyQueryCount {
		return false
	}
	roundTrip, extraCount := p.probes.GetMinRoundTrip(), p.probes.GetPendingCount()-minProbesInFlight
	spacing := max(probeSpacing, roundTrip/(latency.MaxPendingProbes-minProbesInFlight))
	return extraCount < 0 || extraCount < int(roundTrip/spacing) && n.GetTime() >= p.probeSentAt+spacing
}

// sendStatus completes status with what has changed after its FromSequence, and subscribes p to later changes.
// Node.changes is in order of change, so the cost is that of the changed stores and not of all.
func (n *Node) sendStatus(p *peer, status *wire.Status) {
	for element := n.changes.Back(); element != nil && p.sharesShard; element = element.Prev() {
		s := element.Value.(*store)
		if s.sequence <= status.FromSequence {
			break
		}
		if m := s.shard.getMember(p); m != nil {
			status.Entries = append(status.Entries, s.encodeEntry(m))
		}
	}
	if n.state.sequence > status.FromSequence && p.sharesShard {
		status.State = n.buildReportedState()
	}
	n.addHandover(p, status)
	status.ToSequence, status.IsCatalogUnrecovered = n.sequence, !n.isCatalogRecovered()
	status.DelayMs, status.IsSlow = uint32(n.detector.GetDelay()/time.Millisecond)+1, n.IsSlow()
	p.sentSequence, p.isSubscribed = n.sequence, p.sharesShard
	n.sendToPeer(p, wire.PriorityLive, &wire.PeerMessage{
		Body: &wire.PeerMessage_Status{Status: status}, Forwards: p.takeForwards(wire.PriorityLive),
	})
}

// encodeEntry returns the local entry without the votes that receiver must not count. The voter enforces E1 and R2, so
// they hold whatever the receiver knows of an exclusion.
func (s *store) encodeEntry(receiver *member) *wire.Entry {
	e := &s.local
	encoded := &wire.Entry{
		Store: s.code, Ready: e.isReady, PromisedEpoch: e.promise.Epoch, LostEpoch: e.lostEpoch,
		Epoch: e.head.Epoch, Version: e.head.Version, Digest: s.summary.GetDigest(), WasEmpty: e.wasEmpty,
		SkippedFrom: e.skippedFrom, HistoryId: e.historyID, FinalRetirement: e.finalRetirement,
	}
	// An unready replica may have forgotten an exclusion. It announces only to itself, so that a rebuild can publish.
	if e.isReady {
		encoded.AnnouncedEpoch, encoded.AnnouncedVersion = e.announced.Epoch, e.announced.Version
	}
	// A promise is a vote only with its claimant. By E1, an excluded replica must not complete a claim with this one.
	if s.shard.GetLocal().SelectCounted(1<<receiver.index) != 0 {
		encoded.Claimant = e.promise.Claimant
	}
	return encoded
}
