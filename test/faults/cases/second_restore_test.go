package cases

import (
	"errors"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/operator/backup"
)

// runTwoRestores restores one backup twice, and loses the gateway with the second loss.
func runTwoRestores(s *store) {
	f, t := s.fixture, s.fixture.t
	backups := newBackupDirectory(f)
	backups.createBackup()
	backups.restoreAggregators(f.Aggregators...)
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
	backups.restoreAggregators(f.Aggregators...)
	s.restartAtTillTime()
	status := s.waitForStatus("acked", func(status gatewayStatus) bool { return status.Connected })
	if status.AckedVersion <= lostVersion {
		t.Fatalf("version %d follows version %d", status.AckedVersion, lostVersion)
	}
}

// The record of the first restore is lost with the output directory.
func TestMinEpochRisesWithTheAgeOfABackup(t *testing.T) {
	f, _ := startTradingStore(t, getTime(0, 10))
	backups := newBackupDirectory(f)
	backups.createBackup()
	selected, err := backup.Open(backups.path)
	f.requireNoError(err)
	first, firstErr := selected.ComputeMinEpoch(selected.Catalog, selected.StartTime)
	second, err := selected.ComputeMinEpoch(selected.Catalog, selected.StartTime.Add(time.Hour))
	f.requireNoError(errors.Join(firstErr, err))
	if second != first+60 {
		t.Errorf("min_epoch %d follows %d after an hour, expected 60 more", second, first)
	}
}

// No bundle keeps the first restore. See journal/bugs/central-restore.md#second-restore-lowers-version.
func TestVersionRisesAtAnImmediateSecondRestore(t *testing.T) {
	_, s := startTradingStore(t, getTime(0, 10))
	runTwoRestores(s)
}
