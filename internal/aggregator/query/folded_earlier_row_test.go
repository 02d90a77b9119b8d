package query

import (
	"slices"
	"testing"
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
	assertEqual(t, result.GetTotal("sales_cents_previous_total_high"), 150)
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
