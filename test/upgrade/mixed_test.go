package upgrade

import (
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

func TestPreviousReleaseRunsWithCurrentNodes(t *testing.T) {
	testRollingUpgrades(t, clustertest.PreviousCommit)
}

// Its aggregators are upgraded through the previous release, under an unsigned catalog. Its gateways are not.
func TestFourthReleaseIsUpgradedThroughThePreviousOne(t *testing.T) {
	testRollingUpgrades(t, clustertest.FourthCommit)
}

func testRollingUpgrades(t *testing.T, commit string) {
	t.Parallel()
	previous := buildRelease(t, commit)
	// 4 aggregators have overlapping replica sets, and 6 have two disjoint ones.
	for _, aggregatorCount := range []int{3, 4, 6} {
		t.Run(fmt.Sprint(aggregatorCount, " aggregators"), func(t *testing.T) {
			t.Parallel()
			runRollingUpgrade(startFixture(t, previous, aggregatorCount), buildRelease(t, clustertest.PreviousCommit).binary)
		})
	}
}

func runRollingUpgrade(f *fixture, previousBinary string) {
	reconnectsOld, upgradedOffline, upgradedLast := f.stores[1], f.stores[2], f.stores[3]
	f.tradeAndCompare(4 * stepsPerDay)
	reconnectsOld.setOffline(true)
	upgradedOffline.setOffline(true)
	f.tradeAndCompare(stepsPerDay)

	for _, aggregator := range f.Aggregators {
		if aggregator.Binary != previousBinary {
			requireNoError(f.t, aggregator.Stop())
			aggregator.Binary = previousBinary
			requireNoError(f.t, aggregator.Restart(f.ctx))
			requireNoError(f.t, aggregator.WaitUntilReady(f.ctx))
		}
	}

	binary := clustertest.GetBinary(f.t)
	callsOtherRelease := map[string]bool{} // By the coordinator's binary.
	for _, aggregator := range f.Aggregators {
		runUnderLoad := func(procedure func() error) {
			var traffic errgroup.Group
			traffic.Go(func() error { return f.runSteps(1) })
			requireNoError(f.t, errors.Join(procedure(), traffic.Wait()))
		}
		runUnderLoad(aggregator.Stop)
		f.requireProgressWithout(aggregator.ID)
		aggregator.Binary = binary
		runUnderLoad(func() error { return aggregator.Restart(f.ctx) })
		f.requireAgreement()
		f.requireEqualReportsOnAllAggregators()
		f.recordForcedSubqueries(callsOtherRelease)
		f.requireSharedCursor()
	}
	if len(f.Aggregators) == 6 && (!callsOtherRelease[binary] || !callsOtherRelease[previousBinary]) {
		f.t.Errorf("expected forced sub-queries in both directions, got them from %v", callsOtherRelease)
	}
	reconnectsOld.setOffline(false)
	f.tradeAndCompare(1)

	f.tradeUntilReleasesArePending()
	for _, s := range f.stores {
		if s != upgradedLast {
			f.upgradeGateway(s)
			f.tradeAndCompare(1)
		}
	}

	f.copyReleasedDirectory()
	// A gateway of the previous release must keep syncing under a catalog that the current binary wrote.
	f.Chain.Stores[1].Region = f.Chain.Stores[0].Region
	f.Chain.Stores[1].Name += " East"
	f.applyChainFile(binary)
	upgradedOffline.setOffline(false)
	f.tradeAndCompare(stepsPerDay)
	f.upgradeGateway(upgradedLast)
	f.tradeAndCompare(2 * stepsPerDay)

	f.requireClosedDays(f.stores[1:])
	f.requireTrueBounds(f.stores[1:2])
	f.requireOldCommands()
	backupDirectory := filepath.Join(f.t.TempDir(), "backups")
	f.runCommand(binary, "backup", "--chain-dir", f.BundleDirectory, "--to", backupDirectory)
	f.restoreAggregators(backupDirectory)
	f.acceptRestore()
	f.requireAgreement()
	f.requireCheckedClaims()
}

// requireProgressWithout requires that sales are acked, and that every other reader answers with them, while the
// aggregator stoppedID is down. The remaining replicas of a shard may then be of different releases.
func (f *fixture) requireProgressWithout(stoppedID string) {
	f.t.Helper()
	requireNoError(f.t, f.runSteps(1))
	for _, r := range f.readers {
		if r.name == stoppedID {
			continue
		}
		result := f.waitForAnswer(r, buildAllTimeQuery(client.DimensionStore))
		for _, s := range f.stores {
			if version := result.Versions[s.ID]; !s.isOffline && version < s.totals.Version {
				f.t.Fatalf("%s answers version %d of store %s, expected %d", r.name, version, s.ID, s.totals.Version)
			}
		}
	}
}

// requireSharedCursor requires that each aggregator continues the change feed from the cursor of the one before it.
func (f *fixture) requireSharedCursor() {
	var page client.Changes
	for _, aggregator := range slices.Concat(f.Aggregators, f.Aggregators) {
		endpoint := client.NewEndpoint(aggregator.HTTPAddress, f.AnalystToken)
		err := localcluster.WaitUntil(f.ctx, func() error {
			return endpoint.Call(f.ctx, http.MethodGet, "/v1/changes?cursor="+page.Cursor, nil, &page)
		})
		endpoint.Close()
		requireNoError(f.t, err)
	}
}

// recordForcedSubqueries marks the binary of each aggregator that needs a shard which only the other release holds.
func (f *fixture) recordForcedSubqueries(callsOtherRelease map[string]bool) {
	catalog, err := catalogfile.Read(filepath.Join(f.BundleDirectory, catalogfile.FileName))
	requireNoError(f.t, err)
	for _, coordinator := range f.Aggregators {
		hasSameRelease := func(id string) bool { return f.findAggregator(id).Binary == coordinator.Binary }
		for _, store := range catalog.Stores {
			if !slices.ContainsFunc(catalog.Placement.Shards[store.Shard].Replicas, hasSameRelease) {
				callsOtherRelease[coordinator.Binary] = true
			}
		}
	}
}
