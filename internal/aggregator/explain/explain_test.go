package explain

import (
	"strings"
	"testing"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query"
)

const null = model.Null

// buildResult takes each row's values in the order of q.Columns. The label "" is that of the folded row.
func buildResult(q model.Query, total []int64, labels []string, rows ...[]int64) *model.Result {
	result := &model.Result{Status: model.StatusPartial, RowCount: len(rows)}
	for _, name := range q.GroupBy {
		column := model.DimensionColumn{Name: name, Labels: labels}
		for index, label := range labels {
			column.Codes = append(column.Codes, uint32(index))
			if label == "" {
				column.Codes[index] = model.NullCode
			}
		}
		result.Dimensions = append(result.Dimensions, column)
	}
	for index, name := range q.Columns {
		column := model.MeasureColumn{Name: name, Total: null}
		if total != nil {
			column.Total = total[index]
		}
		for _, row := range rows {
			column.Values = append(column.Values, row[index])
		}
		result.Measures = append(result.Measures, column)
	}
	return result
}

func TestRowsWithoutAChangeCountOnlyByTheirProvenBound(t *testing.T) {
	batchCount := 0
	execute := func(queries []model.Query) (*query.Batch, error) {
		batchCount++
		total := []int64{7300, 10_000, -2700, -2700, -2700, 7300}
		batch := &query.Batch{Directory: model.NewDirectory([]string{"A"}, []uint32{0}), Results: []*model.Result{
			buildResult(queries[basketsIndex], []int64{100, 100}, nil),
			buildResult(queries[regionsIndex], total, []string{"north"}, total),
			buildResult(queries[storesIndex], nil, []string{"B", "new"},
				[]int64{7000, 10_000, -3000, null, null}, []int64{300, null, null, null, null}),
			buildResult(queries[categoriesIndex], nil, []string{"milk", "tea", "stopped", "uncertain", "steady", ""},
				[]int64{2400, 2000, 400, 400, 400, 20, 20, 20, 20},
				[]int64{900, 1000, -100, -100, -100, 9, 10, 9, 10},
				[]int64{null, 4000, null, -4000, -3100, null, 40, null, 40},
				[]int64{100, 1000, null, -900, 50, 10, 30, 10, 30},
				[]int64{1000, 1000, 0, 0, 0, 10, 10, 10, 10},
				[]int64{2900, 1000, 1900, 1900, 1900, null, null, 50, 20}),
		}}
		batch.Unavailable = model.StoreSet{1}
		return batch, nil
	}
	explanation, err := ExplainChange(execute, &model.ExplainRequest{CompareDays: 7, Limit: 2})
	if err != nil || batchCount != 1 {
		t.Fatalf("got error %v after %d batches, expected one batch", err, batchCount)
	}
	var text strings.Builder
	if err := WriteText(&text, explanation); err != nil {
		t.Fatal(err)
	}
	for _, expected := range []string{
		"TOTAL -2700 -2700 -2700 10000 7300 +0 -100 +0 +400 -3000 ",
		"unsplit stopped <= -3100 -4000 -3100 4000 - +0 +0 +0 +0 -3100 milk +400 400 400 2000 2400 +0 +0 +0 +400 +0 " +
			"(1 more) -100 (unattributed) +100 region",
		"B -3000 - - 10000 7000 (unattributed) +300 status: partial exact: false unavailable: A",
	} {
		if !strings.Contains(strings.Join(strings.Fields(text.String()), " "), expected) {
			t.Errorf("expected %q in:\n%s", expected, text.String())
		}
	}
}
