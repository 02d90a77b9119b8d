package cases

import (
	"path/filepath"
	"testing"

	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

func TestEarlierAggregatorListsARestoredStoreAsAGap(t *testing.T) {
	backups, _ := startWithLostVersion(t, func(*store) {})
	for _, aggregator := range backups.Aggregators {
		backups.requireNoError(aggregator.Wipe())
		aggregator.Binary = filepath.Join(clustertest.BuildRelease(t, clustertest.ThirdCommit), "storesum")
	}
	backups.resetMinVersions() // That release lets them fall.
	backups.restoreAggregators(backups.Aggregators...)
	backups.requireChainStatus(0, "partial")
}

func TestStateThatABackupKeptIsNotTakenForFinal(t *testing.T) {
	backups, s := startWithLostVersion(t, func(*store) {})
	backups.startOnEmptyDisksWithOldBundles(func() { backups.runClusterCommand("revoke", "--store", s.ID) })
	backups.applyChain()
	backups.requireCommandFailure("newer state of store S0", backups.buildBackupArguments()...)
	backups.restoreAggregators(backups.Aggregators...)
	s.requireUnavailable()
}
