package cases

import (
	"testing"

	"github.com/storesum/storesum/internal/knownbug"
)

// The gateway is the only holder of its readmission, and is stopped during and after the restore.
func TestRestoreAnswersNoOldVersionOfAReadmittedStore(t *testing.T) {
	if knownbug.ExpectFailure(t, "answers for the restored store") {
		return
	}
	f := startFixture(t, fixtureOptions{storeCount: 1})
	s, backups, oldOutput := f.stores[0], newBackupDirectory(f), f.copyDirectory(f.BundleDirectory)
	f.sellAndSync(1)
	s.Kill()
	f.runClusterCommand("revoke", "--store", s.ID)
	backups.createBackup()
	f.runClusterCommand("renew", "--store", s.ID)
	f.requireNoError(s.Restart(f.ctx))
	f.sellAndSync(1)
	s.Kill()
	backups.restoreWithOutputDirectory(oldOutput)
	s.requireUnavailable()
}
