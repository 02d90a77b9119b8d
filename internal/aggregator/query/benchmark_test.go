package query

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"runtime/pprof"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/budget"
	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
	"github.com/storesum/storesum/internal/wire"
)

var (
	benchmarkStores     = flag.Int("stores", 240, "store count of the benchmarks")
	benchmarkDays       = flag.Int("days", 30, "days of history of the benchmarks")
	benchmarkBaskets    = flag.Int("baskets-per-store", 16700, "mean baskets per store-day of the benchmarks")
	benchmarkReturns    = flag.Int("returns", 20, "late returns in each release of the benchmarks")
	benchmarkDrainPages = flag.Int("drain-pages", 251, "number of pages during one storm in BenchmarkPage")
	benchmarkSlowPage   = flag.Duration("slow-page", time.Hour, "CPU time from which BenchmarkPage prints a page")
	benchmarkPageText   = flag.String("page-text", "", "limits BenchmarkPage to the pages whose description has this text")
	benchmarkRestarts   = flag.Int("unverified-weeks", 0, "number of weeks in which every store has an unverified day")
	benchmarkHasWeeks   = flag.Bool("weekly-cells", false, "gives each past week of the history a synthetic breakdown")
	benchmarkShardSize  = flag.Int("stores-per-shard", 0, "if not 0, gives a small chain the shards of a larger one")
	benchmarkCohorts    = flag.Bool("only-cohorts", false, "removes the queries by store or of store lists from each page")
	benchmarkChainMix   = flag.String("chain-mix", workload.ExploreMix, "mix whose attributes and groups the chain has")
	benchmarkDirectory  = flag.String("history-dir", "", "keeps the history between runs with the same flags")
)

const benchmarkToday = workload.StormDay

// benchmarkChain is one node with the untidy chain of the storm hour.
type benchmarkChain struct {
	*testCluster
	model *workload.Model
}

func loadBenchmarkChain(b *testing.B) benchmarkChain {
	requireSuccess := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	model, err := workload.NewStandaloneModel(workload.Shape{
		Mix: *benchmarkChainMix, ReturnsPerRelease: *benchmarkReturns, History: workload.History{
			Stores: *benchmarkStores, Days: *benchmarkDays, Cells: workload.FoldedCells,
			BasketsPerStore: *benchmarkBaskets, CellMultiplier: 1, Seed: 1,
		},
	})
	requireSuccess(err)
	catalog := model.Catalog
	placeShards(catalog, 1, len(catalog.Placement.Shards), func(code int) int { return int(catalog.Stores[code].Shard) })
	if size := *benchmarkShardSize; size > 0 {
		placeShards(catalog, 1, (len(catalog.Stores)+size-1)/size, func(code int) int { return code / size })
	}
	source, directory := cmp.Or(*benchmarkDirectory, filepath.Join(b.TempDir(), "history")), b.TempDir()
	buildSummary := func(store chain.StoreCode) *wire.Summary {
		summary := model.BuildSummary(store, model.GetVersion(), 0)
		summary.Epoch = 1
		return summary
	}
	if _, err := os.Stat(source); err != nil {
		appendDay := func(cells []cell.Cell, store chain.StoreCode, day cell.Day) []cell.Cell {
			start := len(cells)
			cells = model.AppendHistory(cells, store, day)
			if *benchmarkHasWeeks && len(cells) > start && catalog.GetWeekStart(day) == day && day < benchmarkToday-7 {
				cells = appendWeeklyCells(cells, model, store, day)
				slices.SortFunc(cells[start:], cell.Compare)
			}
			return cells
		}
		_, err = storage.BulkLoad(source, catalog, model.GetFirstDay(), benchmarkToday, appendDay, buildSummary)
		requireSuccess(err)
	}
	requireSuccess(storage.LinkImage(source, directory, nil))
	c := benchmarkChain{newTestCluster(b, directory, catalog, 1), model}
	if *benchmarkDirectory != "" {
		c.sumsDirectory = source + "-sums"
		c.nodes[0].Coordinator = c.newCoordinator(c.nodes[0])
	}
	c.publishHours(0, 1, 6)
	c.maintainParts()
	return c
}

