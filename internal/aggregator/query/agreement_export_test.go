package query_test

import (
	"bytes"
	"encoding/csv"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/xuri/excelize/v2"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/export"
	"github.com/storesum/storesum/internal/aggregator/query"
	"github.com/storesum/storesum/internal/chain"
)

func TestComparisonAgreesWithTwoPlainQueries(t *testing.T) {
	t.Parallel()
	requireNoError := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	query.CheckComparisons(t, func(q *model.Query, result *model.Result, catalog *chain.Catalog) ([][][]string, string) {
		encodeResult := func(format export.Format) *bytes.Reader {
			var output bytes.Buffer
			requireNoError(format.WriteReadable(&output, q, result, catalog, 0))
			return bytes.NewReader(output.Bytes())
		}
		content := encodeResult(export.Parquet)
		file, err := parquet.OpenFile(content, content.Size())
		requireNoError(err)
		summary, _ := file.Lookup("storesum.summary")

		workbook, err := excelize.OpenReader(encodeResult(export.XLSX), excelize.Options{RawCellValue: true})
		requireNoError(err)
		defer workbook.Close()
		sheetRows, err := workbook.GetRows("Rows")
		requireNoError(err)
		csvRows, err := csv.NewReader(encodeResult(export.CSV)).ReadAll()
		requireNoError(err)
		return [][][]string{sheetRows, csvRows}, summary
	})
}
