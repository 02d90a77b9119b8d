package cases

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

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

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
		return strings.Contains(status.SyncError, "protocol version 0") || status.AckedVersion > 0
	})
	if status.AckedVersion > 0 || !strings.Contains(status.SyncError, "upgrade the gateway") {
		t.Fatalf("version %d is acked, with error %q; expected a refusal", status.AckedVersion, status.SyncError)
	}
	return f, s
}

// startEarlierGateway is startTradingStore with a gateway of the previous release, and current aggregators.
func startEarlierGateway(t *testing.T, end time.Time) (*fixture, *store) {
	f := newFixture(t, fixtureOptions{storeCount: 1, binary: buildFourthBinary(t)})
	for _, aggregator := range f.Aggregators {
		aggregator.Binary = clustertest.GetBinary(t)
	}
	s := f.stores[0]
	f.requireNoError(f.Start(f.ctx))
	s.waitUntilAcked()
	s.tradeUntil(end)
	s.waitUntilAcked()
	return f, s
}

// A gateway of the previous release hands no catalog back, so the lost edits must be repeated in their order.
func TestEarlierGatewayWithOtherCategoryCodesIsRefused(t *testing.T) {
	f, s := startEarlierGateway(t, getTime(0, 12))
	backups, oldOutput, categories := newBackupDirectory(f), f.copyDirectory(f.BundleDirectory), f.Chain.Categories
	backups.createBackup()
	applyCategories := func(ids ...string) {
		f.Chain.Categories = slices.Clone(categories)
		for _, id := range ids {
			f.Chain.Categories = append(f.Chain.Categories, chainfile.FileCategory{ID: id, Department: categories[0].Department})
		}
		f.applyChain()
	}
	applyCategories("kefir")
	applyCategories("apples", "kefir")
	s.waitForStatus("on revision 3", func(status gatewayStatus) bool { return status.ChainRevision == 3 })

	backups.restoreWithOutputDirectory(oldOutput)
	applyCategories("apples", "kefir")
	ackedVersion := s.acked.Version
	s.tradeUntil(s.now.Add(time.Hour))
	if status := s.waitForCodeCheck(ackedVersion); status.AckedVersion > ackedVersion+100 {
		f.t.Fatalf("version %d is acked under other category codes", status.AckedVersion)
	}

	backups.restoreWithOutputDirectory(oldOutput)
	applyCategories("kefir")
	applyCategories("apples", "kefir")
	s.waitUntilAcked()
}

// waitForCodeCheck waits until either side refuses the other's codes, or a restored replica acks the gateway.
func (s *store) waitForCodeCheck(ackedVersion uint64) gatewayStatus {
	return s.waitForStatus("refused or acked", func(status gatewayStatus) bool {
		return strings.Contains(status.SyncError, "other category codes") ||
			strings.Contains(status.SyncError, "lost its id") || status.AckedVersion > ackedVersion+100
	})
}

// The hello of InterimCommit differs from that of protocol version 1 only in member_digest.
func TestGatewayWithoutAMemberDigestIsRefused(t *testing.T) {
	f, s := startRefusedGateway(t, clustertest.InterimCommit)
	s.recordHours(2)
	f.upgradeNode(s.Node)
	f.requireOracleTotals()
}

// A gateway from before protocol version 1 takes every lower central version for its ancestor, and is refused.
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

func TestBackupOfThePreviousReleaseRestoresWhole(t *testing.T) {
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
	f.upgradeNode(f.stores[0].Node)
	f.sellAndSync(1)
	f.requireAckedState()
	f.runCommand("verify", "--chain-dir", f.BundleDirectory, "--backup", backups.path)
	backups.createBackup()
}

// That command encodes the catalog without the retirements.
func TestBackupCommandOfThePreviousReleaseKeepsRetirements(t *testing.T) {
	binary := buildBinary(t, clustertest.PreviousCommit)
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
			if !strings.Contains(string(log), "upgrade aggregator "+peer.ID) {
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