// appendWeeklyCells moves sales to a third of the categories from their rests of department.
func appendWeeklyCells(cells []cell.Cell, model *workload.Model, store chain.StoreCode, day cell.Day) []cell.Cell {
	movedCents := map[cell.Product]int64{}
	for _, category := range model.Categories {
		if seed := int64(store) + int64(day) + int64(category); seed%3 == 0 {
			key := cell.Key{Day: day, Slot: cell.NoSlot, View: cell.ViewWeeklyIn, Product: category}
			cells = append(cells, cell.Cell{Key: key, Values: cell.Values{2000 + seed%977, 0, 12, 10}})
			movedCents[model.Catalog.Departments[model.Catalog.Products[category].Department].Rest] += 2000 + seed%977
		}
	}
	for rest, cents := range movedCents {
		key := cell.Key{Day: day, Slot: cell.NoSlot, View: cell.ViewWeeklyOut, Product: rest}
		cells = append(cells, cell.Cell{Key: key, Values: cell.Values{-cents, 0, 0, 10}})
	}
	return cells
}

// publishHours publishes the next hours, with their late returns, of every stride-th store from first on.
func (c benchmarkChain) publishHours(first, stride int, hourCount uint64) {
	var heads []crdt.StoreHead
	var err error
	for store := chain.StoreCode(first); int(store) < len(c.catalog.Stores); store += chain.StoreCode(stride) {
		summary := c.db.GetRecord(store).Summary
		if !c.model.Profiles[store].IsDisconnected {
			delta, _ := c.model.BuildDelta(store, summary, summary.Version+hourCount)
			summary, delta.Summary.Epoch = delta.Summary, 1
			summary.Caveats = nil
			for week := range int32(*benchmarkRestarts) {
				day := int32(benchmarkToday) - cell.DaysPerWeek*week - int32(store%cell.DaysPerWeek)
				summary.Caveats = append(summary.Caveats, &wire.Caveat{First: day, Last: day, Kind: wire.Caveat_UNVERIFIED})
			}
			err = errors.Join(err, c.db.Stage(delta))
		}
		heads = append(heads, crdt.StoreHead{Store: store, Head: crdt.GetHead(summary)})
	}
	if err := errors.Join(err, c.db.Sync()); err != nil {
		c.t.Fatal(err)
	}
	c.db.Publish(heads)
}

// maintainSums runs the background work that is due or will be, and returns its CPU time.
func (c benchmarkChain) maintainSums() time.Duration {
	node := c.nodes[0]
	return measureCPUTime(func() {
		node.cluster.sealCuts()
		node.AdvanceSums()
		time.Sleep(4 * time.Second) // No task is deferred once the shards are quiet.
		for isPending := true; isPending; isPending = testutil.ToFloat64(node.metrics.pendingSums) > 0 {
			if err := node.maintainShards(c.t.Context(), node.getRevision(), node.readMaintenanceTime()); err != nil {
				c.t.Fatal(err)
			}
			time.Sleep(10 * time.Millisecond) // The Parts load meanwhile.
		}
	})
}

// measureCPUTime returns the CPU time that the process uses during work, which other processes affect less than they do
// the elapsed time.
func measureCPUTime(work func()) time.Duration {
	var start, end unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &start) // The clock always exists.
	work()
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &end)
	return time.Duration(end.Nano() - start.Nano())
}

func (c benchmarkChain) executePage(page *workload.Query) {
	if len(page.Batch) == 0 {
		return
	}
	reservation, _ := c.nodes[0].budget.AdmitRequest() // An idle node admits it.
	defer reservation.Release()
	batch, err := c.nodes[0].ExecuteBatch(c.t.Context(), reservation, page.Batch, 0)
	if err != nil || errors.Join(batch.Errors...) != nil {
		c.t.Fatal(page.View, err, batch)
	}
	batch.Release()
}

