package cases

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/knownbug"
	"github.com/storesum/storesum/internal/operator/backup"
	"github.com/storesum/storesum/internal/pki"
)

// runTwoRestores restores one backup twice, interval apart, and loses the gateway with the second loss.
func runTwoRestores(s *store, interval time.Duration) {
	f, t := s.fixture, s.fixture.t
	backups := newBackupDirectory(f)
	backups.createBackup()
	selected, err := backup.Open(backups.path)
	f.requireNoError(err)
	catalog, err := catalogfile.Read(filepath.Join(f.BundleDirectory, catalogfile.FileName))
	f.requireNoError(err)
	restoreAt := func(now time.Time) {
		for _, aggregator := range f.Aggregators {
			f.requireNoError(aggregator.Wipe())
			bundle, err := pki.Load(aggregator.BundleDirectory)
			f.requireNoError(err)
			_, err = selected.Restore(bundle, backup.RestoreOptions{Catalog: catalog, Time: now}, aggregator.DataDirectory)
			f.requireNoError(err)
		}
		f.requireNoError(f.StartAggregators(f.ctx))
	}
	restoreAt(selected.StartTime)
	s.tradeUntil(getTime(0, 16))
	s.waitUntilAcked()
	s.tradeUntil(getTime(0, 20))
	s.waitUntilAcked()
	lostVersion := s.acked.Version
	f.requireNoError(s.Wipe())
	for _, aggregator := range f.Aggregators {
		aggregator.Kill()
	}
	f.resetMinVersions()
	restoreAt(selected.StartTime.Add(interval))
	s.restartAtTillTime()
	status := s.waitForStatus("acked", func(status gatewayStatus) bool { return status.Connected })
	if status.AckedVersion <= lostVersion {
		t.Fatalf("version %d follows version %d", status.AckedVersion, lostVersion)
	}
}

func TestVersionRisesAtASecondRestoreOfOneBackup(t *testing.T) {
	_, s := startTradingStore(t, getTime(0, 10))
	runTwoRestores(s, time.Hour)
}

// No bundle keeps the first restore. See journal/bug-second-restore-lowers-version.md.
func TestVersionRisesAtAnImmediateSecondRestore(t *testing.T) {
	if knownbug.ExpectFailure(t, `version \d+ follows version \d+`) {
		return
	}
	_, s := startTradingStore(t, getTime(0, 10))
	runTwoRestores(s, 0)
}
