package replica

import "time"

// An idle node's traffic must not grow with the cluster. See journal/decisions/idle-cost.md.
const (
	heartbeatInterval = 100 * time.Millisecond
	// rotationInterval separates the probes of all peers without heartbeats together, which take turns.
	rotationInterval = 400 * time.Millisecond
	// watchDuration is how long a peer gets heartbeats after it was last in use.
	watchDuration = heartbeatInterval
)

// PeerHealth is what routing needs to know of another aggregator. Without heartbeats, it can be one rotation old.
type PeerHealth struct {
	ID           string
	IsResponsive bool
	// IsSlow is the last result of Node.IsSlow that the peer has reported.
	IsSlow bool
}

// VisitPeers calls visit for each other aggregator. One that is in use gets heartbeats, although it may share no shard.
func (n *Node) VisitPeers(visit func(PeerHealth) (isInUse bool)) {
	now := n.GetTime()
	for _, p := range n.peers {
		if visit(PeerHealth{p.id, now < p.responsiveUntil, p.isSlow}) {
			p.watchedUntil = now + watchDuration
		}
	}
}

// needsHeartbeats includes every peer that seems unhealthy, so that its return is noticed at once.
func (p *peer) needsHeartbeats(now time.Duration) bool {
	isHandingOver := p.isSuccessor || len(p.uncopiedCounts) > 0
	isUnrecovered := p.isMember && p.recoveredProbeID < p.repliedProbeID
	return p.sharesShard || isHandingOver || isUnrecovered || now < p.watchedUntil || p.isSlow ||
		p.probes.GetPendingCount() > 0 || now >= p.responsiveUntil
}

func (n *Node) sendHeartbeats(now time.Duration) {
	var next *peer
	for _, p := range n.peers {
		if !p.needsHeartbeats(now) {
			p.responsiveUntil = now + responseTimeout // It has answered every probe.
			if next == nil || p.probeSentAt < next.probeSentAt {
				next = p
			}
		} else if now >= p.probeSentAt+heartbeatInterval {
			n.sendProbe(p)
		}
	}
	if next != nil && now >= n.nextRotationAt {
		n.nextRotationAt = now + rotationInterval
		n.sendProbe(next)
	}
}
