package query

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
)

// A query without a limit reads every store in full, and is itself checked by TestQueriesMatchReference.
func TestTopStoresAreTheFirstRowsOfTheWholeOrder(t *testing.T) {
	t.Parallel()
	keys := []string{
		"sales_cents", "units", "refund_cents", "footfall", "net_cents", "average_basket_cents", "return_rate_bp",
		"folded_sales_cents", "own_cell_rate_bp", "unit_price_cents",
	}
	for _, seed := range []uint64{4, 6, 14} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			g := newGenerator(t, seed)
			for _, node := range g.nodes {
				node.longScanCost = defaultLongScanCost
			}
			g.hasNoSpanCells = true
			g.publishHistory()
			g.rebuildSums(0)
			g.publishChanges(false)
			for index := range 500 {
				query := g.drawQuery()
				if index == 300 {
					g.maintainParts()
					g.waitForImage()
				}
				if index >= 300 && g.IntN(2) == 0 {
					query.Filter.Department, query.Filter.Category = nil, nil
				}
				query.GroupBy, query.Filter.HourOfDay = []string{model.DimensionStore}, nil
				query.OrderBy = pick(g, keys...)
				if query.CompareDays != 0 && g.IntN(4) > 0 { // An order by a change of returns needs a stated basis.
					query.RefundBasis = cmp.Or(query.RefundBasis, "sale_date")
					query.OrderBy += pick(g, "", "_change", "_change_bp", "_change_bp", "_previous", "_current_total",
						"_total_change", "_total_change_bp")
				}
				if query.CompareDays == 0 && g.IntN(2) == 0 { // As for the dashboard's heat map.
					query.Measures, query.Bounds = nil, false
					query.Columns = []string{query.OrderBy, query.OrderBy + "_low"}[:1+g.IntN(2)]
				}
				if slices.Contains(additiveMeasures, query.OrderBy) && g.IntN(4) == 0 {
					query.OrderBy += "_share_bp"
				}
				query.OrderBy = pick(g, "", "-") + query.OrderBy + pick(g, "", "", "_low", "_high")
				whole := g.execute(0, query)
				query.Offset, query.Limit = pick(g, 0, 0, 2), pick(g, 1, 2, 5)
				top, rows := g.execute(0, query), formatRows(whole)
				rows = rows[min(len(rows), query.Offset):min(len(rows), query.Offset+query.Limit)]
				assertEqual(t, fmt.Sprint(formatRows(top), formatTotals(top)), fmt.Sprint(rows, formatTotals(whole)))
			}
		})
	}
}

// The owners then return rows without a total, and the image reads no total either.
func TestTopStoresTakeTheirTotalFromTheCohorts(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			g := newCohortGenerator(t, seed, nil)
			g.refreshCohorts(0)
			g.maintainParts()
			g.waitForImage()
			for range 20 {
				query := &model.Query{
					From: (g.last - pick[cell.Day](g, 0, 6, 27)).String(), To: g.last.String(), CompareDays: pick(g, 0, 7),
					GroupBy: []string{model.DimensionStore}, Limit: pick(g, 1, 5), Bounds: true, RefundBasis: "sale_date",
					OrderBy: pick(g, "-sales_cents", "net_cents", "-sales_cents_share_bp"),
				}
				query.Filter = pick(g, model.Filter{}, model.Filter{Department: []string{"d1"}},
					model.Filter{Category: []string{"c2"}}, model.Filter{Region: []string{"east"}, Category: []string{"c1"}})
				g.compareWithOwners(query)
			}
		})
	}
}
