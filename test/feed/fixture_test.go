//go:build linux

// Package feed_test compares the tables of storesum feed, in PostgreSQL and in DuckDB, with /v1/query.
package feed_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

const (
	waitTimeout = time.Minute
	// quotedText is special in SQL, in CSV, in an array literal and in COPY's text format.
	quotedText = `o'Neil "5%", {\N}; --é`
)

// startTime is on a Saturday, 8 days before New York repeats an hour.
var startTime = time.Date(2025, 10, 25, 6, 30, 0, 0, time.UTC)

// fixture is a chain of 3 stores in 3 time zones. Of its 4 aggregators, one lacks each shard.
type fixture struct {
	*localcluster.Cluster
	t      *testing.T
	client *client.Analyst
	random *rand.Rand
	now    time.Time
	// returnable holds, by store, the sales that have not been returned.
	returnable       map[string][]client.Transaction
	transactionCount int
}

func startFixture(t *testing.T) *fixture {
	file := &chainfile.File{
		Regions: []chain.Named{{ID: "north", Name: "North\x00"}, {ID: quotedText}},
		Stores: []chainfile.FileStore{
			{ID: "N1", Name: quotedText, Region: "north", TimeZone: "America/New_York"},
			{ID: "N2", Region: "north", TimeZone: "Asia/Kolkata", Attributes: map[string]string{"format": quotedText}},
			{ID: "S1", Region: quotedText, TimeZone: "UTC"},
		},
		StoreGroups: []chainfile.FileStoreGroup{{ID: "pilot", Stores: []string{"N1", "S1"}}},
		Departments: []chain.Named{{ID: "dairy"}, {ID: "bakery"}},
		Categories:  []chainfile.FileCategory{{ID: "milk", Department: "dairy"}, {ID: quotedText, Department: "bakery"}},
		WeekStart:   "sunday", TillsRetry: true,
	}
	for index := range 80 {
		file.Categories = append(file.Categories,
			chainfile.FileCategory{ID: fmt.Sprint("c", index), Department: file.Departments[index%2].ID})
	}
	f := &fixture{t: t, random: rand.New(rand.NewPCG(1, 1)), now: startTime, returnable: map[string][]client.Transaction{}}
	f.Cluster = clustertest.Start(t, localcluster.Options{
		Chain: file, AggregatorCount: 4, ManualClock: startTime, AggregatorClock: startTime,
	})
	f.client = client.NewAnalyst(f.ListHTTPAddresses(), f.AnalystToken)
	t.Cleanup(f.client.Close)
	return f
}

func (f *fixture) requireNoError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) waitUntil(check func() error) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), waitTimeout)
	defer cancel()
	f.requireNoError(localcluster.WaitUntil(ctx, check))
}

func (f *fixture) newTransaction(kind string, instant time.Time) client.Transaction {
	f.transactionCount++
	id := fmt.Sprint("t", f.transactionCount)
	return client.Transaction{ID: id, Type: kind, Time: instant, Shopper: id}
}

// buildSale picks categories that have their own cell by the hour, the day, the week or never.
func (f *fixture) buildSale(instant time.Time) client.Transaction {
	sale := f.newTransaction(client.TypeSale, instant)
	for _, category := range []string{
		[]string{"milk", "c79"}[f.random.IntN(2)],
		f.Chain.Categories[min(1+int(f.random.ExpFloat64()*9), len(f.Chain.Categories)-1)].ID,
	}[:1+instant.Hour()%2] {
		sale.Lines = append(sale.Lines, client.Line{Category: category, Units: 1, AmountCents: 50 + f.random.Int64N(900)})
	}
	return sale
}

// buildReturns returns the sales at the indexes that pickIndex gives.
func (f *fixture) buildReturns(storeID string, count int, pickIndex func(int) int) (returns []client.Transaction) {
	for range min(count, len(f.returnable[storeID])) {
		index, refund := pickIndex(len(f.returnable[storeID])), f.newTransaction(client.TypeReturn, f.now)
		sale := f.returnable[storeID][index]
		refund.OriginalID, refund.Shopper, refund.Lines = sale.ID, sale.Shopper, sale.Lines
		returns, f.returnable[storeID] = append(returns, refund), slices.Delete(f.returnable[storeID], index, index+1)
	}
	return returns
}

