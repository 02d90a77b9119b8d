package query

import (
	"testing"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
)

// publishBreakdown gives a store a closed laterDay with 100 of milk and 30 of eggs, all in one rest of dairy. Only milk
// has a column.
func (c *testCluster) publishBreakdown(code chain.StoreCode, exclusiveCents int64) {
	rest := c.catalog.Departments[c.index.Departments["dairy"]].Rest
	buildKey := func(slot cell.Slot, view cell.View, product cell.Product) cell.Key {
		return cell.Key{Day: parseDay(c.t, laterDay), Slot: slot, View: view, Product: product}
	}
	c.publish(code, buildRecordedSummary(c.t, afterClose), cellMap{
		buildKey(9, cell.ViewPartition, rest):                                   {130, 13, 0, 20},
		buildKey(cell.NoSlot, cell.ViewBreakdownOut, rest):                      {-130, -13, 0, 20},
		buildKey(cell.NoSlot, cell.ViewBreakdownIn, rest):                       {30, 3, exclusiveCents, 10},
		buildKey(cell.NoSlot, cell.ViewBreakdownIn, c.index.Categories["milk"]): {100, 10, 10, 10},
	})
}

func buildMilkQuery() *model.Query {
	return &model.Query{
		From: laterDay, To: laterDay, GroupBy: []string{"store"}, Filter: model.Filter{Category: []string{"milk"}},
		Columns: []string{"sales_cents", "sales_cents_high", "units_high", "footfall_high", "folded_sales_cents"},
	}
}

func TestCategoryWithAColumnIsOutsideTheExclusiveSales(t *testing.T) {
	c := newSmallCluster(t, 1, nil)
	c.publishBreakdown(0, 30)
	c.publishBreakdown(1, 0) // An older gateway's.
	c.publishBreakdown(2, 30)
	query := buildMilkQuery()
	query.Filter.Store = []string{"S0", "S2"}
	result := c.execute(0, query)
	assertRows(t, result, "[S0 100 100 10 10 0]", "[S2 100 100 10 10 0]")
	assertEqual(t, result.Measures[1].Total, 200)

	c.publish(2, buildRecordedSummary(t, afterClose), cellMap{c.buildKey(laterDay, cell.NoSlot, ""): buildSale(7)})
	query.Filter.Store = []string{"S0", "S1", "S2"}
	result = c.execute(0, query)
	assertRows(t, result, "[S0 100 100 10 10 0]", "[S1 100 145 14 ~ 0]", "[S2 100 110 16 ~ 0]")
	assertEqual(t, result.Measures[1].Total, 355)

	query.GroupBy, query.Filter = []string{"category"}, model.Filter{Store: []string{"S0"}}
	assertRows(t, c.execute(0, query), "[eggs ~ 45 4 ~ 0]", "[milk 100 100 10 10 0]", "[~ 30 30 3 ~ 30]")
}

// The sums are not rebuilt when a category moves, so its bounds must not depend on when they were built.
func TestMovedCategoryKeepsItsBounds(t *testing.T) {
	var file *chainfile.File
	c := newSmallCluster(t, 1, func(f *chainfile.File) { file = f })
	c.publishBreakdown(0, 30)
	bakery := c.catalog.Departments[c.index.Departments["bakery"]].Rest
	buildKey := func(slot cell.Slot, view cell.View) cell.Key {
		return cell.Key{Day: parseDay(t, laterDay), Slot: slot, View: view, Product: bakery}
	}
	c.publish(0, buildRecordedSummary(t, afterClose), cellMap{
		buildKey(9, cell.ViewPartition):              {50, 5, 0, 10},
		buildKey(cell.NoSlot, cell.ViewBreakdownOut): {-50, -5, 0, 10},
		buildKey(cell.NoSlot, cell.ViewBreakdownIn):  {50, 5, 50, 10},
	})
	query := buildMilkQuery()
	query.Filter.Store = []string{"S0"}
	assertRows(t, c.execute(0, query), "[S0 100 100 10 10 0]")

	file.Categories[0].Department = "bakery"
	node := c.nodes[0]
	node.catalog.Store(compileFile(t, file, c.catalog))
	assertRows(t, c.execute(0, query), "[S0 100 100 10 10 0]")
	if err := node.sums.GetShard(0).GetSnapshot().CheckInvariants(); err != nil {
		t.Error(err)
	}
}
