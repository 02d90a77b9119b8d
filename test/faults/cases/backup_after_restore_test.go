package cases

import (
	"strings"
	"testing"
)

func TestBackupNamesTheStoresThatHaveNotReconnected(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	backups, online, offline := newBackupDirectory(f), f.stores[0], f.stores[1]
	f.sellAndSync(1)
	backups.createBackup()
	f.sellAndSync(1)
	offline.Kill()
	backups.restoreAggregators(f.Aggregators...)
	online.recordHours(1)
	online.waitUntilAcked()
	const warning = "may lack acked sales"
	output := f.runCommand(backups.buildBackupArguments()...)
	if !strings.Contains(output, warning) || !strings.Contains(output, "store "+offline.ID) {
		t.Errorf("the backup does not name only store %s:\n%s", offline.ID, output)
	}

	backups.restoreAggregators(f.Aggregators...)
	offline.requireUnavailable()
	f.requireNoError(offline.Restart(f.ctx))
	f.sellAndSync(1)
	if output := f.runCommand(backups.buildBackupArguments()...); strings.Contains(output, warning) {
		t.Errorf("the backup names a store after all have synced:\n%s", output)
	}
}
