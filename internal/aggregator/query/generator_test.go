package query

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/wire"
)

// generator draws a chain, its history and queries from one seed.
type generator struct {
	*rand.Rand
	*testCluster
	file         *chainfile.File
	first, last  cell.Day
	hasBreakdown map[[2]int]bool // By store code and day.
	// isHealthy limits incomplete days to one store. Any of them removes the bounds of each row that includes it.
	isHealthy bool
	// hasOnlyKnownProducts keeps store 5 from sending the products of a later catalog.
	hasOnlyKnownProducts bool
	// hasNoSpanCells rules out the multi-day cells of old gateways, which only owners serve.
	hasNoSpanCells bool
}

func pick[T any](g *generator, values ...T) T { return values[g.IntN(len(values))] }

// pickSubset returns nil, or with probability 1/odds a non-empty subset of any size.
func pickSubset[T any](g *generator, odds int, values []T) (subset []T) {
	if g.IntN(odds) != 0 {
		return nil
	}
	count := pick(g, 1, 1+g.IntN(len(values)), len(values)-g.IntN(min(3, len(values))))
	for _, index := range g.Perm(len(values))[:count] {
		subset = append(subset, values[index])
	}
	return subset
}

func newGenerator(t *testing.T, seed uint64) *generator {
	return newGeneratorWithNodes(t, seed, 1, 3, 6)
}

// newGeneratorWithNodes draws the number of nodes from nodeCounts.
func newGeneratorWithNodes(t *testing.T, seed uint64, nodeCounts ...int) *generator {
	return newGeneratorWithStores(t, seed, 24, nil, nodeCounts...)
}

// newGeneratorWithStores calls adjustCatalog, unless it is nil, before the nodes start.
func newGeneratorWithStores(
	t *testing.T, seed uint64, storeCount int, adjustCatalog func(*generator, *chain.Catalog), nodeCounts ...int,
) *generator {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 0)), hasBreakdown: map[[2]int]bool{}, isHealthy: seed%3 == 1}
	// Both periods have a change of clocks in Chicago and in Lord Howe (by half an hour).
	g.first = parseDay(t, pick(g, "2026-10-01", "2026-03-05"))
	g.last = g.first + [...]cell.Day{34, 140}[seed%2]
	file := &chainfile.File{
		Regions:              []chain.Named{{ID: "west"}, {ID: "east"}, {ID: "north"}},
		Departments:          []chain.Named{{ID: "d2"}, {ID: "d0"}, {ID: "d1"}},
		BusinessDayStartHour: pick(g, 0, 0, 4), WeekStart: pick(g, "sunday", "monday"),
		StoreGroups: []chainfile.FileStoreGroup{{ID: "test"}, {ID: "control"}, {ID: "other"}},
	}
	categoryCount := pick(g, 6, 70)
	if testing.Short() { // With the race detector, a query that builds larger sums can exceed queryTimeout.
		categoryCount, g.last = 6, g.first+34
	}
	for _, index := range g.Perm(categoryCount) {
		file.Categories = append(file.Categories, chainfile.FileCategory{
			ID: fmt.Sprint("c", index), Department: fmt.Sprint("d", index%3),
		})
	}
	for position, index := range g.Perm(storeCount) {
		store := chainfile.FileStore{ID: fmt.Sprint("S", index), Region: file.Regions[3*position/storeCount].ID}
		store.TimeZone = "America/Chicago"
		if g.IntN(4) == 0 {
			store.Region = pick(g, file.Regions...).ID
			store.TimeZone = pick(g, "Asia/Kolkata", "Australia/Lord_Howe", "America/Los_Angeles")
		}
		switch position % 12 {
		case 3:
			store.Opened = g.pickDay().String()
		case 7:
			store.Closed = g.pickDay().String()
		}
		if position%5 != 4 {
			store.Attributes = map[string]string{"format": pick(g, "small", "large"), "banner": fmt.Sprint("b", position%3)}
		}
		group := &file.StoreGroups[position%len(file.StoreGroups)]
		file.Stores, group.Stores = append(file.Stores, store), append(group.Stores, store.ID)
	}
	file.Closures = []chainfile.FileClosure{{From: g.pickDay().String()}, {From: g.last.String(), Stores: []string{"S1"}}}
	// The move leaves a folded product whose members are in two departments.
	previous := compileFile(t, file, nil)
	file.Categories[0].Department = file.Categories[1].Department
	catalog, nodeCount := compileFile(t, file, previous), pick(g, nodeCounts...)
	shardCount := [...]int{1, 1, 2, 6}[seed/2%4]
	placeShards(catalog, nodeCount, shardCount, func(code int) int { return code * shardCount / len(file.Stores) })
	if adjustCatalog != nil {
		adjustCatalog(g, catalog)
	}
	g.file = file
	g.testCluster = newTestCluster(t, t.TempDir(), catalog, nodeCount)
	// It is later than every release, so the chain's time does not depend on the median store.
	g.now = (g.last + 2).Time().Add(20 * time.Hour)
	for index, node := range g.nodes {
		if (index+int(seed))%2 == 0 {
			node.longScanCost = time.Microsecond // Scans take the parallel path, in small tasks.
		}
	}
	return g
}

