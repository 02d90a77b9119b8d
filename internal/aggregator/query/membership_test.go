package query

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain"
)

func TestQueryWaitsForAQuorumOnlyJustAfterANewRevision(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, query := newLoadedCluster(t, 1)
		node := c.nodes[0]
		query.AllowPartial = true
		c.execute(0, query)
		node.catalog.Store(c.catalog.Clone())
		node.unavailable.Store(chain.StoreCode(1), nil)
		time.AfterFunc(settleDuration/2, node.unavailable.Clear)
		assertRows(t, c.execute(0, query), "[11111]")
		node.unavailable.Store(chain.StoreCode(1), nil)
		assertEqual(t, describeCoverage(c.execute(0, query)), "partial unavailable=[S1]")
	})
}

func TestOnlyAChangeOfContentReplacesTheLayout(t *testing.T) {
	c, query := newLoadedCluster(t, 1)
	node := c.nodes[0]
	c.execute(0, query)
	first, next := node.getRevision().Layout, c.catalog.Clone()
	next.Revision++
	next.Placement.Number++
	next.Placement.Shards[0].Next = []string{"node-0"}
	node.catalog.Store(next)
	result := c.execute(0, query)
	assertRows(t, result, "[11111]")
	assertEqual(t, result.ChainRevision, next.Revision)
	assertEqual(t, node.getRevision().Layout == first, true)

	next = next.Clone()
	next.Stores[0].Attributes = map[string]string{"format": "kiosk"}
	node.catalog.Store(next)
	assertEqual(t, node.getRevision().Layout == first, false)
}

func TestRemovedAggregatorRefusesInsteadOfAnsweringWithoutStores(t *testing.T) {
	c, query := newLoadedCluster(t, 5)
	next := c.catalog.Clone()
	next.Aggregators[0].Leaving = true
	for shard := range next.Placement.Shards {
		next.Placement.Shards[shard].Replicas = []string{"node-1"}
	}
	c.nodes[0].catalog.Store(next)
	c.nodes[1].isDown.Store(true)
	query.AllowPartial = true
	_, err := c.nodes[0].Execute(t.Context(), query)
	assertRefusal(t, err, 503, client.CodeUnavailable, "removed")
}

func TestIncomingShardIsBuiltOnlyAfterItsCopy(t *testing.T) {
	c, _ := newLoadedCluster(t, 5)
	node := c.nodes[0]
	runMaintenance := func() {
		node.cluster.sealCuts()
		node.AdvanceSums()
		assertEqual(t, node.maintainShards(t.Context(), node.getRevision(), node.readMaintenanceTime()), nil)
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

func TestMoveToAnEmptyNodeWaitsForSumsOnlyInTheNextStep(t *testing.T) {
	c, _ := newLoadedCluster(t, 5)
	countMissing := func(replicas, next []string) int {
		catalog := c.catalog.Clone()
		for code := range catalog.Placement.Shards {
			catalog.Placement.Shards[code] = chain.Shard{Replicas: replicas, Next: next}
		}
		c.nodes[0].catalog.Store(catalog)
		return c.nodes[0].PrepareIncomingShards()
	}
	joined := []string{"node-0", "node-1", "node-2"}
	assertEqual(t, countMissing([]string{"node-1", "node-2", "node-3"}, joined), 0)
	assertEqual(t, countMissing([]string{"node-1"}, []string{"node-0"}) > 0, true)
	assertEqual(t, countMissing(joined, []string{"node-0", "node-1", "node-4"}) > 0, true)
}
