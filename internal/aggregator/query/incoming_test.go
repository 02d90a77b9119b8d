package query

import (
	"testing"

	"github.com/storesum/storesum/internal/chain"
)

func TestIncomingShardIsBuiltOnlyAfterItsCopy(t *testing.T) {
	c, _ := newLoadedCluster(t, 5)
	node := c.nodes[0]
	runMaintenance := func() {
		node.AdvanceSums()
		assertEqual(t, node.maintainShards(t.Context(), node.getRevision()), nil)
	}
	runMaintenance()
	buildCount := c.countBuilds()
	next := c.catalog.Clone()
	next.Placement.Shards[1] = chain.Shard{
		Replicas: []string{"node-1", "node-2", "node-3"}, Next: []string{"node-0", "node-1", "node-2"},
	}
	node.catalog.Store(next)
	runMaintenance()
	assertEqual(t, c.countBuilds(), buildCount)
	assertEqual(t, node.PrepareIncomingShards(), 1)
	runMaintenance()
	assertEqual(t, node.router.rankLocalNode(), rankLocal)
	assertEqual(t, node.PrepareIncomingShards(), 0)
}
