package cases

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

// buildBinary must precede the test's fixture, whose timeout does not cover a compilation.
func buildBinary(t *testing.T, commit string) string {
	return filepath.Join(clustertest.BuildRelease(t, commit), "storesum")
}

// startRefusedGateway starts current aggregators and a gateway of commit, and returns once they have refused it.
func startRefusedGateway(t *testing.T, commit string) (*fixture, *store) {
	binary := buildBinary(t, commit)
	f := newFixture(t, fixtureOptions{storeCount: 1, binary: binary})
	for _, aggregator := range f.Aggregators {
		aggregator.Binary = clustertest.GetBinary(t)
	}
	f.requireNoError(f.StartAggregators(f.ctx))
	s := f.stores[0]
	f.requireNoError(s.Restart(f.ctx))
	status := s.waitForStatus("refused or acked", func(status gatewayStatus) bool {
		return strings.Contains(status.SyncError, "0.5.0 or earlier") || status.AckedVersion > 0
	})
	if status.AckedVersion > 0 || !strings.Contains(status.SyncError, "upgrade the gateway") {
		t.Fatalf("version %d is acked, with error %q; expected a refusal", status.AckedVersion, status.SyncError)
	}
	return f, s
}

// startEarlierGateway is startTradingStore with a gateway of the previous release, and current aggregators. The chain
// is from the fourth release, so its catalog is unsigned.
func startEarlierGateway(t *testing.T, end time.Time) (*fixture, *store) {
	gatewayBinary := buildBinary(t, clustertest.PreviousCommit)
	f := newFixture(t, fixtureOptions{storeCount: 1, binary: buildFourthBinary(t)})
	for _, aggregator := range f.Aggregators {
		aggregator.Binary = clustertest.GetBinary(t)
	}
	s := f.stores[0]
	s.Binary = gatewayBinary
	f.requireNoError(f.Start(f.ctx))
	s.waitUntilAcked()
	s.tradeUntil(end)
	s.waitUntilAcked()
	return f, s
}

// One aggregator and the gateway have missed the last edit. No node sends an unsigned catalog.
func TestUnsignedChainConvergesOnceItIsSigned(t *testing.T) {
	binary := buildFourthBinary(t)
	f := startFixture(t, fixtureOptions{storeCount: 1, binary: binary})
	s, lagging := f.stores[0], f.Aggregators[2]
	f.sellAndSync(2)
	s.Kill()
	lagging.Kill()
	for _, node := range []*localcluster.Node{s.Node, lagging.Node} { // The edit rewrites the output directory's bundles.
		node.BundleDirectory = f.copyDirectory(node.BundleDirectory)
	}
	f.Chain.Stores[0].Region = "south"
	f.writeChainFile()
	f.requireNoError(exec.CommandContext(f.ctx, binary,
		"cluster", "apply", "--chain", f.ChainPath, "--output-dir", f.BundleDirectory).Run())
	for _, node := range f.ListNodes() {
		node.Kill()
		node.Binary = clustertest.GetBinary(t)
		f.requireNoError(node.Start())
	}
	s.restartAtTillTime()
	s.recordHours(2)
	s.waitForStatus("refused", func(status gatewayStatus) bool {
		return strings.Contains(status.SyncError, "run storesum cluster apply")
	})

	f.applyChain()
	f.requireNoError(lagging.WaitUntilReady(f.ctx))
	f.requireOracleTotals()
}

// The hello of the fifth release differs from that of the previous one only in catalog_format.
func TestOlderGatewayIsRefusedUntilItsUpgrade(t *testing.T) {
	t.Parallel()
	for _, commit := range []string{clustertest.FourthCommit, clustertest.FifthCommit} {
		t.Run(commit[:7], func(t *testing.T) {
			previousBinary := buildBinary(t, clustertest.PreviousCommit)
			f, s := startRefusedGateway(t, commit)
			s.recordHours(2)
			s.Binary = previousBinary
			f.requireNoError(s.Restart(f.ctx))
			f.requireOracleTotals()
		})
	}
}

func TestEarlierGatewayOnAnOldDiskAdoptsRestoredDays(t *testing.T) {
	backups, s := forkGateway(startEarlierGateway(t, getTime(1, 7)))
	backups.restoreAggregators(backups.Aggregators...)
	s.restartAtTillTime()
	s.requireRestoredDay(1)
}

