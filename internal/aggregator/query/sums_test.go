package query

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
)

// newWarmGenerator returns a history whose sums are built on every node.
func newWarmGenerator(t *testing.T, seed uint64) *generator {
	t.Parallel()
	g := newGenerator(t, seed)
	g.publishHistory()
	g.checkQueries()
	return g
}

func (g *generator) checkQueries() {
	for range 12 {
		g.checkQuery(g.drawQuery())
	}
	for index := range g.nodes {
		g.checkSums(index)
		g.checkQuery(&model.Query{From: g.first.String(), To: g.last.String(), CompareDays: 7, GroupBy: []string{"store"}})
	}
}

// checkSums checks the invariants of each of a node's shards.
func (g *generator) checkSums(nodeIndex int) {
	node := g.nodes[nodeIndex]
	node.cluster.sealCuts()
	node.AdvanceSums()
	for _, shard := range node.listHeldShards(node.getRevision()) {
		if err := node.sums.GetShard(shard).GetSnapshot().CheckInvariants(); err != nil {
			g.t.Fatalf("shard %d on node %d: %v", shard, nodeIndex, err)
		}
	}
}

// rebuildSums gives a node new bases, in which the days that the generator usually compares with have their detail.
func (g *generator) rebuildSums(nodeIndex int) {
	node := g.nodes[nodeIndex]
	node.cluster.sealCuts()
	node.AdvanceSums()
	for _, code := range node.listHeldShards(node.getRevision()) {
		shard := node.sums.GetShard(code)
		shard.SetDetailDays([]cell.Day{g.last, g.last - 1, g.last - 7, g.last - 8, g.last - 28, g.pickDay()})
		for _, task := range shard.ListTasks(time.Now().Add(time.Minute)) {
			if err := task.Run(); err != nil {
				g.t.Fatal(err)
			}
		}
		days := []cell.DayRange{{First: g.first, Last: g.last}, {First: g.pickDay(), Last: g.last}}
		assertEqual(g.t, shard.Prepare(sums.Presets{1: days, 7: days, 28: days}), nil)
	}
}

// countBuilds returns the number of bases that the nodes have built since their start.
func (c *testCluster) countBuilds() (count int) {
	for _, registry := range c.registries {
		families, _ := registry.Gather()
		for _, family := range families {
			if family.GetName() == "storesum_sums_builds_total" {
				count += int(family.Metric[0].GetCounter().GetValue())
			}
		}
	}
	return count
}

// restartNodes reopens storage and replaces the Coordinators, which keep their files. No store is published.
func (g *generator) restartNodes() {
	err := errors.Join(g.db.Checkpoint(), g.db.Close())
	assertEqual(g.t, err, nil)
	g.restartMutex.Lock()
	defer g.restartMutex.Unlock()
	g.db, err = storage.Open(g.directory, storage.Options{Catalog: g.catalog})
	assertEqual(g.t, err, nil)
	for _, node := range g.nodes {
		node.Coordinator = g.newCoordinator(node)
	}
}

func (g *generator) publishAgain(code int) {
	g.db.Publish([]crdt.StoreHead{{Store: chain.StoreCode(code), Head: crdt.GetHead(g.stores[code].summary)}})
}

func TestCatalogEditsRebuildNoSums(t *testing.T) {
	g := newWarmGenerator(t, 2)
	g.publishChanges(false)
	g.checkQueries()
	buildCount := g.countBuilds()
	for _, edit := range []func(*chain.Catalog){
		func(c *chain.Catalog) { c.Stores[1].Closures = []cell.DayRange{{First: g.last - 9, Last: g.last - 8}} },
		func(c *chain.Catalog) { c.Stores[2].Opened, c.Stores[4].Closed = new(g.first+9), new(g.last-9) },
		func(c *chain.Catalog) { c.Stores[0].Region = 2 },
		func(c *chain.Catalog) {
			days := cell.DayRange{First: g.first + 9, Last: cell.MaxDay}
			c.Stores[3].WeeklyClosures = []chain.WeeklyClosure{{DayRange: days, Weekday: g.last.Time().Weekday()}}
		},
		func(c *chain.Catalog) { c.Products[g.index.Categories["c2"]].Department = g.index.Departments["d0"] },
		func(c *chain.Catalog) { c.Products[g.index.Categories["c3"]].Department = g.index.Departments["d1"] },
	} {
		g.changeCatalog(edit)
		g.checkQueries()
		g.publishChanges(false)
	}
	assertEqual(t, g.countBuilds(), buildCount)
}

