package query

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/query/scan"
	"github.com/storesum/storesum/internal/aggregator/reader/cohort"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
)

// cohortPartIndex is the position of the cohorts in newReaderParts.
const cohortPartIndex = 0

// refreshCohorts has a node load what its cohorts lack, and apply all frames.
func (c *testCluster) refreshCohorts(nodeIndex int) {
	c.t.Helper()
	c.sealCuts()
	node := c.nodes[nodeIndex]
	part := node.parts[cohortPartIndex].Part.(*cohort.Part)
	if err := part.Refresh(c.t.Context(), node.reader.GetOwners(cohortPartIndex)); err != nil {
		c.t.Fatal(err)
	}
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
	g.file.Aggregators = buildAggregators(len(g.nodes))
	next := compileFile(g.t, g.file, old)
	next.Placement = old.Placement
	for index := range next.Stores {
		next.Stores[index].Shard = old.Stores[index%len(old.Stores)].Shard
	}
	g.db.SetCatalog(next)
	g.changeCatalog(func(c *chain.Catalog) { *c = *next })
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

// newCohortGenerator returns a chain whose today is its last day.
func newCohortGenerator(t *testing.T, seed uint64, adjustCatalog func(*generator, *chain.Catalog)) *generator {
	g := newGeneratorWithStores(t, seed, [...]int{24, 70}[seed%2], adjustCatalog, 1, 3, 6)
	g.last, g.hasOnlyKnownProducts, g.hasNoSpanCells = min(g.last, g.first+70), true, true
	g.now = g.last.Time().Add(18 * time.Hour)
	g.publishHistory()
	return g
}

func (g *generator) getToday() cell.Day {
	_ = g.execute(0, &model.Query{From: g.last.String(), To: g.last.String(), AllowPartial: true})
	return g.nodes[0].getRevision().getToday(g.nodes[0].readMaintenanceTime(), VisibleStores{})
}

// drawPresetPage returns queries of one scope that the cohorts must serve. The first is by store, and takes the job of
// finding the left-out stores.
func (g *generator) drawPresetPage() []model.Query {
	today := g.getToday()
	presets := layout.ListPresetComparisons(g.catalog, today)
	offset := pick(g, 7, 7, pick(g, slices.Sorted(maps.Keys(presets))...))
	days := pick(g, presets[offset]...)
	scope := model.Query{
		From: days.First.String(), To: days.Last.String(), CompareDays: pick(g, 0, int(offset), int(offset), int(offset)),
		RefundBasis: pick(g, "sale_date", "return_date"), AllowPartial: true,
	}
	if scope.CompareDays == 7 {
		scope.AlsoCompareDays = pick(g, 0, 364)
	}
	groupings := [][]string{nil, {"category"}, {"department"}, {"region"}, {"region", "category"}, {"week"}, {"day"}}
	if days.First > today-14 {
		groupings = append(groupings, []string{"hour"}, []string{"hour_of_day", "department"}, []string{"day", "hour_of_day"})
	}
	if days.CountDays() < 100 {
		groupings = append(groupings, [][]string{{"day", "category"}, {"week", "category"}, {"month", "category"}}...)
	}
	switch g.IntN(5) {
	case 0:
		scope.Filter.Region = pickSubset(g, 1, listKeys(g.index.Regions))
	case 1:
		scope.Filter.Attribute, groupings = map[string][]string{"format": {pick(g, "small", "large")}}, groupings[:5]
	case 2:
		scope.Filter.StoreGroup, groupings = []string{pick(g, "test", "control")}, groupings[:5]
	}
	queries := []model.Query{scope}
	queries[0].GroupBy = []string{model.DimensionStore}
	for range 6 {
		query := scope
		query.GroupBy = pick(g, groupings...)
		query.Filter.Department = pickSubset(g, 4, listKeys(g.index.Departments))
		query.Filter.Category = pickSubset(g, 4, listKeys(g.index.Categories))
		names := listColumnNames(&query)
		for _, index := range g.Perm(len(names))[:pick(g, 2, 60)] {
			query.Columns = append(query.Columns, names[index])
		}
		queries = append(queries, query)
	}
	return queries
}

// drawCustomPage moves the ends of a preset page, and gives it any dimensions. The cohorts serve some of those.
func (g *generator) drawCustomPage() []model.Query {
	queries, other := g.drawPresetPage(), g.drawQuery()
	first := pick(g, g.last-cell.Day(g.IntN(9)), g.pickDay())
	last := pick(g, first, g.last+cell.Day(g.IntN(3)), first+cell.Day(g.IntN(30)))
	for index := range queries {
		query := &queries[index]
		query.From, query.To = first.String(), max(first, last).String()
		if index > 3 && (query.CompareDays == 0 || !slices.Contains(other.GroupBy, "utc_hour")) {
			query.GroupBy, query.Filter.HourOfDay = other.GroupBy, other.Filter.HourOfDay
		}
	}
	return queries
}

// describeFromOwners is describeBatch on node 0 without its Parts.
func (g *generator) describeFromOwners(queries []model.Query) string {
	parts := g.nodes[0].parts
	defer func() { g.nodes[0].parts = parts }()
	g.nodes[0].parts = nil
	return g.describeBatch(0, queries)
}

// checkPage compares the answer of a node with the owners', and returns the number of queries that the owners got.
// onPin, unless it is nil, runs once the request has pinned its cuts.
func (g *generator) checkPage(nodeIndex int, queries []model.Query, onPin func()) (ownerCount int) {
	g.t.Helper()
	expected, node := g.describeFromOwners(queries), g.nodes[nodeIndex]
	if getSums := node.parts[cohortPartIndex].getSums; onPin != nil {
		defer func() { node.parts[cohortPartIndex].getSums = getSums }()
		onPin = sync.OnceFunc(onPin)
		node.parts[cohortPartIndex].getSums = func(view any) scan.ReaderSums { onPin(); return getSums(view) }
	}
	before := testutil.ToFloat64(node.metrics.ownerQueries)
	requireSameAnswer(g.t.(*testing.T), g.describeBatch(nodeIndex, queries), expected)
	return int(testutil.ToFloat64(node.metrics.ownerQueries) - before)
}

// requireCohortPages checks that the cohorts of node 0 serve preset pages.
func (g *generator) requireCohortPages(event string) {
	g.t.Helper()
	for range 2 {
		queries := g.drawPresetPage()
		for _, query := range queries[1:] {
			if g.checkPage(0, []model.Query{queries[0], query}, nil) > 1 {
				query.Columns = nil
				g.t.Fatalf("after %s, owners have served %s", event, formatJSON(query))
			}
		}
	}
}

func TestCohortsEqualTheOwners(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			g := newCohortGenerator(t, seed, func(g *generator, catalog *chain.Catalog) {
				adjustForDoubts(g, catalog)
				catalog.HourlyRetentionDays = pick(g, 400, 400, 30, 35)
			})
			g.cuts.keepsUnavailableStates = seed%4 < 2
			queryCount, ownerCount := 0, 0
			for round := range 12 {
				nodeIndex := pick(g, 0, len(g.nodes)-1)
				g.drawCohortEvent(round)
				if round < 2 || g.IntN(3) > 0 {
					g.refreshCohorts(nodeIndex)
				}
				for _, queries := range [][]model.Query{g.drawPresetPage(), g.drawPresetPage(), g.drawCustomPage()} {
					onPin := pick(g, nil, nil, func() {
						g.publishChanges(false)
						g.refreshCohorts(nodeIndex)
					})
					queryCount, ownerCount = queryCount+len(queries), ownerCount+g.checkPage(nodeIndex, queries, onPin)
				}
			}
			t.Logf("owners have served %d of %d queries", ownerCount, queryCount)
			if 5*ownerCount > 4*queryCount {
				t.Error("the cohorts have served less than a fifth")
			}
		})
	}
}

