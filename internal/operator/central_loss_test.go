package operator

import (
	"fmt"
	"testing"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/knownbug"
)

var (
	intactStatus       = &lossStatus{IsReady: true}
	emptyStatus        = &lossStatus{LostStores: []string{"S1"}}
	restoredStatus     = &lossStatus{IsReady: true, RestoredStoreCount: 1}
	gatewayAheadStatus = &lossStatus{NewerGatewayRevision: 3}
	// unprovenLosses has the statuses of agg-0 to agg-2. A nil one is that of a node that is down, and may be intact.
	unprovenLosses = map[string][]*lossStatus{
		"one empty node":     {emptyStatus, nil, nil},
		"two empty nodes":    {emptyStatus, emptyStatus, nil},
		"reinstalled bundle": {emptyStatus, {}, nil},
		"two restored nodes": {restoredStatus, restoredStatus, nil},
		"gateway is ahead":   {gatewayAheadStatus, nil, nil},
	}
)

func newClusterWithStatuses(t *testing.T, statuses ...*lossStatus) *mockCluster {
	m := newMockCluster(t, len(statuses))
	for index, status := range statuses {
		node := m.nodes[fmt.Sprint("agg-", index)]
		node.isDown = status == nil
		if status != nil {
			node.loss = *status
		}
	}
	return m
}

func (m *mockCluster) expectRevision(expected uint64) {
	m.t.Helper()
	requireNoError(m.t, m.runProcedure(func(o *Operator) error {
		if committed := o.directory.Catalog.Revision; committed != expected || m.newest.Revision != expected {
			return fmt.Errorf("revision %d is committed and %d installed, expected %d", committed, m.newest.Revision, expected)
		}
		return nil
	}))
}

func TestEditIsRefusedWhileACentralLossIsUnproven(t *testing.T) {
	for name, statuses := range unprovenLosses {
		t.Run(name, func(t *testing.T) {
			m := newClusterWithStatuses(t, statuses...)
			requireNoError(t, m.applyFile())
			m.file.Regions[0].Name = "Renamed"
			expectError(t, m.applyFile(), "agg-2]). Start every aggregator")
			m.expectRevision(1)
		})
	}
}

// A jump would outrank the catalog of a silent node, with its privacy settings and revocations.
func TestRevocationDoesNotJumpWhileACentralLossIsUnproven(t *testing.T) {
	for name, statuses := range unprovenLosses {
		t.Run(name, func(t *testing.T) {
			m := newClusterWithStatuses(t, statuses...)
			m.revokeSharedToken()
			m.expectRevision(2)
		})
	}
}

func (m *mockCluster) revokeSharedToken() {
	requireNoError(m.t, m.runProcedure(func(o *Operator) error {
		return o.RevokeToken(m.t.Context(), chain.SharedTokenName)
	}))
}

// See journal/bug-stale-output-directory-overrides-intact-aggregators.md.
func TestRevocationBesideASilentNodeReusesNoRevision(t *testing.T) {
	if knownbug.ExpectFailure(t, `the gateway's revision 2 is reused`) {
		return
	}
	status := &lossStatus{IsReady: true, RestoredStoreCount: 1, NewerGatewayRevision: 2}
	m := newClusterWithStatuses(t, status, status, nil)
	m.revokeSharedToken()
	if m.newest.Revision == status.NewerGatewayRevision {
		t.Error("the gateway's revision 2 is reused")
	}
}

func TestEditIsAcceptedWhileOneNodeRecovers(t *testing.T) {
	for _, thirdStatus := range []*lossStatus{intactStatus, nil} {
		m := newClusterWithStatuses(t, emptyStatus, intactStatus, thirdStatus)
		m.file.Regions[0].Name = "Renamed"
		requireNoError(t, m.applyFile())
		m.expectRevision(2)
	}
}

func TestAddressOfASilentNodeChangesWhileACentralLossIsUnproven(t *testing.T) {
	m := newClusterWithStatuses(t, emptyStatus, nil, nil)
	m.file.Aggregators[2].SyncAddress = "127.0.0.1:99"
	requireNoError(t, m.applyFile())
	m.expectRevision(2)
}

func TestRevisionJumpsOnceTheSilentNodeIsReplacedAsLost(t *testing.T) {
	m := newClusterWithStatuses(t, restoredStatus, restoredStatus, nil)
	m.unlistNode("agg-2")
	m.addNode("agg-3")
	requireNoError(t, m.runProcedure(func(o *Operator) error {
		return o.ReplaceAggregator(t.Context(), m.writeFile(), "agg-2", "agg-3", true)
	}))
	if m.newest.Revision < 1e12 {
		t.Errorf("the revision is %d, expected a Unix time in milliseconds", m.newest.Revision)
	}
}

func TestUneditedCatalogWithoutALostStoreDoesNotJump(t *testing.T) {
	status := &lossStatus{IsReady: true, NewerGatewayRevision: 2, LostStores: []string{"added-later"}}
	m := newClusterWithStatuses(t, status, status, status)
	requireNoError(t, m.applyFile())
	m.expectRevision(1)
}
