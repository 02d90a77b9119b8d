package cases

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

// readAdoptedCatalog returns the newest catalog on an aggregator's disk.
func (f *fixture) readAdoptedCatalog() *chain.Catalog {
	newest := &chain.Catalog{}
	for _, aggregator := range f.Aggregators {
		content, _, err := catalogfile.ReadSaved(aggregator.DataDirectory)
		f.requireNoError(err)
		if content.Catalog.Revision > newest.Revision {
			newest = content.Catalog
		}
	}
	return newest
}

func TestGatewayHandsBackALostCategory(t *testing.T) {
	f, s := startTradingStore(t, getTime(0, 12))
	f.startOnEmptyDisksWithOldBundles(func() {
		s.applyEdits(func(file *chainfile.File) {
			file.Categories = append(file.Categories, chainfile.FileCategory{ID: "kefir", Department: "dairy"})
		})
	})
	s.requireSyncWithKefir()
	f.requireOracleTotals()
	if !slices.ContainsFunc(f.readAdoptedCatalog().Products, func(p chain.Product) bool { return p.ID == "kefir" }) {
		t.Error("the aggregators have the store's cells without the category kefir")
	}
}

func TestGatewayOfAnUnknownStoreHandsBackItsEntry(t *testing.T) {
	f, _ := startTradingStore(t, getTime(0, 12))
	f.startOnEmptyDisksWithOldBundles(func() { f.applyStoreAddition(formatDate(0)) })
	gateway, err := f.AddGateway("S9")
	f.requireNoError(err)
	f.requireNoError(gateway.Restart(f.ctx))
	f.addStore(gateway)
	f.sellAndSync(2)
	if store := f.readAdoptedCatalog().Stores[1]; store.ID != "S9" || store.IsMissing {
		t.Fatalf("store code 1 is %+v, expected the entry of S9", store)
	}
	f.runClusterCommand("recover") // Only the output directory has the central sections, with the store's certificate.
	f.sellAndSync(1)
	f.requireOracleTotals()
}

func TestGatewayWithAStaleEntryIsRefusedUntilRecover(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 2})
	f.sellAndSync(1)
	current, stale := f.stores[0], f.stores[1]
	stale.Link.Cut()
	f.startOnEmptyDisksWithOldBundles(func() {
		current.applyEdits(func(file *chainfile.File) { file.Stores[1].Name = "Renamed" })
	})
	current.recordHours(1)
	current.waitUntilAcked()
	stale.Link.Restore()
	stale.recordHours(1)
	stale.recoverFork()
	stale.waitUntilAcked()
	f.requireOracleTotals()
}

func TestForkedGatewayKeepsRecording(t *testing.T) {
	f, s := startTradingStore(t, getTime(0, 12))
	editOnEmptyAggregators(s, 2)
	s.waitForFork()
	s.recordHours(2)
	s.restartAtTillTime()
	s.recordHours(1)
	s.recoverFork()
	s.waitUntilAcked()
	f.requireOracleTotals()
}

// runInitAfterALoss wipes the aggregators, and returns the catalog that is left once init has refused f.Chain.
func (f *fixture) runInitAfterALoss() *chain.Catalog {
	for _, aggregator := range f.Aggregators {
		f.requireNoError(aggregator.Wipe())
	}
	f.resetMinVersions()
	f.writeChainFile()
	f.requireCommandFailure("init edits no chain", "init", "--chain", f.ChainPath, "--output-dir", f.BundleDirectory)
	return f.readCommittedCatalog()
}

func (f *fixture) readCommittedCatalog() *chain.Catalog {
	catalog, err := catalogfile.Read(filepath.Join(f.BundleDirectory, catalogfile.FileName))
	f.requireNoError(err)
	return catalog
}

func TestInitAfterALossReusesNoRevision(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1})
	oldOutput := f.copyDirectory(f.BundleDirectory)
	renameRegion(f.Chain)
	f.applyChain()
	f.replaceOutputDirectory(oldOutput)
	renameRegion(f.Chain)
	if revision := f.runInitAfterALoss().Revision; revision != 1 {
		t.Errorf("init has reused revision %d", revision)
	}
}

