//go:build linux

package feed_test

import (
	"cmp"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/tools/localcluster/postgrestest"
)

// warehouse is a destination of the feed, with the SQL engine that reads it.
type warehouse struct {
	// arguments are those of the feed.
	arguments  []string
	queryTexts func(statement string) ([]string, error)
}

func startPostgres(t *testing.T) (*postgrestest.Server, warehouse) {
	server := postgrestest.Start(t, "jit=off")
	return server, warehouse{[]string{"feed", "--postgres", server.URL}, server.QueryTexts}
}

func newParquetWarehouse(t *testing.T) warehouse {
	if _, err := exec.LookPath("duckdb"); err != nil {
		t.Skip("duckdb is not installed")
	}
	directory := filepath.Join(t.TempDir(), "day=it's [a] *")
	return warehouse{[]string{"feed", "--parquet", directory}, func(statement string) ([]string, error) {
		command := exec.CommandContext(t.Context(), "duckdb", "-bail", "-noheader", "-list", "-c", ".read views.sql",
			"-c", statement)
		command.Dir = directory
		output, err := command.CombinedOutput()
		if err != nil {
			return nil, fmt.Errorf("duckdb: %w\n%.2000s", err, output)
		}
		return strings.FieldsFunc(string(output), func(r rune) bool { return r == '\n' }), nil
	}}
}

func (f *fixture) catchUp(warehouses ...warehouse) {
	f.t.Helper()
	for _, w := range warehouses {
		f.runCommand(append(slices.Clip(w.arguments), "--once")...)
	}
}

func (f *fixture) requireRows(warehouses []warehouse, statement string, expected ...string) {
	f.t.Helper()
	slices.Sort(expected)
	for _, w := range warehouses {
		actual, err := w.queryTexts(statement)
		f.requireNoError(err)
		slices.Sort(actual)
		if !slices.Equal(actual, expected) {
			f.t.Fatalf("%v has %d rows, expected %d\nsurplus: %q\nmissing: %q",
				w.arguments, len(actual), len(expected), listDifference(actual, expected), listDifference(expected, actual))
		}
	}
}

// listDifference returns the first few of rows that are not in the sorted others.
func listDifference(rows, others []string) (difference []string) {
	for _, row := range rows {
		if _, found := slices.BinarySearch(others, row); !found && len(difference) < 6 {
			difference = append(difference, row)
		}
	}
	return difference
}

const (
	storeMeasures    = "sales_cents units refund_cents refund_units net_cents footfall"
	categoryMeasures = "sales_cents units refund_cents refund_units net_cents folded_sales_cents"
)

// comparedSums are plain sums in SQL. Each must equal the query with the same dimensions and measures.
var comparedSums = []struct{ tables, dimensions, measures string }{
	{"store_days", "region store day", storeMeasures},
	{"store_days", "store day", "refund_paid_cents refund_paid_units sales_cents"},
	{"store_days JOIN calendar USING (day)", "week month day_of_week", storeMeasures},
	{"store_days JOIN calendar USING (day)", "fiscal_week fiscal_period fiscal_quarter fiscal_year", storeMeasures},
	{"store_days JOIN store_groups USING (store)", "store_group", storeMeasures},
	{"store_days LEFT JOIN store_attributes USING (store)", "attribute.format", storeMeasures},
	{"store_hours", "store day hour utc_hour", storeMeasures},
	{"store_hours", "region hour_of_day", storeMeasures},
	{"category_days", "region store day department category", categoryMeasures},
	{"category_hours", "store day utc_hour department category", categoryMeasures},
	{"category_hours", "region hour hour_of_day department", categoryMeasures},
	{"category_weeks", "region store week department category", categoryMeasures},
}

// labelExpressions give the API's text of the dimensions that have another one in SQL.
var labelExpressions = map[string]string{
	"hour": `replace(left(CAST(hour AS text), 13), ' ', 'T')`,
	"utc_hour": `replace(CAST(timestamp '1970-01-01' + extract(epoch FROM utc_hour) * interval '1 second' AS text),
		' ', 'T') || 'Z'`,
	"attribute.format": "value",
}

