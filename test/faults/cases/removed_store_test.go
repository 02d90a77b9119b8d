package cases

import (
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogapi"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/chain/signed"
	"github.com/storesum/storesum/internal/wire"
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

// startOnEmptyDisksWithOldBundles runs edit, and then starts every aggregator empty, with its bundle from before edit.
func (f *fixture) startOnEmptyDisksWithOldBundles(edit func()) {
	for _, aggregator := range f.Aggregators {
		aggregator.BundleDirectory = f.copyDirectory(aggregator.BundleDirectory)
	}
	edit()
	for _, aggregator := range f.Aggregators {
		f.requireNoError(aggregator.Wipe())
	}
	f.resetMinVersions()
	f.requireNoError(f.StartAggregators(f.ctx))
}

// waitForHandBack returns once empty aggregators have the gateway's catalog, which precedes its cells. A query cannot
// show that, since tokens are refused while an adopted catalog lacks its central sections.
func (s *store) waitForHandBack() {
	s.recordHours(1)
	s.waitUntilAcked()
}

// runRemovalAroundALoss removes a store that has sales, before or after the loss of all central disks.
func runRemovalAroundALoss(f *fixture, isRemovedFirst bool, applyArguments ...string) {
	trading, removed := f.stores[0], f.stores[1]
	for _, s := range f.stores {
		s.tradeUntil(getTime(1, 7))
		s.closeDay(0)
		s.waitUntilAcked()
	}
	removed.Kill()
	f.Chain.Stores = f.Chain.Stores[:1]
	f.startOnEmptyDisksWithOldBundles(func() {
		if isRemovedFirst {
			f.runOnEditedChain("apply", "--confirm-removal")
		}
	})
	trading.waitForHandBack()
	f.runOnEditedChain(applyArguments...)
	trading.recordHours(1)
	trading.waitUntilAcked()
	f.requireChainStatus(0, "partial")
}

func TestRemovedStoreStaysExpectedAfterALossAndApply(t *testing.T) {
	runRemovalAroundALoss(startFixture(t, fixtureOptions{}), true, "apply", "--confirm-removal")
}

func TestStoreRemovedAfterALossIsExpected(t *testing.T) {
	runRemovalAroundALoss(startFixture(t, fixtureOptions{}), false, "apply", "--confirm-removal")
}

func TestRemovedStoreThatTheOldBundlesLackIsExpected(t *testing.T) {
	f, s := startTradingStore(t, getTime(1, 7))
	added := f.Chain.Stores[0]
	added.ID = "S9"
	f.Chain.Stores = append(f.Chain.Stores, added)
	f.startOnEmptyDisksWithOldBundles(func() { f.applyChain() })
	s.waitForHandBack()
	f.Chain.Stores = f.Chain.Stores[:1]
	f.runOnEditedChain("apply", "--confirm-removal")
	s.recordHours(1)
	s.waitUntilAcked()
	f.requireChainStatus(0, "partial")
}

// The bundles are installed again from the output directory. See journal/bugs/catalog.md#apply-erases-history-mark.
func TestStoreRemovedAfterALossWithoutConfirmationIsExpected(t *testing.T) {
	runRemovalAroundALoss(startFixture(t, fixtureOptions{}), false, "apply")
}

func TestBackupSucceedsWhileWritesWait(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1, useProxy: true})
	backups, s := newBackupDirectory(f), f.stores[0]
	f.sellAndSync(2)
	// Each replica saves the next version, and none hears that the others have.
	var writerIDs sync.Map
	f.proxy.SetFilter(func(sourceID, _ string, message proto.Message) bool {
		sent, _ := message.(*wire.PeerMessage)
		for _, entry := range sent.GetStatus().GetEntries() {
			if entry.Version > s.acked.Version {
				entry.Version = s.acked.Version
				writerIDs.Store(sourceID, nil)
			}
		}
		return true
	})
	s.recordHours(1)
	for _, aggregator := range f.Aggregators {
		f.waitUntil(func() error {
			if _, hasWritten := writerIDs.Load(aggregator.ID); !hasWritten {
				return fmt.Errorf("%s has not saved the next version", aggregator.ID)
			}
			return nil
		})
	}
	backups.createBackup("--wait", "0")
}

