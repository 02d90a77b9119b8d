package export_test

import (
	"bytes"
	"fmt"
	"math/big"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/export"
	"github.com/storesum/storesum/internal/aggregator/resulttest"
	"github.com/storesum/storesum/internal/calendar"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// readableExample is the raw example with names, an hour, and a category that has no row.
type readableExample struct {
	query   *model.Query
	result  *model.Result
	catalog *chain.Catalog
	today   cell.Day
}

func buildReadableExample() readableExample {
	query, result := resulttest.BuildExample()
	result.Dimensions[2].Name, result.Dimensions[2].Labels = "hour", []string{"2027-01-07T07", "2027-01-07T14"}
	return readableExample{query: query, result: result, catalog: &chain.Catalog{
		Regions:     []chain.Named{{ID: "north"}},
		Stores:      []chain.Store{{Named: chain.Named{ID: "S0"}, Calendar: calendar.Calendar{{TimeZone: "UTC"}}}},
		Departments: []chain.Department{{}},
		Products: []chain.Product{
			{}, {Named: chain.Named{ID: "milk", Name: "Crème, fraîche"}}, {Named: chain.Named{ID: "kefir", Name: "Kefir"}},
			{Named: chain.Named{ID: "old"}, Retired: true},
		},
	}}
}

func (e readableExample) encodeAs(t rapid.TB, format export.Format) []byte {
	t.Helper()
	var output bytes.Buffer
	if err := format.WriteReadable(&output, e.query, e.result, e.catalog, e.today); err != nil {
		t.Fatal(err)
	}
	return output.Bytes()
}

func (e readableExample) requireCSV(t rapid.TB, substrings ...string) {
	t.Helper()
	for _, expected := range substrings {
		if actual := e.encodeAs(t, export.CSV); !bytes.Contains(actual, []byte(expected)) {
			t.Errorf("expected %q in:\n%s", expected, actual)
		}
	}
}

func TestAmountsAreExactInEveryCurrency(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		value, decimals := rapid.Int64Min(model.Null+1).Draw(t, "value"), rapid.IntRange(0, 3).Draw(t, "decimals")
		e := buildReadableExample()
		e.catalog.CurrencyDecimals, e.result.Measures[0].Values[0] = &decimals, value
		e.result.Dimensions = nil
		amount, _ := new(big.Rat).SetString(fmt.Sprintf("%de-%d", value, decimals))
		e.requireCSV(t, "\n"+amount.FloatString(decimals)+",1,partial")
	})
}

func TestZeroIsKeptOnlyWhereItIsExact(t *testing.T) {
	e := buildReadableExample()
	e.result.Coverage.PendingReturnStoreCount = 0
	e.result.Measures = []model.MeasureColumn{
		{Name: "refund_cents", Values: []int64{0, 0, 5}}, {Name: "refund_cents_share_bp", Values: []int64{0, 0, 10_000}},
		{Name: "refund_cents_high", Values: []int64{0, 5, 5}},
	}
	e.requireCSV(t, "14:00:00,0.00,0.00,0.00,partial", "posted late,,partial,", "07:00:00,,,0.05,partial")
	e.result.Measures = e.result.Measures[:2]
	e.requireCSV(t, "14:00:00,,,partial")
	e.result.Dimensions = e.result.Dimensions[1:2]
	e.requireCSV(t, "2027-01-07,0.00,0.00,partial")
}

func TestOnlyWideBoundsHaveAFoldingNote(t *testing.T) {
	for _, example := range []struct {
		name             string
		value, low, high int64
		hasNote          bool
	}{
		{"sales_cents", 1000, 1000, 1020, false}, {"sales_cents", 1000, 1000, 1021, true},
		{"footfall", 1000, 1000, model.Null, true}, {"sales_cents_change", 1000, 900, 1000, true},
		{"sales_cents_change_bp", -300, -400, -200, false}, {"sales_cents_change_bp", -300, -450, -200, true},
		{"sales_cents_change_bp", 5, -10, 20, true}, {"sales_cents_change_bp", 0, 0, 0, false},
	} {
		e := buildReadableExample()
		e.result.Measures = nil
		for suffix, value := range map[string]int64{"": example.value, "_low": example.low, "_high": example.high} {
			column := model.MeasureColumn{Name: example.name + suffix, Values: []int64{value, value, value}}
			e.result.Measures = append(e.result.Measures, column)
		}
		if actual := string(e.encodeAs(t, export.CSV)); strings.Contains(actual, "May lack folded") != example.hasNote {
			t.Errorf("%+v gives:\n%s", example, actual)
		}
	}
}

func TestHeadersNameMeasureStatisticAndBound(t *testing.T) {
	e := buildReadableExample()
	e.query.CompareDays, e.query.AlsoCompareDays = 7, 364
	for name, expected := range map[string][]string{
		"units_total_change_bp_low_2": {"Units % change from 364 days earlier (total): lower bound", ",1.25,"},
		"return_rate_bp_change":       {"Return rate (%) change from 7 days earlier (like for like)", ",1.25,"},
		"folded_sales_cents":          {",Folded sales,", ",1.25,"},
		"refund_units_previous_total": {"Returned units 7 days earlier (total)", ",125,"},
		"compared_count_2":            {"Store-hours compared with 364 days earlier", ",125,"},
	} {
		e.result.Measures = []model.MeasureColumn{{Name: name, Values: []int64{125, 1, 1}}}
		e.requireCSV(t, expected...)
	}
}

func TestLimitedResultListsNoAbsentMember(t *testing.T) {
	for _, query := range []*model.Query{{Limit: 3}, {Offset: 1}, {Filter: model.Filter{Category: []string{"milk"}}}} {
		e := buildReadableExample()
		e.query = query
		if strings.Contains(string(e.encodeAs(t, export.CSV)), "kefir") {
			t.Errorf("query %+v lists kefir", query)
		}
	}
}