// The edit precedes the other gateway's reconnection or follows its resend. In between, that store is unavailable, and
// an unconfirmed removal is refused.
func TestStoreThatInitRemovesAfterALossIsExpected(t *testing.T) {
	for name, hasResent := range map[string]bool{"before the reconnection": false, "after the resend": true} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, fixtureOptions{})
			f.installAggregatorBundles()
			for _, s := range f.stores {
				s.tradeUntil(getTime(1, 7))
				s.closeDay(0)
				s.waitUntilAcked()
			}
			trading, removed := f.stores[0], f.stores[1]
			removed.Kill()
			trading.Link.Cut()
			f.Chain.Stores = f.Chain.Stores[:1]
			f.runInitAfterALoss()
			f.requireNoError(f.StartAggregators(f.ctx))
			tradeAndSync := func() {
				trading.Link.Restore()
				trading.recordHours(1)
				trading.waitUntilAcked()
			}
			if hasResent {
				tradeAndSync()
			}
			f.applyChain()
			tradeAndSync()
			f.requireChainStatus(0, "partial")
		})
	}
}

// That release gives a category that is listed again no product code, so repeating its edits would give other codes.
func TestRepeatedRelistingOfAnEarlierReleaseKeepsTheProductCodes(t *testing.T) {
	binary := filepath.Join(clustertest.BuildRelease(t, clustertest.InterimCommit), "storesum")
	f := newFixture(t, fixtureOptions{storeCount: 1})
	runInit := func(categories []chainfile.FileCategory) {
		f.Chain.Categories = categories
		f.writeChainFile()
		f.requireNoError(exec.CommandContext(f.ctx, binary,
			"init", "--chain", f.ChainPath, "--output-dir", f.BundleDirectory).Run())
	}
	// The chain is that release's from its start, and keeps the fixture's tokens.
	for _, name := range []string{catalogfile.FileName, "catalog.backup.json", "authority", bundle.AuthorityFile} {
		f.requireNoError(os.RemoveAll(filepath.Join(f.BundleDirectory, name)))
	}
	original := f.Chain.Categories
	runInit(original)
	oldOutput := f.copyDirectory(f.BundleDirectory)
	runInit(original[1:])
	runInit(append(original, chainfile.FileCategory{ID: "kefir", Department: "dairy"}))
	expected := f.readCommittedCatalog().ListProductDigests()
	f.requireNoError(f.StartAggregators(f.ctx))
	f.applyChain()
	s := f.stores[0]
	f.requireNoError(s.Restart(f.ctx))
	s.waitForStatus("connected", func(status gatewayStatus) bool { return status.Connected })

	s.Kill()
	f.replaceOutputDirectory(oldOutput)
	f.startOnEmptyDisks()
	f.requireNoError(s.Restart(f.ctx))
	s.waitForStatus("connected", func(status gatewayStatus) bool { return status.Connected })
	f.runClusterCommand("recover")
	f.applyChain()
	if !slices.Equal(expected, f.readCommittedCatalog().ListProductDigests()) {
		t.Error("the repeated edits give other product codes")
	}
}

// waitForRestoreOutcome reports whether the gateway is fenced, once it is that or has written after a restore.
func (s *store) waitForRestoreOutcome() (isFenced bool) {
	s.fixture.t.Helper()
	return s.waitForStatus("fenced or restored", func(status gatewayStatus) bool {
		return status.IsFenced || status.AckedVersion > crdt.RestoreMargin*crdt.VersionsPerEpoch
	}).IsFenced
}

func TestStoreRemovedAfterItsLossWasAcceptedIsExpected(t *testing.T) {
	f := newFixture(t, fixtureOptions{})
	backups, trading, lost := newBackupDirectory(f), f.stores[0], f.stores[1]
	f.requireNoError(f.StartAggregators(f.ctx))
	f.requireNoError(trading.Restart(f.ctx))
	backups.createBackup()
	f.requireNoError(lost.Restart(f.ctx))
	lost.tradeUntil(getTime(1, 7))
	lost.waitUntilAcked()
	f.requireNoError(lost.Wipe())
	backups.restoreAggregators(f.Aggregators...)
	trading.tradeUntil(getTime(1, 7))
	trading.waitUntilAcked()
	backups.acceptLoss(-1, lost)
	f.requireChainStatus(0, "partial")
	f.Chain.Stores = f.Chain.Stores[:1]
	f.applyChain()
	f.requireChainStatus(0, "partial")
}

