package query

import (
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/replica"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/wire"
)

const (
	earlierDay = "2026-12-31"
	laterDay   = "2027-01-07"
	// afterClose is a time by which laterDay has closed in Chicago.
	afterClose = "2027-01-08T18:00:00Z"
)

type cellMap = map[cell.Key]cell.Values

// buildRecordedSummary returns the summary of a store that has recorded since long before earlierDay.
func buildRecordedSummary(t testing.TB, releasedThrough string) *wire.Summary {
	summary := buildSummary(t, releasedThrough)
	summary.RecordingSince = 1
	return summary
}

func buildComparison(columns ...string) *model.Query {
	return &model.Query{From: laterDay, To: laterDay, CompareDays: 7, Columns: columns}
}

// publishPair gives a store milk sales at 10:00 on both days. An amount of 0 leaves that day without cells.
func (c *testCluster) publishPair(code chain.StoreCode, summary *wire.Summary, earlierCents, laterCents int64) {
	cells := cellMap{}
	for day, cents := range map[string]int64{earlierDay: earlierCents, laterDay: laterCents} {
		if cents != 0 {
			cells[c.buildKey(day, 10, "milk")] = buildSale(cents)
		}
	}
	c.publish(code, summary, cells)
}

func TestDayOfAFencedGatewayIsLeftOutBeforeAVersionListsIt(t *testing.T) {
	c := newSmallCluster(t, 1, nil)
	c.publishPair(0, buildRecordedSummary(t, afterClose), 100, 110)
	c.publishPair(1, buildRecordedSummary(t, afterClose), 1000, 400)
	query, day := buildComparison("sales_cents_change", "sales_cents_total_change"), c.buildKey(laterDay, 0, "").Day
	c.conflicts.Store(&replica.Conflicts{1: {First: day, Last: day}})
	assertRows(t, c.execute(0, query), "[10 10]")
	c.conflicts.Store(&replica.Conflicts{})
	assertRows(t, c.execute(0, query), "[-590 -590]")

	// The conflict arrives after the query has been planned.
	c.nodes[0].onConfirmation = func() { c.conflicts.Store(&replica.Conflicts{1: {First: day, Last: day}}) }
	assertRows(t, c.execute(0, query), "[10 10]")
}

func TestRowsOfAFilterHaveTheirOwnBounds(t *testing.T) {
	c := newSmallCluster(t, 1, nil)
	restOfDairy := c.buildKey(laterDay, 9, "")
	restOfDairy.Product = c.catalog.Departments[c.index.Departments["dairy"]].Rest
	folded := cell.Values{cell.SalesCents: 140, cell.RefundCents: 39, cell.Shoppers: 10}
	c.publish(0, buildRecordedSummary(t, afterClose), cellMap{restOfDairy: buildSale(99)})
	c.publish(1, buildRecordedSummary(t, afterClose),
		cellMap{restOfDairy: folded, c.buildKey(laterDay, 9, "eggs"): buildSale(30)})
	c.publish(2, buildRecordedSummary(t, afterClose), cellMap{c.buildKey(laterDay, 9, "eggs"): buildSale(7)})
	query := &model.Query{From: laterDay, To: laterDay, GroupBy: []string{"store"}, Measures: []string{"net_cents"}}
	query.Filter = model.Filter{Category: []string{"eggs"}, Store: []string{"S0", "S1", "S2"}}
	assertRows(t, c.execute(0, query), "[S1 30 -98 259]", "[S2 7 7 7]")
	query.Bounds = true
	result := c.execute(0, query)
	assertRows(t, result, "[S0 ~ -49 148]", "[S1 30 -98 259]", "[S2 7 7 7]")
	assertEqual(t, formatTotals(result), "[net_cents=37/200 net_cents_low=-140/~ net_cents_high=414/~]")
	query.Filter.Category = []string{"bread"}
	assertRows(t, c.execute(0, query))
}

func TestSideWithoutCellsIsZeroOnlyIfNothingIsHidden(t *testing.T) {
	c := newSmallCluster(t, 1, nil)
	for code, laterKey := range []cell.Key{
		c.buildKey(laterDay, 10, "bread"), c.buildKey(laterDay, cell.NoSlot, ""), c.buildKey(laterDay, 10, "bread"),
	} {
		summary := buildRecordedSummary(t, []string{afterClose, afterClose, "2027-01-07T18:00:00Z"}[code])
		cells := cellMap{c.buildKey(earlierDay, 1, "milk"): buildSale(100), laterKey: buildSale(60)}
		c.publish(chain.StoreCode(code), summary, cells)
	}
	query := buildComparison("sales_cents", "sales_cents_change_bp", "sales_cents_change_bp_high")
	query.GroupBy, query.Filter.HourOfDay = []string{"store"}, []int{1}
	assertRows(t, c.execute(0, query), "[S0 0 -10000 -10000]", "[S1 ~ ~ -4000]", "[S2 ~ ~ ~]")
}

