package cases

import (
	"testing"
	"time"
)

// restoreOneAtATime waits for /readyz after each aggregator.
func (d backupDirectory) restoreOneAtATime() {
	for _, aggregator := range d.Aggregators {
		d.restoreAggregators(aggregator)
	}
}

// requireRestoredDay lets s sync with the restored replicas, and requires the sales of the backup's day.
func (s *store) requireRestoredDay(dayOffset int) {
	s.fixture.t.Helper()
	s.tradeUntil(s.now.Add(time.Hour))
	s.waitUntilAcked()
	s.requireDaySales(dayOffset)
}

func TestRollingRestoreReturnsHistoryThatAnEmptyGatewayLacks(t *testing.T) {
	backups, s := supersedeHistory(startTradingStore(t, getTime(1, 7)))
	backups.restoreOneAtATime()
	s.restartAtTillTime()
	s.requireRestoredDay(0)
}

// The gateway gets an epoch above the restore's promise from the replicas that are not restored yet.
func TestRollingRestoreReturnsDaysThatARunningOldGatewayDiskLacks(t *testing.T) {
	backups, s := startWithForkedGateway(t)
	backups.restoreAggregators(backups.Aggregators[0])
	s.restartAtTillTime()
	s.tradeUntil(s.now.Add(time.Hour))
	s.waitUntilAcked()
	for _, aggregator := range backups.Aggregators[1:] {
		backups.restoreAggregators(aggregator)
	}
	s.requireRestoredDay(1)
}

func TestRestoreOfOneReplicaDeletesNeitherHistory(t *testing.T) {
	backups, s := supersedeHistory(startTradingStore(t, getTime(1, 7)))
	restored := backups.Aggregators[2]
	backups.requireNoError(restored.Wipe())
	backups.waitForExclusion(backups.Aggregators[:2], restored.ID)
	backups.restoreAggregators(restored)
	s.restartAtTillTime()
	s.requireRestoredDay(2)
	backups.waitForStatusOutput("its backup has days of S0")

	backups.requireNoError(restored.Wipe())
	backups.requireNoError(restored.Restart(backups.ctx))
	s.requireRestoredDay(2)
}
