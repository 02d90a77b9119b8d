package operator

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

// runCommand returns the output of storesum. An error includes it.
func (p *processFixture) runCommand(arguments ...string) (string, error) {
	output, err := exec.CommandContext(p.ctx, clustertest.GetBinary(p.t), arguments...).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("storesum %s: %w: %s", arguments[0], err, output)
	}
	return string(output), nil
}

func (p *processFixture) tryClusterCommand(arguments ...string) (string, error) {
	return p.runCommand(slices.Concat([]string{"cluster"}, arguments, []string{"--output-dir", p.BundleDirectory})...)
}

func (p *processFixture) runClusterCommand(arguments ...string) string {
	p.t.Helper()
	output, err := p.tryClusterCommand(arguments...)
	requireNoError(p.t, err)
	return output
}

func expectOutput(t *testing.T, output string, substrings ...string) {
	t.Helper()
	for _, substring := range substrings {
		if !strings.Contains(output, substring) {
			t.Errorf("expected %q in:\n%s", substring, output)
		}
	}
}

// waitForHealth waits until each aggregator reaches all others, and reports a health of the store that isExpected.
func (p *processFixture) waitForHealth(
	id string, isExpected func(client.StoreHealth) bool,
) (health client.StoreHealth) {
	p.t.Helper()
	for _, aggregator := range p.Aggregators {
		endpoint := client.NewEndpoint(aggregator.HTTPAddress, p.AnalystToken)
		defer endpoint.Close()
		requireNoError(p.t, localcluster.WaitUntil(p.ctx, func() error {
			list, err := endpoint.ListStores(p.ctx)
			for _, health = range list.Stores {
				if health.Store == id && isExpected(health) && len(list.UnreachableAggregators) == 0 {
					return nil
				}
			}
			return fmt.Errorf("unexpected health of %s in %+v: %w", id, list, err)
		}))
	}
	return health
}

// startDay keeps a test's dates the same if it runs across midnight.
var startDay = cell.GetDay(time.Now().UTC())

func formatPastDay(daysAgo int) string { return (startDay - cell.Day(daysAgo)).String() }

// sellOnPastDay gives every store a complete day two days ago, and returns its date.
func (p *processFixture) sellOnPastDay() string {
	day := formatPastDay(2)
	start, err := time.Parse(time.DateOnly, day)
	requireNoError(p.t, err)
	requireNoError(p.t, p.sellBatchAt(start))
	p.waitForStatus(day, client.StatusComplete)
	return day
}

// waitForStatus waits until the whole chain's answer for day has the expected status, and every sale.
func (p *processFixture) waitForStatus(day, expected string) {
	p.t.Helper()
	analyst := client.NewAnalyst(p.ListHTTPAddresses(), p.AnalystToken)
	defer analyst.Close()
	requireNoError(p.t, localcluster.WaitUntil(p.ctx, func() error {
		result, err := analyst.Query(p.ctx, &client.Query{From: day, To: day})
		if err == nil && (result.Status != expected || result.GetTotal("sales_cents") != p.salesCents.Load()) {
			return fmt.Errorf("result is %s with %d cents and coverage %+v; expected %s",
				result.Status, result.GetTotal("sales_cents"), result.Coverage, expected)
		}
		return err
	}))
}

