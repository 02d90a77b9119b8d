package operator

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogapi"
	"github.com/storesum/storesum/internal/pki"
	"github.com/storesum/storesum/internal/tools/localcluster"
)

// copyOutputDirectory returns a function that swaps the directory in use with its present copy.
func (m *mockCluster) copyOutputDirectory() (swapDirectories func()) {
	other := filepath.Join(m.t.TempDir(), "copy")
	requireNoError(m.t, os.CopyFS(other, os.DirFS(m.outputDirectory)))
	return func() { m.editState(func() { m.outputDirectory, other = other, m.outputDirectory }) }
}

// editState excludes the requests that a finished command has cancelled.
func (m *mockCluster) editState(edit func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	edit()
}

func (m *mockCluster) expectRevision(expected uint64) {
	m.t.Helper()
	if cached := m.readCache().Catalog.Revision; cached != expected || m.newest.Revision != expected {
		m.t.Fatalf("revision %d is cached and %d committed, expected %d", cached, m.newest.Revision, expected)
	}
}

func (m *mockCluster) revokeSharedToken() error {
	return m.runProcedure(func(o *Operator) error { return o.RevokeToken(m.t.Context(), chain.SharedTokenName) })
}

func (m *mockCluster) addToken(name string) error {
	return m.runProcedure(func(o *Operator) error {
		_, err := o.AddToken(m.t.Context(), name, chain.Grant{}, time.Time{})
		return err
	})
}

func TestConcurrentOperatorsKeepEachOthersEdits(t *testing.T) {
	const operatorCount = 6
	m := newMockCluster(t, 3)
	var group errgroup.Group
	for index := range operatorCount {
		directory := filepath.Join(t.TempDir(), "copy")
		requireNoError(t, os.CopyFS(directory, os.DirFS(m.outputDirectory)))
		o, err := Open(directory, io.Discard)
		requireNoError(t, err)
		group.Go(func() error {
			_, err := o.AddToken(t.Context(), fmt.Sprint("analyst-", index), chain.Grant{}, time.Time{})
			return errors.Join(err, o.Close())
		})
	}
	requireNoError(t, group.Wait())
	if count := len(m.newest.AnalystTokens); count != operatorCount || m.newest.Revision != 1+operatorCount {
		t.Errorf("revision %d has %d tokens, expected one revision for each of %d", m.newest.Revision, count, operatorCount)
	}
}

func TestEditWhoseReplyIsLostCommitsOnce(t *testing.T) {
	m := newMockCluster(t, 1)
	m.losesReply = true
	requireNoError(t, m.addToken("analyst"))
	m.expectRevision(2)
}

func TestEditWhoseReplyIsLostWaitsForTheQuorumToReturn(t *testing.T) {
	m := newMockCluster(t, 3)
	m.losesReply = true
	laterRequestCount := 0
	m.onRequest = func(string) {
		if !m.losesReply {
			laterRequestCount++
			m.nodes["agg-1"].isDown, m.nodes["agg-2"].isDown = laterRequestCount < 10, laterRequestCount < 10
		}
	}
	requireNoError(t, m.addToken("auditor"))
	m.expectRevision(2)
}

func TestAnyCopyRevokesTheCertificatesOfAnother(t *testing.T) {
	m := newMockCluster(t, 1)
	swapDirectories, nodes := m.copyOutputDirectory(), []pki.Node{{ID: "S1"}}
	requireNoError(t, m.runProcedure(func(o *Operator) error { return o.Renew(t.Context(), nodes) }))
	swapDirectories()
	requireNoError(t, m.runProcedure(func(o *Operator) error { return o.Revoke(t.Context(), nodes) }))
	swapDirectories()
	if !m.isRevoked("stores/S1") {
		t.Error("the certificate from the other copy is not revoked")
	}
}

func TestEditWithoutAQuorumChangesOnlyTheAddressOfASilentNode(t *testing.T) {
	m := newMockCluster(t, 3)
	m.nodes["agg-1"].isDown, m.nodes["agg-2"].isDown = true, true
	expectError(t, m.revokeSharedToken(), "no quorum without [agg-1 agg-2]")
	m.file.Regions[0].Name, m.file.Aggregators[2].SyncAddress = "Renamed", "127.0.0.1:99"
	expectError(t, m.applyFile(), "no quorum")
	m.expectRevision(1)
	m.file.Regions[0].Name = ""
	requireNoError(t, m.applyFile())
	m.expectRevision(2)
}

func TestInterruptedAddressChangeResumesAtTheOldAddress(t *testing.T) {
	m := newMockCluster(t, 1)
	node, recordRequestCount := m.nodes["agg-0"], 0
	m.onRequest = func(path string) { // The node fails at the commit.
		if path == catalogapi.RecordPath {
			recordRequestCount++
		}
		node.isDown = recordRequestCount > 1
	}
	address, reservation, err := localcluster.ReserveAddress()
	requireNoError(t, err)
	defer reservation.Close()
	m.file.Aggregators[0].HTTPAddress = address
	expectError(t, m.applyFile(), "rerun the command")
	m.expectRevision(1)
	m.onRequest, node.isDown = nil, false
	requireNoError(t, m.applyFile())
	if actual := m.newest.Aggregators[0].HTTPAddress; actual != address {
		t.Errorf("the node's catalog has the address %s, expected %s", actual, address)
	}
}

// A gateway of the previous release compares only revisions.
func TestRevocationBesideASilentNodeReusesNoRevision(t *testing.T) {
	m := newMockCluster(t, 3)
	m.nodes["agg-2"].isDown, m.newerGatewayRevision = true, 2
	requireNoError(t, m.revokeSharedToken())
	if m.newest.Revision <= m.newerGatewayRevision {
		t.Error("the gateway's revision 2 is reused")
	}
}

func TestApplyRefusesTheClusterOfAnotherChain(t *testing.T) {
	m, other := newMockCluster(t, 1), newMockCluster(t, 1)
	m.snapshot, m.newest = other.snapshot, other.newest
	m.file.WeekStart = "monday"
	expectError(t, m.applyFile(), "not signed by the chain's root key")
	if cached, served := m.readCache().Catalog.Revision, m.newest.Revision; cached != 1 || served != 1 {
		t.Errorf("the output directory has revision %d, and the cluster %d; expected 1 in both", cached, served)
	}
}
