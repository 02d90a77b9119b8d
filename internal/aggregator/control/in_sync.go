package control

import "slices"

// Where the shards exclude a silent replica so that the others can restart, the register must not make those wait.
// Fewer than five members take the vote from an excluded one. Five or more keep it, and restrict their quorums instead.
//
// Invariant K8: under a Value that NeedsInSyncMajority, each quorum has a majority of the in-sync members, which are
// those that the record does not exclude. So a node can recover from these alone. An earlier release's proposer does
// not keep K8, so no recovery relies on it before every member has been seen upgraded. See
// journal/decisions/in-sync-majority.md.

// listInSync returns the members of which each quorum has a majority.
func (n *Node[V]) listInSync() []string {
	if !n.value.NeedsInSyncMajority() || !n.hasQuorumRecovery() || len(n.state.Record.Excluded) == 0 {
		return n.value.ListMembers()
	}
	return slices.DeleteFunc(slices.Clone(n.value.ListMembers()), func(id string) bool {
		return slices.Contains(n.state.Record.Excluded, id)
	})
}

// isQuorum reports whether this node and voters are enough for K3 and K8.
func (n *Node[V]) isQuorum(voters []*peer) bool {
	inSyncIDs := n.listInSync()
	inSyncCount := countListed(voters, inSyncIDs)
	if slices.Contains(inSyncIDs, n.ID) {
		inSyncCount++
	}
	return n.isMajority(1+len(voters)) && 2*inSyncCount > len(inSyncIDs)
}

// canRecoverFrom reports whether isEnough holds for some set of members of which each quorum has a majority.
func (n *Node[V]) canRecoverFrom(isEnough func(ids []string) bool) bool {
	return n.hasQuorumRecovery() &&
		(isEnough(n.value.ListMembers()) || n.state.AreMembersUpgraded && isEnough(n.listInSync()))
}

func countListed(peers []*peer, ids []string) (count int) {
	for _, p := range peers {
		if slices.Contains(ids, p.id) {
			count++
		}
	}
	return count
}

// learnUpgrades sets State.AreMembersUpgraded. The next vote or record saves it, for a restart of all nodes.
func (n *Node[V]) learnUpgrades() {
	hasHeardAll, isReported, hasEarlierRelease := true, false, false
	for _, p := range n.peers {
		if slices.Contains(n.value.ListMembers(), p.id) {
			hasHeardAll, isReported = hasHeardAll && p.report.KeepsInSyncMajority, isReported || p.report.AreMembersUpgraded
			hasEarlierRelease = hasEarlierRelease || p.report.Incarnation != 0 && !p.report.KeepsInSyncMajority
		}
	}
	n.state.AreMembersUpgraded = !hasEarlierRelease && (n.state.AreMembersUpgraded || hasHeardAll || isReported)
}