func TestUnfinishedDayComparesItsReleasedHours(t *testing.T) {
	c := newSmallCluster(t, 1, nil)
	c.publish(0, buildRecordedSummary(t, "2027-01-07T18:00:00Z"), cellMap{
		c.buildKey(earlierDay, 10, "milk"): buildSale(100), c.buildKey(laterDay, 10, "milk"): buildSale(110),
		c.buildKey(earlierDay, 11, "milk"): buildSale(100), c.buildKey(laterDay, 11, ""): buildSale(80),
		c.buildKey(earlierDay, 12, "milk"): buildSale(900),
	})
	c.publishPair(1, buildRecordedSummary(t, "2027-01-06T18:00:00Z"), 5000, 0)
	query := buildComparison()
	query.Measures = salesOnly
	// The columns are sales, current, previous, change, low, high, compared hours, and the own cells of each side.
	assertRows(t, c.execute(0, query), "[190 190 200 -10 ~ ~ 12 ~ ~]")
	query.Filter.Category = []string{"milk"}
	assertRows(t, c.execute(0, query), "[110 110 200 -90 ~ ~ 12 1 1 ~ ~]")
}

func TestYesterdayIsComparedBeforeItCloses(t *testing.T) {
	c := newSmallCluster(t, 1, nil)
	summary, day := buildRecordedSummary(t, "2027-01-08T08:00:00Z"), int32(parseDay(t, laterDay))
	summary.Withholding = []*wire.DayRange{{First: day, Last: day + 1}}
	in, out := c.buildKey(earlierDay, cell.NoSlot, "eggs"), c.buildKey(earlierDay, cell.NoSlot, "")
	in.View, out.View = cell.ViewBreakdownIn, cell.ViewBreakdownOut
	c.publish(0, summary, cellMap{
		c.buildKey(earlierDay, 10, ""): buildSale(100), c.buildKey(laterDay, 10, ""): buildSale(105),
		in: {cell.SalesCents: 40, cell.Shoppers: 10}, out: {cell.SalesCents: -40, cell.Shoppers: 10},
	})
	query := buildComparison("sales_cents_change", "compared_count")
	query.GroupBy = []string{"category"}
	// Only the earlier day has its breakdown yet, which must not look like a fall in eggs.
	assertRows(t, c.execute(0, query), "[~ 5 24]")
}

func TestFirstPartDayIsNotCompared(t *testing.T) {
	c := newSmallCluster(t, 1, nil)
	dayStart := parseDay(t, earlierDay).Time().Add(6 * time.Hour).Unix()
	for code, since := range []int64{dayStart, dayStart + 10*cell.SecondsPerHour, 0} {
		summary := buildSummary(t, afterClose)
		summary.RecordingSince = since
		c.publishPair(chain.StoreCode(code), summary, 100, 768)
	}
	query := buildComparison("sales_cents_change_bp", "sales_cents_total_change_bp")
	query.GroupBy = []string{"store"}
	assertRows(t, c.execute(0, query), "[S0 66800 66800]", "[S1 ~ ~]", "[S2 ~ ~]")
}

func TestTotalChangeCountsShutStoresButNotOutages(t *testing.T) {
	c := newSmallCluster(t, 1, func(file *chainfile.File) {
		file.Closures = []chainfile.FileClosure{{From: laterDay, Stores: []string{"S1"}}}
	})
	c.publishPair(0, buildRecordedSummary(t, afterClose), 100, 110)
	c.publishPair(1, buildRecordedSummary(t, afterClose), 100, 0)
	c.publishPair(2, buildRecordedSummary(t, afterClose), 100, 0)
	c.publishPair(3, buildRecordedSummary(t, "2027-01-07T06:00:00Z"), 100, 0)
	query := buildComparison("sales_cents_change_bp", "sales_cents_previous_total", "sales_cents_total_change")
	assertRows(t, c.execute(0, query), "[1000 300 -190]")
}

func TestWeeklyReportOfTestAgainstControl(t *testing.T) {
	c := newSmallCluster(t, 3, func(file *chainfile.File) {
		file.StoreGroups = []chainfile.FileStoreGroup{
			{ID: "test", Stores: []string{"S0", "S1"}}, {ID: "control", Stores: []string{"S2"}},
			{ID: "flagships", Stores: []string{"S1"}},
		}
	})
	for code, laterCents := range []int64{200, 100, 100, 900} {
		c.publishPair(chain.StoreCode(code), buildRecordedSummary(t, afterClose), 100, laterCents)
	}
	c.now = parseDay(t, "2027-01-11").Time().Add(15 * time.Hour)
	query := &model.Query{
		Range: "last_week", GroupBy: []string{"store_group", "fiscal_week", "day_of_week"},
		CompareDays: 7, AlsoCompareDays: 364, OrderBy: "-sales_cents_change_bp",
		Columns: []string{"sales_cents_change_bp", "sales_cents_change_bp_2", "sales_cents_share_bp", "average_basket_cents"},
		Filter:  model.Filter{StoreGroup: []string{"control", "test"}},
	}
	result := c.execute(0, query)
	assertEqual(t, result.From+" "+result.To, "2027-01-03 2027-01-09")
	assertRows(t, result, "[test FY2026-W49 thursday 5000 ~ 7500 150]", "[control FY2026-W49 thursday 0 ~ 2500 100]")
	query.Filter.StoreGroup = []string{"flagships", "test"}
	_, err := c.nodes[0].Execute(t.Context(), query)
	assertRefusal(t, err, 400, client.CodeInvalid, `store "S1" is in both "flagships" and "test"`)
}

