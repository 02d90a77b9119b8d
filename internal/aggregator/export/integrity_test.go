package export_test

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/xuri/excelize/v2"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/export"
	"github.com/storesum/storesum/internal/aggregator/resulttest"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/refusal"
)

// These tests require that an export omits nothing, and claims no more than its result.

func TestAbsentMemberIsZeroOnlyIfFoldedRowsAreListed(t *testing.T) {
	e := buildReadableExample()
	e.result.Status, e.result.Coverage = model.StatusComplete, model.Coverage{HasEnded: true}
	e.query.GroupBy, e.query.CompareDays, e.result.Dimensions = []string{"category"}, 7, e.result.Dimensions[:1]
	e.result.Measures[1].Name = "sales_cents_change_low"
	e.requireCSV(t, "Kefir,kefir,,,complete,All received,Folded or zero")
	e.query.Bounds = true
	e.requireCSV(t, "Kefir,kefir,0.00,,complete,All received,,complete")
}

func TestReadableCSVHasEveryVersion(t *testing.T) {
	for _, size := range []struct{ storeCount, rowCount, expectedRowCount int }{{3, 2, 2}, {9000, 50, 50}, {9000, 1, 1}} {
		result := resulttest.BuildLarge(size.storeCount, size.rowCount)
		result.From, result.To = "2027-01-07", "2027-01-07"
		e := readableExample{query: &model.Query{}, result: result, catalog: &chain.Catalog{}}
		records, err := csv.NewReader(bytes.NewReader(e.encodeAs(t, export.CSV))).ReadAll()
		if err != nil {
			t.Fatal(err)
		}
		index, versions := slices.Index(records[0], "Store versions"), map[string]uint64{}
		if index < 0 {
			t.Fatalf("no column has the versions: %q", records[0])
		}
		for _, record := range records[1:] {
			for _, text := range slices.DeleteFunc(record[index:], func(text string) bool { return text == "" }) {
				err := json.Unmarshal([]byte(text), &versions)
				if err != nil || len(text) > excelize.TotalCellChars {
					t.Fatalf("a field of %d bytes gives error %v", len(text), err)
				}
			}
		}
		if !maps.Equal(versions, result.ListVersions()) || len(records)-1 != size.expectedRowCount {
			t.Errorf("%+v gives %d versions in %d rows", size, len(versions), len(records)-1)
		}
	}
}

func TestXLSXTruncatesNoText(t *testing.T) {
	query, result := resulttest.BuildExample()
	for index := range 3000 {
		query.Filter.Store = append(query.Filter.Store, fmt.Sprintf("vireo-us-%05d", index))
	}
	file, err := excelize.OpenReader(bytes.NewReader(encodeRaw(t, export.XLSX, query, result)))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	rows, _ := file.GetRows("Metadata")
	var text string
	for _, row := range rows {
		if row[0] == "query" {
			text += row[2]
		}
	}
	if expected, _ := json.Marshal(query); text != string(expected) {
		t.Errorf("the query has %d bytes, expected %d", len(text), len(expected))
	}
	result.Dimensions[0].Labels[0] = strings.Repeat("x", excelize.TotalCellChars+1)
	if err := export.XLSX.Write(io.Discard, query, result); refusal.GetCode(err) != refusal.Invalid {
		t.Errorf("an oversized label gives error %v, expected a refusal", err)
	}
}

func TestCSVQuotesAFormulaAfterAnotherSeparator(t *testing.T) {
	e := buildReadableExample()
	e.catalog.Products[1].Name, e.catalog.Products[2].Name = "a;=1+1", "b\t@c"
	e.requireCSV(t, `"a;=1+1"`, "\"b\t@c\"")
}

func TestLiftIsExactOnlyIfBothSidesAre(t *testing.T) {
	lift := export.Lift{Results: [2]*model.Result{
		{Status: model.StatusComplete, IsExact: true}, {Status: model.StatusComplete},
	}}
	if lift.GetSummary().IsExact {
		t.Error("the lift is exact, although its control is not")
	}
}

func TestRawCSVContinuesALongQueryInFurtherRecords(t *testing.T) {
	result, query := resulttest.BuildLarge(24_000, 1), &model.Query{}
	query.Filter.Store = result.Directory.GetStoreIDs()
	var content bytes.Buffer
	writeError := export.CSV.Write(&content, query, result)
	records, err := csv.NewReader(&content).ReadAll()
	if err != nil || writeError != nil {
		t.Fatal(writeError, err)
	}
	var text string
	for _, record := range records {
		value := record[len(record)-1]
		if len(value) > excelize.TotalCellChars {
			t.Fatalf("a field has %d bytes, expected at most %d", len(value), excelize.TotalCellChars)
		}
		if record[len(record)-3] == "query" {
			text += value
		}
	}
	var decoded model.Query
	if err := json.Unmarshal([]byte(text), &decoded); err != nil || len(decoded.Filter.Store) != 24_000 {
		t.Errorf("the query records give %d stores and error %v, expected 24000", len(decoded.Filter.Store), err)
	}
}
