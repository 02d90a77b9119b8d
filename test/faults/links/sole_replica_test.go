package links

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/crdt/crdttest"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/knownbug"
)

// The disk lists no other aggregator, and none reaches it. See journal/bugs/replication.md#old-disk-answers-alone.
func TestIsolatedDiskOfSingleAggregatorChainAnswersNothing(t *testing.T) {
	if knownbug.ExpectFailure(t, `agg-0 answers version 0 after version 1`) {
		return
	}
	runFixture(t, func(f *fixture) {
		pair := f.buildRevision(5)
		pair.Aggregators, pair.ReplicationFactor = pair.Aggregators[1:], 2
		pair.Placement.Shards[0].Replicas = []string{"agg-1", "agg-2"}
		f.startOnCatalog(1, pair, f.dialDirectly)
		f.startOnCatalog(2, pair, f.dialDirectly)
		source := &crdttest.Source{}
		releaseSale(source, 100)
		_, stopGateway := f.startGateway(uplink.Config{Source: source, Dial: f.dialDirectly})
		f.waitForAck(source)
		stopGateway()

		single := f.buildRevision(1)
		single.Aggregators, single.ReplicationFactor = single.Aggregators[:1], 1
		single.Placement.Shards[0].Replicas = []string{"agg-0"}
		f.startOnCatalog(0, single, f.dialDirectly)
		time.Sleep(10 * time.Second)
		if version, isAnswered := f.readVersion(f.nodes[0]); isAnswered && version != 1 {
			f.Fatalf("agg-0 answers version %d after version 1", version)
		}
	})
}