func TestDaysOfARemovedStoreWithoutAStateCanBeCleared(t *testing.T) {
	f := newFixture(t, fixtureOptions{})
	backups, trading, removed := newBackupDirectory(f), f.stores[0], f.stores[1]
	f.requireNoError(f.StartAggregators(f.ctx))
	f.requireNoError(trading.Restart(f.ctx))
	f.Chain.Stores = f.Chain.Stores[:1]
	f.applyChain()
	backups.createBackup()
	backups.restoreAggregators(f.Aggregators...)
	trading.tradeUntil(getTime(2, 7))
	trading.waitUntilAcked()

	backups.acceptLoss(1, removed)
	f.requireChainStatus(1, "partial")
	f.runClusterCommand("clear-gaps", removed.ID, "--from", formatDate(0))
	f.requireChainStatus(1, "complete")
}

func TestStoreThatIsRemovedBesideAnUnavailableOneLeavesNoTrace(t *testing.T) {
	f := newFixture(t, fixtureOptions{})
	backups, trading, mistyped := newBackupDirectory(f), f.stores[0], f.stores[1]
	f.requireNoError(f.StartAggregators(f.ctx))
	f.runClusterCommand("revoke", "--store", mistyped.ID)
	f.requireNoError(trading.Restart(f.ctx))
	trading.tradeUntil(getTime(1, 7))
	trading.waitUntilAcked()
	trading.Kill()
	backups.createBackup()
	backups.restoreAggregators(f.Aggregators...)
	trading.requireUnavailable()
	f.Chain.Stores[1].ID = "corrected"
	f.runOnEditedChain("apply", "--confirm-removal")
	f.runClusterCommand("purge-store", mistyped.ID)

	query := client.Query{From: formatDate(0), To: formatDate(0), AllowPartial: true}
	var result struct{ Coverage struct{ Behind []string } }
	f.waitUntil(func() error {
		return f.callEndpoint(f.Aggregators[0].Node, f.AnalystToken, http.MethodPost, "/v1/query", query, &result)
	})
	if behind := result.Coverage.Behind; slices.Contains(behind, mistyped.ID) {
		t.Fatalf("the stores %v are behind, expected no %s", behind, mistyped.ID)
	}
}

func (f *fixture) readBundleUpdate(path string) *signed.Update {
	return f.loadBundle(filepath.Join(f.BundleDirectory, path)).Snapshot.BuildUpdate(nil)
}

func (f *fixture) offerUpdate(update *signed.Update) {
	f.t.Helper()
	first := f.Aggregators[0]
	token := f.loadBundle(first.BundleDirectory).OperatorToken
	f.requireNoError(f.callEndpoint(first.Node, token, http.MethodPost, catalogapi.OfferPath, update.Encode(), nil))
}

func TestStoreWithoutAnEntryIsUnavailableInEveryRegion(t *testing.T) {
	f := newFixture(t, fixtureOptions{})
	f.requireNoError(f.StartAggregators(f.ctx))
	fields := strings.Fields(f.runClusterCommand("add-token", "ann", "--region", "south"))
	f.startOnEmptyDisksWithOldBundles(func() { f.applyStoreAddition(formatDate(0)) })
	requireUnavailable := func(expected ...string) {
		t.Helper()
		query := client.Query{From: formatDate(0), To: formatDate(0), AllowPartial: true}
		query.Filter.Region = []string{"south"}
		for _, token := range []string{f.AnalystToken, fields[len(fields)-1]} {
			var result struct {
				Coverage struct{ Unavailable []string }
			}
			f.waitUntil(func() error {
				return f.callEndpoint(f.Aggregators[1].Node, token, http.MethodPost, "/v1/query", query, &result)
			})
			if !slices.Equal(result.Coverage.Unavailable, expected) {
				t.Fatalf("got the unavailable stores %v, expected %v", result.Coverage.Unavailable, expected)
			}
		}
	}

	// The lost edit has issued a certificate, which is in the central sections.
	update := f.readBundleUpdate("aggregators/" + f.Aggregators[0].ID)
	central := update.Central
	update.Central, update.Entries = nil, nil
	f.offerUpdate(update)
	for _, aggregator := range f.Aggregators {
		f.requireRefusal(f.callEndpoint(aggregator.Node, f.AnalystToken, http.MethodPost, "/v1/query", buildQuery(), nil),
			http.StatusServiceUnavailable, client.CodeUnavailable)
	}
	update.Central = central
	f.offerUpdate(update)
	requireUnavailable(chain.FormatPlaceholderID(2))
	f.offerUpdate(f.readBundleUpdate("stores/S9"))
	requireUnavailable()
}