func TestFoldedSideIsNullWithoutABoundColumn(t *testing.T) {
	c := newSmallCluster(t, 1, nil)
	c.publish(0, buildRecordedSummary(t, afterClose), cellMap{
		c.buildKey(earlierDay, 10, "milk"): buildSale(100), c.buildKey(laterDay, cell.NoSlot, ""): buildSale(90),
	})
	query := buildComparison("sales_cents", "sales_cents_change_bp")
	query.GroupBy = []string{"store", "category"}
	assertRows(t, c.execute(0, query), "[S0 milk ~ ~]", "[S0 ~ 90 ~]")
	query.GroupBy = []string{"hour_of_day"}
	assertRows(t, c.execute(0, query), "[10 ~ ~]", "[~ 90 ~]")
}

func TestCategoryNeedsOwnCellsOnFourFifthsOfItsStoreDays(t *testing.T) {
	c := newSmallCluster(t, 3, nil)
	// Every store has folded sales on both days. A category has its own cell in the first few stores.
	storeCounts := map[string][2]int{"milk": {5, 4}, "eggs": {3, 5}, "bread": {5, 0}}
	for code := range c.stores {
		cells := cellMap{}
		for side, day := range []string{earlierDay, laterDay} {
			cells[c.buildKey(day, 10, "")] = buildSale(50)
			for category, counts := range storeCounts {
				if code < counts[side] {
					cells[c.buildKey(day, 10, category)] = buildSale(100)
				}
			}
		}
		c.publish(chain.StoreCode(code), buildRecordedSummary(t, afterClose), cells)
	}
	query := buildComparison("sales_cents_change_bp", "sales_cents_total_change", "own_cell_rate_bp_change")
	query.GroupBy, query.OrderBy = []string{"category"}, "own_cell_rate_bp_change"
	assertRows(t, c.execute(0, query), "[bread ~ ~ -10000]", "[milk -2000 -100 -2000]", "[eggs ~ ~ 4000]", "[~ 0 0 ~]")

	share := &model.Query{GroupBy: []string{"store"}, Columns: []string{"sales_cents_share_bp"}, Limit: 1}
	share.From, share.To, share.Filter.Category = earlierDay, earlierDay, []string{"eggs"}
	assertRows(t, c.execute(0, share), "[S0 ~]")
	share.From, share.To = laterDay, laterDay
	assertRows(t, c.execute(0, share), "[S0 2000]")
}

func TestOwnCellsOutsideTheComparedHoursDoNotCount(t *testing.T) {
	c := newSmallCluster(t, 1, nil)
	c.publish(0, buildRecordedSummary(t, "2027-01-07T18:00:00Z"), cellMap{
		c.buildKey(earlierDay, 10, ""): buildSale(100), c.buildKey(laterDay, 10, ""): buildSale(100),
		c.buildKey(earlierDay, 17, "milk"): buildSale(900),
	})
	query := buildComparison("own_cell_rate_bp_change")
	query.Filter.Category = []string{"milk"}
	assertEqual(t, formatTotals(c.execute(0, query)), "[own_cell_rate_bp_change=0/~]")
}

func TestRangeWithoutHistoryIsNotCompared(t *testing.T) {
	c := newSmallCluster(t, 1, func(file *chainfile.File) { file.Stores[0].Opened = "2027-01-02" })
	for code := range chain.StoreCode(2) {
		summary := buildSummary(t, afterClose)
		summary.RecordingSince = parseDay(t, "2027-01-02").Time().Unix()
		c.publishPair(code, summary, 0, 100)
	}
	query := buildComparison("sales_cents_previous_total", "sales_cents_total_change")
	assertRows(t, c.execute(0, query), "[~ ~]")
	// Beside a store with history, the new store's sales are growth.
	c.publishPair(2, buildRecordedSummary(t, afterClose), 70, 70)
	assertRows(t, c.execute(0, query), "[70 100]")
}

func TestGapsOfTheEarlierRangeAreListed(t *testing.T) {
	c := newSmallCluster(t, 1, nil)
	day := int32(parseDay(t, earlierDay))
	for code, reason := range []wire.Gap_Reason{wire.Gap_NO_TRANSACTIONS, wire.Gap_GATEWAY_REPLACED} {
		summary := buildRecordedSummary(t, afterClose)
		summary.Gaps = []*wire.Gap{{First: day, Last: day, Reason: reason}}
		c.publishPair(chain.StoreCode(code), summary, 10, 100)
	}
	query := buildComparison("sales_cents_change", "sales_cents_total_change")
	query.GroupBy, query.Filter.Store = []string{"store"}, []string{"S0", "S1"}
	result := c.execute(0, query)
	assertRows(t, result, "[S0 ~ 90]", "[S1 ~ ~]")
	assertEqual(t, result.Status, model.StatusPartial)
	assertEqual(t, len(result.Coverage.Gaps), 2)
}
