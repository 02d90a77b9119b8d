package query

import (
	"fmt"
	"testing"
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
)

func TestGroupsAreBuiltDuringContinuousPublications(t *testing.T) {
	c := newSmallCluster(t, 1, nil)
	c.publishPair(0, buildRecordedSummary(t, afterClose), 100, 110)
	node := c.nodes[0]
	node.AdvanceSums()
	node.publishTime.Store(time.Now().Add(time.Hour).UnixNano())
	for range 2 { // The first pass may build only bases.
		assertEqual(t, node.maintainShards(t.Context(), node.getRevision(), node.readMaintenanceTime()), nil)
	}
	assertEqual(t, len(node.getGroups()), 1)
	assertRows(t, c.execute(0, buildComparison("sales_cents_change")), "[10]")
	assertEqual(t, node.getGroups()[0].IsOutdated(), false)
}

// addStoreAndCategory edits the chain file, so the folded products gain the category too.
func (g *generator) addStoreAndCategory() {
	old, code := g.catalog, len(g.stores)
	g.file.Stores = append(g.file.Stores, chainfile.FileStore{
		ID: fmt.Sprint("S", code), Region: "east", TimeZone: pick(g, "America/Chicago", "Europe/Berlin"),
		Attributes: map[string]string{"format": "large"},
	})
	g.file.Categories = append(g.file.Categories, chainfile.FileCategory{ID: fmt.Sprint("new", code), Department: "d1"})
	next := compileFile(g.t, g.file, old)
	next.Placement = old.Placement
	for index := range next.Stores {
		next.Stores[index].Shard = old.Stores[index%len(old.Stores)].Shard
	}
	g.db.SetCatalog(next)
	g.stores = append(g.stores, storeState{})
	g.changeCatalog(func(c *chain.Catalog) { *c = *next })
}

// No maintenance runs after the first build, so every answer comes from the first groups.
func TestGroupsOutliveNewStoresAndCategories(t *testing.T) {
	for _, seed := range []uint64{2, 4, 7} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			g := newGeneratorWithNodes(t, seed, 1)
			g.hasOnlyKnownProducts = true
			g.publishHistory()
			g.rebuildSums(0)
			group := g.nodes[0].getGroups()[0]
			for range 3 {
				g.addStoreAndCategory()
				g.advanceStore(chain.StoreCode(len(g.stores)-1), []cell.Day{g.last - 8, g.last - 7, g.last - 1, g.last})
				g.publishChanges(false)
				for _, groupBy := range [][]string{{"category"}, {"day", "department"}, {"hour"}, {"region"}, nil} {
					g.checkQuery(g.drawQuery())
					g.checkQuery(&model.Query{
						From: (g.last - 6).String(), To: g.last.String(), CompareDays: 7, GroupBy: groupBy, Bounds: true,
					})
				}
				g.nodes[0].advanceGroups()
				assertEqual(t, group.IsOutdated(), false)
			}
		})
	}
}
