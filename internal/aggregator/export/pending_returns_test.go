package export_test

import (
	"testing"

	"github.com/storesum/storesum/client/model"
)

func TestZeroReturnsHaveANoteWhileReturnsArePending(t *testing.T) {
	e := buildEmptyExample(model.Filter{})
	e.result.RowCount, e.result.Measures = 1, []model.MeasureColumn{
		{Name: "sales_cents", Values: []int64{100}}, {Name: "refund_cents", Values: []int64{0}},
	}
	e.requireCSV(t, ",complete,All received,")
	e.result.Coverage.PendingReturnStoreCount = 1
	e.requireCSV(t, ",complete,All received; A selected store has returns that it has not sent yet,")
	e.result.Measures = e.result.Measures[1:]
	e.requireCSV(t, "; A selected store has returns that it has not sent yet,")
	e.query.RefundBasis = "return_date"
	e.requireCSV(t, ",complete,All received,")
}
