package scan

import (
	"fmt"
	"testing"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/budget"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/measures"
)

// buildDailyTable returns the table of a plan by day, in which each day sells 600 cents, and one unit more than the day
// before.
func buildDailyTable(p *Plan, reservation *budget.Reservation) *Table {
	g, table := GroupPlans([]*Plan{p})[0], NewTable(p, NewMemoryReservation(reservation))
	days := lanes{axis: sums.ByDay, days: p.Ranges[0], count: p.Ranges[0].CountDays()}
	writer := tableWriter{plan: p, table: table, columns: g.columns, routes: &g.routes[0], lanes: &days}
	vector := &sums.Vector{}
	vector.Reset(g.measures, days.count*g.columns.Width)
	var occupied []int
	for lane := range days.count {
		vector.Sums[cell.SalesCents][lane], vector.Sums[cell.Units][lane] = 600, int64(1+lane)
		occupied = append(occupied, lane)
	}
	writer.startStep(layout.StoreClass{})
	writer.addSide(vector, occupied, sideAll)
	return table
}

func TestMeasureNeedsOnlyItsDefinition(t *testing.T) {
	l := layout.New(compileCatalog(t, chainfile.FileStore{ID: "S0", Region: "r0", TimeZone: "UTC"}))
	firstDay, _ := cell.ParseDay("2027-01-02")
	l.Measures = append(l.Measures, measures.Definition{
		Name: "items", Unit: measures.UnitCount, Source: measures.SourceUnits, Grain: measures.GrainProduct,
		Bounds: measures.BoundsSigned, FirstDay: firstDay,
	}, measures.Definition{
		Name: "price_cents", Unit: measures.UnitMoney, Kind: measures.KindRatio,
		Operands: []measures.ID{measures.Sales, measures.Count},
	})
	for _, test := range []struct{ from, column, expected string }{
		{"2027-01-02", "items", "[1 2] 3"},
		{"2027-01-02", "items_share_bp", "[3333 6667] 10000"},
		{"2027-01-02", "price_cents_high", "[600 300] 400"},
		{"2027-01-01", "units", "[1 2 3] 6"},
		{"2027-01-01", "items", fmt.Sprint([]int64{model.Null, 2, 3}, model.Null)},
		{"2027-01-01", "price_cents", fmt.Sprint([]int64{model.Null, 300, 200}, model.Null)},
	} {
		p, output := planQuery(t, NewPlanner(l), &model.Query{
			From: test.from, To: "2027-01-03", GroupBy: []string{"day"}, Columns: []string{test.column},
		})
		table := buildDailyTable(p, admitRequest(t, budget.New(4, nil)))
		result, err := BuildResult(table, output, NewWorkspace())
		if err != nil {
			t.Fatal(err)
		}
		if actual := fmt.Sprint(result.Measures[0].Values, result.Measures[0].Total); actual != test.expected {
			t.Errorf("%s from %s is %s, expected %s", test.column, test.from, actual, test.expected)
		}
	}
}
