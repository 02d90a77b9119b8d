package cases

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/storesum/storesum/internal/chain/catalogfile"
)

// The other replica group keeps the cluster's generation and origin.
func TestFullBackupKeepsTheLastOneBeforeTheLossOfAReplicaGroup(t *testing.T) {
	f := startFixture(t, fixtureOptions{aggregatorCount: 6})
	f.sellAndSync(2)
	backups := newBackupDirectory(f)
	for range 2 {
		backups.createBackup("--full", "--keep", "1")
	}
	f.stores[0].Kill()
	catalog, err := catalogfile.Read(filepath.Join(f.BundleDirectory, catalogfile.FileName))
	f.requireNoError(err)
	f.stopAggregators()
	for _, aggregator := range f.Aggregators {
		if slices.Contains(catalog.Placement.Shards[catalog.Stores[0].Shard].Replicas, aggregator.ID) {
			f.requireNoError(aggregator.Wipe())
		}
	}
	f.resetMinVersions()
	f.requireNoError(f.StartAggregators(f.ctx))
	for _, isFull := range []string{"true", "false", "false", "true", "false"} {
		backups.createBackup("--full="+isFull, "--keep", "1")
	}
	if paths := backups.listFiles("*"); len(paths) != 2 || !strings.Contains(paths[0], "000002-") {
		t.Errorf("the directory holds %v, expected the last backup before the loss and the newest", paths)
	}
}