func (g *generator) pickDay() cell.Day { return g.first + cell.Day(g.IntN(int(g.last-g.first+1))) }

func (g *generator) drawValues(product cell.Product) cell.Values {
	values := cell.Values{cell.Units: g.Int64N(40) - 2, cell.Shoppers: 10 + g.Int64N(5), cell.Footfall: g.Int64N(9)}
	values[cell.SalesCents] = 1 + g.Int64N(pick(g, int64(50), 90000, 1<<33))
	if g.IntN(3) == 0 {
		values[cell.RefundCents], values[cell.RefundUnits] = 1+g.Int64N(500), g.Int64N(3)
	}
	if int(product) < len(g.catalog.Products) && g.catalog.Products[product].IsCategory() {
		values[cell.Baskets] = 10 + g.Int64N(9)
	}
	return values
}

// drawDay adds a store-day's cells to changes. A product past the catalog's end needs hasNewerCatalog.
func (g *generator) drawDay(changes map[cell.Key]cell.Values, store *chain.Store, day cell.Day, hasNewerCatalog bool) {
	productCount, hours := len(g.catalog.Products), store.Calendar.ListHours(day)
	if hasNewerCatalog {
		productCount += 2
	}
	for range pick(g, 2, 8) {
		product := cell.Product(g.IntN(pick(g, 6, productCount)))
		hour := pick(g, hours[:pick(g, 4, len(hours))]...)
		changes[cell.Key{Day: day, Slot: hour.Slot, Product: product}] = g.drawValues(product)
	}
	getDayKey := func(view cell.View, product cell.Product, span uint16) cell.Key {
		if g.hasNoSpanCells {
			span = 0
		}
		return cell.Key{Day: day, Slot: cell.NoSlot, View: view, Product: product, Span: span}
	}
	if g.IntN(4) == 0 {
		changes[getDayKey(cell.ViewPartition, 0, pick[uint16](g, 0, 0, 0, 0, 0, 1, 3))] = g.drawValues(cell.RestOfStore)
	}
	if g.IntN(2) == 0 {
		changes[getDayKey(cell.ViewRefundsPaid, 0, pick[uint16](g, 0, 0, 0, 0, 0, 2))] =
			cell.Values{cell.Shoppers: 10, cell.RefundCents: 1 + g.Int64N(900), cell.RefundUnits: g.Int64N(4)}
	}
	storeDay := [2]int{int(store.Code), int(day)}
	if !g.hasBreakdown[storeDay] && g.IntN(2) == 0 {
		g.hasBreakdown[storeDay] = true
		product := g.index.Categories[fmt.Sprint("c", g.IntN(6))]
		source := pick(g, cell.RestOfStore, g.catalog.Departments[g.catalog.Products[product].Department].Rest)
		sales, units := 1+g.Int64N(700), g.Int64N(9)
		changes[getDayKey(cell.ViewBreakdownIn, product, 0)] = cell.Values{sales, units, 10, 10}
		changes[getDayKey(cell.ViewBreakdownOut, source, 0)] = cell.Values{-sales, -units, 0, 10}
		if remainder := g.Int64N(2) * (1 + g.Int64N(90)); remainder > 0 && len(g.catalog.Products[source].Members) != 1 {
			exclusiveCents := pick(g, 0, remainder, remainder)
			if source == cell.RestOfStore {
				exclusiveCents = 0
			}
			changes[getDayKey(cell.ViewBreakdownIn, source, 0)] = cell.Values{remainder, 3, exclusiveCents, 10}
			changes[getDayKey(cell.ViewBreakdownOut, source, 0)] = cell.Values{-sales - remainder, -units - 3, 0, 10}
		}
	}
}

