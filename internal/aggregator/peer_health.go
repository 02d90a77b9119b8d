package aggregator

import (
	"sync/atomic"

	"github.com/storesum/storesum/internal/aggregator/replica"
)

// peerHealth mirrors the core's state of a peer as of the last tick, so that a query takes no lock for it.
type peerHealth struct {
	isUnresponsive, isSlow atomic.Bool
	// wasCalled means that a sub-query has started since then, and callCount is the number in progress.
	wasCalled atomic.Bool
	callCount atomic.Int32
}

// updatePeerHealth runs under Node.mutex.
func (n *Node) updatePeerHealth() {
	n.core.SetBuildingSums(n.isBuildingSums())
	n.isSlow.Store(n.core.IsSlow())
	links := n.active.Load().links
	n.core.VisitPeers(func(health replica.PeerHealth) (isInUse bool) {
		link := links[health.ID]
		link.isUnresponsive.Store(!health.IsResponsive)
		link.isSlow.Store(health.IsSlow)
		return link.wasCalled.Swap(false) || link.callCount.Load() > 0
	})
}

// IsSlow reports whether the aggregator nodeID, which may be this one, is recovering or building sums, lacks a
// quorum, or is much slower than the other replicas of its shards.
func (n *Node) IsSlow(nodeID string) bool {
	if link := n.active.Load().links[nodeID]; link != nil {
		return link.isSlow.Load()
	}
	return n.isSlow.Load()
}
