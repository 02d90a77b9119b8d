package cases

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// startWithRetiredStore returns a chain with spares, whose first store's history only the aggregators have.
func startWithRetiredStore(t *testing.T, spareCount int) *fixture {
	skipIfShort(t)
	f := startFixture(t, fixtureOptions{aggregatorCount: 3, spareCount: spareCount})
	f.installAggregatorBundles()
	f.sellAndSync(2)
	f.requireOracleTotals()
	f.requireNoError(f.stores[0].Wipe())
	f.runClusterCommand("revoke", "--store", f.stores[0].ID)
	return f
}

func (f *fixture) requireRetiredAndTradingStores() {
	f.stores[1].recordHours(1)
	f.stores[1].settle()
	f.requireAckedState()
}

func (f *fixture) stopAggregators() {
	for _, node := range f.Aggregators {
		node.Kill()
	}
}

// copyAggregatorBundles gives each aggregator a new copy of its bundle in the output directory.
func (f *fixture) copyAggregatorBundles() {
	for _, node := range f.Aggregators {
		node.BundleDirectory = f.copyDirectory(filepath.Join(f.BundleDirectory, "aggregators", node.ID))
	}
}

// runRepairs kills the first repairCount aggregators, each after a spare has replaced the previous one.
func (f *fixture) runRepairs(repairCount int) {
	for index, node := range f.Aggregators[:repairCount] {
		node.Kill()
		f.waitForReplicas(f.Aggregators[index+3], index+1, index+2, index+3)
		f.waitForExclusion(f.Aggregators[index+1 : index+4])
	}
}

func TestRestoreOfBackupFromAfterARepair(t *testing.T) {
	f := startWithRetiredStore(t, 1)
	backups := newBackupDirectory(f)
	f.Aggregators[0].Kill()
	f.waitForReplicas(f.Aggregators[3], 1, 2, 3)
	backups.createBackup()
	f.stopAggregators()
	f.copyAggregatorBundles() // Only the backup has recorded the repair.
	backups.restoreAggregators(f.Aggregators[1:]...)
	f.requireRetiredAndTradingStores()
}

func TestRestoreOfBackupFromBeforeARepair(t *testing.T) {
	f := startWithRetiredStore(t, 1)
	backups := newBackupDirectory(f)
	backups.createBackup()
	f.Aggregators[0].Kill()
	f.waitForReplicas(f.Aggregators[3], 1, 2, 3)
	f.stopAggregators()
	backups.restoreAggregators(f.Aggregators[1:]...)
	f.requireRetiredAndTradingStores()
}

func TestRecoveryWithStoppedAggregatorsKeepsRepairs(t *testing.T) {
	f := startWithRetiredStore(t, 3)
	f.runRepairs(3)
	for _, node := range f.Aggregators[:3] {
		f.requireNoError(node.Wipe())
		f.requireNoError(node.Start())
	}
	f.requireRetiredAndTradingStores()
	f.stopAggregators()
	f.runOnEditedChain("recover")
	f.copyAggregatorBundles()
	f.requireNoError(f.StartAggregators(f.ctx))
	f.requireRetiredAndTradingStores()
}

func TestReplacedAggregatorsOnEmptyDisksFormNoQuorum(t *testing.T) {
	t.Parallel()
	t.Run("bundles with the repairs", func(t *testing.T) { runReplacedAggregators(t, func(*fixture) {}) })
	t.Run("new bundles", func(t *testing.T) { runReplacedAggregators(t, (*fixture).copyAggregatorBundles) })
}

func runReplacedAggregators(t *testing.T, prepareBundles func(*fixture)) {
	f := startWithRetiredStore(t, 2)
	f.runRepairs(2)
	f.requireRetiredAndTradingStores()
	f.Aggregators[3].Pause()
	f.Aggregators[4].Pause()
	for _, node := range f.Aggregators[:3] {
		f.requireNoError(node.Wipe())
	}
	prepareBundles(f)
	for _, node := range f.Aggregators[:3] {
		f.requireNoError(node.Start())
	}
	time.Sleep(2 * time.Second) // The monitor checks each answer meanwhile.
	f.requireUnready(f.Aggregators[2].Node)
	f.Aggregators[3].Resume()
	f.Aggregators[4].Resume()
	f.requireRetiredAndTradingStores()
}

func TestRemovalOfSilentSparesEndsTheWaitOfAStart(t *testing.T) {
	f := startWithRetiredStore(t, 2)
	f.stopAggregators()
	for _, node := range f.Aggregators[:3] {
		f.requireNoError(node.Start())
	}
	f.waitUntil(func() error {
		output, _ := f.tryCommand("status", "--chain-dir", f.BundleDirectory)
		if !strings.Contains(output, "agg-3 or agg-4") {
			return fmt.Errorf("status does not name the silent spares:\n%s", output)
		}
		return nil
	})
	f.Chain.Aggregators = f.Chain.Aggregators[:3]
	f.applyChain()
	f.requireRetiredAndTradingStores()
}