// BenchmarkPage measures the CPU time of both mixes of pages, without a barrier, a network or encoding. In the drain,
// every store releases an hour with its late returns during each -drain-pages pages. That also times their frames.
func BenchmarkPage(b *testing.B) {
	if _, err := budget.LimitMemory(); err != nil { // It also sets up the heap as in a node.
		b.Fatal(err)
	}
	c := loadBenchmarkChain(b)
	buildTime := c.maintainSums()
	var memory runtime.MemStats
	runtime.GC()
	runtime.GC() // The second collection empties the pools.
	runtime.ReadMemStats(&memory)
	fmt.Printf("%.0f MB of sums built in %s of CPU time; the heap has %d MB\n",
		testutil.ToFloat64(c.nodes[0].metrics.sumBytes)/1e6, buildTime, memory.HeapAlloc/1e6)
	runPages := func(b *testing.B, mix string, beforePage func(index int)) {
		schedule := c.model.NewSchedule(mix, benchmarkToday, 1)
		var durations []time.Duration
		var total, readerTotal time.Duration
		ownerPageCount := 0
		for b.Loop() {
			beforePage(len(durations))
			page := schedule.BuildDashboardQuery()
			for !strings.Contains(page.Describe(), *benchmarkPageText) {
				page = schedule.BuildDashboardQuery()
			}
			page.Batch = slices.DeleteFunc(page.Batch, func(q model.Query) bool {
				return *benchmarkCohorts && (slices.Contains(q.GroupBy, "store") || len(q.Filter.Store) > 0)
			})
			var duration time.Duration
			ownerCount := testutil.ToFloat64(c.nodes[0].metrics.ownerQueries)
			pprof.Do(b.Context(), pprof.Labels("page", b.Name()), func(context.Context) {
				duration = measureCPUTime(func() { c.executePage(page) })
			})
			durations, total = append(durations, duration), total+duration
			if testutil.ToFloat64(c.nodes[0].metrics.ownerQueries) > ownerCount {
				ownerPageCount++
			} else {
				readerTotal += duration
			}
			if duration > *benchmarkSlowPage {
				fmt.Println(duration, page.Describe())
			}
		}
		slices.Sort(durations)
		b.ReportMetric(float64(total)/float64(len(durations)), "ns/op")
		b.ReportMetric(durations[len(durations)/2].Seconds()*1000, "p50-ms")
		b.ReportMetric(durations[len(durations)*99/100].Seconds()*1000, "p99-ms")
		b.ReportMetric(100*float64(ownerPageCount)/float64(len(durations)), "%-with-owners")
		b.ReportMetric(readerTotal.Seconds()*1000/float64(max(1, len(durations)-ownerPageCount)), "ms-without-owners")
	}
	c.publishHours(0, 1, 1) // Most pages are read beside the changes of an hour.
	c.sealCuts()
	for _, mix := range slices.Compact([]string{workload.PageMix, *benchmarkChainMix}) {
		b.Run(mix, func(b *testing.B) { runPages(b, mix, func(int) {}) })
	}
	b.Run("drain", func(b *testing.B) {
		const cutCount = 15 // Odd, so that each cut has stores of every shard.
		var sealTime time.Duration
		fmt.Printf("the maintenance after a storm took %s of CPU time\n", c.maintainSums())
		pagesPerCut := max(1, *benchmarkDrainPages/cutCount)
		runPages(b, workload.PageMix, func(index int) {
			if index%pagesPerCut == 0 {
				c.publishHours(index/pagesPerCut%cutCount, cutCount, 1)
				sealTime += measureCPUTime(c.sealCuts)
			}
		})
		b.ReportMetric(sealTime.Seconds()*1000*float64(cutCount*pagesPerCut)/float64(b.N), "seal-ms/storm")
	})
}

// BenchmarkRanking repeats one query for the top stores of the chain, so that its sums stay in the processor's caches.
func BenchmarkRanking(b *testing.B) {
	c := loadBenchmarkChain(b)
	c.maintainSums()
	for _, filter := range c.listFilters()[:3] {
		for _, order := range []string{"-sales_cents", "-average_basket_cents", "-sales_cents_change_bp_low"} {
			for _, limit := range []int{20, 200} {
				query := buildPanelQuery(model.DimensionStore, cell.DaysPerWeek, cell.DaysPerWeek, filter.Filter)
				query.OrderBy, query.Limit = order, limit
				if limit == 20 && !strings.Contains(order, "change") { // As for the heat map.
					query.From, query.CompareDays, query.Columns = query.To, 0, []string{order[1:]}
				}
				b.Run(fmt.Sprint(filter.name, "/", order, "/", limit), func(b *testing.B) {
					pprof.Do(b.Context(), pprof.Labels("page", b.Name()), func(context.Context) {
						for range b.N {
							c.executePage(&workload.Query{Batch: []model.Query{*query}})
						}
					})
				})
			}
		}
	}
}

type namedFilter struct {
	name string
	model.Filter
}

// listFilters returns each kind of store filter with each kind of product filter.
func (c benchmarkChain) listFilters() (filters []namedFilter) {
	for _, stores := range []namedFilter{
		{"chain", model.Filter{}},
		{"region", model.Filter{Region: []string{c.catalog.Regions[0].ID}}},
		{"store", model.Filter{Store: []string{c.catalog.Stores[7].ID}}},
		{"format", model.Filter{Attribute: map[string][]string{"format": {"market"}}}},
	} {
		department, category := stores, stores
		department.name, department.Department = stores.name+",department", []string{c.catalog.Departments[1].ID}
		category.name, category.Category = stores.name+",category", []string{c.catalog.Products[c.model.Categories[40]].ID}
		filters = append(filters, stores, department, category)
	}
	return filters
}

