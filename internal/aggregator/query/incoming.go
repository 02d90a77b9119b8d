package query

import (
	"slices"
	"time"

	"github.com/storesum/storesum/internal/chain"
)

// isIncoming reports whether a shard is moving to this node. No query reads it here until the move ends.
func (c *Coordinator) isIncoming(l *revisionState, shard chain.ShardCode) bool {
	placed := l.Catalog.Placement.Shards[shard]
	return slices.Contains(placed.Next, c.node.GetID()) && !slices.Contains(placed.Replicas, c.node.GetID())
}

// isCopying reports whether the shard may still get whole histories from peers, each of which would discard its sums.
func (c *Coordinator) isCopying(l *revisionState, shard chain.ShardCode) bool {
	return !c.node.IsServing() || c.isIncoming(l, shard) && !l.hasIncomingCells.Load()
}

// needsSumsToFinishMove is false on a node that serves nothing yet, if another replica stays to answer for the shard.
// After the move, that node builds on all cores. A replica that stays may itself have joined so in the step before.
func (c *Coordinator) needsSumsToFinishMove(l *revisionState, shard chain.ShardCode) bool {
	shards, id := l.Catalog.Placement.Shards, c.node.GetID()
	servesShards := slices.ContainsFunc(shards, func(s chain.Shard) bool { return slices.Contains(s.Replicas, id) })
	placed := shards[shard]
	keepsReplica := slices.ContainsFunc(placed.Next, func(other string) bool {
		return slices.Contains(placed.Replicas, other)
	})
	return slices.Contains(placed.Next, id) && (servesShards || !keepsReplica)
}

// PrepareIncomingShards lets MaintainSums build the sums of the shards that have been copied to this node, and returns
// the number of files that the moves must wait for. They end only at 0, so that no query waits for a build.
func (c *Coordinator) PrepareIncomingShards() (missingCount int) {
	l := c.getRevision()
	l.hasIncomingCells.Store(true)
	c.AdvanceSums()
	for _, code := range c.listHeldShards(l) {
		if shard := c.sums.GetShard(code); c.needsSumsToFinishMove(l, code) && shard.GetSnapshot() != nil {
			for _, task := range shard.ListTasks(time.Now()) {
				if task.IsBlocking {
					missingCount++
				}
			}
		}
	}
	return missingCount
}
