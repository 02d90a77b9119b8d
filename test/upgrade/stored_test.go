package upgrade

import (
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

// TestReleasedDataOpensWhole opens each kind of data while no other copy is running, so that no repair hides a loss.
func TestReleasedDataOpensWhole(t *testing.T) {
	t.Parallel()
	for _, commit := range []string{
		clustertest.FirstCommit, clustertest.SecondCommit, clustertest.ThirdCommit, clustertest.InterimCommit,
		clustertest.FourthCommit, clustertest.FifthCommit, clustertest.PreviousCommit,
	} {
		t.Run(commit[:7], func(t *testing.T) {
			t.Parallel()
			hasReturnCaveats := commit == clustertest.InterimCommit || commit == clustertest.FourthCommit
			runOfflineUpgrade(startFixture(t, buildRelease(t, commit), 3), hasReturnCaveats)
		})
	}
}

func runOfflineUpgrade(f *fixture, hasReturnCaveats bool) {
	binary := clustertest.GetBinary(f.t)
	offline, rejecting, replaced := f.stores[1], f.stores[4], f.stores[5]
	requireTokens := func() {}
	if !f.previous.isFirst {
		requireTokens = f.createTokens()
	}
	f.writeReleasedData(offline, rejecting, replaced)
	rejectionGaps, replacementGaps := f.listGaps(rejecting), f.listGaps(replaced)
	reports, copies := f.readReports(f.Aggregators[0]), f.readReplicaCopies()
	if hasReturnCaveats {
		expectUnverifiedComparison(reports)
	}
	backupDirectory := filepath.Join(f.t.TempDir(), "backups")
	backup := []string{"backup", "--chain-dir", f.BundleDirectory, "--to", backupDirectory}
	if !f.previous.isFirst {
		f.runCommand(f.previous.binary, backup...)
	}
	requireCentralData := func() {
		f.t.Helper()
		if actual := f.readReplicaCopies(); !slices.Equal(actual, copies) {
			f.t.Fatalf("the replicas hold %+v, expected %+v", actual, copies)
		}
		for _, aggregator := range f.Aggregators {
			f.requireReports(aggregator, reports)
		}
		f.requireGaps(slices.Concat(rejectionGaps, replacementGaps))
		requireTokens()
	}

	for _, node := range f.ListNodes() {
		node.Kill() // The logs then hold changes that no checkpoint has.
		node.Binary = binary
	}
	requireNoError(f.t, f.StartAggregators(f.ctx))
	requireCentralData()
	f.stopAggregators() // Their checkpoints now have the current format.
	requireNoError(f.t, f.StartAggregators(f.ctx))
	requireCentralData()
	if !f.previous.isFirst {
		f.restoreAggregators(backupDirectory)
		f.acceptRestore()
		reports = f.requireEmptyComparison(reports)
		requireCentralData()
	}

	for _, s := range f.stores {
		f.upgradeGateway(s)
	}
	f.tradeAndCompare(1)
	offline.setOffline(false)
	f.tradeAndCompare(stepsPerDay)
	f.Chain.Stores[1].Name += " East"
	f.applyChainFile(binary)
	f.tradeAndCompare(2 * stepsPerDay)
	f.requireClosedDays(f.stores[1:4])
	f.requireTrueBounds(f.stores[1:4])
	f.requireGaps(rejectionGaps)
	f.requireCommands()
	f.requireAgreement()

	// The gateways alone, and then a backup that extends the released one, restore the cells of both releases.
	reports = f.readReports(f.Aggregators[0])
	f.runCommand(binary, backup...)
	f.requireResendByGateways()
	f.restoreAggregators(backupDirectory)
	f.acceptRestore()
	f.requireReports(f.Aggregators[0], f.requireEmptyComparison(reports))
	f.requireCheckedClaims()
}

// writeReleasedData leaves checkpoints and logs on every node, an edited catalog, pending sales and returns, an
// unsent backlog at offline, and gaps at rejecting and replaced.
func (f *fixture) writeReleasedData(offline, rejecting, replaced *store) {
	requireNoError(f.t, f.runSteps(2*stepsPerDay))
	f.Chain.Categories[0].Department = f.Chain.Categories[len(f.Chain.Categories)-1].Department
	f.Chain.Stores[2].Region = f.Chain.Stores[0].Region
	f.applyChainFile(f.previous.binary)
	requireNoError(f.t, f.runSteps(2*stepsPerDay))
	for _, node := range f.ListNodes() {
		requireNoError(f.t, node.Stop())
	}
	requireNoError(f.t, f.Start(f.ctx))
	requireNoError(f.t, f.runSteps(stepsPerDay))
	f.rejectSale(rejecting)
	f.replaceGatewayDisk(replaced)
	offline.setOffline(true)
	f.tradeAndCompare(stepsPerDay)
	f.tradeUntilReleasesArePending()
	if f.previous.isFirst {
		f.requireMultiDayCell(f.stores[0])
	}
}

// requireMultiDayCell relies on the first release leaving such a cell out of each single day.
func (f *fixture) requireMultiDayCell(s *store) {
	var dailyCents int64
	for day := firstDay; day <= cell.GetDay(f.now); day++ {
		dailyCents += f.waitForAnswer(f.readers[0], buildDayQuery(s.ID, day)).getTotals(s.ID).SalesCents
	}
	if dailyCents >= s.totals.Released.SalesCents {
		f.t.Fatalf("store %s has no multi-day cell: its days sum to %d of %+v", s.ID, dailyCents, s.totals)
	}
}

// requireResendByGateways starts the aggregators on empty disks, and waits for the same cells under any versions.
func (f *fixture) requireResendByGateways() {
	expected := f.readReplicaCopies()
	f.stopMonitor() // Versions fall when every replica loses its disk.
	f.wipeAggregators()
	requireNoError(f.t, f.StartAggregators(f.ctx))
	requireNoError(f.t, localcluster.WaitUntil(f.ctx, func() error {
		actual := f.readReplicaCopies()
		if !slices.EqualFunc(actual, expected, func(a, b client.StoreTotals) bool { return a.Digest == b.Digest }) {
			return fmt.Errorf("the replicas hold %+v, expected the digests of %+v", actual, expected)
		}
		return nil
	}))
}

func (f *fixture) stopAggregators() {
	for _, aggregator := range f.Aggregators {
		requireNoError(f.t, aggregator.Stop())
	}
}

// readReplicaCopies returns each store's version, digest and totals, once all aggregators' own copies are equal.
func (f *fixture) readReplicaCopies() (copies []client.StoreTotals) {
	requireNoError(f.t, localcluster.WaitUntil(f.ctx, func() error {
		for index, aggregator := range f.Aggregators {
			endpoint := client.NewEndpoint(aggregator.HTTPAddress, f.AnalystToken)
			totals, err := endpoint.GetReplicaTotals(f.ctx)
			endpoint.Close()
			if err != nil || index > 0 && !slices.Equal(totals.Stores, copies) {
				return errors.Join(err, errors.New(aggregator.ID+" has no copy equal to that of the first aggregator"))
			}
			copies = totals.Stores
		}
		return nil
	}))
	return copies
}

// createTokens adds a regional and a revoked token with the released binary, and returns a check that both still apply.
func (f *fixture) createTokens() (requireTokens func()) {
	prefix := []string{"cluster", "--output-dir", f.BundleDirectory}
	runTokenCommand := func(arguments ...string) string {
		return f.runCommand(f.previous.binary, slices.Concat(prefix, arguments)...)
	}
	region := f.Chain.Stores[0].Region
	regionalToken := strings.TrimSpace(runTokenCommand("add-token", "regional", "--region", region))
	revokedToken := strings.TrimSpace(runTokenCommand("add-token", "revoked"))
	runTokenCommand("revoke-token", "revoked")
	runQuery := func(token string, result *answer) error {
		endpoint := client.NewEndpoint(f.Aggregators[0].HTTPAddress, token)
		defer endpoint.Close()
		return endpoint.Call(f.ctx, http.MethodPost, "/v1/query", buildAllTimeQuery(client.DimensionStore), result)
	}
	return func() {
		f.t.Helper()
		result := &answer{}
		requireNoError(f.t, runQuery(regionalToken, result))
		for _, store := range f.Chain.Stores {
			if _, isVisible := result.Versions[store.ID]; isVisible != (store.Region == region) {
				f.t.Errorf("the token of region %s gets the versions %v", region, result.Versions)
			}
		}
		if refusal, _ := errors.AsType[*client.Error](runQuery(revokedToken, result)); refusal == nil ||
			refusal.Code != "unauthorized" {
			f.t.Errorf("the revoked token gets %v, expected the code unauthorized", refusal)
		}
	}
}