func (g *generator) changeCatalog(edit func(*chain.Catalog)) {
	next := *g.catalog
	next.Stores, next.Products = slices.Clone(next.Stores), slices.Clone(next.Products)
	next.Departments = slices.Clone(next.Departments)
	edit(&next)
	g.catalog, g.index = &next, chain.NewIndex(&next)
	for _, node := range g.nodes {
		node.catalog.Store(&next)
	}
}

// TestSumsFollowNewCategoriesAndDepartments adds the products of which one store has already sent cells, and enough
// departments to move every product's column.
func TestSumsFollowNewCategoriesAndDepartments(t *testing.T) {
	g := newWarmGenerator(t, 2)
	g.changeCatalog(func(c *chain.Catalog) {
		for index := range 70 {
			c.Departments = append(c.Departments, chain.Department{Named: chain.Named{ID: fmt.Sprint("new", index)}})
		}
		c.Products[g.index.Categories["c2"]].Department = len(c.Departments) - 1
	})
	g.checkQueries()
	g.publishChanges(false)
	g.changeCatalog(func(c *chain.Catalog) {
		c.Products = append(c.Products, chain.Product{Named: chain.Named{ID: "c-new"}, Department: len(c.Departments) - 2})
	})
	g.checkQueries()
	g.publishChanges(false)
	g.checkQueries()
}

func TestRestartUsesStoredSumsAndLeavesOutUnpublishedStores(t *testing.T) {
	g := newWarmGenerator(t, 0)
	g.restartNodes()
	states := slices.Clone(g.stores)
	clear(g.stores)
	for position, code := range g.Perm(len(states)) {
		g.stores[code] = states[code]
		g.publishAgain(code)
		if position%8 == 7 {
			g.checkQueries()
		}
	}
	assertEqual(t, g.countBuilds(), 0)
}

func TestRestartRebuildsOutdatedSums(t *testing.T) {
	g := newWarmGenerator(t, 0)
	g.publishChanges(true)
	g.restartNodes()
	for code := range g.stores {
		g.publishAgain(code)
	}
	g.checkQueries()
}

// TestDamagedSumsAreRebuilt damages every file, both under a running node and before a start.
func TestDamagedSumsAreRebuilt(t *testing.T) {
	for name, damage := range map[string]func(content []byte) []byte{
		"flipped bits": func(content []byte) []byte {
			for index := len(content) / 2; index < len(content); index += 97 {
				content[index] ^= 4
			}
			return content
		},
		"zeroed":    func(content []byte) []byte { clear(content[len(content)/20:]); return content },
		"truncated": func(content []byte) []byte { return content[:len(content)/3] },
	} {
		t.Run(name, func(t *testing.T) {
			g := newWarmGenerator(t, 0)
			for round := range 2 {
				paths, _ := filepath.Glob(filepath.Join(g.sumsDirectory, "*", "*.sums"))
				for _, path := range paths {
					content, err := os.ReadFile(path)
					assertEqual(t, errors.Join(err, os.WriteFile(path, damage(content), 0o600)), nil)
				}
				buildCount := g.countBuilds()
				if round == 1 {
					g.restartNodes()
					buildCount = 0
					for code := range g.stores {
						g.publishAgain(code)
					}
				}
				g.checkQuery(&model.Query{
					From: g.first.String(), To: g.last.String(), GroupBy: []string{"category", "store", "day"},
				})
				for range 20 {
					g.checkQuery(g.drawQuery())
				}
				assertEqual(t, g.countBuilds() > buildCount, true)
			}
		})
	}
}

// Another build of the same cells can have another layout, so its pages must fail the checksums of a mapped file.
func TestMappedSumsOverwrittenByAnotherBuildAreRebuilt(t *testing.T) {
	g := newWarmGenerator(t, 0)
	paths, _ := filepath.Glob(filepath.Join(g.sumsDirectory, "*", "*.sums"))
	contents := map[string][]byte{}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		assertEqual(t, errors.Join(err, os.Remove(path)), nil)
		contents[path] = content
	}
	g.restartNodes()
	for code := range g.stores {
		g.publishAgain(code)
	}
	query := &model.Query{From: g.first.String(), To: g.last.String(), GroupBy: []string{"category", "store", "day"}}
	g.checkQuery(query)
	g.checkQueries()
	buildCount := g.countBuilds()
	for path, content := range contents {
		assertEqual(t, os.WriteFile(path, content, 0o600), nil)
	}
	g.checkQuery(query)
	assertEqual(t, g.countBuilds() > buildCount, true)
}

