package query

import (
	"testing"

	"github.com/storesum/storesum/internal/knownbug"
)

func TestComparisonListsARowWithOnlyFoldedEarlierSales(t *testing.T) {
	if knownbug.ExpectFailure(t, `the result has 1 rows, expected 2`) {
		return
	}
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
