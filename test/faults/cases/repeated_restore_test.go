package cases

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/internal/aggregator"
	"github.com/storesum/storesum/internal/operator/backup"
	"github.com/storesum/storesum/internal/tools/localcluster"
)

// runTwoRestores restores one backup twice, and loses the gateway with the second loss.
func runTwoRestores(s *store) {
	f := s.fixture
	backups := newBackupDirectory(f)
	backups.createBackup()
	backups.restoreAggregators(f.Aggregators...)
	s.tradeUntil(getTime(0, 16))
	s.waitUntilAcked()
	s.tradeUntil(getTime(0, 20))
	s.waitUntilAcked()
	s.requireVersionRiseAfterRestore(backups)
}

// requireVersionRiseAfterRestore loses the gateway of s and every aggregator.
func (s *store) requireVersionRiseAfterRestore(backups backupDirectory) {
	f, t, lostVersion := s.fixture, s.fixture.t, s.acked.Version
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

func TestRotationAfterARestoreKeepsAnUnavailableStore(t *testing.T) {
	backups, s := startWithLostVersion(t, func(*store) {})
	backups.restoreAggregators(backups.Aggregators...)
	backups.createBackup("--keep", "1")
	if paths := backups.listFiles("*"); len(paths) != 2 {
		t.Fatalf("the directory holds %v, expected one backup of each generation", paths)
	}
	backups.restoreAggregators(backups.Aggregators...)
	s.requireUnavailable()
	s.restartAtTillTime()
	s.requireAckedDay(0, "exact")
}

func TestRotationKeepsTheSalesThatARestoreOfAnEarlierBackupLacks(t *testing.T) {
	f, s := startTradingStore(t, getTime(0, 12))
	backups := newBackupDirectory(f)
	backups.createBackup()
	earlier := backupDirectory{fixture: f, path: backups.listFiles("*")[0]}
	s.tradeUntil(getTime(0, 16))
	s.waitUntilAcked()
	backups.createBackup()
	f.requireNoError(s.Wipe())
	earlier.restoreAggregators(f.Aggregators...)
	f.requireCommandFailure("have lost data", backups.buildBackupArguments("--keep", "1")...)
	s.restartAtTillTime()
	s.waitUntilAcked()
	f.requireCommandFailure("have lost data", backups.buildBackupArguments("--keep", "1")...)
	if paths := backups.listFiles("*"); len(paths) != 4 {
		t.Fatalf("the directory holds %v, expected all backups", paths)
	}
}

func TestRestoreOfOneReplicaGroupLeavesTheOtherAvailable(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 4, aggregatorCount: 6})
	backups, catalog := newBackupDirectory(f), f.loadBundle(f.Aggregators[0].BundleDirectory).Catalog
	f.sellAndSync(2)
	backups.createBackup()
	f.sellAndSync(2)
	for _, s := range f.stores {
		s.Link.Cut()
	}
	listReplicas := func(code int) []string { return catalog.Placement.Shards[catalog.Stores[code].Shard].Replicas }
	isIntact := func(id string) bool { return !slices.Contains(listReplicas(0), id) }
	backups.restoreAggregators(slices.DeleteFunc(slices.Clone(f.Aggregators), func(a *localcluster.Aggregator) bool {
		return isIntact(a.ID)
	})...)
	intactQuery := buildQuery()
	for code, s := range f.stores {
		if slices.ContainsFunc(listReplicas(code), isIntact) {
			intactQuery.Filter.Store = append(intactQuery.Filter.Store, s.ID)
		} else {
			s.requireUnavailable()
		}
	}
	for _, aggregator := range f.Aggregators {
		f.waitForAnswer(aggregator, intactQuery)
	}
	for _, s := range f.stores {
		s.Link.Restore()
	}
	f.sellAndSync(1)
	f.requireAckedState()
	backups.createBackup()
}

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

// installAggregatorBundles restarts each aggregator on a copy of its bundle, as on a machine of its own.
func (f *fixture) installAggregatorBundles() {
	for _, aggregator := range f.Aggregators {
		aggregator.Kill()
		aggregator.BundleDirectory = f.copyDirectory(aggregator.BundleDirectory)
	}
	f.requireNoError(f.StartAggregators(f.ctx))
}

func TestInstalledBundlesShowThatARemovedStoreHadSynced(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	f.installAggregatorBundles()
	runRemovalAroundALoss(f, false, "apply")
}

func TestInstalledBundlesRaiseTheVersionAtAnImmediateSecondRestore(t *testing.T) {
	f, s := startTradingStore(t, getTime(0, 10))
	f.installAggregatorBundles()
	runTwoRestores(s)
}

func TestInstalledBundlesKeepARevisionFromBeingReused(t *testing.T) {
	f, s := startTradingStore(t, getTime(0, 12))
	f.installAggregatorBundles()
	oldOutput := f.copyDirectory(f.BundleDirectory)
	s.applyEdits(renameRegion)
	s.Kill()
	f.replaceOutputDirectory(oldOutput)
	f.startOnEmptyDisks()
	f.Chain.Privacy.MinShoppers = 11
	f.applyChain()
	s.restartAtTillTime()
	s.waitForStatus("on a new revision", func(status gatewayStatus) bool {
		return status.Connected && status.ChainRevision > 2
	})
}

func TestClearGapsNamesALossAsACauseOfAMissingState(t *testing.T) {
	f, s := startTradingStore(t, getTime(1, 7))
	f.startOnEmptyDisksWithOldBundles(s.Kill)
	f.waitForAnswer(f.Aggregators[0], buildQuery())
	f.requireCommandFailure("restore a backup", "cluster", "--output-dir", f.BundleDirectory,
		"clear-gaps", s.ID, "--from", formatDate(0), "--to", formatDate(0))
}

// checkNoLossUntilReady returns an error if a node reports a restored store up to its first ready status. It
// polls without an interval, because a false report can last only milliseconds.
func (f *fixture) checkNoLossUntilReady(nodes ...*localcluster.Aggregator) error {
	var group errgroup.Group
	for _, node := range nodes {
		group.Go(func() error {
			for {
				var status aggregator.Status
				err := f.callEndpoint(node.Node, f.OperatorToken, http.MethodGet, "/v1/status", nil, &status)
				switch {
				case f.ctx.Err() != nil:
					return errors.Join(f.ctx.Err(), err)
				case status.RestoredStoreCount > 0:
					return fmt.Errorf("%s has restored_store_count %d, expected 0", node.ID, status.RestoredStoreCount)
				case status.IsReady:
					return nil
				}
			}
		})
	}
	return group.Wait()
}

func TestRestartAfterAFinishedRestoreReportsNoRestoredStore(t *testing.T) {
	f, _ := startTradingStore(t, getTime(0, 12))
	backups := newBackupDirectory(f)
	backups.createBackup()
	backups.restoreAggregators(f.Aggregators...)
	f.sellAndSync(1)
	f.waitUntil(func() error { return f.checkNoLossUntilReady(f.Aggregators...) })
	for range 5 {
		for _, node := range f.Aggregators {
			node.Kill()
		}
		for _, node := range f.Aggregators {
			f.requireNoError(node.Start())
		}
		f.requireNoError(f.checkNoLossUntilReady(f.Aggregators...))
	}
}

func TestRecoveredEmptyDiskReportsNoRestoredStore(t *testing.T) {
	f, _ := startTradingStore(t, getTime(0, 12))
	f.installAggregatorBundles()
	node := f.Aggregators[0]
	f.requireNoError(node.Wipe())
	f.requireNoError(node.Start())
	f.requireNoError(f.checkNoLossUntilReady(node))
}
