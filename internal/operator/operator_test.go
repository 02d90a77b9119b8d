package operator

import (
	"context"
	"crypto/tls"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/pki"
)

func (m *mockCluster) applyFile() error {
	return m.runProcedure(func(o *Operator) error { return o.Apply(m.t.Context(), m.writeFile()) })
}

func (m *mockCluster) rebalanceShards(ctx context.Context, change MembershipChange) error {
	return m.runProcedure(func(o *Operator) error { return o.Rebalance(ctx, m.writeFile(), change) })
}

// readSerial returns the serial number of the certificate in the bundle at path, relative to the output directory.
func (m *mockCluster) readSerial(path string) string {
	path = filepath.Join(m.outputDirectory, path, bundle.CertificateFile)
	certificate, err := tls.LoadX509KeyPair(path, path)
	requireNoError(m.t, err)
	return certificate.Leaf.SerialNumber.Text(16)
}

func (m *mockCluster) isRevoked(path string) bool {
	return slices.Contains(m.newest.RevokedSerials, m.readSerial(path))
}

func TestApplyReachesResponsiveNodesAndMovesNothing(t *testing.T) {
	m := newMockCluster(t, 3)
	before := m.newest
	m.nodes["agg-2"].isDown = true
	m.addNode("agg-3")
	m.file.Stores = append(m.file.Stores, chainfile.FileStore{ID: "new", Region: "north", TimeZone: "UTC"})
	for range 2 {
		requireNoError(t, m.applyFile())
	}
	if m.newest.Revision != 2 || !reflect.DeepEqual(m.newest.Placement, before.Placement) {
		t.Errorf("unexpected catalog %+v", m.newest)
	}
	_, err := bundle.Load(filepath.Join(m.outputDirectory, "stores", "new"))
	requireNoError(t, err)
}

func TestAddRemoveAndAddAgain(t *testing.T) {
	m := newMockCluster(t, 3)
	node := m.addNode("agg-3")
	entry := m.file.Aggregators[3]
	for range 2 {
		requireNoError(t, m.rebalanceShards(t.Context(), MembershipChange{AddedIDs: []string{"agg-3"}}))
		m.expectReplicaCounts("agg-0:3 agg-1:3 agg-2:3 agg-3:3")
		if m.isRevoked("aggregators/agg-3") || node.passedPlacement == 0 {
			t.Error("the added node is revoked or passed no barrier")
		}
		m.unlistNode("agg-3")
		requireNoError(t, m.rebalanceShards(t.Context(), MembershipChange{RemovedIDs: []string{"agg-3"}}))
		m.expectReplicaCounts("agg-0:4 agg-1:4 agg-2:4")
		if !m.isRevoked("aggregators/agg-3") {
			t.Error("the removed node is not revoked")
		}
		m.file.Aggregators = append(m.file.Aggregators, entry)
	}
}

func TestMoveResumesAfterInterruptionAtAnyRequest(t *testing.T) {
	for requestLimit, isComplete := 1, false; !isComplete; requestLimit += 7 {
		m := newMockCluster(t, 3)
		change := MembershipChange{AddedIDs: []string{"agg-3", "agg-4", "agg-5"}}
		for _, id := range change.AddedIDs {
			m.addNode(id)
		}
		ctx, cancel := context.WithCancel(t.Context())
		requestCount := 0
		m.onRequest = func(string) {
			requestCount++
			if requestCount == requestLimit {
				cancel()
			}
		}
		isComplete = m.rebalanceShards(ctx, change) == nil
		cancel()
		requireNoError(t, m.rebalanceShards(t.Context(), change))
		m.mutex.Lock() // A cancelled request may still be running.
		m.expectReplicaCounts("agg-0:2 agg-1:2 agg-2:2 agg-3:2 agg-4:2 agg-5:2")
		m.mutex.Unlock()
	}
}

func TestRemovingFailedNewNodeCancelsItsMove(t *testing.T) {
	m := newMockCluster(t, 3)
	node := m.addNode("agg-3")
	ctx, cancel := context.WithCancel(t.Context())
	m.onRequest = func(path string) {
		if path == barrierPath {
			node.isDown = true
			cancel()
		}
	}
	expectError(t, m.rebalanceShards(ctx, MembershipChange{AddedIDs: []string{"agg-3"}}), "resumes the move")
	m.unlistNode("agg-3")
	requireNoError(t, m.rebalanceShards(t.Context(), MembershipChange{RemovedIDs: []string{"agg-3"}}))
	m.expectReplicaCounts("agg-0:4 agg-1:4 agg-2:4")
}

