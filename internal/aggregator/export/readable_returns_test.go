package export_test

import (
	"testing"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
)

func TestUnprovenZeroReturnsAreEmptyAndHaveANote(t *testing.T) {
	const pendingNote = "All received; A selected store has returns that it has not sent yet,"
	for _, name := range []string{"refund_cents", "return_rate_bp"} {
		e := buildEmptyExample(model.Filter{})
		e.result.RowCount, e.result.Measures = 1, []model.MeasureColumn{
			{Name: "sales_cents", Values: []int64{100}}, {Name: name, Values: []int64{0}},
			{Name: name + "_high", Values: []int64{0}},
		}
		e.requireCSV(t, "\n1.00,0.00,0.00,complete,All received,")
		e.result.Coverage.PendingReturnStoreCount = 1
		e.requireCSV(t, "\n1.00,,,complete,"+pendingNote)
		lastDay, _ := cell.ParseDay(e.result.To)
		e.catalog.CorrectionWindowDays, e.today = 30, lastDay+32
		e.requireCSV(t, "\n1.00,,,complete,"+pendingNote)
		e.today++
		e.requireCSV(t, "\n1.00,0.00,0.00,complete,All received,")
		e.result.Coverage.Overdue = model.StoreSet{1}
		e.requireCSV(t, "\n1.00,,,complete,"+pendingNote)
		e.query.RefundBasis = "return_date"
		e.requireCSV(t, "\n1.00,0.00,0.00,complete,All received,")
		e.result.IncompleteRows = []int{0, 1}
		e.requireCSV(t, "\n1.00,,,complete,"+pendingNote)
		e.result.Coverage.PendingReturnStoreCount = 0
		e.requireCSV(t, "\n1.00,,,complete,All received; Returns unknown or zero,")
		e.result.Measures[1].Values[0], e.result.Measures[2].Values[0] = 5, 5
		e.requireCSV(t, "\n1.00,0.05,0.05,complete,All received,")
	}
}
