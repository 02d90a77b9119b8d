package cut

import (
	"slices"
	"time"

	"github.com/storesum/storesum/internal/chain"
)

const (
	// TickInterval is how often the owner calls Node.Flush while nothing else happens.
	TickInterval = 4 * time.Millisecond
	// settledVisitInterval replaces it for a shard without a running timer. Such visits release old cuts, repeat receipts,
	// and notice that a replica responds again.
	settledVisitInterval = 100 * time.Millisecond
	// These intervals replace lost messages: while a read waits, between the replicas of a shard, and between any nodes.
	readProbeInterval = 20 * time.Millisecond
	heartbeatInterval = 100 * time.Millisecond
	idleProbeInterval = time.Second
)

// Node is one process's part in the protocol. Its owner serializes all calls with those of the Replica, and calls Flush
// after each batch of them.
type Node struct {
	Config
	catalog       *chain.Catalog
	catalogDigest uint64
	shards        []*shard // Indexed by chain.ShardCode.
	readerIDs     []string
	peers         []*peer
	cutInterval   time.Duration

	status                 *Status
	lastProbe, lastRequest ID
	probedAt, nextTickAt   time.Duration
	rounds                 []*round
	judgments              []judgment // The workspace of finishReads, indexed like shards.
	// calls holds the done functions that the present Flush ends with, so that they may call the Node.
	calls []func()
}

type shard struct {
	shardView
	frames  frameChain
	replica *shardReplica // Nil unless this node is a replica.
	// receiptIDs has, for each replica, the offer that has had its receipt since that replica's last status.
	receiptIDs  []ID
	nextVisitAt time.Duration
}

// peer is another reader.
type peer struct {
	id                     string
	isReplica, sharesShard bool
	// statusID is that of the last status from the peer, and sentStatusID that of the last one to it.
	statusID, sentStatusID ID
	// hasOffer means that a repetition of the peer's status asks for receipts.
	hasOffer               bool
	probedAt, statusSentAt time.Duration
	outbox                 Message
}

// NewNode returns a node without any cut. The arguments after config are those of SetCatalog.
func NewNode(config Config, catalog *chain.Catalog, catalogDigest uint64, readerIDs []string) *Node {
	n := &Node{Config: config, status: &Status{ID: ID{Incarnation: config.GetRandom()}}}
	n.lastProbe.Incarnation, n.lastRequest.Incarnation = config.GetRandom(), config.GetRandom()
	n.SetCatalog(catalog, catalogDigest, readerIDs)
	return n
}

// SetCatalog follows each such call of the Replica, with its arguments. readerIDs lists every node that runs a Node.
func (n *Node) SetCatalog(catalog *chain.Catalog, digest uint64, readerIDs []string) {
	previous := n.catalog
	isNewPlacement := previous == nil || digest != n.catalogDigest
	n.catalog, n.catalogDigest, n.readerIDs = catalog, digest, readerIDs
	for code := len(n.shards); code < len(catalog.Placement.Shards); code++ {
		n.shards = append(n.shards, &shard{shardView: shardView{code: chain.ShardCode(code)}})
		n.shards[code].frames.applied = noCut
	}
	for _, store := range catalog.Stores {
		n.shards[store.Shard].hasStores = true
	}
	n.cutInterval = min(max(time.Duration(len(n.shards))*cutIntervalPerShard, minCutInterval), maxCutInterval)
	if isNewPlacement {
		n.loadPlacement(previous)
	}
	n.loadPeers(isNewPlacement)
}

func (n *Node) loadPlacement(previous *chain.Catalog) {
	n.probedAt = n.GetTime() - readProbeInterval // The waiting reads need replies under this placement.
	for code, sh := range n.shards {
		var placed chain.Shard // A catalog after a total loss can have fewer shards.
		if code < len(n.catalog.Placement.Shards) {
			placed = n.catalog.Placement.Shards[code]
		}
		sh.setPlacement(placed)
		sh.receiptIDs = make([]ID, len(sh.replicaIDs))
		selfIndex := slices.Index(sh.replicaIDs, n.ID)
		if selfIndex < 0 {
			if sh.replica != nil {
				sh.replica.stop(n.GetTime())
			}
			sh.replica = nil
			continue
		}
		keepsFloor := sh.replica != nil && canKeepFloor(previous.Placement, n.catalog.Placement, sh.code)
		if sh.replica == nil {
			sh.replica = &shardReplica{node: n, view: &sh.shardView, confirmed: noCut}
		}
		sh.replica.setPlacement(selfIndex, keepsFloor)
	}
}

