package replica

import "slices"

// A disk that is old has an old catalog too. That is harmless where a quorum needs peers, which count a node only under
// their own catalog. But the sole replica of a shard decides alone, and the shard may have had other replicas since.
//
// Invariant R3: a sole replica decides nothing within Config.SoleReplicaDelay of its start, before a majority of the
// listed aggregators has answered under its catalog, or while it knows of a newer one. What it has recovered alone does
// not count once the shard has other members.

func (sh *shard) hasSoleReplica() bool { return len(sh.members) == 1 }

// RecordPeerRevision notes that another aggregator, which the catalog need not list, has that revision of the catalog.
func (n *Node) RecordPeerRevision(revision uint64) {
	n.peerRevision = max(n.peerRevision, revision)
	for _, sh := range n.heldShards {
		sh.isSuspended = sh.hasSoleReplica() && n.isOutdated()
	}
}

func (n *Node) isOutdated() bool { return n.peerRevision > n.catalog.Revision }

// confirmStart sets isStartConfirmed. It lasts through later catalogs, which can list nodes that do not run yet.
func (n *Node) confirmStart() {
	if n.isStartConfirmed || n.GetTime() < n.startedAt+n.SoleReplicaDelay {
		return
	}
	answeredCount := 1
	for _, p := range n.peers {
		if p.hasEverReplied {
			answeredCount++
		}
	}
	n.isStartConfirmed = answeredCount > len(n.listUnheardPeers())
}

// listUnheardPeers returns the aggregators that can still run, and have not answered since this node's start.
func (n *Node) listUnheardPeers() (ids []string) {
	for _, p := range n.peers {
		if !p.hasEverReplied && !n.catalog.GetAggregator(p.id).Lost {
			ids = append(ids, p.id)
		}
	}
	return ids
}

// canRecover reports whether R3 lets a store of sh become ready.
func (n *Node) canRecover(sh *shard) bool {
	return !sh.hasSoleReplica() || !sh.isSuspended && n.isStartConfirmed
}

// lacksCatalogOfQuorum reports whether a newer catalog, which this node has not installed, has cost it a quorum.
func (n *Node) lacksCatalogOfQuorum() bool {
	return n.isOutdated() && slices.ContainsFunc(n.heldShards, func(sh *shard) bool { return !n.hasReadyQuorum(sh) })
}

// ExpectsCatalog reports whether a peer has shown a newer catalog, which it is about to send.
func (n *Node) ExpectsCatalog() bool { return n.isOutdated() }