// advanceStore publishes new cells on most of days, and corrects and retracts old ones.
func (g *generator) advanceStore(code chain.StoreCode, days []cell.Day) {
	store, changes := &g.catalog.Stores[code], map[cell.Key]cell.Values{}
	summary := &wire.Summary{ChainRevision: g.catalog.Revision, HasPendingReturns: g.IntN(5) == 0}
	if code == 5 {
		summary.ChainRevision += 100 // No edit of a test reaches the revision that defines its extra products.
	}
	emptiedDay := pick(g, g.first, g.pickDay(), 0, 0)
	for _, old := range sortCells(g.stores[code].cells) {
		switch {
		case old.Day == emptiedDay && old.View != cell.ViewRefundsPaid:
			changes[old.Key] = cell.Values{}
		case old.View != cell.ViewPartition:
		case g.IntN(30) == 0:
			old.Values[cell.RefundCents] += 7
			changes[old.Key] = pick(g, cell.Values{}, old.Values, g.drawValues(old.Product))
		}
	}
	if g.IntN(3) == 0 { // Changes of refunds alone are kept as corrections.
		maps.DeleteFunc(changes, func(key cell.Key, values cell.Values) bool {
			return values[cell.SalesCents] != g.stores[code].cells[key][cell.SalesCents]
		})
	}
	for _, day := range days {
		if g.IntN(15) != 0 {
			g.drawDay(changes, store, day, code == 5 && !g.hasOnlyKnownProducts)
		}
	}
	releasedDay := g.last - pick[cell.Day](g, 0, 0, 0, 0, 0, 0, 1, 9)
	summary.ReleasedThrough = releasedDay.Time().Unix() + cell.SecondsPerHour*pick[int64](g, 9, 9, 14)
	if old := g.stores[code].summary; old != nil && g.IntN(2) == 0 {
		summary.ReleasedThrough = old.ReleasedThrough + cell.SecondsPerHour
	}
	summary.RecordingSince = pick(g, 0, 1, 1, 1, (g.first + 2).Time().Unix())
	if day := int32(pick(g, g.last, g.last-1, g.pickDay())); g.IntN(3) == 0 {
		summary.Withholding = []*wire.DayRange{{First: day, Last: day}}
	}
	if day := int32(g.pickDay()); g.IntN(4) == 0 {
		reason := pick(g, wire.Gap_GATEWAY_REPLACED, wire.Gap_NO_TRANSACTIONS)
		summary.Gaps = []*wire.Gap{{First: day, Last: day + 1, Reason: reason}}
	}
	if day := int32(g.pickDay()); g.IntN(4) == 0 {
		summary.PostedLate = &wire.PostedLate{FirstDay: day - 7, Days: []byte{0x80, 1}, CrossedDayEnds: []byte{0x80}}
		summary.PostedLate.MinorDays = pick(g, nil, []byte{0x80}, []byte{0x80, 1})
	}
	if g.IntN(2) == 0 {
		day, slot := store.Calendar.GetSlot(time.Unix(summary.ReleasedThrough-cell.SecondsPerHour*(1+g.Int64N(12)), 0))
		start, _ := store.Calendar.GetSlotBounds(day, slot)
		summary.ReservedHours = []int64{start.Unix()}
		// A gateway whose late window is longer than the catalog's keeps the reserve of an earlier day too.
		if withheld := summary.Withholding; len(withheld) > 0 && code%2 == 1 && cell.Day(withheld[0].First) < day {
			earlier, _ := store.Calendar.GetSlotBounds(cell.Day(withheld[0].First), slot%cell.HoursPerDay)
			summary.ReservedHours = []int64{earlier.Unix(), start.Unix()}
		}
	}
	if day := int32(g.pickDay()); g.IntN(4) == 0 {
		summary.Caveats = []*wire.Caveat{{First: day, Last: day + pick[int32](g, 0, 9), Kind: wire.Caveat_UNVERIFIED}}
	}
	if g.isHealthy && code > 0 {
		summary.RecordingSince, summary.Withholding, summary.Gaps, summary.Caveats = 1, nil, nil, nil
	}
	g.publish(code, summary, changes)
}

