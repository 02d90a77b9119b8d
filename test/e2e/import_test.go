package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/importer"
	"github.com/storesum/storesum/internal/tools/demo"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
	"github.com/storesum/storesum/internal/tools/oracle"
)

const importDataDirectory = "../../internal/importer/testdata/"

func writeFile(t *testing.T, name, content string) string {
	path := filepath.Join(t.TempDir(), name)
	requireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func runImport(t *testing.T, gateway *localcluster.Gateway, arguments ...string) (report importer.Report) {
	t.Helper()
	arguments = append([]string{"import", "--json", "--bundle", gateway.BundleDirectory, "--gateway",
		gateway.HTTPAddress}, arguments...)
	requireNoError(t, json.Unmarshal(runCommand(t, arguments...), &report))
	return report
}

// queryStoreTotals returns the central totals of each store that has any.
func queryStoreTotals(ctx context.Context, t *testing.T, cluster *localcluster.Cluster, from,
	to string) map[string]client.Totals {
	analyst := client.NewAnalyst(cluster.ListHTTPAddresses(), cluster.AnalystToken)
	defer analyst.Close()
	result, err := analyst.Query(ctx, &client.Query{From: from, To: to, GroupBy: []string{client.DimensionStore}})
	requireNoError(t, err)
	totals := map[string]client.Totals{}
	for row := range result.IterateRows() {
		store, _ := row.GetLabel(client.DimensionStore)
		totals[store] = client.Totals(demo.ReadTotals(row))
	}
	return totals
}

func TestImportOfOldOverlappingFilesCountsOnce(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	directory := filepath.Join(t.TempDir(), "simulated")
	var expected oracle.Totals
	requireNoError(t, json.Unmarshal(runCommand(t, "simulate", "--stores", "1", "--from", "2024-02-20", "--days", "45",
		"--baskets-per-day", "300", "--output-dir", directory), &expected))
	file, err := chainfile.ReadFile(filepath.Join(directory, "chain.yaml"))
	requireNoError(t, err)
	cluster := clustertest.Start(t, localcluster.Options{Chain: file})
	gateway, wholePath := cluster.Gateways[0], filepath.Join(directory, "S0001.jsonl")
	content, err := os.ReadFile(wholePath)
	requireNoError(t, err)
	lines := slices.Collect(strings.Lines(string(content)))

	first := runImport(t, gateway, writeFile(t, "first.jsonl", strings.Join(lines[:len(lines)*2/3], "")))
	second := runImport(t, gateway, writeFile(t, "second.jsonl", strings.Join(lines[len(lines)/3:], "")))
	repeated := runImport(t, gateway, wholePath)
	if first.Accepted == 0 || second.Accepted == 0 || second.Duplicates < len(lines)/3 ||
		repeated.Duplicates != len(lines) {
		t.Errorf("imports of %d lines gave %+v, %+v and %+v", len(lines), first, second, repeated)
	}
	_, err = gateway.Settle(ctx)
	requireNoError(t, err)
	if actual := queryStoreTotals(ctx, t, cluster, "2024-02-01",
		"2024-04-30")["S0001"]; oracle.Totals(actual) != expected {
		t.Errorf("central totals are %+v, expected %+v", actual, expected)
	}
}

func TestRealInvoicesReconcileWithoutASettle(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := clustertest.Start(t, localcluster.Options{AggregatorCount: 1, Chain: &chainfile.File{
		Regions:     []chain.Named{{ID: "uk"}},
		Stores:      []chainfile.FileStore{{ID: "online", Region: "uk", TimeZone: "Europe/London"}},
		Departments: []chain.Named{{ID: "gifts"}},
		Categories:  []chainfile.FileCategory{{ID: "22632", Department: "gifts"}},
	}})
	gateway := cluster.Gateways[0]
	// The sums of Quantity and of Quantity * UnitPrice, computed by DuckDB with exact decimals.
	expected := client.Totals{SalesCents: 297642, Units: 958, RefundCents: 3215, RefundUnits: 2, Footfall: 14}
	for _, acceptedCount := range []int{16, 0} {
		report := runImport(t, gateway,
			"--mapping", importDataDirectory+"online_retail.yaml", importDataDirectory+"online_retail.csv")
		if report.Totals != expected || report.Accepted != acceptedCount {
			t.Errorf("the report is %+v, expected %+v and %d accepted", report, expected, acceptedCount)
		}
	}
	status, err := gateway.Client.GetStatus(ctx)
	requireNoError(t, err)
	requireNoError(t, gateway.Client.WaitUntilAcked(ctx, status.Version))
	if actual := queryStoreTotals(ctx, t, cluster, "2010-12-01", "2010-12-01")["online"]; actual != expected {
		t.Errorf("central totals are %+v, expected %+v", actual, expected)
	}
}

// diskLoss says whether the gateway loses its disk, and whether the days after 4 January then get their totals.
type diskLoss int

const (
	noLoss diskLoss = iota
	lossWithLaterTotals
	lossWithoutLaterTotals
)

// importStep is one import of files in testdata/cases, and the answer for 2027-01-04 after it.
type importStep struct {
	// totalsRow has sales_cents, refund_cents and footfall, or is "" for an import without --totals.
	arguments, totalsRow string
	precedingLoss        diskLoss
	expectedOutput       string
	// expectedResult has the exit status, and the answer's status, is_exact and sales_cents.
	expectedResult string
}

func runImportSteps(t *testing.T, steps []importStep) {
	t.Parallel()
	const directory = importDataDirectory + "cases/"
	ctx := newContext(t)
	file, err := chainfile.ReadFile(directory + "chain.yaml")
	requireNoError(t, err)
	clock := time.Date(2027, 1, 7, 12, 0, 0, 0, time.UTC)
	cluster := clustertest.Start(t, localcluster.Options{Chain: file, ManualClock: clock})
	gateway, analyst := cluster.Gateways[0], client.NewAnalyst(cluster.ListHTTPAddresses(), cluster.AnalystToken)
	defer analyst.Close()
	for _, step := range steps {
		if step.precedingLoss != noLoss {
			gateway.Kill()
			requireNoError(t, gateway.Wipe())
			requireNoError(t, gateway.Restart(ctx))
			_, err = gateway.Settle(ctx)
			requireNoError(t, err)
			// Each day up to the loss needs totals too, since it could have a refund of 4 January.
			clock = clock.AddDate(0, 0, 1)
			_, err = gateway.SetClock(ctx, clock)
			for day := 5; step.precedingLoss == lossWithLaterTotals && day < clock.Day() && err == nil; day++ {
				_, err = gateway.Client.CloseDay(ctx, fmt.Sprintf("2027-01-%02d", day), &client.ControlTotals{})
			}
			requireNoError(t, err)
		}
		arguments := append(strings.Fields("import --mapping till.yaml "+step.arguments),
			"--bundle", gateway.BundleDirectory, "--gateway", gateway.HTTPAddress)
		if step.totalsRow != "" {
			arguments = append(arguments, "--totals",
				writeFile(t, "totals.csv", "date,sales_cents,refund_cents,footfall\n2027-01-04,"+step.totalsRow))
		}
		command := exec.CommandContext(ctx, clustertest.GetBinary(t), arguments...)
		command.Dir = directory
		output, _ := command.CombinedOutput()
		_, err := gateway.Settle(ctx)
		requireNoError(t, err)
		result, err := analyst.Query(ctx, &client.Query{From: "2027-01-04", To: "2027-01-04"})
		requireNoError(t, err)
		actual := fmt.Sprintf("%d %s %t %d", command.ProcessState.ExitCode(), result.Status, result.IsExact,
			queryStoreTotals(ctx, t, cluster, "2027-01-04", "2027-01-04")["S0001"].SalesCents)
		if actual != step.expectedResult || !strings.Contains(string(output), step.expectedOutput) {
			t.Errorf("got %q with %+v, expected %+v; the import printed\n%s", actual, result.Coverage, step, output)
		}
	}
}

func TestRejectedReceiptMakesItsDayPartialUntilItIsCorrected(t *testing.T) {
	runImportSteps(t, []importStep{
		{"ten_shoppers.csv empty_lane.csv", "", noLoss, `"Lane" is empty`, "1 partial false 1000"},
		{"ten_shoppers.csv empty_lane_corrected.csv", "", noLoss, "stays a gap", "0 partial false 1500"},
		{"", "1500,0,11", noLoss, "Verified days: 1", "0 complete true 1500"},
	})
}

func TestImportedDayIsExactOnlyWithItsTotals(t *testing.T) {
	runImportSteps(t, []importStep{
		{"ten_shoppers.csv", "1100,0,10", noLoss, "sales_cents is 1000, expected 1100 (-100)", "1 partial false 0"},
		{"ten_shoppers.csv", "", noLoss, "with --totals FILE", "0 complete false 1000"},
		{"", "1000,0,10", noLoss, "Verified days: 1", "0 complete true 1000"},
	})
}

func TestImportReplaysADayAfterADiskLoss(t *testing.T) {
	runImportSteps(t, []importStep{
		{"--trust-files ten_shoppers.csv", "", noLoss, "Verified days: 1", "0 complete true 1000"},
		{"ten_shoppers.csv", "1000,0,10", lossWithLaterTotals, "10 accepted", "0 complete true 1000"},
		{"--trust-files ten_shoppers.csv", "", lossWithLaterTotals, "10 accepted", "0 complete true 1000"},
	})
}

func TestImportSaysWhyAgreeingTotalsVerifyNoDayDuringARecovery(t *testing.T) {
	runImportSteps(t, []importStep{
		{"--trust-files ten_shoppers.csv", "", noLoss, "Verified days: 1", "0 complete true 1000"},
		{"ten_shoppers.csv", "1000,0,10", lossWithoutLaterTotals, "is recovering from a loss", "0 complete false 1000"},
	})
}

func TestShopifyExportGivesNetSalesOfDistinctShoppers(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	file, err := chainfile.ReadFile(importDataDirectory + "cases/chain.yaml")
	requireNoError(t, err)
	cluster := clustertest.Start(t, localcluster.Options{
		Chain: file, ManualClock: time.Date(2027, 1, 7, 12, 0, 0, 0, time.UTC),
	})
	// Each import has ten unpaid orders, with a tip and included tax, of five people who type their addresses both ways.
	for step, expected := range []client.Totals{{}, {SalesCents: 20000, Units: 40, Footfall: 20}} {
		content := "Name,Email,Location,Created at,Currency,Lineitem discount,Financial Status,Cancelled at,Subtotal," +
			"Shipping,Taxes,Total,Lineitem name,Lineitem sku,Lineitem quantity,Lineitem price\n"
		for index := 10 * step; index < 10*step+10; index++ {
			start := fmt.Sprintf("#%d,%chopper%d@example.com,Main Street,2027-01-04 10:00:00 -0600,USD,0.00,",
				index, "sS"[index%2], index/2)
			content += start + "pending,,13.00,0.00,2.00,13.00,Milk,milk,2,6.00\n" + start + ",,,,,,Tip,,1,1.00\n"
		}
		report := runImport(t, cluster.Gateways[0], "--mapping", "../../deploy/mappings/shopify.yaml",
			writeFile(t, "orders.csv", content))
		if report.Totals.SalesCents != 10000 || report.SkippedCents[`rows of type "tip"`] != 1000 {
			t.Errorf("the report is %+v, expected sales of 10000 and tips of 1000", report)
		}
		_, err = cluster.Gateways[0].Settle(ctx)
		requireNoError(t, err)
		if actual := queryStoreTotals(ctx, t, cluster, "2027-01-04", "2027-01-04")["S0001"]; actual != expected {
			t.Errorf("with %d shoppers, central totals are %+v, expected %+v", 5*step+5, actual, expected)
		}
	}
}