func TestGapIsListedAndClearedCentrally(t *testing.T) {
	p := startProcesses(t)
	day, otherDay, gateway := p.sellOnPastDay(), formatPastDay(5), p.Gateways[1]
	rejections := []client.RejectedReceipt{{ID: "a", Date: day}, {ID: "b", Date: otherDay}}
	requireNoError(t, gateway.Client.ReportRejections(p.ctx, rejections))
	listed := p.waitForHealth("S1", func(health client.StoreHealth) bool {
		return strings.Count(fmt.Sprint(health.Gaps), "rejected_transactions") == 2
	})

	// An offline store stays known through a restart of every aggregator.
	gateway.Kill()
	for _, aggregator := range p.Aggregators {
		requireNoError(t, aggregator.Stop())
	}
	requireNoError(t, p.StartAggregators(p.ctx))
	offline := p.waitForHealth("S1", func(health client.StoreHealth) bool { return !health.IsConnected })
	isKept := offline.Certificate == listed.Certificate && offline.Software == listed.Software
	if !isKept || offline.LastContact.Before(listed.LastContact) || offline.LastContact.Second() != 0 {
		t.Errorf("health after the restart = %+v; before it, %+v", offline, listed)
	}
	output, err := p.runCommand("status", "--chain-dir", p.BundleDirectory)
	requireNoError(t, err)
	expectOutput(t, output, "disconnected,gaps", day+" to "+day+" rejected_transactions")
	output, err = p.runCommand("version")
	requireNoError(t, err)
	expectOutput(t, output, "storesum "+listed.Software+" (go")
	_, err = p.tryClusterCommand("clear-gaps", "S1", "--from", day, "--to", formatPastDay(-1))
	expectError(t, err, "is not connected, and its business day "+formatPastDay(-1)+" has not ended")

	requireNoError(t, gateway.Restart(p.ctx))
	p.waitForHealth("S1", func(health client.StoreHealth) bool { return health.IsConnected })
	for range 2 {
		expectOutput(t, p.runClusterCommand("clear-gaps", "S1", "--from", day), "remaining gap: "+otherDay)
	}
	_, err = gateway.Settle(p.ctx)
	requireNoError(t, err)
	p.waitForStatus(day, client.StatusComplete)
}

func TestMistypedStoreIDLeavesNoTrace(t *testing.T) {
	p := startProcesses(t)
	day, stores := p.sellOnPastDay(), p.Chain.Stores
	applyStores := func(entries []chainfile.FileStore, flags ...string) (string, error) {
		p.Chain.Stores = entries
		return p.tryClusterCommand(append([]string{"apply", "--chain", p.writeChainFile()}, flags...)...)
	}
	mistyped := slices.Clone(stores)
	mistyped[1].ID = "SI"
	output, err := applyStores(mistyped, "--dry-run")
	requireNoError(t, err)
	expectOutput(t, output, storeRemoved+":\n  S1", storeAddedWithoutDate+":\n  SI", "have data: store S1;")
	_, err = applyStores(mistyped)
	expectError(t, err, "--confirm-removal")
	output, err = applyStores(stores)
	requireNoError(t, err)
	expectOutput(t, output, "matches revision 1", "revision 1 is the newest")

	_, err = applyStores(mistyped, "--confirm-removal")
	requireNoError(t, err)
	p.waitForStatus(day, client.StatusPartial)
	_, err = applyStores(stores)
	requireNoError(t, err)
	p.waitForStatus(day, client.StatusPartial)
	p.runClusterCommand("purge-store", "SI")
	p.waitForStatus(day, client.StatusComplete)

	// The same holds if a gateway was started for the mistyped id, and sold nothing.
	_, err = applyStores(mistyped, "--confirm-removal")
	requireNoError(t, err)
	for id, expected := range map[string]string{"S1": "has sales", "SI": "still lists", "S99": "no store"} {
		_, err = p.tryClusterCommand("purge-store", id)
		expectError(t, err, expected)
	}
	gateway, err := p.AddGateway("SI")
	requireNoError(t, err)
	requireNoError(t, gateway.Restart(p.ctx))
	p.waitForHealth("SI", func(health client.StoreHealth) bool { return health.Version > 0 })
	gateway.Kill()
	_, err = applyStores(stores, "--confirm-removal")
	requireNoError(t, err)
	p.runClusterCommand("purge-store", "SI", "--confirm-no-sales")
	p.waitForStatus(day, client.StatusComplete)
}

func TestRemovingSoldCategoryNeedsConfirmation(t *testing.T) {
	p := startProcesses(t)
	requireNoError(t, p.sellBatch())
	p.Chain.Categories = []chainfile.FileCategory{{ID: "mlik", Department: "dairy"}}
	p.writeChainFile()
	_, err := p.tryClusterCommand("rebalance", "--chain", p.ChainPath)
	expectError(t, err, "have data: category milk;")
	p.runClusterCommand("apply", "--chain", p.ChainPath, "--confirm-removal")
	p.Chain.Categories[0].ID = "milk"
	expectOutput(t, p.runClusterCommand("apply", "--chain", p.writeChainFile()), categoryRemoved+":\n  mlik")
}
