package operator

import (
	"path/filepath"
	"testing"

	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/chain/signed"
)

// replaceSnapshot stands for the loss of every aggregator's disk, after which snapshot is what they have.
func (m *mockCluster) replaceSnapshot(snapshot *signed.Snapshot) {
	m.editState(func() {
		m.newest = nil
		requireNoError(m.t, m.installSnapshot(snapshot))
	})
}

func (m *mockCluster) recoverCatalog(options RecoverOptions) {
	requireNoError(m.t, m.runProcedure(func(o *Operator) error { return o.Recover(m.t.Context(), options) }))
}

func TestOutputDirectoryHandsALostEditBack(t *testing.T) {
	m := newMockCluster(t, 1)
	first := m.snapshot
	requireNoError(t, m.revokeSharedToken())
	m.replaceSnapshot(first)
	requireNoError(t, m.applyFile())
	m.expectRevision(2)
}

func TestApplyDoesNotUndoTheRevocationOfAFork(t *testing.T) {
	m := newMockCluster(t, 1)
	first, swapDirectories := m.snapshot, m.copyOutputDirectory()
	requireNoError(t, m.revokeSharedToken())
	m.replaceSnapshot(first)
	swapDirectories()
	requireNoError(t, m.addToken("analyst"))
	for range 2 {
		swapDirectories()
		expectError(t, m.applyFile(), "run storesum cluster recover")
	}
	m.recoverCatalog(RecoverOptions{})
	swapDirectories()
	requireNoError(t, m.applyFile())
	if !m.newest.SharedTokenRevoked || m.newest.FindToken("analyst") == nil {
		t.Errorf("the merged catalog lacks an edit of one fork: %+v", m.newest)
	}
}

func TestLostStoreGetsNoSecondCode(t *testing.T) {
	m := newMockCluster(t, 1)
	first, swapDirectories := m.snapshot, m.copyOutputDirectory()
	m.file.Stores = append(m.file.Stores, chainfile.FileStore{ID: "new", Region: "north", TimeZone: "UTC"})
	requireNoError(t, m.applyFile())
	catalogPath := filepath.Join(m.outputDirectory, "stores", "new", catalogfile.FileName)
	adopted, err := signed.Join(first, m.snapshot.ForStore(0))
	requireNoError(t, err)
	m.replaceSnapshot(adopted)
	swapDirectories()
	expectError(t, m.applyFile(), "have lost the analyst tokens")
	m.recoverCatalog(RecoverOptions{})
	expectError(t, m.applyFile(), `store "new" may be one whose entry was lost (unknown-store-8)`)
	m.recoverCatalog(RecoverOptions{CatalogPaths: []string{catalogPath}})
	requireNoError(t, m.applyFile())
	if stores := m.newest.Stores; len(stores) != 9 || stores[8].ID != "new" {
		t.Errorf("the stores are %+v, expected the new one once, with code 8", stores)
	}
}

func TestRecoverChangesAddressesWithoutAnAggregator(t *testing.T) {
	m := newMockCluster(t, 1)
	m.nodes["agg-0"].isDown, m.file.Aggregators[0].SyncAddress = true, "127.0.0.1:99"
	expectError(t, m.applyFile(), "no aggregator responded")
	m.recoverCatalog(RecoverOptions{ChainFilePath: m.chainPath})
	bundle, err := bundle.Load(filepath.Join(m.outputDirectory, "aggregators", "agg-0"))
	requireNoError(t, err)
	if address := bundle.Catalog.Aggregators[0].SyncAddress; address != "127.0.0.1:99" {
		t.Errorf("the bundle has the address %s, expected the new one", address)
	}
}
