package upgrade

import (
	"path/filepath"
	"testing"

	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

// The tills trade and the analysts query throughout. The gateways have acked versions that the backup lacks.
func TestBackupOfThePreviousReleaseRestoresUnderLoad(t *testing.T) {
	t.Parallel()
	f := startFixture(t, buildRelease(t, clustertest.PreviousCommit), 3)
	runUnderLoad := func(procedure func()) {
		f.runUnderLoad(stepsPerDay, procedure)
		f.requireAgreement()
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
