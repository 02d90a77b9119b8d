package query

import (
	"fmt"
	"testing"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/wire"
)

// These tests require that zero, exact and complete are proven over every range that a query reads.

func TestTopRowsByTotalChangeAreTheSameOnEveryNode(t *testing.T) {
	c := newSmallCluster(t, 6, func(file *chainfile.File) {
		for index := 1; index < len(file.Stores); index++ {
			file.Stores[index].Opened = laterDay
		}
	})
	placeShards(c.catalog, 6, 4, func(code int) int { return 3 * min(code, 1) })
	c = newTestCluster(t, t.TempDir(), c.catalog, 6)
	c.publishPair(0, buildRecordedSummary(t, afterClose), 50, 60)
	for code := chain.StoreCode(1); code < 5; code++ {
		c.publishPair(code, buildRecordedSummary(t, afterClose), 0, 100*int64(code))
	}
	query := buildComparison("sales_cents_total_change")
	query.GroupBy, query.OrderBy, query.Limit = []string{"store"}, "-sales_cents_total_change", 1
	for nodeIndex := range c.nodes {
		assertRows(t, c.execute(nodeIndex, query), "[S4 400]")
	}
}

func TestStoreIsBehindInTheComparedRange(t *testing.T) {
	closeStore := func(file *chainfile.File) { file.Stores[0].Closed = "2027-01-04" }
	f := newCoverageFixture(t, closeStore, "07 14:20", "03 14:00", "07 14:00", "07 14:00", "07 14:00", "07 14:00")
	query := buildJanuaryQuery(6, 6)
	f.assertCoverage(query, "complete exact")
	query.CompareDays = 3
	f.assertCoverage(query, "partial behind=[S0]")
	query.CompareDays, query.AlsoCompareDays = 1, 2
	f.assertCoverage(query, "partial behind=[S0]")
}

func TestClosureDoesNotExcuseAnUnreleasedHour(t *testing.T) {
	for _, closure := range []chainfile.FileClosure{{From: "2027-01-05"}, {Weekdays: []string{"tuesday"}}} {
		addClosure := func(file *chainfile.File) { file.Closures = []chainfile.FileClosure{closure} }
		f := newCoverageFixture(t, addClosure, "07 14:20", "05 06:00", "07 14:00", "07 14:00", "07 14:00", "07 14:00")
		f.assertCoverage(buildJanuaryQuery(5, 5), "partial behind=[S0]")
		f.assertCoverage(buildJanuaryQuery(5, 5, "S1"), "complete exact")
	}
}

func TestShutStoreCountsOnlyTheHoursThatHavePassed(t *testing.T) {
	const noon = "2027-01-07T18:00:00Z"
	for _, example := range []struct {
		edit            func(*chainfile.File)
		releasedThrough string
	}{
		{func(file *chainfile.File) { file.Stores[1].Closed = "2027-01-02" }, "2027-01-03T18:00:00Z"},
		{func(file *chainfile.File) {
			file.Closures = []chainfile.FileClosure{{From: laterDay, Stores: []string{"S1"}}}
		}, noon},
		{func(file *chainfile.File) {
			file.Closures = []chainfile.FileClosure{{From: laterDay, Weekdays: []string{"thursday"}, Stores: []string{"S1"}}}
		}, noon},
	} {
		c := newSmallCluster(t, 5, example.edit)
		c.now = parseJanuaryTime(t, "07 18:10")
		c.publishPair(0, buildRecordedSummary(t, noon), 100, 100)
		c.publish(1, buildRecordedSummary(t, example.releasedThrough), cellMap{
			c.buildKey(earlierDay, 10, "milk"): buildSale(100), c.buildKey(earlierDay, 15, "milk"): buildSale(900),
		})
		query := buildComparison("sales_cents_current_total", "sales_cents_previous_total")
		for nodeIndex := range c.nodes {
			assertRows(t, c.execute(nodeIndex, query), "[100 200]")
		}
		c.now = parseJanuaryTime(t, "08 18:10")
		c.publish(1, buildRecordedSummary(t, afterClose), nil)
		assertRows(t, c.execute(0, query), "[100 1100]")
	}
}

