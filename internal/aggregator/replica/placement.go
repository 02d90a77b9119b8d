package replica

import (
	"slices"

	"github.com/storesum/storesum/internal/chain"
)

// Nobody signs an automatic repair. So the nodes that a shard has left can start, on old or empty disks, under a
// placement in which they are its replicas, and recover from each other. None of them counts as a replica that has lost
// data.
//
// Invariant R5: a replica recovers only under a placement that the shard had not left when the replica started. Either
// the members that have lost nothing prove that, or so many aggregators have answered under the placement that one of
// them would be an intact replica of any later one. See journal/decisions/outdated-placement.md.

// confirmPlacement reports whether R5 lets a store of sh become ready.
func (n *Node) confirmPlacement(sh *shard) bool {
	sh.isPlacementConfirmed = sh.isPlacementConfirmed || sh.hasPlacementWitnesses() ||
		!n.mayHaveMovedTo(sh, n.listUnreportedPeers())
	return sh.isPlacementConfirmed
}

// hasPlacementWitnesses reports whether a move would have needed a member that has already recovered. It needs a
// majority and, by E1, every member that has committed an exclusion. A member counts only once it is ready for every
// store, since H2 may hold back the others.
func (sh *shard) hasPlacementWitnesses() bool {
	recovered := sh.selectMembers(func(m *member) bool { return m.unreadyCount == 0 })
	return sh.self.unreadyCount < len(sh.stores) || !(^recovered).HasMajorityOf(sh.Current) || sh.FindCommittedSet() != 0
}

// mayHaveMovedTo reports whether all intact replicas of another placement can be among the aggregators silentIDs.
// A repair gives no zone more replicas than the fullest had, so a lost site counts as one replica.
func (n *Node) mayHaveMovedTo(sh *shard, silentIDs []string) bool {
	zoneLimit := n.catalog.CountLargestZone(sh.listIDs(sh.Current))
	zoneLimit = max(zoneLimit, n.catalog.CountLargestZone(sh.listIDs(sh.Next)))
	replicaCount, zoneCounts := 0, map[string]int{}
	for _, id := range silentIDs {
		zone := n.catalog.GetAggregator(id).GetZone()
		zoneCounts[zone]++
		if zoneCounts[zone] <= zoneLimit {
			replicaCount++
		}
	}
	return replicaCount >= countIntactReplicas(sh.Next.CountMembers())
}

// countIntactReplicas returns the least number of a shard's replicas that know of its last move: those that
// chain.Shard.CanFinishMove requires, less the minority that may have lost data since.
func countIntactReplicas(replicaCount int) int {
	informedCount := replicaCount
	if replicaCount >= chain.QuorumRecoveryCount {
		informedCount = replicaCount/2 + 1
	}
	return informedCount - (replicaCount-1)/2
}

// listUnreportedPeers returns the aggregators that can still run, and have not answered under this catalog.
func (n *Node) listUnreportedPeers() (ids []string) {
	for _, p := range n.peers {
		if !p.hasReport {
			ids = append(ids, p.id)
		}
	}
	return slices.DeleteFunc(ids, func(id string) bool { return n.catalog.GetAggregator(id).Lost })
}
