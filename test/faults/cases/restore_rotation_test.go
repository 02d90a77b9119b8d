package cases

import (
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/tools/localcluster"
)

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