func TestUnallocatedSalesOfTheEarlierRangeAreNotExact(t *testing.T) {
	c := newSmallCluster(t, 1, nil)
	c.publishPair(0, buildRecordedSummary(t, afterClose), 100, 100)
	c.publish(0, buildRecordedSummary(t, afterClose), cellMap{c.buildKey(earlierDay, 11, ""): buildSale(45)})
	query := buildComparison("sales_cents_change")
	query.Filter = model.Filter{Store: []string{"S0"}, Department: []string{"dairy"}}
	assertEqual(t, describeCoverage(c.execute(0, query)), "complete")
}

func TestRowWithoutCellsIsZeroOnlyIfEveryStoreHasSentItsDays(t *testing.T) {
	day := int32(parseDay(t, laterDay))
	for name, example := range map[string]struct {
		edit     func(*testCluster, *wire.Summary)
		expected string
	}{
		"arrived": {func(*testCluster, *wire.Summary) {}, "[eggs 0 0 -100]"},
		"offline": {func(_ *testCluster, s *wire.Summary) { s.ReleasedThrough -= 3 * cell.SecondsPerDay }, "[eggs ~ ~ -100]"},
		"lost": {func(_ *testCluster, s *wire.Summary) {
			s.Gaps = []*wire.Gap{{First: day, Last: day, Reason: wire.Gap_GATEWAY_REPLACED}}
		}, "[eggs ~ ~ -100]"},
		"withheld": {func(_ *testCluster, s *wire.Summary) {
			s.Withholding = []*wire.DayRange{{First: day, Last: day}}
		}, "[eggs ~ ~ -100]"},
		"unrecorded": {func(_ *testCluster, s *wire.Summary) { s.RecordingSince = s.ReleasedThrough }, "[eggs ~ ~ -100]"},
		"unavailable": {func(c *testCluster, _ *wire.Summary) {
			c.nodes[0].unavailable.Store(chain.StoreCode(1), nil)
		}, "[eggs ~ ~ -100]"},
	} {
		t.Log(name)
		c, summary := newSmallCluster(t, 1, nil), buildRecordedSummary(t, afterClose)
		c.publish(0, buildRecordedSummary(t, afterClose), cellMap{
			c.buildKey(earlierDay, 10, "eggs"): buildSale(100), c.buildKey(laterDay, 10, "milk"): buildSale(7),
		})
		example.edit(c, summary)
		c.publish(1, summary, nil)
		query := buildComparison("sales_cents", "sales_cents_high", "sales_cents_change")
		query.GroupBy, query.Filter.Store, query.AllowPartial = []string{"category"}, []string{"S0", "S1"}, true
		milkRow := map[bool]string{true: "[milk 7 7 7]", false: "[milk 7 ~ 7]"}[name == "arrived"]
		assertRows(t, c.execute(0, query), example.expected, milkRow)
	}
}

func TestSilentDayWithoutCellsIsNotZero(t *testing.T) {
	c := newSmallCluster(t, 5, nil)
	for code, silentDay := range []string{laterDay, earlierDay} {
		summary, day := buildRecordedSummary(t, afterClose), int32(parseDay(t, silentDay))
		summary.Gaps = []*wire.Gap{{First: day, Last: day, Reason: wire.Gap_NO_TRANSACTIONS}}
		c.publishPair(chain.StoreCode(code), summary, 100*int64(1-code), 100*int64(code))
	}
	c.publishPair(2, buildRecordedSummary(t, afterClose), 100, 0)
	query := buildComparison("sales_cents", "sales_cents_previous_total", "sales_cents_total_change_bp")
	query.GroupBy = []string{"store"}
	assertRows(t, c.execute(0, query), "[S0 ~ 100 ~]", "[S1 100 ~ ~]", "[S2 0 100 -10000]")
}

