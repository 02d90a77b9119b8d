package query

import (
	"fmt"
	"slices"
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
	node.cluster.sealCuts()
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
	code := len(g.stores)
	g.file.Stores = append(g.file.Stores, chainfile.FileStore{
		ID: fmt.Sprint("S", code), Region: "east", TimeZone: pick(g, "America/Chicago", "Europe/Berlin"),
		Attributes: map[string]string{"format": "large"},
	})
	g.file.Categories = append(g.file.Categories, chainfile.FileCategory{ID: fmt.Sprint("new", code), Department: "d1"})
	g.stores = append(g.stores, storeState{})
	g.installFile()
}

func (g *generator) installFile() {
	old := g.catalog
	next := compileFile(g.t, g.file, old)
	next.Placement = old.Placement
	for index := range next.Stores {
		next.Stores[index].Shard = old.Stores[index%len(old.Stores)].Shard
	}
	g.db.SetCatalog(next)
	g.changeCatalog(func(c *chain.Catalog) { *c = *next })
}

// checkLastWeek checks a random query, and a comparison of the last week, for each of groupings.
func (g *generator) checkLastWeek(groupings [][]string) {
	for _, groupBy := range groupings {
		g.checkQuery(g.drawQuery())
		g.checkQuery(&model.Query{
			From: (g.last - 6).String(), To: g.last.String(), CompareDays: 7, GroupBy: groupBy, Bounds: true,
		})
	}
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
				g.checkLastWeek([][]string{{"category"}, {"day", "department"}, {"hour"}, {"region"}, nil})
				g.nodes[0].advanceGroups()
				assertEqual(t, group.IsOutdated(), false)
			}
		})
	}
}

// moveCategories gives a third of the categories another department.
func (g *generator) moveCategories() {
	for index := range g.file.Categories {
		if g.IntN(3) == 0 {
			g.file.Categories[index].Department = pick(g, g.file.Departments...).ID
		}
	}
	g.installFile()
}

// The first groups answer across moves of categories, also back to their department, and need no rebuild.
func TestGroupsOutliveMovedCategories(t *testing.T) {
	for _, seed := range []uint64{2, 4, 7} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			g := newGeneratorWithNodes(t, seed, 1)
			g.hasOnlyKnownProducts = true
			g.publishHistory()
			g.rebuildSums(0)
			node := g.nodes[0]
			group := node.getGroups()[0]
			for range 4 {
				g.moveCategories()
				g.publishChanges(false)
				g.checkLastWeek([][]string{{"department"}, {"day", "department"}, {"hour", "department"}, {"category"}})
				node.advanceGroups()
				assertEqual(t, group.IsOutdated(), false)
			}
			g.prepareGroups(0)
			assertEqual(t, node.getGroups()[0].Group, group.Group)
		})
	}
}

// Without a group, scans take several times as long until the rebuild ends, so a busy node refuses pages.
func TestGroupsOutliveAChangeOfAStoresHours(t *testing.T) {
	for _, seed := range []uint64{2, 4, 7} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			g := newGeneratorWithNodes(t, seed, 1)
			g.publishHistory()
			g.rebuildSums(0)
			node := g.nodes[0]
			group := node.getGroups()[0]
			for code, daysAhead := range []cell.Day{30, 4, 3, 4} {
				g.changeCatalog(func(c *chain.Catalog) {
					rules := c.Stores[code].Calendar
					later := rules[len(rules)-1]
					later.From, later.TimeZone = g.last+daysAhead, "Pacific/Honolulu"
					if daysAhead >= 4 { // The earlier days have cells.
						later.StartHour = (later.StartHour + code) % 6
					}
					c.Stores[code].Calendar = append(slices.Clone(rules), later)
				})
				g.publishChanges(false)
				g.checkLastWeek([][]string{{"category"}, {"day"}, {"hour"}, {"region"}, nil})
				node.advanceGroups()
				if group.IsOutdated() {
					t.Fatalf("the group is outdated after the change of store %d", code)
				}
			}
		})
	}
}
