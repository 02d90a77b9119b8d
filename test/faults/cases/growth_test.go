package cases

import (
	"flag"
	"fmt"
	"net/http"
	"testing"

	"github.com/storesum/storesum/internal/aggregator"
	"github.com/storesum/storesum/internal/chain/chainfile"
)

var grownNodeCount = flag.Int("grown-node-count", 6, "aggregators at the end of TestChainGrowsFromThreeAggregators")

func TestChainGrowsFromThreeAggregators(t *testing.T) {
	skipIfShort(t)
	f := newFixture(t, fixtureOptions{storeCount: *grownNodeCount / 3, plannedAggregatorCount: *grownNodeCount})
	f.requireNoError(f.Start(f.ctx))
	f.startMonitor()
	f.sellAndSync(2)
	for index := 3; index < *grownNodeCount; index++ {
		_, err := f.AddAggregator(chainfile.FileAggregator{ID: fmt.Sprint("agg-", index)})
		f.requireNoError(err)
	}
	f.applyChain()
	for _, added := range f.Aggregators[3:] {
		f.requireNoError(added.Start())
	}
	f.runOnEditedChain("rebalance")
	f.sellAndSync(2)
	f.requireOracleTotals()
	for _, node := range f.Aggregators {
		var status aggregator.Status
		f.requireNoError(f.callEndpoint(node.Node, f.OperatorToken, http.MethodGet, "/v1/status", nil, &status))
		if len(status.Shards) != 1 {
			t.Errorf("%s holds %d shards, expected 1", node.ID, len(status.Shards))
		}
	}
}
