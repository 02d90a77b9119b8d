package cases

import (
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/chain/chainfile"
)

// readAdoptedCatalog returns the newest catalog on an aggregator's disk.
func (f *fixture) readAdoptedCatalog() *chain.Catalog {
	newest := &chain.Catalog{}
	for _, aggregator := range f.Aggregators {
		content, _, err := catalogfile.ReadSaved(aggregator.DataDirectory)
		f.requireNoError(err)
		if content.Catalog.Revision > newest.Revision {
			newest = content.Catalog
		}
	}
	return newest
}

func TestGatewayHandsBackALostCategory(t *testing.T) {
	f, s := startTradingStore(t, getTime(0, 12))
	f.startOnEmptyDisksWithOldBundles(func() {
		s.applyEdits(func(file *chainfile.File) {
			file.Categories = append(file.Categories, chainfile.FileCategory{ID: "kefir", Department: "dairy"})
		})
	})
	s.requireSyncWithKefir()
	f.requireOracleTotals()
	if !slices.ContainsFunc(f.readAdoptedCatalog().Products, func(p chain.Product) bool { return p.ID == "kefir" }) {
		t.Error("the aggregators have the store's cells without the category kefir")
	}
}

func TestGatewayOfAnUnknownStoreHandsBackItsEntry(t *testing.T) {
	f, _ := startTradingStore(t, getTime(0, 12))
	f.startOnEmptyDisksWithOldBundles(func() { f.applyStoreAddition(formatDate(0)) })
	gateway, err := f.AddGateway("S9")
	f.requireNoError(err)
	f.requireNoError(gateway.Restart(f.ctx))
	f.addStore(gateway)
	f.sellAndSync(2)
	if store := f.readAdoptedCatalog().Stores[1]; store.ID != "S9" || store.IsMissing {
		t.Fatalf("store code 1 is %+v, expected the entry of S9", store)
	}
	f.runClusterCommand("recover") // Only the output directory has the central sections, with the store's certificate.
	f.sellAndSync(1)
	f.requireOracleTotals()
}

func TestGatewayWithAStaleEntryIsRefusedUntilRecover(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 2})
	f.sellAndSync(1)
	current, stale := f.stores[0], f.stores[1]
	stale.Link.Cut()
	f.startOnEmptyDisksWithOldBundles(func() {
		current.applyEdits(func(file *chainfile.File) { file.Stores[1].Name = "Renamed" })
	})
	current.recordHours(1)
	current.waitUntilAcked()
	stale.Link.Restore()
	stale.recordHours(1)
	stale.recoverFork()
	stale.waitUntilAcked()
	f.requireOracleTotals()
}

func TestForkedGatewayKeepsRecording(t *testing.T) {
	f, s := startTradingStore(t, getTime(0, 12))
	editOnEmptyAggregators(s, 2)
	s.waitForFork()
	s.recordHours(2)
	s.restartAtTillTime()
	s.recordHours(1)
	s.recoverFork()
	s.waitUntilAcked()
	f.requireOracleTotals()
}
