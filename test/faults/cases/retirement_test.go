package cases

import (
	"errors"
	"testing"

	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain/signed"
)

func TestRestoreTakesNoReadmittedStoreForRetired(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	trading, readmitted := f.stores[0], f.stores[1]
	backups, oldOutput := newBackupDirectory(f), f.copyDirectory(f.BundleDirectory)
	f.sellAndSync(1)
	readmitted.Kill()
	f.runClusterCommand("revoke", "--store", readmitted.ID)
	backups.createBackup()
	f.runClusterCommand("renew", "--store", readmitted.ID)
	trading.waitForStatus("on the last revision", func(s gatewayStatus) bool { return s.ChainRevision == 3 })
	backups.restoreWithOutputDirectory(oldOutput)
	trading.recoverFork()
	f.applyChain()
	trading.recordHours(1)
	trading.waitUntilAcked()
	readmitted.requireUnavailable()
}

func TestPurgedStoreStaysUnexpectedThroughARestore(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	backups, trading, mistyped := newBackupDirectory(f), f.stores[0], f.stores[1]
	mistyped.waitUntilAcked()
	mistyped.Kill()
	trading.tradeUntil(getTime(1, 7))
	trading.closeDay(0)
	trading.waitUntilAcked()
	f.Chain.Stores = f.Chain.Stores[:1]
	f.runOnEditedChain("apply", "--confirm-removal")
	f.runClusterCommand("purge-store", mistyped.ID, "--confirm-no-sales")
	f.requireChainStatus(0, "exact")
	backups.createBackup()
	backups.restoreAggregators(f.Aggregators...)
	trading.recordHours(1)
	trading.waitUntilAcked()
	f.requireChainStatus(0, "exact")
}

// An earlier release has removed the store before its sales arrived, and so without has_history.
func TestApplyMarksARemovedStoreThatHasSales(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	f.sellAndSync(2)
	f.Chain.Stores = f.Chain.Stores[:1]
	f.runOnEditedChain("apply", "--confirm-removal")
	directory, err := bundle.OpenDirectory(f.BundleDirectory)
	f.requireNoError(err)
	unmarked := directory.Catalog.Clone()
	unmarked.Stores[1].HasHistory = false
	snapshot, err := signed.Sign(directory.Snapshot, unmarked, directory.GetSigner())
	f.requireNoError(errors.Join(err, directory.Close()))
	f.offerUpdate(snapshot.BuildUpdate(nil))
	f.applyChain()
	if !f.loadBundle(f.Aggregators[0].BundleDirectory).Catalog.Stores[1].HasHistory {
		t.Error("the removed store has sales, and no has_history")
	}
}

func TestRevocationOfAnotherNodeLeavesALostRetiredStoreAvailable(t *testing.T) {
	f, retired := startTradingStore(t, getTime(1, 7))
	backups := newBackupDirectory(f)
	retired.Kill()
	f.runClusterCommand("revoke", "--store", retired.ID)
	backups.createBackup()
	f.applyStoreAddition(formatDate(60))
	f.runClusterCommand("revoke", "--store", "S9")
	f.startOnEmptyDisks()
	backups.requireCommandFailure("newer state of store S0", backups.buildBackupArguments()...)
	backups.restoreAggregators(f.Aggregators...)
	retired.requireDaySales(0)
}