func (c benchmarkChain) timeQuery(b *testing.B, name string, query *model.Query) {
	b.Run(name, func(b *testing.B) {
		b.ReportAllocs()
		result := c.execute(0, query)
		for b.Loop() {
			c.execute(0, query)
		}
		b.ReportMetric(float64(result.RowCount), "rows")
	})
}

func buildPanelQuery(groupBy string, dayCount, compareDays int, filter model.Filter) *model.Query {
	query := &model.Query{
		From: (benchmarkToday + 1 - cell.Day(dayCount)).String(), To: benchmarkToday.String(),
		CompareDays: compareDays, Filter: filter, GroupBy: []string{groupBy},
	}
	measures := salesOnly
	if groupBy == "total" {
		query.GroupBy, measures = nil, []string{"sales_cents", "net_cents", "footfall", "folded_sales_cents"}
	}
	for _, measure := range measures {
		for _, statistic := range []string{"", "_change_bp", "_total_change_bp"} {
			query.Columns = append(query.Columns, measure+statistic, measure+statistic+"_low", measure+statistic+"_high")
		}
	}
	return query
}

// BenchmarkPanel times the dashboard's queries on one node, without a barrier, a network or the result's encoding.
func BenchmarkPanel(b *testing.B) {
	c := loadBenchmarkChain(b)
	c.maintainSums()
	for _, groupBy := range []string{"total", "hour", "day", "region", "store", "department", "category"} {
		for _, filter := range c.listFilters() {
			for _, dayCount := range []int{1, 7, 28, 91, 364} {
				for _, compareDays := range []int{7, 364} {
					if groupBy != "hour" || dayCount <= 28 {
						name := fmt.Sprintf("%s/%s/%dd/vs%d", groupBy, filter.name, dayCount, compareDays)
						c.timeQuery(b, name, buildPanelQuery(groupBy, dayCount, compareDays, filter.Filter))
					}
				}
			}
		}
	}
}

// BenchmarkQuery is BenchmarkPanel for queries without a comparison, most of which have many rows.
func BenchmarkQuery(b *testing.B) {
	c := loadBenchmarkChain(b)
	c.maintainSums()
	var manyCategories, manyStores model.Filter
	for index := 0; index < len(c.model.Categories); index += 5 {
		manyCategories.Category = append(manyCategories.Category, c.catalog.Products[c.model.Categories[index]].ID)
	}
	for _, store := range c.catalog.Stores {
		if store.Code%5 < 3 {
			manyStores.Store = append(manyStores.Store, store.ID)
		}
	}
	oneCategory := model.Filter{Category: manyCategories.Category[8:9]}
	shuffled := slices.Clone(manyStores.Store)
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(shuffled), reflect.Swapper(shuffled))
	pickStores := func(divisor int) model.Filter { return model.Filter{Store: shuffled[:len(c.catalog.Stores)/divisor]} }
	oneFormat := model.Filter{Attribute: map[string][]string{"format": {"market"}}}
	for _, shape := range []struct {
		name     string
		dayCount int
		filter   model.Filter
		groupBy  []string
	}{
		{"hour", 1, model.Filter{}, []string{"hour"}},
		{"category", 30, model.Filter{}, []string{"category"}},
		{"one_category_by_region_day", 30, oneCategory, []string{"region", "day"}},
		{"one_category_by_store", 7, oneCategory, []string{"store"}},
		{"one_store_by_hour_category", 1, model.Filter{Store: manyStores.Store[:1]}, []string{"hour", "category"}},
		{"20_stores_by_hour", 1, model.Filter{Store: manyStores.Store[:20]}, []string{"store", "hour_of_day"}},
		{"many_stores_by_category_hour", 30, manyStores, []string{"category", "hour_of_day"}},
		{"many_stores_by_category", 7, manyStores, []string{"category"}},
		{"few_stores_by_category", 28, pickStores(24), []string{"category"}},
		{"half_of_stores_by_category", 28, pickStores(2), []string{"category"}},
		{"one_format_by_category", 28, oneFormat, []string{"category"}},
		{"many_categories_by_store", 7, manyCategories, []string{"store"}},
		{"store_week", 364, model.Filter{}, []string{"store", "week"}},
		{"week_category", 28, model.Filter{}, []string{"week", "category"}},
		{"store_category", 7, model.Filter{}, []string{"store", "category"}},
		{"store_hour", 7, model.Filter{}, []string{"store", "hour"}},
	} {
		c.timeQuery(b, shape.name, &model.Query{
			From: (benchmarkToday - cell.Day(shape.dayCount)).String(), To: (benchmarkToday - 1).String(),
			Filter: shape.filter, GroupBy: shape.groupBy, Measures: []string{"sales_cents", "refund_cents", "footfall"},
		})
	}
}
