package operator

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/pki"
)

func TestReplacementOfANodeWithoutShardsIsRefused(t *testing.T) {
	m := newMockCluster(t, 3)
	m.unlistNode("agg-2")
	m.addNode("agg-3")
	requireNoError(t, m.applyFile())
	m.unlistNode("agg-3")
	m.addNode("agg-4")
	expectError(t, m.runProcedure(func(o *Operator) error {
		return o.ReplaceAggregator(t.Context(), m.writeFile(), "agg-3", "agg-4", false)
	}), "agg-3 holds no shard")
}

func TestBundleOfAReadmittedStoreIsNotRevoked(t *testing.T) {
	m := newMockCluster(t, 1)
	requireNoError(t, m.runProcedure(func(o *Operator) error { return o.Revoke(t.Context(), []pki.Node{{ID: "S1"}}) }))
	requireNoError(t, m.runProcedure(func(o *Operator) error {
		return o.InviteStores(t.Context(), []string{"S1"}, time.Now().Add(time.Hour))
	}))
	requireNoError(t, m.applyFile())
	if m.isRevoked("stores/S1") {
		t.Error("the bundle has a revoked certificate")
	}
}

func TestMoveWaitsUntilItsReplicasReachEachOther(t *testing.T) {
	m := newMockCluster(t, 3)
	m.nodes["agg-0"].silentPeerID = "agg-1"
	m.unlistNode("agg-2")
	m.addNode("agg-3")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	requestCount := 0
	m.onRequest = func(string) {
		requestCount++
		if requestCount == 200 { // A whole move takes fewer.
			cancel()
		}
	}
	expectError(t, m.runProcedure(func(o *Operator) error {
		return o.ReplaceAggregator(ctx, m.writeFile(), "agg-2", "agg-3", false)
	}), "to respond")
	if output := m.output.String(); !strings.Contains(output, "cannot reach agg-1") || strings.Contains(output, "moving") {
		t.Errorf("the command printed %q, expected it to name agg-1 and move nothing", output)
	}
}

func TestReplacementTakesOverFromAnAutomaticRepair(t *testing.T) {
	catalog := &chain.Catalog{
		ReplicationFactor: 3, Stores: []chain.Store{{}},
		Aggregators: []chain.Aggregator{
			{ID: "dead", Leaving: true, Lost: true}, {ID: "b"}, {ID: "c"}, {ID: "spare", Spare: true}, {ID: "new"},
		},
		Placement: chain.Placement{
			Shards: []chain.Shard{{Replicas: []string{"b", "c", "spare"}}}, Replaced: []string{"dead"},
		},
	}
	targets, err := planReplacement(catalog, "dead", "new")
	if err != nil || strings.Join(targets[0], " ") != "b c new" {
		t.Errorf("got the targets %v and error %v, expected b, c and new", targets, err)
	}
}

// The rerun compiles a catalog without the dead aggregator, because the repair has drained it meanwhile.
func TestReplacementResumesAfterTheRepairHasEnded(t *testing.T) {
	catalog := &chain.Catalog{
		ReplicationFactor: 3, Stores: []chain.Store{{}},
		Aggregators: []chain.Aggregator{{ID: "b"}, {ID: "c"}, {ID: "spare", Spare: true}, {ID: "new"}},
		Placement: chain.Placement{
			Shards: []chain.Shard{{Replicas: []string{"b", "c", "spare"}}}, Replaced: []string{"dead"},
		},
	}
	change := MembershipChange{AddedIDs: []string{"new"}, RemovedIDs: []string{"dead"}, IsLost: true}
	confirmReplacedAggregators(catalog, change, []string{"b", "c", "spare", "new"})
	targets, err := planReplacement(catalog, "dead", "new")
	if err != nil || strings.Join(targets[0], " ") != "b c new" {
		t.Errorf("got the targets %v and error %v, expected b, c and new", targets, err)
	}
}
