package upgrade

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

// The tills trade and the analysts query throughout.
func TestUpgradeUnderLoadLosesNothing(t *testing.T) {
	t.Parallel()
	previous := buildRelease(t, clustertest.PreviousCommit)
	// 4 aggregators have overlapping replica sets, and 6 have two disjoint ones.
	for _, aggregatorCount := range []int{4, 6} {
		t.Run(fmt.Sprint(aggregatorCount, " aggregators"), func(t *testing.T) {
			t.Parallel()
			runUpgradeUnderLoad(startFixture(t, previous, aggregatorCount))
		})
	}
}

func runUpgradeUnderLoad(f *fixture) {
	reconnectsOld, upgradedOffline, upgradedLast := f.stores[1], f.stores[2], f.stores[3]
	binary, feedDirectory := clustertest.GetBinary(f.t), f.t.TempDir()
	f.tradeAndCompare(4 * stepsPerDay)
	reconnectsOld.setOffline(true)
	upgradedOffline.setOffline(true)
	f.tradeAndCompare(stepsPerDay)
	f.runReleasedFeed(feedDirectory)
	cursor := f.continueChanges("")

	f.runUnderLoad(1, func() {
		requireNoError(f.t, f.Aggregators[0].Stop())
		f.Aggregators[0].Binary = binary
		requireNoError(f.t, f.Aggregators[0].Start())
		f.requireRefusedPeers(f.Aggregators[0])
	})
	f.runUnderLoad(2, func() {
		f.stopAggregators()
		stoppedAt := time.Now()
		for _, aggregator := range f.Aggregators {
			aggregator.Binary = binary
		}
		requireNoError(f.t, f.StartAggregators(f.ctx))
		f.waitForAnswer(f.readers[0], buildAllTimeQuery(client.DimensionStore))
		f.t.Logf("the first answer came %s after the last stop", time.Since(stoppedAt))
	})
	f.requireEqualReportsOnAllAggregators()
	f.continueChanges(cursor)
	reconnectsOld.setOffline(false)
	f.tradeAndCompare(1)

	f.tradeUntilReleasesArePending()
	for _, s := range f.stores {
		if s != upgradedLast {
			f.upgradeGateway(s)
		}
	}
	f.tradeAndCompare(1)

	// Each release's command edits after the other's, and a gateway of the previous release keeps syncing.
	f.Chain.Stores[1].Region = f.Chain.Stores[0].Region
	f.applyChainFile(binary)
	f.Chain.Stores[1].Name += " East"
	f.applyChainFile(f.previous.binary)
	upgradedOffline.setOffline(false)
	f.tradeAndCompare(stepsPerDay)
	f.upgradeGateway(upgradedLast)
	f.tradeAndCompare(2 * stepsPerDay)

	f.requireClosedDays(f.stores[1:])
	f.requireTrueBounds(f.stores[1:2])
	f.requireCommands()
	f.runReleasedFeed(feedDirectory)
	backupDirectory := filepath.Join(f.t.TempDir(), "backups")
	f.runCommand(f.previous.binary, "backup", "--chain-dir", f.BundleDirectory, "--to", backupDirectory)
	f.restoreAggregators(backupDirectory)
	f.acceptRestore()
	f.requireAgreement()
	f.requireCheckedClaims()
}

// runUnderLoad trades for stepCount steps during procedure, and for one more afterward.
func (f *fixture) runUnderLoad(stepCount int, procedure func()) {
	var traffic errgroup.Group
	traffic.Go(func() error { return f.runSteps(stepCount) })
	procedure()
	requireNoError(f.t, traffic.Wait())
	requireNoError(f.t, f.runSteps(1))
}

// requireRefusedPeers requires that upgraded names each peer in its log and its status, and answers nothing.
func (f *fixture) requireRefusedPeers(upgraded *localcluster.Aggregator) {
	requireNoError(f.t, localcluster.WaitUntil(f.ctx, func() error {
		log, err := os.ReadFile(upgraded.LogPath)
		// The command fails, since a node is unhealthy.
		output, _ := exec.CommandContext(f.ctx, upgraded.Binary,
			"status", "--chain-dir", f.BundleDirectory, "--aggregator", upgraded.HTTPAddress).CombinedOutput()
		_, warning, _ := strings.Cut(string(output), "it cannot run beside the release of ")
		for _, peer := range f.Aggregators[1:] {
			if !strings.Contains(string(log), "aggregator "+peer.ID+": it runs 0.6.0 or earlier") ||
				!strings.Contains(warning, peer.ID) {
				return errors.Join(err, fmt.Errorf("the log or the status has no refusal of %s:\n%s", peer.ID, output))
			}
		}
		return nil
	}))
	result, err := f.history.runQuery(f.readers[0], buildAllTimeQuery(client.DimensionStore))
	if refusal, _ := errors.AsType[*client.Error](err); refusal == nil || refusal.Code != client.CodeUnavailable {
		f.t.Errorf("%s answers %+v with error %v, expected the code unavailable", upgraded.ID, result, err)
	}
}

// continueChanges requires that each aggregator continues the change feed from the cursor of the one before it.
func (f *fixture) continueChanges(cursor string) (nextCursor string) {
	page := client.Changes{Cursor: cursor}
	for _, aggregator := range f.Aggregators {
		endpoint := client.NewEndpoint(aggregator.HTTPAddress, f.AnalystToken)
		err := localcluster.WaitUntil(f.ctx, func() error {
			return endpoint.Call(f.ctx, http.MethodGet, "/v1/changes?cursor="+page.Cursor, nil, &page)
		})
		endpoint.Close()
		requireNoError(f.t, err)
	}
	return page.Cursor
}

// runReleasedFeed requires that the released feed brings its tables up to date, which changes their manifest.
func (f *fixture) runReleasedFeed(directory string) {
	manifestPath := filepath.Join(directory, "manifest.json")
	before, _ := os.ReadFile(manifestPath) // The first run has none.
	f.runCommand(f.previous.binary, "feed", "--chain-dir", f.BundleDirectory, "--parquet", directory, "--once")
	after, err := os.ReadFile(manifestPath)
	if err != nil || slices.Equal(before, after) {
		f.t.Errorf("the feed has left %s unchanged, with error %v", manifestPath, err)
	}
}