func (f *fixture) sendTransactions(gateway *localcluster.Gateway, transactions []client.Transaction) {
	f.t.Helper()
	report, err := gateway.Client.SendTransactions(f.t.Context(), transactions)
	if err != nil || report.Accepted != len(transactions) {
		f.t.Fatalf("%s reports %+v, error %v", gateway.ID, report, err)
	}
}

// tradeHours has gateways sell for hourCount hours, after returns of random earlier sales.
func (f *fixture) tradeHours(hourCount int, gateways ...*localcluster.Gateway) {
	f.t.Helper()
	for ; hourCount > 24; hourCount -= 24 { // A gateway rejects a time that is further ahead.
		f.tradeHours(24, gateways...)
	}
	for _, gateway := range gateways {
		transactions := f.buildReturns(gateway.ID, 15, f.random.IntN)
		for minute := range 60 * hourCount {
			// One hour of every third day is too quiet for a cell of its own.
			if instant := f.now.Add(time.Duration(minute) * time.Minute); instant.Unix()/3600%72 != 12 || minute%20 == 0 {
				transactions = append(transactions, f.buildSale(instant))
				f.returnable[gateway.ID] = append(f.returnable[gateway.ID], transactions[len(transactions)-1])
			}
		}
		f.sendTransactions(gateway, transactions)
	}
	f.advanceClocks(hourCount, gateways...)
}

func (f *fixture) advanceClocks(hourCount int, gateways ...*localcluster.Gateway) {
	f.t.Helper()
	f.now = f.now.Add(time.Duration(hourCount) * time.Hour)
	f.requireNoError(f.SetAggregatorClock(f.t.Context(), f.now))
	for _, gateway := range gateways {
		_, err := gateway.SetClock(f.t.Context(), f.now)
		f.requireNoError(err)
	}
}

func (f *fixture) waitUntilAcked(gateways ...*localcluster.Gateway) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), waitTimeout)
	defer cancel()
	for _, gateway := range gateways {
		version, err := gateway.SetClock(ctx, f.now)
		f.requireNoError(err)
		f.requireNoError(gateway.Client.WaitUntilAcked(ctx, version))
	}
}

func (f *fixture) buildCommand(arguments ...string) *exec.Cmd {
	return exec.CommandContext(f.t.Context(), clustertest.GetBinary(f.t),
		slices.Concat(arguments, []string{"--chain-dir", f.BundleDirectory})...)
}

// runCommand returns the standard output of storesum.
func (f *fixture) runCommand(arguments ...string) string {
	f.t.Helper()
	command, log := f.buildCommand(arguments...), &strings.Builder{}
	command.Stderr = log
	output, err := command.Output()
	if err != nil {
		f.t.Fatalf("storesum %v: %v\n%s%s", arguments, err, output, log)
	}
	return strings.TrimSpace(string(output))
}

func (f *fixture) requireCommandFailure(message string, arguments ...string) {
	f.t.Helper()
	output, err := f.buildCommand(arguments...).CombinedOutput()
	if err == nil || !strings.Contains(string(output), message) {
		f.t.Fatalf("storesum %v: error %v, expected a failure with %q\n%s", arguments, err, message, output)
	}
}

func (f *fixture) restoreAggregators(backupDirectory string) {
	f.t.Helper()
	for _, aggregator := range f.Aggregators {
		f.requireNoError(aggregator.Wipe())
	}
	for _, aggregator := range f.Aggregators {
		output, err := exec.CommandContext(f.t.Context(), clustertest.GetBinary(f.t), "restore", "--from", backupDirectory,
			"--catalog", filepath.Join(f.BundleDirectory, "catalog.json"), "--bundle", aggregator.BundleDirectory,
			"--data-dir", aggregator.DataDirectory).CombinedOutput()
		if err != nil {
			f.t.Fatalf("restore: %v\n%s", err, output)
		}
	}
	f.requireNoError(f.StartAggregators(f.t.Context()))
}

// runQuery gives query all dates of the chain, unless it has its own.
func (f *fixture) runQuery(query client.Query) (result *client.Result) {
	f.t.Helper()
	if query.From == "" {
		query.From, query.To = "2025-10-19", "2026-01-03"
	}
	f.waitUntil(func() (err error) {
		result, err = f.client.Query(f.t.Context(), &query)
		if refusal, isRefusal := errors.AsType[*client.Error](err); isRefusal && refusal.Code == client.CodeInvalid {
			f.requireNoError(err)
		}
		return err
	})
	return result
}