func (n *Node) loadPeers(isNewPlacement bool) {
	var peers []*peer
	for _, id := range n.readerIDs {
		p := n.getPeer(id)
		if p == nil || isNewPlacement {
			p = &peer{id: id, probedAt: n.GetTime() - idleProbeInterval}
		}
		for _, sh := range n.shards {
			if slices.Contains(sh.replicaIDs, id) {
				p.isReplica, p.sharesShard = true, p.sharesShard || sh.replica != nil
			}
		}
		if id != n.ID {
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

func (n *Node) isResponsive(id string) bool { return id == n.ID || n.Replica.IsPeerResponsive(id) }

func (n *Node) listResponsiveReaders() []string {
	return slices.DeleteFunc(slices.Clone(n.readerIDs), func(id string) bool {
		return !n.isResponsive(id) || n.Replica.IsPeerStalled(id)
	})
}

func (n *Node) getReplica(code chain.ShardCode) *shardReplica {
	if int(code) >= len(n.shards) {
		return nil
	}
	return n.shards[code].replica
}

// HandleMessage processes a message from the node nodeID.
func (n *Node) HandleMessage(nodeID string, message *Message) {
	p := n.getPeer(nodeID)
	if p == nil {
		return
	}
	if message.Probe != (ID{}) && !p.outbox.ReplyTo.includes(message.Probe) {
		p.outbox.ReplyTo = message.Probe
	}
	if message.Status != nil {
		n.handleStatus(p, message.Status)
		if message.ReplyTo.Incarnation == n.lastProbe.Incarnation {
			n.recordReply(nodeID, message.ReplyTo.Sequence, message.Status)
		}
	}
	n.handleRequests(nodeID, message)
}

// isSamePlacement lets nodes count each other, so that all members of a quorum agree on what a quorum is.
func (n *Node) isSamePlacement(status *Status) bool { return status.CatalogDigest == n.catalogDigest }

// handleStatus may take a delayed status of an earlier process. That costs at most a barrier, until the next probe.
func (n *Node) handleStatus(p *peer, status *Status) {
	if !n.isSamePlacement(status) || p.statusID.includes(status.ID) && p.statusID != status.ID {
		return
	}
	if p.statusID == status.ID && !p.hasOffer {
		return
	}
	p.statusID, p.hasOffer = status.ID, false
	for code, shardStatus := range status.Shards {
		p.hasOffer = p.hasOffer || shardStatus.Offer != nil
		if int(code) >= len(n.shards) {
			continue
		}
		sh := n.shards[code]
		if index := slices.Index(sh.replicaIDs, p.id); index >= 0 {
			sh.recordStatus(index, shardStatus)
			sh.receiptIDs[index] = ID{}
		}
	}
}

func (n *Node) recordReply(nodeID string, probeID uint64, status *Status) {
	for _, r := range n.rounds {
		r.recordReply(nodeID, probeID, status)
	}
}

func (n *Node) handleRequests(readerID string, message *Message) {
	for _, receipt := range message.Receipts {
		if r := n.getReplica(receipt.Shard); r != nil && r.publisher != nil {
			r.publisher.recordReceipt(readerID, receipt.Cut)
			r.view.hasChanged = true
		}
	}
	for _, fetch := range message.Fetches {
		if r := n.getReplica(fetch.Shard); r != nil {
			r.serveFetch(readerID, fetch)
		}
	}
}

// HandleFrame takes a frame once the Host has prepared it, so that Host.ApplyFrame is quick. The Node may drop it.
func (n *Node) HandleFrame(frame *Frame) {
	if int(frame.Cut.Shard) < len(n.shards) {
		sh := n.shards[frame.Cut.Shard]
		sh.recordConfirmation(frame.Base)
		sh.frames.stageFrame(frame, n.MaxStagedBytes)
		sh.hasChanged = true
	}
}

// Flush takes every step that earlier calls and the time allow, and sends one message to each peer that needs one. The
// owner calls it between two calls of the Replica's Flush: the first ends barriers, and the second starts them.
func (n *Node) Flush() {
	now := n.GetTime()
	isTick := now >= n.nextTickAt
	if isTick {
		n.nextTickAt = now + TickInterval
	}
	hasVisitedReplica := false
	for _, sh := range n.shards {
		if sh.replica != nil {
			sh.replica.readState()
		}
		if !sh.hasChanged && (!isTick || now < sh.nextVisitAt) {
			continue
		}
		sh.hasChanged = false
		n.advanceReader(sh, now) // Its receipt can complete this node's offer.
		if sh.replica != nil {
			sh.replica.advance(now)
			n.advanceReader(sh, now)
			hasVisitedReplica = true
		}
		sh.nextVisitAt = now
		if !sh.frames.missing.isRunning && (sh.replica == nil || !sh.replica.hasTimer()) {
			sh.nextVisitAt += settledVisitInterval
		}
	}
	if hasVisitedReplica || !n.isSamePlacement(n.status) {
		n.updateStatus()
	}
	n.queueProbes(now)
	n.rounds = slices.DeleteFunc(n.rounds, func(r *round) bool { return n.finishReads(r, now) })
	for _, p := range n.peers {
		n.flushPeer(p, now)
	}
	calls := n.calls
	n.calls = nil
	for _, call := range calls {
		call()
	}
}

func (n *Node) advanceReader(sh *shard, now time.Duration) {
	for frame := sh.frames.takeNextFrame(&sh.shardView); frame != nil; frame = sh.frames.takeNextFrame(&sh.shardView) {
		n.Host.ApplyFrame(frame)
	}
	for index, status := range sh.statuses {
		// A reader without data answers nothing, so no cut waits while it loads.
		id := getID(status.Offer)
		if id != (ID{}) && id != sh.receiptIDs[index] && (sh.frames.hasFrame(id) || sh.frames.applied == noCut) {
			if p := n.getPeer(sh.replicaIDs[index]); p != nil {
				p.outbox.Receipts, sh.receiptIDs[index] = append(p.outbox.Receipts, Receipt{sh.code, id}), id
			} else {
				n.handleRequests(n.ID, &Message{Receipts: []Receipt{{sh.code, id}}})
			}
		}
	}
	if index, fetch := sh.frames.planFetch(&sh.shardView, n.isResponsive, n.GetRoundTrip(), now); index >= 0 {
		if p := n.getPeer(sh.replicaIDs[index]); p != nil {
			p.outbox.Fetches = append(p.outbox.Fetches, fetch)
		} else {
			n.handleRequests(n.ID, &Message{Fetches: []Fetch{fetch}})
		}
	}
}

// updateStatus replaces Node.status if it has changed.
func (n *Node) updateStatus() {
	isOutdated := func(sh *shard) bool {
		return sh.replica != nil && !sh.statuses[sh.replica.selfIndex].isEqual(n.status.Shards[sh.code])
	}
	if n.isSamePlacement(n.status) && !slices.ContainsFunc(n.shards, isOutdated) {
		return
	}
	shards := map[chain.ShardCode]ShardStatus{}
	for _, sh := range n.shards {
		if sh.replica != nil {
			shards[sh.code] = sh.statuses[sh.replica.selfIndex]
		}
	}
	n.status = &Status{ID{n.status.ID.Incarnation, n.status.ID.Sequence + 1}, n.catalogDigest, shards}
}

// queueProbes numbers all probes by one counter, so "sent after this read began" needs no clock.
func (n *Node) queueProbes(now time.Duration) {
	isReadDue := false
	if len(n.rounds) > 0 {
		hasNewRound := n.rounds[len(n.rounds)-1].minProbeID > n.lastProbe.Sequence
		isReadDue = hasNewRound || now >= n.probedAt+readProbeInterval
	}
	if isReadDue {
		n.lastProbe.Sequence, n.probedAt = n.lastProbe.Sequence+1, now
	}
	n.recordReply(n.ID, n.lastProbe.Sequence, n.status)
	for _, p := range n.peers {
		interval := idleProbeInterval
		if p.sharesShard {
			interval = heartbeatInterval
		}
		if p.isReplica && (isReadDue || now >= p.probedAt+interval) {
			p.outbox.Probe, p.probedAt = n.lastProbe, now
		}
	}
}

// flushPeer repeats a status with an offer, since that waits for the peer's receipt.
func (n *Node) flushPeer(p *peer, now time.Duration) {
	hasOffer := func(sh *shard) bool { return sh.replica != nil && sh.replica.publisher != nil }
	if p.outbox.ReplyTo != (ID{}) || p.sentStatusID != n.status.ID ||
		now >= p.statusSentAt+heartbeatInterval && slices.ContainsFunc(n.shards, hasOffer) {
		p.outbox.Status, p.sentStatusID, p.statusSentAt = n.status, n.status.ID, now
	}
	if p.outbox.Status != nil || p.outbox.Probe != (ID{}) || len(p.outbox.Receipts)+len(p.outbox.Fetches) > 0 {
		n.Host.SendMessage(p.id, new(p.outbox))
		p.outbox = Message{}
	}
}
