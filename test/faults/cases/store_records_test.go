package cases

import (
	"fmt"
	"testing"

	"github.com/storesum/storesum/internal/pki"
)

// installAggregatorBundles restarts each aggregator on a copy of its bundle, as on a machine of its own.
func (f *fixture) installAggregatorBundles() {
	for _, aggregator := range f.Aggregators {
		aggregator.Kill()
		aggregator.BundleDirectory = f.copyDirectory(aggregator.BundleDirectory)
	}
	f.requireNoError(f.StartAggregators(f.ctx))
	for _, s := range f.stores {
		f.waitForStoreRecord(s.ID, true)
	}
}

func (f *fixture) waitForStoreRecord(id string, hasSynced bool) {
	for _, aggregator := range f.Aggregators {
		bundle := f.loadBundle(aggregator.BundleDirectory)
		f.waitUntil(func() error {
			records, err := bundle.ReadStoreRecords()
			if err == nil && records[id].HasSynced != hasSynced {
				return fmt.Errorf("%s of %s has %+v", pki.StoreRecordsFile, aggregator.ID, records)
			}
			return err
		})
	}
}

func TestInstalledBundlesShowThatARemovedStoreHadSynced(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	f.installAggregatorBundles()
	runRemovalAroundALoss(f, false, "apply")
}

func TestStoreRemovedWithoutSalesLeavesNoTraceAfterALoss(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	f.installAggregatorBundles()
	trading, removed := f.stores[0], f.stores[1]
	trading.tradeUntil(getTime(1, 7))
	trading.closeDay(0)
	trading.waitUntilAcked()
	removed.Kill()
	f.Chain.Stores = f.Chain.Stores[:1]
	f.waitForAnswer(f.Aggregators[0], buildQuery())
	f.runOnEditedChain("apply", "--confirm-removal")
	f.waitForStoreRecord(removed.ID, false)
	f.startOnEmptyDisksWithOldBundles(func() {})
	f.waitForAnswer(f.Aggregators[0], buildQuery())
	f.applyChain()
	trading.recordHours(1)
	trading.waitUntilAcked()
	f.requireChainStatus(0, "exact")
}

func TestInstalledBundlesRaiseTheVersionAtAnImmediateSecondRestore(t *testing.T) {
	f, s := startTradingStore(t, getTime(0, 10))
	f.installAggregatorBundles()
	runTwoRestores(s, 0)
}

func TestInstalledBundlesKeepARevisionFromBeingReused(t *testing.T) {
	f, s := startTradingStore(t, getTime(0, 12))
	f.installAggregatorBundles()
	editOnEmptyAggregators(s, 2)
	s.waitForStatus("on a new revision", func(status gatewayStatus) bool {
		return status.Connected && status.ChainRevision > 2
	})
}

func TestClearGapsNamesALossAsACauseOfAMissingState(t *testing.T) {
	f, s := startTradingStore(t, getTime(1, 7))
	f.startOnEmptyDisksWithOldBundles(s.Kill)
	f.waitForAnswer(f.Aggregators[0], buildQuery())
	f.requireCommandFailure("restore a backup", "cluster", "--output-dir", f.BundleDirectory,
		"clear-gaps", s.ID, "--from", formatDate(0), "--to", formatDate(0))
}
