package analyst_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

func TestClientCommands(t *testing.T) {
	t.Parallel()
	cluster := startChain(t)
	directory := t.TempDir()
	environment := []string{"STORESUM_CHAIN_DIR=" + cluster.BundleDirectory}
	runCommand := func(arguments string, expectedExitCode int, expectedOutput ...string) {
		t.Helper()
		command := exec.CommandContext(t.Context(), clustertest.GetBinary(t), strings.Fields(arguments)...)
		command.Dir, command.Env = directory, environment
		output, _ := command.CombinedOutput()
		if exitCode := command.ProcessState.ExitCode(); exitCode != expectedExitCode {
			t.Errorf("storesum %s: exit code %d, expected %d:\n%s", arguments, exitCode, expectedExitCode, output)
		}
		requireSubstrings(t, strings.Join(strings.Fields(string(output)), " "), expectedOutput...)
	}
	var gatewayList string
	for _, gateway := range cluster.Gateways {
		gatewayList += gateway.ID + "=" + gateway.HTTPAddress + "\n"
	}
	requireNoError(t, os.WriteFile(filepath.Join(directory, "gateways.txt"), []byte(gatewayList), 0o600))

	runCommand("query --from 2027-01-01 --to 2027-01-07 --group-by region --measures sales_cents --require-complete", 0,
		fmt.Sprintf("north %d south %d TOTAL %d status: complete",
			2*28*ordinaryHourCents, 28*ordinaryHourCents, 3*28*ordinaryHourCents))
	runCommand("query --from 2027-01-08 --require-complete", 1,
		"behind: S1 since 2027-01-08T00:00:00Z", "--require-complete is set")
	runCommand("query --from 2027-01-08 --group-by store --order-by -sales_cents --limit 1 --format csv", 0,
		"status,,partial", "version,N2,", "warning")
	runCommand("query --from 2027-01-08 --store N1 --format json", 0, `"status":"complete"`, `"versions":{"N1":`)
	runCommand("explain --from 2027-01-08", 0, "TOTAL +8960 ", " +0 +0 +0 +8960 +0", "milk +8960", "N1 +4480",
		"status: partial", "behind: S1")
	runCommand("explain --from 2027-01-08 --compare-days 1 --store N2 --json", 0, `"price_cents":4480`)
	runCommand("explain --from 2027-01-02", 0, "There is no change to explain")
	runCommand("explain --from 2027-01-08 --compare-days 0", 1, "compare_days is required")
	runCommand("query --from 2027-01-08 --store X9", 1, `"X9"`)
	runCommand("query --from 2027-01-08 --output result.pdf", 1, `unknown format "pdf"`)
	runCommand("query --from 2027-01-08 --output result.parquet", 0)
	content, err := os.ReadFile(filepath.Join(directory, "result.parquet"))
	if !strings.HasPrefix(string(content), "PAR1") {
		t.Errorf("result.parquet is not a Parquet file (read error %v)", err)
	}
	runCommand("query --from 2027-01-07 --output -", 0, "status: complete")
	runCommand("export --from 2027-01-07 --format csv --output -", 0, "Report status")
	runCommand("init --chain chain.yaml --output-dir -", 1, "--output-dir does not take -")
	runCommand("verify --gateways-file -", 1, "--gateways-file does not take -")
	runCommand("import --bundle . --dry-run -", 1, "import does not take -")
	if _, err := os.Stat(filepath.Join(directory, "-")); err == nil {
		t.Error("a command has created the path -")
	}

	lateSale := client.Transaction{
		ID: "late", Type: client.TypeSale, Time: getInstant(9, 0, 20), Shopper: "late",
		Lines: []client.Line{{Category: "milk", Units: 1, AmountCents: 7}},
	}
	_, err = cluster.Gateways[0].Client.SendTransactions(t.Context(), []client.Transaction{lateSale})
	requireNoError(t, err)
	settled := fmt.Sprintf("released sales_cents %d, withheld 0", 28*ordinaryHourCents+4*lastDayHourCents+7)
	arguments := fmt.Sprintf("settle --bundle %s --gateway %s",
		cluster.Gateways[0].BundleDirectory, cluster.Gateways[0].HTTPAddress)
	runCommand(arguments,
		0, "N1: settled", settled)
	runCommand("settle --gateway N2="+cluster.Gateways[0].HTTPAddress, 1, "N2: error", "admin token")
	runCommand("settle", 1, "no gateway")
	runCommand("status --gateways-file gateways.txt", 0, "agg-2 true", "S1 true")
	runCommand("verify --gateways-file gateways.txt", 0, "3 stores agree", "agg-0, agg-1, agg-2", "3 of them")
	runCommand("verify --wait 0 --aggregator "+cluster.Aggregators[0].HTTPAddress, 1,
		"agg-1: unreachable", "0 stores agree")

	cluster.Aggregators[1].Pause()
	runCommand("query --from 2027-01-07", 0, "status: complete")
	runCommand("status --json --timeout 500ms", 1, `"node": "agg-0"`, "1 of 3 nodes are unhealthy")
	runCommand("verify --wait 0 --timeout 500ms", 1, cluster.Aggregators[1].HTTPAddress+": unreachable")

	environment = nil
	runCommand("query --from 2027-01-07", 1, "set --chain-dir")
	environment = []string{"STORESUM_TOKEN=" + cluster.AnalystToken}
	runCommand("query --from 2027-01-07 --aggregator "+cluster.Aggregators[0].HTTPAddress, 0, "status: complete")
}
