package export_test

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/xuri/excelize/v2"
	"pgregory.net/rapid"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/export"
	"github.com/storesum/storesum/internal/aggregator/resulttest"
	"github.com/storesum/storesum/internal/chain"
)

func encodeRaw(t rapid.TB, format export.Format, query *model.Query, result *model.Result) []byte {
	t.Helper()
	var output bytes.Buffer
	if err := format.Write(&output, query, result); err != nil {
		t.Fatal(err)
	}
	return output.Bytes()
}

func TestTextFormatsMatchGoldenFiles(t *testing.T) {
	query, result := resulttest.BuildExample()
	for _, format := range []export.Format{export.JSON, export.CSV, export.Table} {
		expected, err := os.ReadFile("testdata/example." + format.Name)
		if actual := encodeRaw(t, format, query, result); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("format %s (read error %v): got\n%s", format.Name, err, actual)
		}
	}
}

func TestTableDoesNotLabelMissingAttributeAsFolded(t *testing.T) {
	query, result := resulttest.BuildExample()
	result.Dimensions = result.Dimensions[:1]
	result.Dimensions[0].Name = model.DimensionAttributePrefix + "format"
	table := string(encodeRaw(t, export.Table, query, result))
	if !strings.Contains(table, "(none)") || strings.Contains(table, "(folded)") {
		t.Errorf("expected the label (none) for a null attribute, got\n%s", table)
	}
}

func TestAnyLabelSurvivesJSONAndCSV(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		prefix := rapid.SampledFrom([]string{"", "=", "+", "-", "@", "'", "\t", " =", "＝"}).Draw(t, "prefix")
		label := prefix + strings.ReplaceAll(rapid.String().Draw(t, "label"), "\r", "")
		query, result := resulttest.BuildExample()
		result.Dimensions[0].Labels[0] = label

		var reply struct{ Rows []struct{ Category string } }
		err := json.Unmarshal(encodeRaw(t, export.JSON, query, result), &reply)
		if err != nil || reply.Rows[0].Category != label {
			t.Fatalf("JSON has %+v, error %v", reply, err)
		}
		records, err := csv.NewReader(bytes.NewReader(encodeRaw(t, export.CSV, query, result))).ReadAll()
		if err != nil {
			t.Fatal(err)
		}
		field := records[2][0]
		if strings.TrimPrefix(field, "'") != label || strings.IndexAny(field, "=+-@＝\t ") == 0 {
			t.Fatalf("CSV has %q", field)
		}
	})
}

func TestEveryFormatAcceptsEmptyAndLargeResults(t *testing.T) {
	for _, rowCount := range []int{0, 3000} {
		result := resulttest.BuildLarge(10, rowCount)
		for _, format := range []export.Format{export.CSV, export.XLSX, export.Parquet, export.Table} {
			if len(encodeRaw(t, format, &model.Query{}, result)) == 0 {
				t.Errorf("format %s wrote nothing for %d rows", format.Name, rowCount)
			}
		}
		var reply struct{ Rows []map[string]any }
		err := json.Unmarshal(encodeRaw(t, export.JSON, &model.Query{}, result), &reply)
		if err != nil || reply.Rows == nil || len(reply.Rows) != rowCount {
			t.Errorf("JSON has %d of %d rows, error %v", len(reply.Rows), rowCount, err)
		}
	}
}

func TestParquetKeepsEveryValueAndNull(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		result := resulttest.BuildLarge(1, 0)
		result.Dimensions, result.Measures = result.Dimensions[1:], result.Measures[:1]
		categories, sales := &result.Dimensions[0], &result.Measures[0]
		type row struct {
			Category *string `parquet:"category"`
			Sales    *int64  `parquet:"sales_cents"`
		}
		expected := []row{}
		// Runs of several lengths reach both halves of the hybrid run-length encoding.
		for _, runLength := range rapid.SliceOf(rapid.IntRange(1, 40)).Draw(t, "runLengths") {
			code := rapid.Ptr(rapid.Uint32Max(uint32(len(categories.Labels)-1)), true).Draw(t, "code")
			entry := row{Sales: rapid.Ptr(rapid.Int64Min(model.Null+1), true).Draw(t, "sales")}
			if code != nil {
				entry.Category = &categories.Labels[*code]
			}
			for range runLength {
				categories.Codes = append(categories.Codes, *cmp.Or(code, new(model.NullCode)))
				sales.Values, expected = append(sales.Values, *cmp.Or(entry.Sales, new(model.Null))), append(expected, entry)
			}
		}
		result.RowCount = len(expected)
		file := bytes.NewReader(encodeRaw(t, export.Parquet, &model.Query{}, result))
		if actual, err := parquet.Read[row](file, file.Size()); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("read %d rows that differ from the %d written (error %v)", len(actual), len(expected), err)
		}
	})
}

