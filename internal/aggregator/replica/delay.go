package replica

import (
	"cmp"
	"math"
	"time"

	"github.com/storesum/storesum/internal/aggregator/replica/latency"
	"github.com/storesum/storesum/internal/aggregator/replica/quorum"
)

// Each replica measures its delay, the time that it needs to hear from a quorum or to sync its disk, and reports that
// in its statuses. It then judges itself, by the others' last reports: a verdict of theirs would have to cross the link
// that is slow. These rules affect only latency.
// See journal/decisions/slow-nodes.md and journal/decisions/sites.md.
const (
	// delayCheckInterval is the period of updateDelay.
	delayCheckInterval = 3 * TickInterval
	// redirectInterval is the least time between two redirects of one store. It covers a gateway's attempts at all other
	// replicas, so one that reaches only this replica still syncs.
	redirectInterval = time.Minute
	// maxRedirectedBytes keeps a push whose upload, on a store's slow link, may have taken longer than this node will.
	maxRedirectedBytes = 128 << 10

	unknownDelay = time.Duration(math.MaxInt64)
)

// delayState holds the results of the last updateDelay.
type delayState struct {
	detector       latency.Detector
	syncs          latency.Syncs
	delayCheckedAt time.Duration
	// quorumRoundTrip is the distance to the nearest responsive quorum, without queues, for the shard with the longest.
	quorumRoundTrip time.Duration
	// longestRoundTrip is the distance to the farthest responsive peer.
	longestRoundTrip time.Duration
	// cannotAnswer means that the node is recovering, or has no responsive quorum.
	cannotAnswer bool
	// isBuildingSums is the argument of the last SetBuildingSums.
	isBuildingSums bool
}

// findQuorumDelay returns the least delay within which members of candidates are a quorum, or unknownDelay. This node
// has none.
func (sh *shard) findQuorumDelay(candidates quorum.Set, getDelay func(*peer) time.Duration) time.Duration {
	least := unknownDelay
	for _, m := range sh.members {
		var limit time.Duration
		if m.peer != nil {
			limit = getDelay(m.peer)
		}
		within := sh.selectSelfAndPeers(func(p *peer) bool { return getDelay(p) <= limit })
		if limit < least && sh.IsQuorum(candidates&within) {
			least = limit
		}
	}
	return least
}

func (n *Node) updateDelay(now time.Duration) {
	// A process that is stopped most of the time sees short round trips while it runs, but late ticks.
	delay := now - n.delayCheckedAt - delayCheckInterval
	if delay < 0 {
		return
	}
	var otherDelay time.Duration
	n.delayCheckedAt, n.quorumRoundTrip, n.cannotAnswer = now, 0, !n.IsServing()
	n.longestRoundTrip = 0
	for _, p := range n.peers {
		if now < p.responsiveUntil {
			n.longestRoundTrip = max(n.longestRoundTrip, p.probes.GetMinRoundTrip())
		}
	}
	for _, sh := range n.heldShards {
		responsive := n.selectResponsive(sh)
		others := responsive & sh.selectMembers(func(m *member) bool { return m.peer != nil && m.unreadyCount == 0 })
		otherDelay = max(otherDelay, sh.findQuorumDelay(others, func(p *peer) time.Duration {
			return cmp.Or(p.reportedDelay, unknownDelay)
		}))
		if !sh.IsQuorum(responsive) {
			n.cannotAnswer = true
			continue
		}
		delay = max(delay, sh.findQuorumDelay(responsive, func(p *peer) time.Duration { return p.probes.GetDelay(now) }))
		n.quorumRoundTrip = max(n.quorumRoundTrip, sh.findQuorumDelay(responsive, func(p *peer) time.Duration {
			return p.probes.GetMinRoundTrip()
		}))
	}
	n.detector.AddSample(max(delay, n.syncs.GetDelay(now)), now)
	n.detector.CompareDelay(otherDelay, otherDelay != unknownDelay && len(n.heldShards) > 0, now)
}

// GetLongestRoundTrip returns the distance to the farthest responsive peer, without queues.
func (n *Node) GetLongestRoundTrip() time.Duration { return n.longestRoundTrip }

// RecordSync reports the duration of the sync that ends a group of Disk.Apply and Disk.SavePromise calls.
func (n *Node) RecordSync(duration time.Duration) { n.syncs.AddSync(duration, n.GetTime()) }

// IsSlow reports whether another aggregator would probably answer a query much sooner.
func (n *Node) IsSlow() bool {
	return n.cannotAnswer || n.isBuildingSums || n.detector.IsSlow(n.GetTime())
}

// getAllowedRoundTrip returns what the timeouts for p add for its distance. Writes do not wait for a peer that is much
// farther away than a quorum.
func (n *Node) getAllowedRoundTrip(p *peer) time.Duration {
	const maxDistanceFactor = 3
	return min(p.probes.GetMinRoundTrip(), maxDistanceFactor*n.quorumRoundTrip)
}

// shouldRedirect reports whether the gateway should send r to a faster replica. A repeated push counts once, so this
// node may already have written it.
func (n *Node) shouldRedirect(s *store, r *request) bool {
	now := n.GetTime()
	return n.detector.IsConfirmedSlow(now) && r.message.GetPush() != nil && r.size <= maxRedirectedBytes &&
		now >= s.nextRedirectAt
}
