package cases

import (
	"os/exec"
	"testing"

	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

func TestCatalogIsSignedOnlyOnceEveryAggregatorIsUpgraded(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1, binary: buildPreviousBinary(t)})
	for _, aggregator := range f.Aggregators {
		f.requireCommandFailure(aggregator.ID+": it runs an earlier release",
			"cluster", "apply", "--chain", f.ChainPath, "--chain-dir", f.BundleDirectory)
		f.upgradeNode(aggregator.Node)
	}
	f.runCommand("init", "--chain", f.ChainPath, "--output-dir", f.BundleDirectory)
	f.applyChain()
	if f.loadBundle(f.stores[0].BundleDirectory).Snapshot == nil {
		t.Error("the store's bundle has no signed catalog")
	}
}

func TestBackupOfThePreviousReleaseRestoresWhole(t *testing.T) {
	binary := buildPreviousBinary(t)
	f := startFixture(t, fixtureOptions{binary: binary})
	backups := newBackupDirectory(f)
	f.sellAndSync(30)
	f.requireNoError(exec.CommandContext(f.ctx, binary, backups.buildBackupArguments()...).Run())
	for _, aggregator := range f.Aggregators {
		aggregator.Kill()
		aggregator.Binary = clustertest.GetBinary(t)
	}
	backups.restoreAggregators(f.Aggregators...)
	f.upgradeNode(f.stores[0].Node)
	f.sellAndSync(1)
	f.requireAckedState()
	f.runCommand("verify", "--chain-dir", f.BundleDirectory, "--backup", backups.path)
	backups.createBackup()
}
