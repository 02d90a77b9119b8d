package replica

import (
	"slices"

	"github.com/storesum/storesum/internal/aggregator/replica/quorum"
	"github.com/storesum/storesum/internal/chain"
)

// quorumRecoveryFormat is the first catalog format whose readers all keep Q1. Nodes count each other only under one
// format, so no quorum mixes the two rules during an upgrade.
const quorumRecoveryFormat = 6

// selectRecoveryRule enables Q1 for sh if it has enough replicas.
func (n *Node) selectRecoveryRule(sh *shard) {
	replicaCount := max(sh.Current.CountMembers(), sh.Next.CountMembers())
	if replicaCount < chain.QuorumRecoveryCount || n.catalog.Format < quorumRecoveryFormat {
		return
	}
	sh.Unconfirmed = make([]quorum.Set, len(sh.members))
	for _, m := range sh.members {
		if m.peer != nil {
			m.peer.isIncarnationListed = true
		}
	}
}

// setReportPresence changes p.hasReport. The next status to any peer carries that along with the votes that follow it.
func (n *Node) setReportPresence(p *peer, hasReport bool) {
	if p.isIncarnationListed && p.hasReport != hasReport {
		n.recordStateChange()
	}
	p.hasReport = hasReport
}

// listIncarnations returns wire.ReplicaState.Incarnations. It omits a peer without a report, whose last message may
// have been a delayed one.
func (n *Node) listIncarnations() map[string]uint64 {
	incarnations := map[string]uint64{}
	for _, p := range n.peers {
		if p.isIncarnationListed && p.hasReport {
			incarnations[p.id] = p.incarnation
		}
	}
	return incarnations
}

// updateUnconfirmed recomputes Table.unconfirmed from the peers' states, and reports whether it has changed. This
// node needs no confirmation: it holds the reports, and has had no later incarnation.
func (sh *shard) updateUnconfirmed() bool {
	previous := slices.Clone(sh.Unconfirmed)
	for index := range sh.Unconfirmed {
		if reporter := sh.members[index].peer; reporter != nil {
			sh.Unconfirmed[index] = ^sh.selectSelfAndPeers(func(p *peer) bool {
				incarnation, isListed := reporter.state.GetIncarnations()[p.id]
				return p == reporter || p.hasReport && isListed && incarnation == p.incarnation
			})
		}
	}
	return !slices.Equal(previous, sh.Unconfirmed)
}
