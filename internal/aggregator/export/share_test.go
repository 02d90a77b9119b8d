package export_test

import (
	"testing"

	"github.com/storesum/storesum/client/model"
)

func TestShareOfAnInexactTotalHasAFoldingNote(t *testing.T) {
	e := buildReadableExample()
	e.query = &model.Query{Filter: model.Filter{Department: []string{"dairy"}}}
	e.result.Status, e.result.Coverage = model.StatusComplete, model.Coverage{HasEnded: true}
	e.result.Dimensions, e.result.RowCount = nil, 1
	for totalHigh, note := range map[int64]string{190: "May lack folded amounts", 100: ",complete"} {
		e.result.Measures = []model.MeasureColumn{
			{Name: "sales_cents", Values: []int64{100}, Total: 100},
			{Name: "sales_cents_share_bp", Values: []int64{10_000}, Total: 10_000},
			{Name: "sales_cents_high", Values: []int64{100}, Total: totalHigh},
		}
		e.requireCSV(t, "100.00,1.00,complete,All received,"+note)
	}
}
