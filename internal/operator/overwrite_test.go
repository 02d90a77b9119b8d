package operator

import (
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
)

func TestStaleChainFileUndoesNoEdit(t *testing.T) {
	m := newMockCluster(t, 1)
	swapDirectories, staleStores := m.copyOutputDirectory(), slices.Clone(m.file.Stores)
	m.file.Stores[0].Name, m.file.Privacy.MinShoppers = "Renamed", 20
	m.file.Stores = append(m.file.Stores, chainfile.FileStore{ID: "new", Region: "north", TimeZone: "UTC"})
	requireNoError(t, m.applyFile())
	current := *m.file
	swapDirectories()
	requireNoError(t, m.addToken("analyst")) // It updates the cache, and not the chain file.

	m.file.Stores, m.file.Privacy.MinShoppers, m.file.WeekStart = staleStores, 0, "monday"
	for _, expected := range []string{`store S0 name (now "Renamed")`, "store new id", "privacy (now"} {
		expectError(t, m.applyFile(), expected)
	}
	m.expectRevision(3)
	m.file.Stores, m.file.Privacy = current.Stores, current.Privacy
	requireNoError(t, m.applyFile())
	m.file.Stores[0].Name = "Renamed again"
	requireNoError(t, m.applyFile())

	swapDirectories()
	m.file.WeekStart = ""
	expectError(t, m.applyFile(), "week_start")
	requireNoError(t, m.runProcedure(func(o *Operator) error {
		o.IsOverwriteConfirmed = true
		return o.Apply(t.Context(), m.writeFile())
	}))
	m.expectRevision(6)
}

func TestStaleChainFileUndoesNoMoveOfAStore(t *testing.T) {
	m := newMockCluster(t, 1)
	m.file.Regions = append(m.file.Regions, chain.Named{ID: "west"})
	requireNoError(t, m.applyFile())
	swapDirectories, staleRegion := m.copyOutputDirectory(), m.file.Stores[0].Region
	m.file.Stores[0].Region = "west"
	requireNoError(t, m.applyFile())

	swapDirectories()
	m.file.Stores[0].Region, m.file.WeekStart = staleRegion, "monday"
	expectError(t, m.applyFile(), `store S0 region (now "west")`)
	m.file.Stores[0].Region = "west"
	requireNoError(t, m.applyFile())
}