// TestConcurrentQueriesMatchTheirVersions gives each version of each store known sales, on both sides of a comparison.
func TestConcurrentQueriesMatchTheirVersions(t *testing.T) {
	g := newGenerator(t, 0)
	go g.nodes[0].MaintainSums(t.Context())
	query := &model.Query{
		From: (g.last - 20).String(), To: g.last.String(), CompareDays: 28, GroupBy: []string{"category"},
		Columns: []string{"sales_cents", "sales_cents_previous_total"},
	}
	var group sync.WaitGroup
	isDone := make(chan struct{})
	for range 4 {
		group.Go(func() {
			for {
				result, err := g.nodes[0].Execute(t.Context(), query)
				if err != nil {
					t.Error(err)
					return
				}
				var versionSum int64
				for _, version := range result.ListVersions() {
					versionSum += int64(version)
				}
				assertEqual(t, result.GetTotal("sales_cents"), versionSum)
				assertEqual(t, max(0, result.GetTotal("sales_cents_previous_total")), 3*versionSum)
				select {
				case <-isDone:
					return
				default:
				}
			}
		})
	}
	for step := range 40 * len(g.stores) {
		code, version := chain.StoreCode(step%len(g.stores)), step/len(g.stores)
		key := cell.Key{Day: g.last - cell.Day(version%20), Product: g.index.Categories["c1"]}
		earlierKey, cents := key, int64(1+version/20)
		earlierKey.Day -= 28
		summary := buildRecordedSummary(t, "2030-01-01T00:00:00Z")
		g.publish(code, summary, cellMap{key: buildSale(cents), earlierKey: buildSale(3 * cents)})
	}
	close(isDone)
	group.Wait()
}

func TestNodeWithoutSumsUsesItsPeers(t *testing.T) {
	c := newSmallCluster(t, 3, nil)
	c.publishPair(0, buildRecordedSummary(t, afterClose), 100, 110)
	c.nodes[0].router.isBuildingSums.Store(true)
	assertRows(t, c.execute(0, buildComparison("sales_cents_change")), "[10]")
	assertEqual(t, c.nodes[1].requestCount.Load()+c.nodes[2].requestCount.Load() > 0, true)
	c.nodes[1].isDown.Store(true)
	c.nodes[2].isDown.Store(true)
	assertRows(t, c.execute(0, buildComparison("sales_cents_change")), "[10]")
}

// TestHourlyReleasesMatchReference releases one hour after another across midnight.
func TestHourlyReleasesMatchReference(t *testing.T) {
	g := newWarmGenerator(t, 0)
	start := g.last.Time().Add(26 * time.Hour)
	query := &model.Query{From: g.last.String(), To: (g.last + 2).String(), CompareDays: 7, Bounds: true}
	for hour := range time.Duration(12) {
		released := start.Add(hour * time.Hour)
		for index, code := range g.Perm(len(g.stores))[3:] {
			day, slot := g.catalog.Stores[code].Calendar.GetSlot(released.Add(-time.Hour))
			summary, cells := buildRecordedSummary(t, released.Format(time.RFC3339)), cellMap{}
			summary.ChainRevision = g.catalog.Revision + 1
			for product := range pick[cell.Product](g, 3, 40) { // Storage keeps only a small layer as rows.
				cells[cell.Key{Day: day, Slot: slot, Product: product}] = g.drawValues(product)
			}
			g.publish(chain.StoreCode(code), summary, cells)
			if index < 3 { // A single release can change a pair's slots and none of its cells.
				g.checkQuery(query)
			}
		}
		for _, dimension := range []string{"category", "store", "hour"} {
			query.GroupBy = []string{dimension}
			g.checkQuery(query)
		}
		for index := range g.nodes {
			g.checkSums(index)
			if hour%4 == 1 {
				g.rebuildSums(index)
			}
		}
	}
}