func TestOpenDayIsComparedByLocalTime(t *testing.T) {
	// In Chicago, clocks go back on 1 November 2026, and forward on 14 March 2027.
	for _, example := range []struct {
		earlierDay, laterDay string
		unpairedSlot         cell.Slot
	}{{"2026-11-01", "2026-11-08", 25}, {"2027-03-07", "2027-03-14", 2}} {
		c := newSmallCluster(t, 1, nil)
		c.publish(0, buildRecordedSummary(t, example.laterDay+"T18:00:00Z"), cellMap{
			c.buildKey(example.earlierDay, 1, "milk"): buildSale(10), c.buildKey(example.laterDay, 1, "milk"): buildSale(10),
			c.buildKey(example.earlierDay, example.unpairedSlot, "milk"): buildSale(5),
			c.buildKey(example.earlierDay, 20, "milk"):                   buildSale(900),
		})
		query := buildComparison("sales_cents_current", "sales_cents_previous")
		query.From, query.To = example.laterDay, example.laterDay
		assertRows(t, c.execute(0, query), "[10 15]")
	}
}

func TestExtraHoursOfALongDayHaveBounds(t *testing.T) {
	c := newSmallCluster(t, 1, func(file *chainfile.File) {
		file.BusinessDayStartHourChanges = []chainfile.StartHourChange{{From: "2027-01-08", Hour: 4}}
	})
	c.publish(0, buildRecordedSummary(t, afterClose), cellMap{
		c.buildKey(laterDay, 26, "milk"): buildSale(10), c.buildKey(laterDay, cell.NoSlot, ""): buildSale(5),
	})
	query := &model.Query{From: laterDay, To: laterDay, GroupBy: []string{"hour"}}
	query.Columns, query.Filter.HourOfDay = []string{"sales_cents", "sales_cents_high"}, []int{2}
	query.Filter.Store = []string{"S0"}
	assertRows(t, c.execute(0, query), "[2027-01-07T02 ~ 5]", "[2027-01-08T02 10 15]")
}

func TestSideDoesNotDependOnTheOtherColumns(t *testing.T) {
	c := newSmallCluster(t, 1, nil)
	refund := cell.Values{cell.RefundCents: 5, cell.Shoppers: 10}
	// The first store may have folded refunds of milk, and the second one folded sales.
	for code, cells := range []cellMap{
		{c.buildKey(laterDay, 10, "bread"): buildSale(7), c.buildKey(laterDay, cell.NoSlot, ""): refund},
		{c.buildKey(laterDay, 10, "milk"): refund, c.buildKey(laterDay, cell.NoSlot, ""): buildSale(7)},
	} {
		cells[c.buildKey(earlierDay, 10, "milk")] = buildSale(100)
		c.publish(chain.StoreCode(code), buildRecordedSummary(t, afterClose), cells)
	}
	for _, otherColumn := range []string{"units", "net_cents"} {
		query := buildComparison("sales_cents_current", "sales_cents_previous", otherColumn)
		query.GroupBy, query.Filter.Category = []string{"store"}, []string{"milk"}
		result := c.execute(0, query)
		values := result.Measures[0].Values
		assertEqual(t, fmt.Sprint([]string{formatValue(values[0]), formatValue(values[1])}), "[0 ~]")
		if otherColumn == "net_cents" {
			assertRows(t, result, "[S0 0 100 ~]", "[S1 ~ 100 -5]")
		}
	}
}

func TestRowWithOnlyRefundsHasTheSameValuesInAComparison(t *testing.T) {
	c := newSmallCluster(t, 1, nil)
	refund := cell.Values{cell.RefundCents: 5, cell.Shoppers: 10}
	c.publish(0, buildRecordedSummary(t, afterClose), cellMap{c.buildKey(laterDay, cell.NoSlot, ""): refund})
	query := buildComparison("sales_cents", "footfall", "refund_cents")
	query.GroupBy = []string{"hour_of_day"}
	for _, query.CompareDays = range []int{0, 7} {
		assertRows(t, c.execute(0, query), "[~ 0 0 5]")
	}
}