func listKeys[Value any](values map[string]Value) []string { return slices.Sorted(maps.Keys(values)) }

func (g *generator) drawFilter() model.Filter {
	filter := model.Filter{
		Region: pickSubset(g, 5, listKeys(g.index.Regions)), Store: pickSubset(g, 4, listKeys(g.index.Stores)),
		Department: pickSubset(g, 5, listKeys(g.index.Departments)), Category: pickSubset(g, 4, listKeys(g.index.Categories)),
		HourOfDay: pickSubset(g, 8, g.Perm(24)), StoreGroup: pickSubset(g, 5, []string{"test", "control"}),
	}
	if formats := pickSubset(g, 6, []string{"small", "large"}); formats != nil {
		filter.Attribute = map[string][]string{"format": formats}
	}
	return filter
}

func (g *generator) drawQuery() *model.Query {
	first := pick(g, g.first-3, g.last-2, g.last-6, g.pickDay())
	query := &model.Query{
		From: first.String(), To: (first + pick[cell.Day](g, 0, 2, 6, 20, 150)).String(), Filter: g.drawFilter(),
		RefundBasis: pick(g, "", "", "return_date"), CompareDays: pick(g, 0, 0, 7, 7, 1, 100, 1+g.IntN(40)),
	}
	if query.CompareDays != 0 {
		query.AlsoCompareDays = pick(g, 0, 0, 28, 364)
	}
	names := slices.Concat(layout.DimensionNames, layout.DimensionNames[:layout.DimensionWeek], []string{
		"attribute.format", "attribute.banner",
	})
	for range g.IntN(4) {
		name := pick(g, names...)
		isValid := (name != "utc_hour" || query.CompareDays == 0) && (name != "store_group" || query.Filter.StoreGroup != nil)
		if isValid && !slices.Contains(query.GroupBy, name) {
			query.GroupBy = append(query.GroupBy, name)
		}
	}
	if g.IntN(3) == 0 {
		query.Measures = pickSubset(g, 2, slices.Concat(additiveMeasures, ratioMeasures))
		query.Bounds = g.IntN(3) == 0
		return query
	}
	names = listColumnNames(query)
	for _, index := range g.Perm(len(names))[:pick(g, 1, 3, 20)] {
		query.Columns = append(query.Columns, names[index])
	}
	return query
}

var (
	additiveMeasures = []string{
		"sales_cents", "units", "refund_cents", "refund_units", "footfall", "folded_sales_cents", "own_cell_count",
		"net_cents",
	}
	ratioMeasures = []string{"average_basket_cents", "return_rate_bp", "own_cell_rate_bp", "unit_price_cents"}
)

// listColumnNames returns, ascending, every column that docs/reference/queries.md defines for the comparisons of query.
func listColumnNames(query *model.Query) (names []string) {
	addColumns := func(measures []string, comparison string, statistics ...string) {
		for _, measure := range measures {
			for _, statistic := range statistics {
				for _, bound := range []string{"", "_low", "_high"} {
					names = append(names, measure+statistic+bound+comparison)
				}
			}
		}
	}
	addColumns(additiveMeasures, "", "", "_share_bp")
	addColumns(ratioMeasures, "", "")
	for comparison, offset := range map[string]int{"": query.CompareDays, "_2": query.AlsoCompareDays} {
		if offset != 0 {
			names = append(names, "compared_count"+comparison)
			addColumns(slices.Concat(additiveMeasures, ratioMeasures), comparison, "_current", "_previous",
				"_current_total", "_previous_total", "_change", "_change_bp", "_total_change", "_total_change_bp")
		}
	}
	slices.Sort(names)
	return names
}
