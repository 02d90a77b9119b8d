package control

import (
	"slices"

	"github.com/storesum/storesum/internal/chain"
)

// With five members or more, a node recovers from a ready half. An excluded member then keeps its vote.
//
// Invariant K6: two votes count together only if each report names the incarnation of the other. A node names only one
// that has echoed its nonce, and draws a new nonce when it sees another. So each voter of a quorum had voted before it
// helped any other to recover, and passed the vote on. This is invariant Q1 of package replica.

func (n *Node[V]) hasQuorumRecovery() bool {
	return len(n.value.ListMembers()) >= chain.QuorumRecoveryCount
}

// isConfirmed reports whether the report is later than this node's start, and than any other incarnation that it has
// seen.
func (p *peer) isConfirmed() bool { return p.report.EchoedNonce == p.nonce }

// listIncarnations returns Report.Incarnations.
func (n *Node[V]) listIncarnations() (incarnations []uint64) {
	if !n.hasQuorumRecovery() || n.state.Promised == (Ballot{}) {
		return nil
	}
	for _, p := range n.peers {
		if p.isConfirmed() {
			incarnations = append(incarnations, p.report.Incarnation)
		}
	}
	slices.Sort(incarnations)
	return incarnations
}

func (p *peer) namesPeer(other *peer) bool {
	_, isListed := slices.BinarySearch(p.report.Incarnations, other.report.Incarnation)
	return isListed || p == other
}

// dropUnconfirmed removes the voter with the most disagreements until the others satisfy K6.
func dropUnconfirmed(voters []*peer) []*peer {
	for len(voters) > 0 {
		disagreementCounts := make([]int, len(voters))
		for index, p := range voters {
			for _, other := range voters {
				if !p.namesPeer(other) || !other.namesPeer(p) {
					disagreementCounts[index]++
				}
			}
		}
		worst := slices.Index(disagreementCounts, slices.Max(disagreementCounts))
		if disagreementCounts[worst] == 0 {
			break
		}
		voters = slices.Delete(voters, worst, worst+1)
	}
	return voters
}

// hasVotes is hasQuorum under K6.
func (n *Node[V]) hasVotes(hasVoted func(*peer) bool) bool {
	return n.hasQuorum(hasVoted) &&
		(!n.hasQuorumRecovery() || n.isQuorum(dropUnconfirmed(n.listVoters(hasVoted))))
}

// hasMergedHalf reports whether this node holds the votes of ready peers under its record that are at least half of the
// members, or of the in-sync ones (K8). They share a voter with each quorum in which an earlier incarnation has voted,
// and by K6 and K2 that voter holds the vote.
func (n *Node[V]) hasMergedHalf() bool {
	merged := n.listVoters(func(p *peer) bool { return p.isConfirmed() && n.hasJoinedVote(p) })
	return n.canRecoverFrom(func(ids []string) bool { return 2*countListed(merged, ids) >= len(ids) })
}
