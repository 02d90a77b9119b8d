package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

const (
	// fetchDelay lets a forwarded delta arrive before anti-entropy asks for the same content.
	fetchDelay = 8 * time.Millisecond
	// fetchTimeout doubles with each retry, up to maxFetchDoublings times.
	fetchTimeout      = time.Second
	maxFetchDoublings = 5
	// A replica that fails in a storm leaves a window of deltas on one survivor only, and barriers wait for their repair.
	// So each small repair allows fetchCountStep more fetches at once. A large one, or a store's whole history, restores
	// minFetchCount. Each fetchSpacing of the distance to a quorum adds one to maxFetchCount, up to maxDistantFetchCount.
	fetchSpacing                 = 200 * time.Microsecond
	maxDistantFetchCount         = 512
	minFetchCount, maxFetchCount = 16, 128
	fetchCountStep               = 8
	smallRepairBytes             = 128 << 10
	// avoidanceInterval spares the other stores of a rebuild their own timeouts at a peer whose repairs do not arrive.
	avoidanceInterval = 30 * time.Second
)

func (s *store) needsFetch() bool {
	return s.shard != nil && s.canWrite() && (s.selectSources() != 0 || s.isBehindFormer())
}

// scheduleFetch starts anti-entropy for a store that is behind. Entries say exactly who is ahead, so there is no
// periodic comparison of states, and any forward or repair may be dropped. A store has at most one fetch, scheduled or
// started.
func (n *Node) scheduleFetch(s *store) {
	if !s.isFetchScheduled && s.fetchPeer == nil && s.needsFetch() {
		s.isFetchScheduled, s.fetchTime = true, n.GetTime()+fetchDelay
		n.fetchQueue = append(n.fetchQueue, s)
	}
}

// resizeFetchWindow follows the arrival of a repair of size bytes for s.
func (n *Node) resizeFetchWindow(s *store, size int) {
	maxCount := min(maxFetchCount+int(n.quorumRoundTrip/fetchSpacing), maxDistantFetchCount)
	n.extraFetchCount = min(n.extraFetchCount+fetchCountStep, maxCount-minFetchCount)
	if size > smallRepairBytes || !s.local.isReady && s.summary == nil {
		n.extraFetchCount = 0
	}
}

func (n *Node) startFetches() {
	if len(n.fetchQueue) == 0 {
		n.extraFetchCount = 0
	}
	limit := minFetchCount + n.extraFetchCount
	for len(n.fetchQueue) > 0 && len(n.fetching) < limit && n.fetchQueue[0].fetchTime <= n.GetTime() {
		s := n.fetchQueue[0]
		n.fetchQueue, s.isFetchScheduled = n.fetchQueue[1:], false
		if s.needsFetch() {
			n.startFetch(s)
		}
	}
}

// listSources returns the responsive members that are ahead or, without one, the former replicas that are.
func (n *Node) listSources(s *store) (candidates []*peer) {
	sources := s.selectSources() & n.selectResponsive(s.shard)
	if sources == 0 {
		return n.listFormerSources(s)
	}
	// Barriers wait for a ready store, and a paused peer counts as responsive for responseTimeout.
	prompt := sources & s.shard.selectSelfAndPeers(func(p *peer) bool { return !p.isSkipped })
	if prompt != 0 && s.local.isReady && s.fetchCount < 2 {
		sources = prompt
	}
	now := n.GetTime()
	if usual := sources & s.shard.selectSelfAndPeers(func(p *peer) bool { return now >= p.avoidedUntil }); usual != 0 &&
		s.fetchCount == 0 {
		sources = usual
	}
	for _, m := range s.shard.members {
		if sources.Has(m.index) {
			candidates = append(candidates, m.peer)
		}
	}
	return candidates
}

// startFetch asks a responsive peer that is ahead. The choice rotates by store and by retry, which spreads a rebuild.
func (n *Node) startFetch(s *store) {
	candidates, now := n.listSources(s), n.GetTime()
	if len(candidates) == 0 {
		return
	}
	index := int(s.code)
	if s.fetchCount > 0 {
		index = 1 + slices.Index(candidates, s.lastSource)
	}
	s.fetchPeer = candidates[index%len(candidates)]
	s.lastSource = s.fetchPeer
	s.fetchTime = now + fetchTimeout<<min(s.fetchCount, maxFetchDoublings)
	s.fetchCount++
	n.fetching = append(n.fetching, s)
	n.counters.Fetches++

	source, comparesDays := s.fetchPeer, s.isBehindFormerHistory()
	fetch := &wire.Fetch{Store: s.code, FromEpoch: s.local.head.Epoch, FromVersion: s.local.head.Version}
	sendFetch := func(manifest *wire.Manifest, err error) {
		if err != nil { // The fetch is retried at its timeout.
			n.Logger.Error("cannot read a manifest", "store", n.catalog.Stores[s.code].ID, "error", err)
			return
		}
		fetch.Manifest = manifest
		if manifest != nil && s.holdsBackup() {
			s.backupManifest = manifest
		}
		if comparesDays {
			s.formerManifest = manifest
		}
		n.sendToPeer(source, wire.PriorityLive, &wire.PeerMessage{Body: &wire.PeerMessage_Fetch{Fetch: fetch}})
	}
	// A damaged store has no summary, but keeps its intact days.
	if s.isDiverged || s.summary == nil || s.needsBackupManifest() || comparesDays {
		n.Disk.ReadManifest(s.code, sendFetch)
	} else {
		sendFetch(nil, nil)
	}
}

