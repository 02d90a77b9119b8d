package cases

import "testing"

// The restore signs the backup's placement, and only the installed bundles have its successor.
func TestRestoreOfBackupFromBetweenTwoRepairs(t *testing.T) {
	f := startWithRetiredStore(t, 2)
	backups := newBackupDirectory(f)
	f.runRepairs(1)
	backups.createBackup()
	f.Aggregators[1].Kill()
	f.waitForReplicas(f.Aggregators[4], 2, 3, 4)
	f.stopAggregators()
	f.runClusterCommand("recover", "--backup", backups.path)
	f.requireNoError(f.Aggregators[0].Start())
	backups.restoreAggregators(f.Aggregators[2:]...)
	f.waitForReplicas(f.Aggregators[4], 2, 3, 4)
	f.requireRetiredAndTradingStores()
}
