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

// No edit ends the first retirement, since the command that readmits the store reaches no aggregator.
func TestSecondRevocationCoversAnUnpublishedReadmission(t *testing.T) {
	for name, usesOtherCopy := range map[string]bool{"same output directory": false, "another copy": true} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, fixtureOptions{storeCount: 1})
			s, backups := f.stores[0], newBackupDirectory(f)
			f.sellAndSync(1)
			s.Kill()
			f.runClusterCommand("revoke", "--store", s.ID)
			backups.createBackup()
			otherCopy := f.copyDirectory(f.BundleDirectory)
			f.stopAggregators()
			f.runClusterCommand("renew", "--store", s.ID)
			f.requireNoError(f.StartAggregators(f.ctx))
			f.requireNoError(s.Restart(f.ctx))
			f.sellAndSync(1)
			if usesOtherCopy {
				f.BundleDirectory = otherCopy
			}
			f.runClusterCommand("revoke", "--store", s.ID)
			s.Kill()
			backups.restoreAggregators(f.Aggregators...)
			s.requireUnavailable()
		})
	}
}

// No edit ends the retirement, and the copy that signs the restore does not know the new certificate.
func TestVersionsAfterARetirementShowAnUnpublishedReadmission(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1})
	s, backups, otherCopy := f.stores[0], newBackupDirectory(f), f.copyDirectory(f.BundleDirectory)
	f.sellAndSync(1)
	s.Kill()
	f.runClusterCommand("revoke", "--store", s.ID)
	f.stopAggregators()
	f.runClusterCommand("renew", "--store", s.ID)
	f.requireNoError(f.StartAggregators(f.ctx))
	f.requireNoError(s.Restart(f.ctx))
	f.sellAndSync(1)
	backups.createBackup()
	f.sellAndSync(1)
	s.Kill()
	backups.restoreWithOutputDirectory(otherCopy)
	s.requireUnavailable()
}