func TestReplaceLostAggregator(t *testing.T) {
	m := newMockCluster(t, 3)
	replace := func(isLost bool) error {
		return m.runProcedure(func(o *Operator) error {
			return o.ReplaceAggregator(t.Context(), m.writeFile(), "agg-1", "agg-9", isLost)
		})
	}
	expectError(t, replace(true), `does not list aggregator "agg-9"`)
	m.addNode("agg-9")
	expectError(t, replace(true), `still lists aggregator "agg-1"`)
	m.unlistNode("agg-1")
	expectError(t, replace(true), "so it is not lost")
	m.nodes["agg-1"].isDown = true
	expectError(t, replace(false), "pass --lost")
	m.onRequest = func(path string) {
		if path == barrierPath && !m.newest.GetAggregator("agg-1").Lost {
			t.Error("the move started without marking agg-1 as lost")
		}
	}
	for range 2 {
		requireNoError(t, replace(true))
	}
	m.expectReplicaCounts("agg-0:4 agg-2:4 agg-9:4")
}

func TestRemoveRefusesToLoseRedundancy(t *testing.T) {
	m := newMockCluster(t, 3)
	expectError(t, m.rebalanceShards(t.Context(), MembershipChange{RemovedIDs: []string{"agg-7"}}), "never had")
	m.unlistNode("agg-2")
	expectError(t, m.rebalanceShards(t.Context(), MembershipChange{RemovedIDs: []string{"agg-2"}}),
		"set replication_factor: 2")
	m.unlistNode("agg-1")
	m.file.ReplicationFactor = 1
	m.nodes["agg-1"].isDown, m.nodes["agg-2"].isDown = true, true
	change := MembershipChange{RemovedIDs: []string{"agg-1", "agg-2"}, IsLost: true}
	expectError(t, m.rebalanceShards(t.Context(), change), "needs a majority")
	m.nodes["agg-1"].isDown, m.nodes["agg-2"].isDown, change.IsLost = false, false, false
	requireNoError(t, m.rebalanceShards(t.Context(), change))
	m.expectReplicaCounts("agg-0:4")
}

func TestReplaceGateway(t *testing.T) {
	for withheldDay, expectedFirst := range map[string]string{
		"": formatPastDay(64), formatPastDay(2): formatPastDay(64), formatPastDay(6): formatPastDay(67),
	} {
		m := newMockCluster(t, 3)
		m.releasedDay, m.withheldDay = formatPastDay(3), withheldDay
		serials := []string{m.readSerial("stores/S1")}
		requireNoError(t, m.runProcedure(func(o *Operator) error { return o.Renew(t.Context(), []pki.Node{{ID: "S1"}}) }))
		serials = append(serials, m.readSerial("stores/S1"))
		requireNoError(t, m.runProcedure(func(o *Operator) error { return o.ReplaceGateway(t.Context(), "S1") }))
		if !slices.Equal(m.newest.RevokedSerials, serials) || m.isRevoked("stores/S1") {
			t.Errorf("revoked serials = %v, expected %v", m.newest.RevokedSerials, serials)
		}
		if !strings.Contains(m.output.String(), "business dates "+expectedFirst+" to ") {
			t.Errorf("output %q does not start the replay at %s", m.output.String(), expectedFirst)
		}
		err := m.runProcedure(func(o *Operator) error { return o.ReplaceGateway(t.Context(), "S99") })
		expectError(t, err, `no store "S99"`)
	}
}

func TestRenewExpiringSkipsRevokedNodes(t *testing.T) {
	m := newMockCluster(t, 1)
	longAgo, revoked := time.Now().AddDate(-6, 0, 0), pki.Node{ID: "S2"}
	requireNoError(t, m.runProcedure(func(o *Operator) error {
		return o.directory.ReissueBundles([]pki.Node{{ID: "S1"}, revoked}, longAgo)
	}))
	requireNoError(t, m.runProcedure(func(o *Operator) error { return o.Revoke(t.Context(), []pki.Node{revoked}) }))
	valid, expired := m.readSerial("stores/S0"), m.readSerial("stores/S1")
	requireNoError(t, m.runProcedure(func(o *Operator) error { return o.RenewExpiring(t.Context(), time.Now()) }))
	if m.readSerial("stores/S0") != valid || m.readSerial("stores/S1") == expired || !m.isRevoked("stores/S2") {
		t.Errorf("expected only S1 to be renewed: %s", m.output.String())
	}
	path := filepath.Join(m.outputDirectory, "stores", "S2")
	requireNoError(t, os.RemoveAll(path))
	requireNoError(t, m.applyFile())
	_, err := bundle.Load(path)
	expectError(t, err, bundle.CertificateFile)
}
