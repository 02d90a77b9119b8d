package operator

import (
	"testing"
	"time"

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
		return o.InviteStores([]string{"S1"}, time.Now().Add(time.Hour))
	}))
	requireNoError(t, m.applyFile())
	if m.isRevoked("stores/S1") {
		t.Error("the bundle has a revoked certificate")
	}
}
