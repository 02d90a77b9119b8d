package query

import "testing"

func TestFilteredRowsOfAnOutdatedCatalogAreNotExact(t *testing.T) {
	f := newGatewayFixture(t, 1)
	f.advanceClock("01 10:10")
	f.sendTransactions(0, f.buildSales(20, "01 10:10", buildLine("kefir", 100)))
	f.addKefir()
	f.advanceClock("02 07:10")
	query := buildDayQuery(1, "sales_cents")
	query.GroupBy = []string{"category"}
	assertEqual(t, describeCoverage(f.execute(0, query)), "complete")
	query.Filter.Category = []string{"kefir", "unknown"}
	if f.execute(0, query).IsExact {
		t.Error("is_exact is true, although the sales of kefir are in unknown")
	}
	query.Filter.Category = []string{"bread", "cake"}
	assertEqual(t, f.execute(0, query).IsExact, true)
}