func TestXLSXStoresTextAsText(t *testing.T) {
	query, result := resulttest.BuildExample()
	file, err := excelize.OpenReader(bytes.NewReader(encodeRaw(t, export.XLSX, query, result)))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	rows, _ := file.GetRows("Rows")
	expected := [][]string{
		{"category", "day", "hour_of_day", "sales_cents", "footfall"},
		{"milk", "2027-01-07", "14", "698", "1"},
		{`=1+1,"é"<b>`, "2027-01-07", "9", "-128", "2"},
		{"", "2027-01-07", "", "5000000000"},
	}
	if !strings.HasPrefix(rows[0][0], "Status: partial") || !slices.EqualFunc(rows[1:], expected, slices.Equal) {
		t.Errorf("rows = %q", rows)
	}
	formula, _ := file.GetCellFormula("Rows", "A4")
	if cellType, _ := file.GetCellType("Rows", "A4"); formula != "" || cellType != excelize.CellTypeInlineString {
		t.Errorf("cell A4 has type %v and formula %q", cellType, formula)
	}
	metadata, _ := file.GetRows("Metadata")
	for _, entry := range [][]string{{"status", "", "partial"}, {"version", "S3", "2000000007"}, {"unavailable", "S1"}} {
		if !slices.ContainsFunc(metadata, func(row []string) bool { return slices.Equal(row, entry) }) {
			t.Errorf("metadata %q lacks %q", metadata, entry)
		}
	}
	result.RowCount = excelize.TotalRows
	if export.XLSX.Write(io.Discard, query, result) == nil {
		t.Error("a result that exceeds one sheet was accepted")
	}
}

func TestXLSXKeepsEscapesAndWideRows(t *testing.T) {
	query, result := resulttest.BuildExample()
	result.Dimensions[0].Labels[0] = "a_x0041_ & _x_x005F_"
	for len(result.Measures) < 60 {
		result.Measures = append(result.Measures, result.Measures[0])
	}
	file, err := excelize.OpenReader(bytes.NewReader(encodeRaw(t, export.XLSX, query, result)))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	expectedCells := map[string]string{
		"A3": result.Dimensions[0].Labels[0], "Z3": "698", "AA4": "-128", "BK3": "698", "BL3": "",
	}
	for address, expected := range expectedCells {
		if value, err := file.GetCellValue("Rows", address); value != expected {
			t.Errorf("cell %s = %q, expected %q (error %v)", address, value, expected, err)
		}
	}
}

func BenchmarkWrite(b *testing.B) {
	query := &model.Query{GroupBy: []string{model.DimensionStore, model.DimensionCategory}}
	for _, rowCount := range []int{12_000, 1_000_000} {
		result := resulttest.BuildLarge(2400, rowCount)
		runBenchmark := func(name string, write func() error) {
			b.Run(fmt.Sprintf("rows=%d/%s", rowCount, name), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					if err := write(); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
		runBenchmark("json", func() error { return export.JSON.Write(io.Discard, query, result) })
		for _, format := range []export.Format{export.CSV, export.Parquet, export.XLSX} {
			runBenchmark(format.Name, func() error { return format.Write(io.Discard, query, result) })
			runBenchmark("readable-"+format.Name, func() error {
				return format.WriteReadable(io.Discard, query, result, &chain.Catalog{}, 0)
			})
		}
	}
}
