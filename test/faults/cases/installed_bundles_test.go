package cases

import (
	"testing"
)

// installAggregatorBundles restarts each aggregator on a copy of its bundle, as on a machine of its own.
func (f *fixture) installAggregatorBundles() {
	for _, aggregator := range f.Aggregators {
		aggregator.Kill()
		aggregator.BundleDirectory = f.copyDirectory(aggregator.BundleDirectory)
	}
	f.requireNoError(f.StartAggregators(f.ctx))
}

func TestInstalledBundlesShowThatARemovedStoreHadSynced(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	f.installAggregatorBundles()
	runRemovalAroundALoss(f, false, "apply")
}

func TestInstalledBundlesRaiseTheVersionAtAnImmediateSecondRestore(t *testing.T) {
	f, s := startTradingStore(t, getTime(0, 10))
	f.installAggregatorBundles()
	runTwoRestores(s)
}

func TestInstalledBundlesKeepARevisionFromBeingReused(t *testing.T) {
	f, s := startTradingStore(t, getTime(0, 12))
	f.installAggregatorBundles()
	oldOutput := f.copyDirectory(f.BundleDirectory)
	s.applyEdits(renameRegion)
	s.Kill()
	f.replaceOutputDirectory(oldOutput)
	f.startOnEmptyDisks()
	f.Chain.Privacy.MinShoppers = 11
	f.applyChain()
	s.restartAtTillTime()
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
