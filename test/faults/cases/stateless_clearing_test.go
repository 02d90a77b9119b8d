package cases

import (
	"net/http"
	"slices"
	"testing"

	"github.com/storesum/storesum/client"
)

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