func TestFailedBackupDoesNotAffectTheRestoreOfAStoreThatRetiresLater(t *testing.T) {
	f := newFixture(t, fixtureOptions{})
	backups, s, other := newBackupDirectory(f), f.stores[0], f.stores[1]
	f.requireNoError(f.StartAggregators(f.ctx))
	f.requireNoError(s.Restart(f.ctx))
	s.tradeUntil(getTime(1, 7))
	s.waitUntilAcked()
	s.Kill()
	backups.createBackup()
	f.runClusterCommand("replace-gateway", other.ID) // Any revocation has the same effect.
	f.startOnEmptyDisks()
	f.applyChain()
	backups.requireCommandFailure("have lost data", backups.buildBackupArguments()...)
	s.restartAtTillTime()
	s.tradeUntil(getTime(1, 9))
	s.closeDay(0)
	s.waitUntilAcked()
	s.Kill()
	f.runClusterCommand("revoke", "--store", s.ID)
	backups.createBackup()
	backups.restoreAggregators(f.Aggregators...)
	for _, aggregator := range f.Aggregators {
		var list struct {
			Stores []struct {
				Store         string
				RestoredEpoch uint64 `json:"restored_epoch"`
			}
		}
		f.requireNoError(f.callEndpoint(aggregator.Node, f.AnalystToken, http.MethodGet, "/v1/stores", nil, &list))
		for _, health := range list.Stores {
			if health.Store == s.ID && health.RestoredEpoch > 0 {
				t.Fatalf("retired store %s is unavailable after the restore", s.ID)
			}
		}
	}
	s.requireDay(0, "exact")
}

func TestRunningGatewayOnAnOldDiskAdoptsTheRestoredHistory(t *testing.T) {
	f, s := startTradingStore(t, getTime(1, 7))
	backups, oldDisk := newBackupDirectory(f), f.backUpDisk(s.Node)
	for _, hour := range []int{7, 9, 11} { // The backup's epoch is then above the one that oldDisk will claim.
		s.restartAtTillTime()
		s.tradeUntil(getTime(2, hour))
		s.waitUntilAcked()
		s.Kill()
	}
	backups.createBackup()
	f.replaceDisk(s.Node, oldDisk)
	f.startOnEmptyDisks()
	s.returnable = nil
	s.restartAtTillTime()
	s.tradeUntil(getTime(2, 13))
	s.waitUntilAcked()
	backups.restoreAggregators(f.Aggregators...)
	if s.waitForRestoreOutcome() {
		t.Fatal("the only gateway is fenced")
	}
	s.requireDaySales(1)
}

func TestSupersededGatewayIsFencedAfterARestoreOfImportedHistory(t *testing.T) {
	f := newFixture(t, fixtureOptions{storeCount: 1})
	backups, s := newBackupDirectory(f), f.stores[0]
	f.requireNoError(f.StartAggregators(f.ctx))
	history := s.sellUntil(getTime(1, 7))
	s.returnable = nil
	s.restartAtTillTime()
	s.tradeUntil(getTime(1, 12))
	s.waitUntilAcked()
	superseded := s.Gateway
	superseded.Link.Cut()
	s.Gateway = s.startSecondGateway()
	s.waitUntilAcked()
	for _, entry := range history[:salesPerHour] {
		f.requireNoError(s.Client.Call(f.ctx, http.MethodPost, "/v1/transactions?history=true", entry.Transaction, nil))
	}
	s.tradeUntil(getTime(1, 14))
	s.waitUntilAcked()
	backups.createBackup()
	s.Link.Cut()
	backups.restoreAggregators(f.Aggregators...)
	s.Gateway = superseded
	s.Link.Restore()
	if !s.waitForRestoreOutcome() {
		t.Fatal("the superseded gateway has taken over the store")
	}
}
