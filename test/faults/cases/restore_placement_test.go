package cases

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/aggregator"
	"github.com/storesum/storesum/internal/tools/localcluster"
)

// The restore signs the backup's placement, and only the installed bundles have its successor.
func TestRestoreOfBackupFromBetweenTwoRepairs(t *testing.T) {
	f := startWithRetiredStore(t, 2)
	backups := newBackupDirectory(f)
	f.runRepairs(1)
	backups.createBackup()
	f.Aggregators[1].Kill()
	f.waitForReplicas(f.Aggregators[4], 2, 3, 4)
	f.stopAggregators()
	f.runClusterCommand("recover", "--backup", backups.path)
	f.requireNoError(f.Aggregators[0].Start())
	backups.restoreAggregators(f.Aggregators[2:]...)
	f.waitForReplicas(f.Aggregators[4], 2, 3, 4)
	f.requireRetiredAndTradingStores()
}

// The restored cluster has acked states on the backup's replicas. One is down and one is empty, so no move can end.
// The retired store's shard has no such state, and takes the late repair.
func TestLateBundleKeepsTheReplicasOfARestoredCluster(t *testing.T) {
	skipIfShort(t)
	f := startWithRetiredStore(t, 2)
	backups := newBackupDirectory(f)
	f.runRepairs(1)
	backups.createBackup()
	down, empty, observer, late := f.Aggregators[1], f.Aggregators[2], f.Aggregators[3], f.Aggregators[4]
	down.Kill()
	f.waitForReplicas(late, 2, 3, 4)
	f.stopAggregators()
	f.runClusterCommand("recover", "--backup", backups.path)
	lateBundle := late.BundleDirectory
	f.copyAggregatorBundles()
	late.BundleDirectory = lateBundle
	f.requireNoError(f.Aggregators[0].Start())
	backups.restoreAggregators(down, empty, observer)
	f.requireRetiredAndTradingStores()

	down.Kill()
	for _, node := range []*localcluster.Aggregator{empty, late} {
		f.requireNoError(node.Wipe())
		f.requireNoError(node.Start())
	}
	stores := f.readCommittedCatalog().Stores
	var status aggregator.Status
	for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		status = aggregator.Status{}
		f.requireNoError(f.callEndpoint(observer.Node, f.OperatorToken, http.MethodGet, "/v1/status", nil, &status))
		for _, shard := range status.Shards {
			if shard.Code == stores[1].Shard && !slices.Contains(shard.ListMembers(), down.ID) {
				t.Fatalf("%s has dropped the replica %s: %+v", observer.ID, down.ID, shard)
			}
		}
	}
	if shard := status.Shards[stores[0].Shard]; !slices.Contains(shard.Replicas, late.ID) {
		t.Fatalf("the retired store's shard lacks the late repair: %+v", shard)
	}
	f.requireNoError(down.Start())
	f.requireRetiredAndTradingStores()
}

// The restore signs the backup's placement, in which only one of the present replicas holds the shards.
func TestRestoreCopiesTheShardsOfTheBundlesPlacement(t *testing.T) {
	f := startWithRetiredStore(t, 2)
	backups := newBackupDirectory(f)
	backups.createBackup()
	f.runRepairs(2)
	f.stopAggregators()
	f.requireNoError(f.Aggregators[0].Wipe())
	f.runClusterCommand("recover", "--backup", backups.path)
	f.requireNoError(f.Aggregators[0].Start())
	backups.restoreAggregators(f.Aggregators[2:]...)
	f.waitForReplicas(f.Aggregators[4], 2, 3, 4)
	f.requireRetiredAndTradingStores()
}
