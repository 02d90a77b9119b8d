package query

import (
	"fmt"
	"testing"

	"github.com/storesum/storesum/internal/chain"
)

func TestAssignmentPrefersTheLocalZoneAndAvoidsSlowNodes(t *testing.T) {
	c, _ := newLoadedCluster(t, 5)
	catalog := c.catalog.Clone()
	catalog.Aggregators = nil
	for index, zone := range []string{"east", "west", "east", "west", "west"} {
		catalog.Aggregators = append(catalog.Aggregators, chain.Aggregator{ID: c.nodes[index].GetID(), Zone: zone})
	}
	c.nodes[0].catalog.Store(catalog)
	expectNode := func(shard chain.ShardCode, nodeID string) {
		t.Helper()
		for range 20 { // Ties are broken at random.
			assignments := c.nodes[0].router.assignShards(&catalog.Placement, []chain.ShardCode{shard}, nil)
			assertEqual(t, fmt.Sprint(assignments), fmt.Sprintf("[{%s [%d]}]", nodeID, shard))
		}
	}
	expectNode(1, "node-2")
	for _, index := range []int{0, 2, 3} {
		c.nodes[index].isSlow.Store(true)
	}
	expectNode(0, "node-1")
	expectNode(1, "node-1")
}