// requireEqualToQueries compares the sums and the flags of warehouses with the aggregators' answers.
func (f *fixture) requireEqualToQueries(warehouses ...warehouse) {
	f.t.Helper()
	var statements, expected []string
	for index, sums := range comparedSums {
		query := client.Query{
			GroupBy: strings.Fields(sums.dimensions), Measures: strings.Fields(strings.ReplaceAll(sums.measures, "_paid", "")),
		}
		if strings.Contains(sums.measures, "_paid") {
			query.RefundBasis = "return_date"
		}
		if sums.dimensions == client.DimensionStoreGroup {
			query.Filter.StoreGroup = []string{"pilot"}
		}
		var labels, totals []string
		for _, dimension := range query.GroupBy {
			labels = append(labels, "coalesce(CAST("+cmp.Or(labelExpressions[dimension], dimension)+" AS text), '')")
		}
		for measure := range strings.FieldsSeq(sums.measures) {
			totals = append(totals, "coalesce(sum("+measure+"), 0)")
		}
		statements = append(statements, fmt.Sprintf("SELECT concat_ws('|', %d, %s, %s) FROM %s GROUP BY %[2]s HAVING %[5]s",
			index, strings.Join(labels, ", "), strings.Join(totals, ", "), sums.tables, strings.Join(totals, "<>0 OR ")+"<>0"))
		expected = append(expected, formatRows(index, f.runQuery(query))...)
	}
	f.requireRows(warehouses, strings.Join(statements, " UNION ALL "), expected...)
	f.requireEqualFlags(warehouses)
}

func formatRows(prefix int, result *client.Result) (rows []string) {
	for index := range result.RowCount {
		row := fmt.Sprint(prefix)
		for _, column := range result.Dimensions {
			row += "|"
			if column.Codes[index] != client.NullCode {
				row += column.Labels[column.Codes[index]]
			}
		}
		for _, column := range result.Measures {
			value := column.Values[index]
			if value == client.Null {
				value = 0
			}
			row += fmt.Sprint("|", value)
		}
		rows = append(rows, row)
	}
	return rows
}

// requireEqualFlags compares every store-day, and a sample of the other rows, with the query for only that row.
func (f *fixture) requireEqualFlags(warehouses []warehouse) {
	f.t.Helper()
	const statement = `SELECT concat_ws('|', store, day, last_day, hour_of_day, category,
			CAST(is_complete AS text), CAST(is_exact AS text)) FROM (
		SELECT store, day, day AS last_day, -1 AS hour_of_day, '' AS category, is_complete, is_exact FROM store_days
		UNION ALL SELECT store, day, day, 14, '', is_complete, is_exact FROM store_hours WHERE hour_of_day = 14
		UNION ALL SELECT store, day, day, -1, category, is_complete, is_exact FROM category_days WHERE category = 'milk'
		UNION ALL SELECT store, week, week + 6, -1, category, is_complete, is_exact FROM category_weeks
			WHERE category = 'milk'
		UNION ALL SELECT store, day, day, hour_of_day, category, is_complete, is_exact FROM category_hours
			WHERE category = 'milk' AND hour_of_day IN (14, 15)) r`
	rows, err := warehouses[0].queryTexts(statement)
	f.requireNoError(err)
	for index, row := range rows {
		fields := strings.Split(row, "|")
		query := client.Query{From: fields[1], To: fields[2], Filter: client.Filter{Store: fields[:1]}}
		query.Filter.HourOfDay = map[string][]int{"14": {14}, "15": {15}}[fields[3]]
		if fields[4] != "" {
			query.Filter.Category = fields[4:5]
		}
		result := f.runQuery(query)
		rows[index] = fmt.Sprint(strings.Join(fields[:5], "|"), "|", result.Status == "complete", "|", result.IsExact)
	}
	f.requireRows(warehouses, statement, rows...)
}