// drawCohortEvent changes the stores, the time, the catalog or the nodes.
func (g *generator) drawCohortEvent(round int) {
	now := g.now.Add(pick(g, 0, 20*time.Minute, time.Hour, 5*time.Hour))
	switch g.IntN(12) {
	case 0, 1, 2, 3:
		g.publishDoubts()
	case 4:
		g.publishChanges(true)
		now = now.Add(24 * time.Hour)
	case 5:
		pick(g, g.addStoreAndCategory, g.moveCategories)()
		g.advanceStore(chain.StoreCode(len(g.stores)-1), []cell.Day{g.last - 7, g.last})
	case 6:
		g.changeCatalog(func(c *chain.Catalog) {
			switch store := &c.Stores[g.IntN(len(c.Stores))]; g.IntN(3) {
			case 0:
				store.Region = (store.Region + 1) % len(c.Regions)
			case 1:
				store.Closed = new(g.last - cell.Day(g.IntN(9)))
			default:
				store.Closures = []cell.DayRange{{First: g.last - 8, Last: g.last - 7}}
			}
		})
	case 7: // Node 0 misses a frame.
		g.cuts.mutex.Lock()
		g.getReaderCuts(g.nodes[0], chain.ShardCode(g.IntN(len(g.catalog.Placement.Shards)))).applied = cut.ID{}
		g.cuts.mutex.Unlock()
	case 8:
		g.rebuildSums(g.IntN(len(g.nodes)))
	case 9:
		g.hasOnlyKnownProducts = round%2 == 0
		assertEqual(g.t, g.db.Checkpoint(), nil)
	}
	g.now = now
	g.publishChanges(false)
}

// Owners are several times slower, so no usual event may leave the presets to them, even before the next load.
func TestCohortsServeThroughUsualEvents(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			g := newCohortGenerator(t, seed, nil)
			g.refreshCohorts(0)
			g.requireCohortPages("the load")
			releaseHours := func() {
				for code, store := range g.catalog.Stores {
					if store.Closed == nil && g.IntN(3) > 0 {
						g.advanceStore(chain.StoreCode(code), []cell.Day{g.last})
						g.sealCuts()
					}
				}
			}
			releaseHours()
			g.requireCohortPages("a storm")
			g.now = g.now.Add(time.Hour)
			g.requireCohortPages("the next hour")
			g.nodes[0].isLagging.Store(len(g.nodes) > 1)
			releaseHours()
			g.nodes[0].isLagging.Store(false)
			g.requireCohortPages("another sealer")
			g.addStoreAndCategory()
			g.requireCohortPages("a new store and category")
			releaseHours()
			g.requireCohortPages("their first release")
			for today := g.getToday(); g.getToday() == today; g.now = g.now.Add(time.Hour) {
				g.refreshCohorts(0)
			}
			g.last++
			releaseHours()
			g.requireCohortPages("the next day")
		})
	}
}
