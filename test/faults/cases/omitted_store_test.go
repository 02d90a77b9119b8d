package cases

import (
	"net/http"
	"path/filepath"
	"slices"
	"testing"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain/catalogfile"
)

// applyStoreAddition adds a store S9 to the running chain.
func (f *fixture) applyStoreAddition(openedDate string) {
	added := f.Chain.Stores[0]
	added.ID, added.Opened = "S9", openedDate
	f.Chain.Stores = append(f.Chain.Stores, added)
	f.applyChain()
}

// startWithOmittedStore returns a chain that was restored without a store that had synced, and whose gateway is down.
func startWithOmittedStore(t *testing.T) (*fixture, *store) {
	f, s := startTradingStore(t, getTime(1, 7))
	backups, oldOutput := newBackupDirectory(f), f.copyDirectory(f.BundleDirectory)
	backups.createBackup()
	f.applyStoreAddition(formatDate(0))
	gateway, err := f.AddGateway("S9")
	f.requireNoError(err)
	gateway.BundleDirectory = f.copyDirectory(gateway.BundleDirectory)
	f.requireNoError(gateway.Restart(f.ctx))
	f.addStore(gateway)
	f.stores[1].tradeUntil(getTime(1, 7))
	f.stores[1].waitUntilAcked()
	omitted := f.stores[1]
	omitted.Kill()
	f.Chain.Stores, f.stores = f.Chain.Stores[:1], f.stores[:1]
	backups.restoreWithOutputDirectory(oldOutput)
	s.recoverFork()
	f.Chain.Stores[0].Name = "Renamed"
	f.applyChain()
	s.recordHours(1)
	s.waitUntilAcked()
	return f, omitted
}

func TestOmittedStoreIsUnavailableUntilItsCellsReturn(t *testing.T) {
	f, omitted := startWithOmittedStore(t)
	f.runClusterCommand("recover", "--catalog", filepath.Join(omitted.BundleDirectory, catalogfile.FileName))
	omitted.requireUnavailable()
}

func TestPurgedPlaceholderIsNotExpected(t *testing.T) {
	f, _ := startWithOmittedStore(t)
	f.runClusterCommand("purge-store", "unknown-store-1")
	f.requireChainStatus(0, "exact")
}

func TestStoreThatAnOlderOutputDirectoryOmitsIsExpected(t *testing.T) {
	f, omitted := startWithOmittedStore(t)
	query := client.Query{From: formatDate(0), To: formatDate(0), AllowPartial: true}
	var result struct {
		Status   string
		Coverage struct{ Unavailable []string }
	}
	sendQuery := func() error {
		return f.callEndpoint(f.Aggregators[0].Node, f.AnalystToken, http.MethodPost, "/v1/query", query, &result)
	}
	f.waitUntil(sendQuery)
	if result.Status != client.StatusPartial || !slices.Contains(result.Coverage.Unavailable, "unknown-store-1") {
		t.Fatalf("the answer is %+v, expected partial, with the omitted store unavailable", result)
	}
	query.AllowPartial = false
	f.requireRefusal(sendQuery(), http.StatusServiceUnavailable, client.CodeUnavailable)

	f.stores = append(f.stores, omitted)
	omitted.restartAtTillTime()
	f.requireOracleTotals()
}

func TestUnopenedStoreBlocksNoEditAfterARestore(t *testing.T) {
	f, s := startTradingStore(t, getTime(0, 12))
	f.applyStoreAddition(formatDate(60))
	backups := newBackupDirectory(f)
	backups.createBackup()
	backups.restoreAggregators(f.Aggregators...)
	s.recordHours(1)
	s.waitUntilAcked()
	f.Aggregators[2].Kill()
	f.Chain.Stores[0].Name = "Renamed"
	f.applyChain()
}
