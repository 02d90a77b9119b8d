package query

import (
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/budget"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/refusal"
)

func TestPanicFailsOnlyItsRequest(t *testing.T) {
	for _, test := range []struct {
		name, method string
		node         int
		isLagging    bool
	}{
		{"confirmation", "AwaitCuts", 0, false},
		{"local scan", "GetSnapshot", 0, false},
		{"fan-out", "CallPeer", 0, false},
		{"peer's sub-query", "GetSnapshot", 1, true},
		{"hedge", "CallPeer", 0, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			// With 3 nodes, node 0 holds every shard, and calls a peer only as a hedge.
			c := newSmallCluster(t, map[bool]int{true: 3, false: 6}[test.isLagging], nil)
			c.publishPair(0, buildRecordedSummary(t, afterClose), 100, 110)
			registry, node := prometheus.NewRegistry(), c.nodes[test.node]
			node.budget = budget.New(1, registry)
			c.nodes[0].isLagging.Store(test.isLagging)
			c.nodes[2].isDown.Store(test.isLagging)
			c.sealCuts()
			for _, shard := range node.getRevision().heldShards { // A scan then needs the snapshots of storage again.
				assertEqual(t, node.sums.KeepShards(func(other chain.ShardCode) bool { return other != shard }), nil)
			}
			node.panicMethod.Store(test.method)
			query := buildComparison("sales_cents_change")
			_, err := c.nodes[0].Execute(t.Context(), query)
			assertRefusal(t, err, 500, client.CodeInternal, "bug")
			if count := readMetric(t, registry, "storesum_query_panics_total"); count < 1 {
				t.Errorf("counted %v panics, expected at least 1", count)
			}
			node.panicMethod.Store("")
			assertRows(t, c.execute(test.node, query), "[10]")
			assertEqual(t, readMetric(t, registry, "storesum_query_memory_bytes"), 0)
		})
	}
}

// readMetric returns the value of a counter or gauge without labels.
func readMetric(t *testing.T, registry *prometheus.Registry, name string) float64 {
	families, err := registry.Gather()
	for _, family := range families {
		if family.GetName() == name {
			return family.Metric[0].GetCounter().GetValue() + family.Metric[0].GetGauge().GetValue()
		}
	}
	t.Fatalf("metric %s is missing: %v", name, err)
	return 0
}

// editCatalog installs a revision with one random change.
func (g *generator) editCatalog() {
	file := g.file
	store, category := &file.Stores[g.IntN(len(file.Stores))], &file.Categories[g.IntN(len(file.Categories))]
	switch id := fmt.Sprint("new", g.catalog.Revision); g.IntN(8) {
	case 0:
		file.Categories = append(file.Categories, chainfile.FileCategory{ID: id, Department: category.Department})
	case 1:
		file.Departments, category.Department = append(file.Departments, chain.Named{ID: id}), id
	case 2:
		file.Stores = append(file.Stores, chainfile.FileStore{ID: id, Region: store.Region, TimeZone: "UTC"})
	case 3:
		store.Region, store.Attributes = pick(g, file.Regions...).ID, map[string]string{"format": id}
	case 4:
		file.Closures = append(file.Closures, chainfile.FileClosure{From: g.pickDay().String(), Stores: []string{store.ID}})
	default:
		category.Department = pick(g, file.Departments...).ID
	}
	previous := g.catalog
	file.Aggregators = buildAggregators(len(g.nodes))
	catalog := compileFile(g.t, file, previous)
	placeShards(catalog, len(g.nodes), len(previous.Placement.Shards), func(code int) int {
		return int(previous.Stores[code%len(previous.Stores)].Shard)
	})
	g.installCatalog(catalog)
}

func (c *testCluster) installCatalog(catalog *chain.Catalog) {
	c.cuts.mutex.Lock()
	defer c.cuts.mutex.Unlock()
	c.catalog, c.index = catalog, chain.NewIndex(catalog)
	c.stores = append(c.stores, make([]storeState, len(catalog.Stores)-len(c.stores))...)
	c.db.SetCatalog(catalog)
	for _, node := range c.nodes {
		node.catalog.Store(catalog)
	}
}

// drawPolledQuery returns a query that often names a category with a department that it is not, or no longer, in.
func (g *generator) drawPolledQuery() model.Query {
	query := g.drawQuery()
	if g.IntN(2) == 0 {
		category := pick(g, g.file.Categories...)
		query.From, query.To = g.last.String(), g.last.String()
		query.Filter = model.Filter{Category: []string{category.ID}}
		query.Filter.Department = []string{pick(g, category.Department, pick(g, g.file.Departments...).ID)}
	}
	return *query
}

// TestQueriesRaceWithCatalogEditsAndReleases polls, as open dashboards do, queries that the edits make stale.
func TestQueriesRaceWithCatalogEditsAndReleases(t *testing.T) {
	t.Parallel()
	for seed := range (*seedCount + 1) / 2 {
		t.Run(fmt.Sprint("seed=", 2*seed), func(t *testing.T) {
			t.Parallel()
			g := newGenerator(t, 2*seed) // An even seed has a short history.
			g.publishHistory()
			for range 6 {
				var pollers sync.WaitGroup
				var isDone atomic.Bool
				for range 2 {
					node, queries := pick(g, g.nodes...), make([]model.Query, 6)
					for index := range queries {
						queries[index] = g.drawPolledQuery()
					}
					pollers.Go(func() {
						for isLast := false; !isLast; {
							isLast = isDone.Load()
							requireAnswers(t, node, queries)
						}
					})
				}
				g.publishChanges(false)
				g.editCatalog()
				for range 3 {
					g.publishChanges(false)
				}
				isDone.Store(true)
				pollers.Wait()
				g.checkQuery(g.drawQuery())
			}
		})
	}
}

// requireAnswers accepts, besides an answer, only the refusals that an edit or a loaded machine can cause.
func requireAnswers(t *testing.T, node *testNode, queries []model.Query) {
	for index := range queries {
		_, err := node.Execute(t.Context(), &queries[index])
		allowed := []refusal.Code{refusal.Invalid, refusal.Unavailable, refusal.Overloaded}
		if err != nil && !slices.Contains(allowed, refusal.GetCode(err)) {
			text, _ := json.Marshal(queries[index])
			t.Errorf("%s: %v", text, err)
		}
	}
}
