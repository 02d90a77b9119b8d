package upgrade

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/tools/demo"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

func (f *fixture) upgradeNode(node *localcluster.Node) {
	f.t.Helper()
	requireNoError(f.t, node.Stop())
	node.Binary = clustertest.GetBinary(f.t)
	requireNoError(f.t, node.Restart(f.ctx))
}

// upgradeGateway requires that the new gateway knows every transaction.
func (f *fixture) upgradeGateway(s *store) {
	f.t.Helper()
	before := s.totals
	f.upgradeNode(s.Node)
	requireNoError(f.t, demo.SendTransactions(f.ctx, s.Client, s.journal))
	requireNoError(f.t, f.recordGateway(s))
	if !s.needsReplay && s.totals.Recorded != before.Recorded || s.totals.Version < before.Version {
		f.t.Fatalf("the upgrade and a replay changed store %s from %+v to %+v", s.ID, before, s.totals)
	}
}

// requireClosedDays requires, with no settle, that each closed day is complete at each of stores.
func (f *fixture) requireClosedDays(stores []*store) {
	for _, s := range stores {
		for day := firstDay; day < cell.GetDay(f.now)-1; day++ {
			if result := f.waitForAnswer(f.readers[0], buildDayQuery(s.ID, day)); result.Status != client.StatusComplete {
				f.t.Errorf("%s of store %s is %+v, expected complete", day, s.ID, result)
			}
		}
	}
}

// requireCommands settles with the oldest supported command, and compares its answers with the tills.
func (f *fixture) requireCommands() {
	binary := clustertest.GetBinary(f.t)
	if f.previous.isSupported() {
		binary = f.previous.binary
	}
	directory := []string{"--chain-dir", f.BundleDirectory}
	access := append([]string{"--aggregator", strings.Join(f.ListHTTPAddresses(), ",")}, directory...)
	var gateways []string
	for _, s := range f.stores {
		gateways = append(gateways, "--gateway", s.ID+"="+s.HTTPAddress)
	}
	f.runCommand(binary, slices.Concat([]string{"settle"}, directory, gateways)...)
	f.runCommand(binary, slices.Concat([]string{"verify", "--wait", testTimeout.String()}, access, gateways)...)
	f.runCommand(binary, slices.Concat([]string{"status"}, access, gateways)...)
	query := buildAllTimeQuery(client.DimensionStore)
	arguments := append([]string{"query", "--from", query.From, "--to", query.To, "--group-by", "store"}, access...)
	table := strings.Join(strings.Fields(f.runCommand(binary, arguments...)), ",")
	export := f.runCommand(binary, append(arguments, "--format", "csv")...)
	for _, s := range f.stores {
		requireNoError(f.t, f.recordGateway(s))
		till := s.oracle.SumTotals()
		expected := fmt.Sprintf("%s,%d,%d,%d,%d,%d",
			s.ID, till.SalesCents, till.Units, till.RefundCents, till.RefundUnits, till.Footfall)
		if !strings.Contains(table, expected) || !strings.Contains(export, expected) {
			f.t.Errorf("expected %s in both of:\n%s\n%s", expected, table, export)
		}
	}
}

func (f *fixture) wipeAggregators() {
	for _, aggregator := range f.Aggregators {
		requireNoError(f.t, aggregator.Wipe())
	}
}

// restoreAggregators also stops the gateways, so that the backup is the only source of cells.
func (f *fixture) restoreAggregators(backupDirectory string) {
	for _, s := range f.stores {
		s.Kill()
	}
	f.restoreFromBackup(backupDirectory)
}

func (f *fixture) restoreFromBackup(backupDirectory string) {
	f.wipeAggregators()
	for _, node := range f.Aggregators {
		f.runCommand(node.Binary, "restore", "--from", backupDirectory, "--bundle", node.BundleDirectory,
			"--data-dir", node.DataDirectory, "--catalog", filepath.Join(f.BundleDirectory, "catalog.json"))
	}
	requireNoError(f.t, f.StartAggregators(f.ctx))
}

// acceptRestore makes the restored stores available without their gateways.
func (f *fixture) acceptRestore() {
	endpoint := client.NewEndpoint(f.Aggregators[0].HTTPAddress, f.AnalystToken)
	defer endpoint.Close()
	requireNoError(f.t, localcluster.WaitUntil(f.ctx, func() error {
		list, err := endpoint.ListStores(f.ctx)
		isPending := func(s client.StoreHealth) bool { return s.Version == 0 || s.RestoredEpoch == 0 }
		if slices.ContainsFunc(list.Stores, isPending) {
			return fmt.Errorf("the stores are %+v, expected all to be restored", list.Stores)
		}
		return err
	}))
	for _, s := range f.stores {
		f.runCommand(f.Aggregators[0].Binary, "cluster", "clear-gaps", s.ID,
			"--from", "1971-01-01", "--chain-dir", f.BundleDirectory)
	}
}

// requireCheckedClaims compares each answer that called a store-day complete with the tills.
func (f *fixture) requireCheckedClaims() {
	minCount := (storeCount - 2) * int(cell.GetDay(f.now)-firstDay)
	if checkedCount := f.history.checkClaims(); checkedCount < minCount {
		f.t.Errorf("%d complete store-days were compared with the tills, expected at least %d", checkedCount, minCount)
	}
}

// tradeUntilReleasesArePending returns once the small store withholds sales of more than one day, and another store
// withholds returns. A gateway's upgrade must keep both.
func (f *fixture) tradeUntilReleasesArePending() {
	hasPendingReturns := func(s *store) bool { return s.totals.Withheld.RefundCents > 0 }
	small := f.stores[0]
	for small.totals.Withheld.Footfall <= smallStoreBasketCount || !slices.ContainsFunc(f.stores, hasPendingReturns) {
		requireNoError(f.t, f.runSteps(1))
	}
}
