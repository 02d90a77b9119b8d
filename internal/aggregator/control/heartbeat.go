package control

import (
	"slices"
	"time"
)

// An idle node's traffic must not grow with the cluster. So a node exchanges heartbeats only with its neighbours in the
// ring of all nodes, and presumes that a settled peer runs. The neighbours of a silent member start a round to exclude
// it, which unsettles it at every node. See journal/decisions/idle-cost.md.
const (
	heartbeatInterval = 400 * time.Millisecond
	// recoveryInterval replaces heartbeatInterval while this node's recovery waits for the peer.
	recoveryInterval = 100 * time.Millisecond
	// maxNeighbourDistance makes all of five nodes neighbours.
	maxNeighbourDistance = 2
)

func areNeighbours(firstIndex, secondIndex, nodeCount int) bool {
	distance := (firstIndex - secondIndex + nodeCount) % nodeCount
	return min(distance, nodeCount-distance) <= maxNeighbourDistance
}

// isSettled reports whether p is no neighbour, and neither node has anything to learn from the other.
func (n *Node[V]) isSettled(p *peer) bool {
	return !p.isNeighbour && n.sentReport.IsReady && p.report.IsReady && n.isResponsive(p) && n.sharesRecord(p) &&
		n.state.includes(p.report.Vote) && p.report.includes(n.state.Vote) && p.isConfirmed() &&
		!slices.Contains(n.state.Record.Excluded, p.id)
}

// scheduleHeartbeats sets isReportDue where the last report may have been lost. The settled peers take turns, for the
// sake of what the owner adds to a report.
func (n *Node[V]) scheduleHeartbeats(now time.Duration) {
	var next *peer
	for _, p := range n.peers {
		interval := heartbeatInterval
		if !n.sentReport.IsReady && !p.isMerged {
			interval = recoveryInterval
		}
		if !n.isSettled(p) {
			p.isReportDue = p.isReportDue || now >= p.reportSentAt+interval
			continue
		}
		p.presumedAt = now
		if next == nil || p.reportSentAt < next.reportSentAt {
			next = p
		}
	}
	if next != nil && now >= n.nextRotationAt {
		next.isReportDue, n.nextRotationAt = true, now+heartbeatInterval
	}
}

// getAliveTime returns when p last reported or was settled. An exclusion refutes the latter.
func (n *Node[V]) getAliveTime(p *peer) time.Duration {
	if slices.Contains(n.state.Record.Excluded, p.id) {
		return p.heardAt
	}
	return max(p.heardAt, p.presumedAt)
}
