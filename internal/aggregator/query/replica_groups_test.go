package query

import (
	"testing"
	"time"
)

func TestGroupsAreBuiltDuringContinuousPublications(t *testing.T) {
	c := newSmallCluster(t, 1, nil)
	c.publishPair(0, buildRecordedSummary(t, afterClose), 100, 110)
	node := c.nodes[0]
	node.AdvanceSums()
	node.publishTime.Store(time.Now().Add(time.Hour).UnixNano())
	for range 2 { // The first pass may build only bases.
		assertEqual(t, node.maintainShards(t.Context(), node.getRevision(), node.readMaintenanceTime()), nil)
	}
	assertEqual(t, len(node.getGroups()), 1)
	assertRows(t, c.execute(0, buildComparison("sales_cents_change")), "[10]")
	assertEqual(t, node.getGroups()[0].IsOutdated(), false)
}
