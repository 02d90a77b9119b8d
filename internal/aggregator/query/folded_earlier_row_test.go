package query

import (
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/wire"
)

func TestComparisonListsARowWithOnlyFoldedEarlierSales(t *testing.T) {
	c := newSmallCluster(t, 1, nil)
	c.publishPair(0, buildRecordedSummary(t, afterClose), 100, 110)
	c.publish(1, buildRecordedSummary(t, afterClose), cellMap{
		c.buildKey(earlierDay, 10, ""): buildSale(50), c.buildKey(laterDay, 10, "eggs"): buildSale(60),
	})
	query := buildComparison("sales_cents_previous_total", "sales_cents_previous_total_high")
	query.Filter.Category, query.GroupBy = []string{"milk"}, []string{"store"}
	result := c.execute(0, query)
	assertEqual(t, result.GetTotal("sales_cents_previous_total_high"), 175)
	if result.RowCount != 2 {
		t.Errorf("the result has %d rows, expected 2", result.RowCount)
	}
}

func TestComparisonListsARowWhoseEarlierFoldedSalesCancelOut(t *testing.T) {
	f := newGatewayFixture(t, 1)
	f.advanceClock("01 10:10")
	f.sendTransactions(0, slices.Concat(
		f.buildSales(34, "01 10:10", buildLine("milk", 700), buildLine("bread", 100)),
		f.buildSales(6, "01 10:10", buildLine("milk", 700), buildLine("coupon", -500)),
		f.buildSales(6, "01 10:10", buildLine("eggs", 500)),
	))
	f.advanceClock("02 10:10")
	f.sendMilkSales(20, "02 10:10")
	f.advanceClock("03 07:10")
	query := buildDayQuery(2, "sales_cents_previous", "sales_cents_previous_high")
	query.CompareDays, query.GroupBy = 1, []string{"category"}
	assertRows(t, f.execute(0, query), "[bread 3400 3400]", "[coupon ~ ~]", "[eggs ~ ~]", "[milk 28000 28000]")
}

// A category has an hourly cell and no daily column on a day that an earlier release folded.
func TestCategoryWithOnlyAnHourlyCellHasNoBoundsBesideCancelledFoldedSales(t *testing.T) {
	c, summary := newSmallCluster(t, 1, nil), buildRecordedSummary(t, afterClose)
	for _, kind := range []wire.Caveat_Kind{wire.Caveat_NEGATIVE_HOURLY_CATEGORY, wire.Caveat_NEGATIVE_DAILY_CATEGORY} {
		day := int32(parseDay(t, earlierDay))
		summary.Caveats = append(summary.Caveats,
			&wire.Caveat{First: day, Last: day, Kind: kind, Product: uint32(cell.RestOfStore), IsUnconditional: true})
	}
	c.publish(0, summary, cellMap{
		c.buildKey(earlierDay, 10, "milk"): buildSale(28000), c.buildKey(earlierDay, 10, ""): buildSale(0),
		c.buildKey(laterDay, 10, "milk"): buildSale(2000),
	})
	query := buildComparison("sales_cents_previous", "sales_cents_previous_low", "sales_cents_previous_high",
		"sales_cents_current_high")
	query.Filter.Store, query.Filter.Category = []string{"S0"}, []string{"milk"}
	assertRows(t, c.execute(0, query), "[28000 ~ ~ 2000]")
	query.From, query.To, query.CompareDays, query.Columns = earlierDay, earlierDay, 0, salesBounds
	assertRows(t, c.execute(0, query), "[28000 ~ ~]")
}
