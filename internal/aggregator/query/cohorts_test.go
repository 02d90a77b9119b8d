package query

import (
	"cmp"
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
func (c *testCluster) refreshCohorts(nodeIndex int) cohort.LoadSource {
	c.t.Helper()
	c.sealCuts()
	node := c.nodes[nodeIndex]
	part := node.parts[cohortPartIndex].Part.(*cohort.Part)
	source, err := part.Refresh(c.t.Context(), node.reader.GetOwners(cohortPartIndex))
	assertEqual(c.t, err, nil)
	return source
}

// addStoreAndCategory edits the chain file, so the folded products gain the category too.
func (g *generator) addStoreAndCategory(hasNewShard bool) {
	code := len(g.stores)
	g.file.Stores = append(g.file.Stores, chainfile.FileStore{
		ID: fmt.Sprint("S", code), Region: "east", TimeZone: pick(g, "America/Chicago", "Europe/Berlin"),
		Attributes: map[string]string{"format": "large"},
	})
	g.file.Categories = append(g.file.Categories, chainfile.FileCategory{ID: fmt.Sprint("new", code), Department: "d1"})
	g.stores = append(g.stores, storeState{})
	g.installFile(hasNewShard)
}

func (g *generator) installFile(hasNewShard bool) {
	old := new(*g.catalog)
	old.Stores = slices.Clone(old.Stores)
	for index := range old.Stores { // The file has none of the changes of editStore, and so reverts them.
		old.Stores[index].Calendar = old.Stores[index].Calendar[:1]
	}
	g.file.Aggregators = buildAggregators(len(g.nodes))
	next := compileFile(g.t, g.file, old)
	next.Placement = old.Placement
	for index := range next.Stores {
		next.Stores[index].Shard = old.Stores[index%len(old.Stores)].Shard
	}
	if hasNewShard {
		next.Stores[len(old.Stores)].Shard = chain.ShardCode(len(old.Placement.Shards))
		next.Placement.Shards = append(slices.Clip(old.Placement.Shards), old.Placement.Shards[0])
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
	g.installFile(false)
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

// limitShortSeeds leaves two seeds to the short run, in which the race detector takes a minute for each.
func limitShortSeeds(count uint64) uint64 {
	if testing.Short() {
		return min(count, 2)
	}
	return count
}

func TestCohortsEqualTheOwners(t *testing.T) {
	t.Parallel()
	for seed := range limitShortSeeds(*seedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			g := newCohortGenerator(t, seed, adjustForDoubts)
			// Storage keeps its retention, since it accepts no change of an expired day.
			g.changeCatalog(func(c *chain.Catalog) { c.HourlyRetentionDays = pick(g, 400, 7, 8, 30) })
			g.cuts.keepsUnavailableStates = seed%4 < 2
			queryCount, ownerCount := 0, 0
			for round := range 8 {
				nodeIndex := pick(g, 0, min(1, len(g.nodes)-1), len(g.nodes)-1)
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

// dropFrame makes node 0 miss the next frame of shard, so that it gets a full one.
func (g *generator) dropFrame(shard chain.ShardCode) {
	g.cuts.mutex.Lock()
	g.getReaderCuts(g.nodes[0], shard).applied = cut.ID{}
	g.cuts.mutex.Unlock()
	code := slices.IndexFunc(g.catalog.Stores, func(store chain.Store) bool { return store.Shard == shard })
	g.advanceStore(chain.StoreCode(code), []cell.Day{g.last})
}

// editStore changes what a store's pairs depend on.
func (g *generator) editStore() {
	g.changeCatalog(func(c *chain.Catalog) {
		switch store := &c.Stores[g.IntN(len(c.Stores))]; g.IntN(5) {
		case 0:
			store.Closed = new(max(g.last-cell.Day(g.IntN(9)), *cmp.Or(store.Opened, new(cell.Day))))
		case 1:
			days := cell.DayRange{First: g.pickDay(), Last: cell.MaxDay}
			store.WeeklyClosures = []chain.WeeklyClosure{{DayRange: days, Weekday: g.last.Time().Weekday()}}
		case 2:
			later := store.Calendar[len(store.Calendar)-1]
			later.From, later.TimeZone = max(later.From+1, g.last+30), "Pacific/Honolulu"
			store.Calendar = append(slices.Clip(store.Calendar), later)
		case 3:
			c.HourlyRetentionDays++
		default:
			store.Closures = []cell.DayRange{{First: g.last - 8, Last: g.last - 7}}
		}
	})
	for index := 0; index < len(g.nodes) && g.IntN(4) > 0; index++ { // Its next frame then starts after the edit.
		g.nodes[index].AdvanceSums()
	}
}

// drawCohortEvent changes the stores, the time, the catalog or the nodes.
func (g *generator) drawCohortEvent(round int) {
	now := g.now.Add(pick(g, 0, 20*time.Minute, time.Hour, 5*time.Hour))
	switch g.IntN(14) {
	case 10, 11, 12:
		g.editStore()
	case 0, 1, 2, 3:
		g.publishDoubts()
	case 4:
		g.publishChanges(true)
		now = now.Add(24 * time.Hour)
	case 5:
		g.advanceStore(chain.StoreCode(len(g.stores)-1), nil) // publishDoubts needs a summary of all but the last.
		pick(g, func() { g.addStoreAndCategory(g.IntN(2) == 0) }, g.moveCategories)()
		g.advanceStore(chain.StoreCode(len(g.stores)-1), []cell.Day{g.last - 7, g.last})
	case 6:
		g.changeCatalog(func(c *chain.Catalog) {
			store := &c.Stores[g.IntN(len(c.Stores))]
			store.Region, store.IsMissing = (store.Region+1)%len(c.Regions), g.IntN(2) == 0
		})
	case 7:
		g.dropFrame(chain.ShardCode(g.IntN(len(g.catalog.Placement.Shards))))
	case 8:
		g.rebuildSums(g.IntN(len(g.nodes)))
	case 9:
		g.hasOnlyKnownProducts = round%2 == 0
		assertEqual(g.t, g.db.Checkpoint(), nil)
	}
	g.now = now
	if g.IntN(4) > 0 {
		g.publishChanges(false)
	}
}

// Meanwhile the sealer has merged the store's changes with those of its other region.
func TestCohortsStayExactWhenAStoreReturnsToItsRegion(t *testing.T) {
	t.Parallel()
	g := newCohortGenerator(t, 1, nil)
	g.refreshCohorts(0)
	for _, step := range []int{1, len(g.catalog.Regions) - 1} {
		g.changeCatalog(func(c *chain.Catalog) { c.Stores[0].Region = (c.Stores[0].Region + step) % len(c.Regions) })
		for code := range chain.StoreCode(len(g.stores)) {
			g.advanceStore(code, []cell.Day{g.last})
		}
		query := model.Query{From: g.last.String(), To: g.last.String(), GroupBy: []string{model.DimensionRegion}}
		g.checkPage(0, []model.Query{query}, nil)
	}
}

func TestCohortsPatchAnEditBetweenTwoFrames(t *testing.T) {
	t.Parallel()
	g := newCohortGenerator(t, 1, nil)
	g.refreshCohorts(0)
	g.changeCatalog(func(c *chain.Catalog) {
		for code := range c.Stores[:9] {
			c.Stores[code].Closures = []cell.DayRange{{First: g.last - 9, Last: g.last - 8}}
		}
	})
	for _, node := range g.nodes {
		node.AdvanceSums()
	}
	g.publishChanges(false)
	assertEqual(t, g.refreshCohorts(0), cohort.NoLoad)
	query := model.Query{From: (g.last - 6).String(), To: g.last.String(), CompareDays: 7}
	byStore := query
	byStore.GroupBy = []string{model.DimensionStore}
	assertEqual(t, g.checkPage(0, []model.Query{byStore, query}, nil), 1)
}

func TestCohortsFollowAChangeOfAStoresHoursWithinDays(t *testing.T) {
	t.Parallel()
	g := newCohortGenerator(t, 2, nil)
	g.refreshCohorts(0)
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
		g.advanceStore(chain.StoreCode(code), []cell.Day{g.last - 7, g.last})
		assertEqual(t, g.refreshCohorts(0), cohort.NoLoad)
		g.requireCohortPages("a change of hours")
		g.checkLastWeek()
	}
}

// checkLastWeek compares several groupings of the last week with the reference, which shares no code with the owners.
func (g *generator) checkLastWeek() {
	for _, groupBy := range [][]string{{"category"}, {"day", "department"}, {"hour"}, {"region"}, nil} {
		g.checkQuery(&model.Query{
			From: (g.last - 6).String(), To: g.last.String(), CompareDays: 7, GroupBy: groupBy, Bounds: true,
		})
	}
}

// The cohorts still have the sums of such a store.
func TestCohortsLeaveOutAStoreWithoutItsEntry(t *testing.T) {
	t.Parallel()
	g := newCohortGenerator(t, 1, func(_ *generator, c *chain.Catalog) { c.Stores[0].IsMissing = true })
	g.refreshCohorts(0)
	g.checkPage(0, []model.Query{{From: g.first.String(), To: g.last.String(), AllowPartial: true}}, nil)
}

// Owners are several times slower, so no usual event may leave the presets to them, even before the next load.
func TestCohortsServeThroughUsualEvents(t *testing.T) {
	t.Parallel()
	for seed := range limitShortSeeds(6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			g := newCohortGenerator(t, seed, nil)
			assertEqual(t, g.refreshCohorts(0), cohort.FromReplicas)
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
			if len(g.nodes) > 1 {
				assertEqual(t, g.refreshCohorts(1), cohort.FromPeer)
				releaseHours()
				g.dropFrame(0)
				assertEqual(t, g.refreshCohorts(0), cohort.FromPeer)
				g.requireCohortPages("a missed frame")
			}
			g.now = g.now.Add(time.Hour)
			g.requireCohortPages("the next hour")
			g.nodes[0].isLagging.Store(len(g.nodes) > 1)
			releaseHours()
			g.nodes[0].isLagging.Store(false)
			g.requireCohortPages("another sealer")
			g.addStoreAndCategory(false)
			g.requireCohortPages("a new store and category")
			releaseHours()
			g.requireCohortPages("their first release")
			for today := g.getToday(); g.getToday() == today; g.now = g.now.Add(time.Hour) {
				g.refreshCohorts(0)
			}
			// A release through that day could move the chain's time past the layers, which only Maintain follows.
			g.advanceStore(0, []cell.Day{g.last + 1})
			releaseHours()
			g.requireCohortPages("the next day")
			g.moveCategories()
			releaseHours()
			g.requireCohortPages("moved categories")
			g.refreshCohorts(0)
			for _, edit := range []func(){func() { g.addStoreAndCategory(true) }, g.editStore, g.editStore, g.editStore} {
				edit()
				g.advanceStore(chain.StoreCode(g.IntN(len(g.stores))), []cell.Day{g.last - 7, g.last})
				assertEqual(t, g.refreshCohorts(0), cohort.NoLoad)
				g.requireCohortPages("a patch")
			}
		})
	}
}