// A gateway of the third release never reports the end of its last day, so it may sync only after its upgrade.
func TestStoreWithAnEarlierGatewayFinishesClosing(t *testing.T) {
	f, s := startRefusedGateway(t, clustertest.ThirdCommit)
	f.Chain.Stores[0].Closed = formatDate(0)
	f.applyChain()
	s.tradeUntil(getTime(1, 0))
	s.Binary = clustertest.GetBinary(t)
	s.restartAtTillTime()
	s.waitForStatus("on a later revision", func(status gatewayStatus) bool { return status.ChainRevision > 1 })
	s.closeDay(0)
	for s.now.Before(getTime(2, 3)) {
		s.advanceClock(time.Hour)
	}
	s.waitUntilAcked()
	f.requireChainStatus(2, "exact")
}

func TestGatewayWaitsForTheUpgradeOfItsAggregators(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1, binary: buildFourthBinary(t)})
	s := f.stores[0]
	f.sellAndSync(2)
	f.upgradeNode(s.Node)
	s.recordHours(2)
	s.waitForStatus("refusing", func(status gatewayStatus) bool {
		return strings.Contains(status.SyncError, "upgrade aggregator")
	})
	f.upgradeAggregatorsTogether()
	f.requireOracleTotals()
}

func TestCatalogIsSignedOnlyOnceEveryAggregatorIsUpgraded(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1, binary: buildFourthBinary(t)})
	for _, aggregator := range f.Aggregators {
		f.requireCommandFailure(aggregator.ID+": it runs an earlier release",
			"cluster", "apply", "--chain", f.ChainPath, "--chain-dir", f.BundleDirectory)
		aggregator.Kill()
		aggregator.Binary = clustertest.GetBinary(t)
		f.requireNoError(aggregator.Start()) // It is not ready while it has only such peers.
	}
	for _, aggregator := range f.Aggregators {
		f.requireNoError(aggregator.WaitUntilReady(f.ctx))
	}
	f.runCommand("init", "--chain", f.ChainPath, "--output-dir", f.BundleDirectory)
	f.applyChain()
	if f.loadBundle(f.stores[0].BundleDirectory).Snapshot == nil {
		t.Error("the store's bundle has no signed catalog")
	}
}

func TestBackupOfTheFourthReleaseRestoresWhole(t *testing.T) {
	binary := buildFourthBinary(t)
	f := startFixture(t, fixtureOptions{binary: binary})
	backups := newBackupDirectory(f)
	f.sellAndSync(30)
	f.requireNoError(exec.CommandContext(f.ctx, binary, backups.buildBackupArguments()...).Run())
	for _, aggregator := range f.Aggregators {
		aggregator.Kill()
		aggregator.Binary = clustertest.GetBinary(t)
	}
	backups.restoreAggregators(f.Aggregators...)
	for _, s := range f.stores {
		f.upgradeNode(s.Node)
	}
	f.sellAndSync(1)
	f.requireAckedState()
	f.runCommand("verify", "--chain-dir", f.BundleDirectory, "--backup", backups.path)
	backups.createBackup()
}

// That command encodes the catalog without the retirements, and no aggregator can tell it from a user's program.
func TestBackupCommandOfTheFifthReleaseKeepsRetirements(t *testing.T) {
	binary := buildBinary(t, clustertest.FifthCommit)
	f, retired := startTradingStore(t, getTime(1, 7))
	backups := newBackupDirectory(f)
	retired.Kill()
	f.runClusterCommand("revoke", "--store", retired.ID)
	f.requireNoError(exec.CommandContext(f.ctx, binary, backups.buildBackupArguments()...).Run())
	backups.restoreAggregators(f.Aggregators...)
	retired.requireDaySales(0)
}

func buildFourthBinary(t *testing.T) string {
	return buildBinary(t, clustertest.FourthCommit)
}

func (f *fixture) upgradeNode(node *localcluster.Node) {
	node.Binary = clustertest.GetBinary(f.t)
	f.requireNoError(node.Restart(f.ctx))
}

func (f *fixture) upgradeAggregatorsTogether() {
	for _, aggregator := range f.Aggregators {
		aggregator.Kill()
		aggregator.Binary = clustertest.GetBinary(f.t)
	}
	f.requireNoError(f.StartAggregators(f.ctx))
}

