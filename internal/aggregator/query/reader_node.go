package query

import (
	"slices"

	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/chain"
)

// readerNode implements reader.Node.
type readerNode struct {
	Node
	coordinator *Coordinator
}

func (n readerNode) GetLayout() *layout.Layout { return n.coordinator.getRevision().Layout }

func (n readerNode) AdvanceSums(shard chain.ShardCode) {
	n.coordinator.recordPublication()
	for l := (*revisionState)(nil); l == nil || l.Catalog != n.GetCatalog(); {
		l = n.coordinator.getRevision()
		if l.isHeld(shard) {
			n.coordinator.advanceShard(l, shard)
		}
	}
}

func (n readerNode) GetSums(expected *layout.Layout, shard chain.ShardCode) *sums.Snapshot {
	l := n.coordinator.getRevision()
	if l.Layout != expected || !l.isHeld(shard) {
		return nil
	}
	snapshot, schema := n.coordinator.sums.GetShard(shard).GetSnapshot(), l.Shards[shard].Schema
	if snapshot == nil || snapshot.Schema != schema {
		snapshot = n.coordinator.advanceShard(l, shard)
	}
	if snapshot == nil || snapshot.Schema != schema {
		return nil
	}
	return snapshot
}

func (n readerNode) ListReplicas(shard chain.ShardCode) []string {
	rankNode := func(nodeID string) int {
		switch {
		case nodeID != n.GetID() && !n.IsPeerResponsive(nodeID):
			return rankUnresponsive
		case n.IsSlow(nodeID):
			return rankSlow
		}
		return rankResponsive
	}
	replicas := slices.Clone(n.GetCatalog().Placement.Shards[shard].Replicas)
	slices.SortStableFunc(replicas, func(a, b string) int { return rankNode(a) - rankNode(b) })
	return replicas
}

// advanceShard moves a shard's sums to its newest snapshot of storage, unless l is not the node's layout.
func (c *Coordinator) advanceShard(l *revisionState, shard chain.ShardCode) *sums.Snapshot {
	return c.sums.GetShard(shard).Advance(func() (*storage.ShardSnapshot, *sums.Schema) {
		snapshot := c.node.GetSnapshot(shard)
		if !l.HasSameStores(shard, snapshot) || c.node.GetCatalog() != l.Catalog {
			return nil, nil
		}
		return snapshot, l.Shards[shard].Schema
	}, c.isCopying(l, shard))
}