// RecordFetchRedirect notes that the Network has sent a store's fetch to nodeID, from which the next retry rotates.
func (n *Node) RecordFetchRedirect(code chain.StoreCode, nodeID string) {
	if s := n.getStore(code); s != nil {
		s.lastSource = n.getPeer(nodeID)
	}
}

// RecordStalledSource notes that the Network has received nothing from nodeID for a repeated fetch.
func (n *Node) RecordStalledSource(nodeID string) {
	if p := n.getPeer(nodeID); p != nil {
		p.avoidedUntil = n.GetTime() + avoidanceInterval
	}
}

// finishFetch records the result of applying a repair.
func (n *Node) finishFetch(s *store, err error) {
	isRepeated := s.isDiverged
	// The deltas after a diverged one fail with ErrGap, which must not cancel the repair by manifest.
	s.isDiverged = errors.Is(err, crdt.ErrDiverged) || isRepeated && err != nil
	if errors.Is(err, crdt.ErrInvalid) || errors.Is(err, crdt.ErrDiverged) && isRepeated {
		n.Logger.Error("repair rejected", "store", n.catalog.Stores[s.code].ID, "error", err)
		return // Retry at the timeout and not in a tight loop.
	}
	s.fetchPeer, s.fetchCount, s.isFetchHedged = nil, 0, false
	n.fetching = slices.DeleteFunc(n.fetching, func(other *store) bool { return other == s })
}

// shouldHedgeFetch reports whether the first fetch has gone to a peer that has stalled, and another source has answered
// promptly since. A congested link of this node would delay both.
func (s *store) shouldHedgeFetch() bool {
	stalledAt := s.fetchPeer.stallDeadline
	return s.fetchCount == 1 && s.local.isReady && stalledAt != 0 &&
		s.selectAhead()&s.shard.selectSelfAndPeers(func(p *peer) bool { return p.promptProbeSentAt >= stalledAt }) != 0
}

// IsFetchHedged reports whether the current fetch of a store replaces one to a stalled peer, before its timeout.
func (n *Node) IsFetchHedged(code chain.StoreCode) bool {
	s := n.getStore(code)
	return s != nil && s.isFetchHedged
}

// expireFetches ends the fetches that are no longer needed, and schedules again those whose reply is overdue.
func (n *Node) expireFetches(now time.Duration) {
	n.fetching = slices.DeleteFunc(n.fetching, func(s *store) bool {
		isNeeded := s.shard != nil && (s.isBehind() || s.isBehindFormer())
		isPending := isNeeded && now < s.fetchTime && now < s.fetchPeer.responsiveUntil
		if isPending && !s.shouldHedgeFetch() {
			return false
		}
		s.fetchPeer, s.isFetchHedged = nil, isPending
		n.scheduleFetch(s)
		return true
	})
}

// serveFetch replies with fsynced states, announced or not, and also while this node is not ready: R2 makes the peer
// wait for every head that this node has reported. A fetch with a manifest bypasses the cache, because that peer's
// cells may not be those from which the cached deltas continue.
func (n *Node) serveFetch(p *peer, fetch *wire.Fetch) {
	s := n.getStore(fetch.Store)
	if s == nil && !n.isFormerStore(fetch.Store) {
		return
	}
	if s != nil && fetch.Manifest == nil {
		if deltas, size := s.listRecentDeltas(fetch); len(deltas) > 0 {
			for _, delta := range deltas {
				n.sendRepair(p, n.getPriority(size), delta) // One priority keeps them in order.
			}
			return
		}
	}
	n.Disk.ReadDelta(fetch, wire.Block_COLUMNS, func(delta *wire.Delta, err error) {
		if err != nil {
			n.Logger.Error("cannot read a repair", "store", n.catalog.Stores[fetch.Store].ID, "peer", p.id, "error", err)
		} else if delta.GetSummary() != nil {
			n.sendRepair(p, n.getPriority(getDeltaSize(delta)), delta)
		}
	})
}

func (n *Node) sendRepair(p *peer, priority wire.Priority, delta *wire.Delta) {
	n.sendToPeer(p, priority, &wire.PeerMessage{Body: &wire.PeerMessage_Repair{Repair: delta}})
}
