package cases

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"testing"

	"github.com/storesum/storesum/client"
)

// requireUnavailable requires that each aggregator lists the store as unavailable, and reports no version of it.
func (s *store) requireUnavailable() {
	f := s.fixture
	f.t.Helper()
	for _, aggregator := range f.Aggregators {
		f.waitUntil(func() error { // Until then a missing quorum may be the reason.
			var status struct{ Shards []struct{ Quorum bool } }
			err := f.callEndpoint(aggregator.Node, f.OperatorToken, http.MethodGet, "/v1/status", nil, &status)
			if slices.ContainsFunc(status.Shards, func(shard struct{ Quorum bool }) bool { return !shard.Quorum }) {
				return fmt.Errorf("%s lacks a quorum", aggregator.ID)
			}
			return err
		})
		result := f.waitForAnswer(aggregator, buildPartialQuery())
		if _, hasVersion := result.Versions[s.ID]; hasVersion || !slices.Contains(result.Coverage.Unavailable, s.ID) {
			f.t.Fatalf("%s answers for the restored store: %+v", aggregator.ID, result)
		}
	}
}

// startWithLostVersion returns a store that has acked a version after the last backup, and whose gateway is stopped.
// prepare runs before that backup.
func startWithLostVersion(t *testing.T, prepare func(*store)) (backupDirectory, *store) {
	f, s := startTradingStore(t, getTime(1, 0))
	backups := newBackupDirectory(f)
	s.now = getTime(1, 7)
	s.advanceClock(0)
	prepare(s)
	s.waitUntilAcked()
	backups.createBackup()
	s.now = getTime(0, 12)
	s.sendTransactions(s.generateHour())
	s.now = getTime(1, 8)
	s.advanceClock(0)
	s.closeDay(0)
	s.settle()
	s.Kill()
	return backups, s
}

func TestRestoredStoreIsUnavailableUntilItsGatewayReconnects(t *testing.T) {
	backups, s := startWithLostVersion(t, func(*store) {})
	backups.restoreAggregators(backups.Aggregators...)
	s.requireUnavailable()
	_, err := backups.runQuery(backups.Aggregators[0], buildQuery())
	backups.requireRefusal(err, http.StatusServiceUnavailable, client.CodeUnavailable)
	backups.waitForStatusOutput("restored (1)")
	s.restartAtTillTime()
	s.requireAckedDay(0, "exact")
}

func TestRestoredStoreWithPastClosedDateIsUnavailable(t *testing.T) {
	backups, s := startWithLostVersion(t, func(s *store) {
		s.fixture.Chain.Stores[0].Closed = formatDate(0)
		s.fixture.applyChain()
	})
	backups.restoreAggregators(backups.Aggregators...)
	s.requireUnavailable()

	// The next backup has the same doubt, although the gateway is revoked by then.
	backups.runClusterCommand("revoke", "--store", s.ID)
	backups.createBackup()
	backups.restoreAggregators(backups.Aggregators...)
	s.requireUnavailable()
}

func TestReplicaOnDiskFromBeforeARestoreAnswersNoOlderVersion(t *testing.T) {
	var oldDisk string
	backups, s := startWithLostVersion(t, func(s *store) {
		s.waitUntilAcked()
		oldDisk = s.fixture.backUpDisk(s.fixture.Aggregators[1].Node)
	})
	backups.restoreAggregators(backups.Aggregators...)
	backups.replaceDisk(backups.Aggregators[1].Node, oldDisk)
	backups.requireNoError(backups.Aggregators[1].Restart(backups.ctx))
	s.requireUnavailable()
}

func TestAcceptedLossIsAGapOverTheWholeHistory(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1, correctionWindowDays: 1})
	backups, s := newBackupDirectory(f), f.stores[0]
	s.tradeUntil(getTime(2, 21))
	s.waitUntilAcked()
	backups.createBackup()
	s.Kill()
	backups.restoreAggregators(f.Aggregators...)
	s.requireUnavailable()
	backups.acceptLoss(1, s)
	s.requireDay(0, "partial restored_backup")
	s.requireDay(1, "complete cleared")

	// A second restore has lost other versions, so neither the acceptance nor the clearing applies to it.
	backups.restoreAggregators(f.Aggregators...)
	s.requireUnavailable()
	backups.acceptLoss(0, s)
	s.requireDay(0, "complete cleared")
	s.requireDay(1, "partial restored_backup")
}

func TestNewGatewayAfterARestoreListsTheWholeHistory(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1, correctionWindowDays: 1})
	backups, s := newBackupDirectory(f), f.stores[0]
	s.tradeUntil(getTime(2, 21))
	s.waitUntilAcked()
	backups.createBackup()
	f.requireNoError(s.Wipe())
	backups.restoreAggregators(f.Aggregators...)
	s.restartAtTillTime()
	s.requireAckedDay(0, "partial gateway_replaced")
}

// acceptLoss clears one day of each of stores, which are all that a restore has left unavailable. Their versions may
// then fall.
func (d backupDirectory) acceptLoss(dayOffset int, stores ...*store) {
	d.t.Helper()
	for _, aggregator := range d.Aggregators {
		aggregator.Kill()
	}
	d.resetMinVersions()
	d.requireNoError(d.StartAggregators(d.ctx))
	for _, s := range stores {
		s.requireUnavailable()
		d.runClusterCommand("clear-gaps", s.ID, "--from", formatDate(dayOffset))
	}
}

// supersedeHistory returns a backup of day 0, and a stopped gateway that has begun a new history against
// empty aggregators.
func supersedeHistory(f *fixture, s *store) (backupDirectory, *store) {
	backups := newBackupDirectory(f)
	backups.createBackup()
	f.requireNoError(s.Wipe())
	f.startOnEmptyDisks()
	s.returnable = nil
	for range 2 {
		s.restartAtTillTime()
		s.tradeUntil(s.now.Add(oneDay))
		s.waitUntilAcked()
		s.Kill()
	}
	return backups, s
}

func TestBackupKeepsHistoryThatAnEmptyGatewaySuperseded(t *testing.T) {
	backups, _ := supersedeHistory(startTradingStore(t, getTime(1, 7)))
	f := backups.fixture
	f.requireCommandFailure("S0: lost",
		"verify", "--chain-dir", f.BundleDirectory, "--backup", backups.path, "--wait", "1s")
	for range 2 {
		f.requireCommandFailure("store S0", backups.buildBackupArguments("--keep", "1")...)
	}
	if paths := backups.listFiles("*"); len(paths) != 3 {
		t.Fatalf("the directory holds %v, expected all backups", paths)
	}
}

func TestGatewayWithANewHistoryAdoptsTheRestoredOne(t *testing.T) {
	backups, s := supersedeHistory(startTradingStore(t, getTime(1, 7)))
	backups.restoreAggregators(backups.Aggregators...)
	s.restartAtTillTime()
	s.waitUntilAcked()
	s.requireDaySales(0)
}

func TestBackupFetchesAMissingSegmentAgain(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1})
	backups := newBackupDirectory(f)
	f.sellAndSync(30)
	backups.createBackup()
	f.requireNoError(os.Remove(backups.listFiles("*/storage/segments/*")[0]))
	backups.createBackup()
	f.runCommand(backups.buildRestoreArguments(f.Aggregators[0], t.TempDir())...)
}
