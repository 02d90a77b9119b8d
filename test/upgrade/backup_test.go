package upgrade

import (
	"path/filepath"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

func TestBackupOfThePreviousReleaseRestoresUnderLoad(t *testing.T) {
	testRestoreUnderLoad(t, clustertest.PreviousCommit)
}

func TestBackupOfTheFourthReleaseRestoresUnderLoad(t *testing.T) {
	testRestoreUnderLoad(t, clustertest.FourthCommit)
}

// The tills trade and the analysts query throughout. The gateways have acked versions that the backup lacks.
func testRestoreUnderLoad(t *testing.T, commit string) {
	t.Parallel()
	f := startFixture(t, buildRelease(t, commit), 3)
	runUnderLoad := func(procedure func()) {
		var traffic errgroup.Group
		traffic.Go(func() error { return f.runSteps(stepsPerDay) })
		procedure()
		requireNoError(t, traffic.Wait())
		f.tradeAndCompare(1)
	}
	binary, backupDirectory := clustertest.GetBinary(t), filepath.Join(t.TempDir(), "backups")
	f.tradeAndCompare(4 * stepsPerDay)
	runUnderLoad(func() {
		f.runCommand(f.previous.binary, "backup", "--chain-dir", f.BundleDirectory, "--to", backupDirectory)
	})
	runUnderLoad(func() {
		for _, aggregator := range f.Aggregators {
			aggregator.Kill()
			aggregator.Binary = binary
		}
		f.restoreFromBackup(backupDirectory)
	})
	for _, s := range f.stores {
		f.upgradeGateway(s)
	}
	f.Chain.Stores[1].Name += " East"
	runUnderLoad(func() { f.applyChainFile(binary) })
	f.tradeAndCompare(2 * stepsPerDay)
	f.requireClosedDays(f.stores[1:])
	f.requireAgreement()
	f.requireCheckedClaims()
}
