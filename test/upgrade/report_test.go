package upgrade

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"net/http"
	"reflect"
	"slices"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/tools/localcluster"
)

// report is the part of a JSON answer that depends only on the stores' cells and the catalog.
type report struct {
	Versions           map[string]uint64
	Rows               []map[string]any
	Total, Unallocated map[string]any
}

// listReportQueries returns queries in the released JSON syntax, which read every kind of cell and use every part of
// the sub-query format.
func (f *fixture) listReportQueries() (queries []json.RawMessage) {
	addQuery := func(from, to cell.Day, fields string) {
		queries = append(queries, fmt.Appendf(nil, `{"from":"%s","to":"%s",%s}`, from, to, fields))
	}
	addAllTimeQuery := func(fields string) { addQuery(firstDay-1, cell.GetDay(f.now)+1, fields) }
	addAllTimeQuery(`"group_by":["store","category"]`)
	addAllTimeQuery(`"group_by":["store","utc_hour","department"]`)
	addAllTimeQuery(`"group_by":["region","hour_of_day"]`)
	addAllTimeQuery(`"group_by":["region","department"],"refund_basis":"return_date"`)
	addAllTimeQuery(`"group_by":["store"],"order_by":"-sales_cents","limit":2`)
	if f.previous.isFirst {
		return queries // It books a multi-day cell on no day.
	}
	addAllTimeQuery(`"group_by":["store","day","category"]`)
	addAllTimeQuery(`"group_by":["attribute.format","fiscal_week"],"columns":["net_cents","footfall"]`)
	addAllTimeQuery(`"group_by":["category"],"columns":["sales_cents","folded_sales_cents"]`)
	addAllTimeQuery(fmt.Sprintf(`"group_by":["day_of_week"],"filter":{"category":[%q]},`+
		`"columns":["units","folded_sales_cents","own_cell_count"]`, f.Chain.Categories[0].ID))
	// Only days that have arrived in full have bounds. These stores have no gap.
	addQuery(firstDay+1, firstDay+2, fmt.Sprintf(`"group_by":["category"],"filter":{"store":[%q,%q]},`+
		`"columns":["sales_cents","sales_cents_low","sales_cents_high"]`, f.stores[2].ID, f.stores[3].ID))
	// Every store but the small one has closed the first three days.
	var storeIDs []string
	for _, s := range f.stores[1:] {
		storeIDs = append(storeIDs, s.ID)
	}
	encodedIDs, _ := json.Marshal(storeIDs) // Strings always encode.
	addQuery(firstDay+2, firstDay+2, fmt.Sprintf(`"group_by":["department"],"filter":{"store":%s},`+
		`"compare_days":1,"also_compare_days":2,"columns":["sales_cents_current","sales_cents_previous",`+
		`"sales_cents_previous_2","units_previous_total","compared_count"]`, encodedIDs))
	return queries
}

// readReports returns the aggregator's answer to each of listReportQueries.
func (f *fixture) readReports(aggregator *localcluster.Aggregator) (reports []report) {
	f.t.Helper()
	endpoint := client.NewEndpoint(aggregator.HTTPAddress, f.AnalystToken)
	defer endpoint.Close()
	for _, query := range f.listReportQueries() {
		var result report
		requireNoError(f.t, localcluster.WaitUntil(f.ctx, func() error {
			return endpoint.Call(f.ctx, http.MethodPost, "/v1/query", query, &result)
		}))
		if len(result.Rows) == 0 {
			f.t.Fatalf("%s has no rows for %s", aggregator.ID, query)
		}
		if aggregator.Binary == f.previous.binary && !f.previous.hasNegativeLimits {
			result.addNegativeLimits()
		}
		reports = append(reports, result)
	}
	return reports
}

// addNegativeLimits gives the bounds of an earlier release the margin that the current one must add to them.
func (r report) addNegativeLimits() {
	for _, row := range append(slices.Clip(r.Rows), r.Total) {
		value, _ := row["sales_cents"].(float64)
		low, hasLow := row["sales_cents_low"].(float64)
		if high, hasHigh := row["sales_cents_high"].(float64); hasLow && hasHigh {
			margin := math.Floor((high - value) / 2)
			row["sales_cents_low"], row["sales_cents_high"] = low-margin, high+margin
		}
	}
}

// expectUnverifiedComparison edits the reports of a release whose caveats of lost returns now make their days
// unverified. On those days, a compared side without cells is null instead of 0. Only the folded row has such sides.
func expectUnverifiedComparison(reports []report) {
	for _, row := range reports[len(reports)-1].Rows {
		for column, value := range row {
			if row["department"] == nil && value == 0.0 {
				row[column] = nil
			}
		}
	}
}

// requireEmptyComparison requires the comparison to leave out all stores, and the bounds to be null, as after a central
// restore until the stores have reconnected. It returns the other reports.
func (f *fixture) requireEmptyComparison(reports []report) []report {
	f.t.Helper()
	if f.previous.isFirst {
		return reports
	}
	actual := f.readReports(f.Aggregators[0])
	bounds, comparison := actual[len(reports)-2], actual[len(reports)-1]
	for _, row := range append(bounds.Rows, bounds.Total) {
		if row["sales_cents_low"] != nil || row["sales_cents_high"] != nil {
			f.t.Fatalf("a row has bounds after a restore: %v", row)
		}
	}
	for _, row := range append(comparison.Rows, comparison.Total) {
		for column, value := range row {
			if column != "department" && value != nil && (column != "compared_count" || value != 0.0) {
				f.t.Fatalf("%s is %v after a restore, expected that nothing is compared: %v", column, value, row)
			}
		}
	}
	return reports[:len(reports)-2]
}

// requireReports requires the aggregator to repeat expected, which may lack the last reports.
func (f *fixture) requireReports(aggregator *localcluster.Aggregator, expected []report) {
	f.t.Helper()
	queries := f.listReportQueries()
	for index, actual := range f.readReports(aggregator)[:len(expected)] {
		if !reflect.DeepEqual(actual, expected[index]) {
			f.t.Fatalf("%s answers %s with\n%v, expected\n%v",
				aggregator.ID, queries[index], actual.omitRowsOf(expected[index]), expected[index].omitRowsOf(actual))
		}
	}
}

func (r report) omitRowsOf(other report) report {
	r.Rows = slices.DeleteFunc(slices.Clone(r.Rows), func(row map[string]any) bool {
		return slices.ContainsFunc(other.Rows, func(otherRow map[string]any) bool { return maps.Equal(row, otherRow) })
	})
	return r
}

func (f *fixture) requireEqualReportsOnAllAggregators() {
	f.t.Helper()
	expected := f.readReports(f.Aggregators[0])
	for _, aggregator := range f.Aggregators[1:] {
		f.requireReports(aggregator, expected)
	}
}