func TestUpgradedGatewayKeepsItsGapsAndUsualHours(t *testing.T) {
	t.Run("missing sales", func(t *testing.T) { checkGapsAfterUpgrade(t, false) })
	t.Run("missing returns", func(t *testing.T) { checkGapsAfterUpgrade(t, true) })
}

// checkGapsAfterUpgrade loses the afternoon of day 3 and all of day 4. Returns among those transactions can be of
// earlier days, which only the upgraded gateway flags.
func checkGapsAfterUpgrade(t *testing.T, hasReturns bool) {
	f := startFixture(t, fixtureOptions{storeCount: 1, binary: buildBinary(t, clustertest.SecondCommit)})
	s := f.stores[0]
	s.tradeUntil(getTime(3, 14))
	for s.now.Before(getTime(5, 0)) {
		if !hasReturns {
			s.returnable = nil
		}
		s.sellUntil(s.now.Add(time.Hour))
	}
	s.advanceClock(0)
	s.closeDay(3)
	s.tradeUntil(getTime(5, 12))
	earlierStatus := "exact"
	requireOldDays := func() {
		s.requireAckedDay(2, earlierStatus)
		s.requireDay(3, "partial control_total_mismatch")
		s.requireDay(4, "partial no_transactions")
	}
	requireOldDays()

	f.upgradeAggregatorsTogether()
	f.upgradeNode(s.Node)
	if hasReturns {
		earlierStatus = "complete"
	}
	s.sellUntil(getTime(5, 14))
	s.tradeUntil(getTime(7, 7))
	requireOldDays()
	s.requireDay(5, "partial no_transactions")
	s.requireDay(6, "exact")

	f.requireNoError(s.Client.Call(f.ctx, http.MethodDelete,
		fmt.Sprintf("/v1/gaps?from=%s&to=%[1]s", formatDate(5)), nil, nil))
	s.requireAckedDay(5, "complete cleared_silence")
	requireOldDays()
}

func TestGatewayOfTheFirstReleaseIsRefusedAndKeepsRecording(t *testing.T) {
	binary := buildBinary(t, clustertest.FirstCommit)
	f := startFixture(t, fixtureOptions{storeCount: 1, binary: binary})
	s := f.stores[0]
	f.sellAndSync(2)
	f.upgradeAggregatorsTogether()
	s.recordHours(2)
	s.waitForStatus("refused", func(status gatewayStatus) bool {
		return strings.Contains(status.SyncError, "upgrade the gateway")
	})
	s.recordHours(2)
	f.upgradeNode(s.Node)
	f.requireOracleTotals()
}

// The second release compares a day with late postings, and later releases leave it out. So a current node answers
// nothing with such peers.
func TestComparisonIsTheSameBesideTheSecondRelease(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1, binary: buildBinary(t, clustertest.SecondCommit)})
	s := f.stores[0]
	s.tradeUntil(getTime(2, 7))
	s.now = getTime(0, 12)
	s.sendTransactions(s.generateHour()[:1])
	s.now = getTime(2, 7)
	s.tradeUntil(getTime(4, 7))
	s.waitUntilAcked()
	query := client.Query{From: formatDate(2), To: formatDate(2), CompareDays: 1, Columns: []string{"sales_cents_current"}}
	var result struct{ Total map[string]int64 }
	runQuery := func(node *localcluster.Node) error {
		return f.callEndpoint(node, f.AnalystToken, http.MethodPost, "/v1/query", query, &result)
	}

	upgraded := f.Aggregators[0]
	upgraded.Kill()
	upgraded.Binary = clustertest.GetBinary(t)
	f.requireNoError(upgraded.Start())
	f.waitUntil(func() error {
		log, err := os.ReadFile(upgraded.LogPath)
		for _, peer := range f.Aggregators[1:] {
			if !strings.Contains(string(log), "aggregator "+peer.ID+": it runs 0.6.0 or earlier") {
				return errors.Join(err, errors.New("the log has no refusal of "+peer.ID))
			}
		}
		return nil
	})
	f.requireRefusal(runQuery(upgraded.Node), http.StatusServiceUnavailable, client.CodeUnavailable)

	f.upgradeAggregatorsTogether()
	for _, aggregator := range f.Aggregators {
		f.waitUntil(func() error { return runQuery(aggregator.Node) })
		if cents := result.Total["sales_cents_current"]; cents != 0 {
			t.Errorf("%s compares %d cents, expected 0", aggregator.ID, cents)
		}
	}
}
