package chain

import (
	"cmp"
	"net"
	"slices"

	"github.com/storesum/storesum/internal/chain/placement"
)

// HoldsShards reports whether the aggregator is a member of any shard.
func (c *Catalog) HoldsShards(aggregatorID string) bool {
	return slices.ContainsFunc(c.Placement.Shards, func(shard Shard) bool {
		return slices.Contains(shard.Replicas, aggregatorID) || slices.Contains(shard.Next, aggregatorID)
	})
}

// ListRegisterMembers returns the aggregators that vote on the catalog. One that is no replica may not be running yet.
func (c *Catalog) ListRegisterMembers() (ids []string) {
	for _, aggregator := range c.Aggregators {
		isReplica := func(shard Shard) bool { return slices.Contains(shard.Replicas, aggregator.ID) }
		if !aggregator.Lost && slices.ContainsFunc(c.Placement.Shards, isReplica) {
			ids = append(ids, aggregator.ID)
		}
	}
	return ids
}

// IsDrained reports whether the aggregator is Leaving and holds no shard, so that the next revision removes it.
func (c *Catalog) IsDrained(aggregatorID string) bool {
	aggregator := c.GetAggregator(aggregatorID)
	return aggregator != nil && aggregator.Leaving && !c.HoldsShards(aggregatorID)
}

// DropDrainedAggregators removes the drained aggregators from a catalog under construction.
func (c *Catalog) DropDrainedAggregators() {
	c.Aggregators = slices.DeleteFunc(slices.Clone(c.Aggregators), func(a Aggregator) bool { return c.IsDrained(a.ID) })
}

// PlanRebalance returns each shard's replicas in a balanced placement over the aggregators that are not Leaving.
func (c *Catalog) PlanRebalance() [][]string {
	shards := placement.SummarizeShards(c.listPlacementStores(len(c.Stores)), len(c.Placement.Shards))
	for code, shard := range c.Placement.Shards {
		shards[code].Replicas = shard.GetFinalReplicas()
	}
	placement.Rebalance(shards, c.listPlacementNodes(), c.ReplicationFactor)
	targets := make([][]string, len(shards))
	for code, shard := range shards {
		targets[code] = shard.Replicas
	}
	return targets
}

// GetFinalReplicas returns Next while the shard moves, and Replicas otherwise.
func (s Shard) GetFinalReplicas() []string {
	if len(s.Next) > 0 {
		return s.Next
	}
	return s.Replicas
}

// PlaceNewStores gives a shard to each store from firstNewCode onward, and replicas to each new shard. A store never
// changes its shard, so the shards are small enough for plannedNodeCount nodes too.
func (c *Catalog) PlaceNewStores(firstNewCode, plannedNodeCount int) {
	if firstNewCode == len(c.Stores) {
		return
	}
	// A node that holds nothing may not be running yet.
	nodes := slices.DeleteFunc(c.listPlacementNodes(), func(node placement.Node) bool { return !c.HoldsShards(node.ID) })
	nodeCount := max(len(nodes), plannedNodeCount)
	if len(nodes) < c.ReplicationFactor {
		nodes, nodeCount = c.listInitialNodes(), max(len(c.listPlacementNodes()), plannedNodeCount)
	}
	stores := c.listPlacementStores(firstNewCode)
	shards := placement.AssignStores(stores, len(c.Placement.Shards), nodeCount, c.ReplicationFactor)
	for code, store := range stores {
		c.Stores[code].Shard = ShardCode(store.Shard)
	}
	if len(shards) == len(c.Placement.Shards) {
		return
	}
	for code, shard := range c.Placement.Shards {
		shards[code].Replicas = shard.GetFinalReplicas()
	}
	placement.PlaceNewShards(shards, nodes, min(c.ReplicationFactor, len(nodes)))
	for _, shard := range shards[len(c.Placement.Shards):] {
		c.Placement.Shards = append(c.Placement.Shards, Shard{Replicas: shard.Replicas})
	}
	c.Placement.Number++
}

// listInitialNodes returns the nodes for new shards while too few of the chain file's hold any: all present holders,
// from which the new shards move with the others. Only a new chain has none, and uses the chain file's.
func (c *Catalog) listInitialNodes() (nodes []placement.Node) {
	for _, aggregator := range c.Aggregators {
		if c.HoldsShards(aggregator.ID) {
			nodes = append(nodes, placement.Node{ID: aggregator.ID, Zone: aggregator.GetZone()})
		}
	}
	if len(nodes) == 0 {
		return c.listPlacementNodes()
	}
	return nodes
}

func (c *Catalog) listPlacementStores(firstNewCode int) []placement.Store {
	stores := make([]placement.Store, len(c.Stores))
	for code, store := range c.Stores {
		stores[code] = placement.Store{Region: store.Region, Weight: cmp.Or(store.Weight, 1), Shard: int(store.Shard)}
		if code >= firstNewCode {
			stores[code].Shard = placement.Unassigned
		}
	}
	return stores
}

// GetZone treats the host of a node without a zone as its zone, which separates replicas by machine.
func (a *Aggregator) GetZone() string {
	host, _, _ := net.SplitHostPort(a.SyncAddress)
	return cmp.Or(a.Zone, host)
}

// listPlacementNodes returns the aggregators that a rebalance uses. So that it undoes no automatic repair, it omits the
// replaced ones, and keeps the spares that hold shards for as long as a regular node is replaced.
func (c *Catalog) listPlacementNodes() (nodes []placement.Node) {
	replacedIDs := slices.DeleteFunc(c.ListReplaced(), func(id string) bool { return c.GetAggregator(id).Spare })
	var replaced []placement.Node
	for _, aggregator := range c.Aggregators {
		switch node := (placement.Node{ID: aggregator.ID, Zone: aggregator.GetZone()}); {
		case slices.Contains(replacedIDs, node.ID):
			replaced = append(replaced, node)
		case !aggregator.Leaving && (!aggregator.Spare || len(replacedIDs) > 0 && c.keepsShards(node.ID)):
			nodes = append(nodes, node)
		}
	}
	if len(nodes) < c.ReplicationFactor { // The chain file has dropped a replacement, or raised the factor.
		return append(nodes, replaced...)
	}
	return nodes
}
