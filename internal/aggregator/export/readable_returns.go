package export

import (
	"slices"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
)

// This file keeps unknown returns from being written as 0. web/static/batch.js has the page's rule.

const (
	pendingReturnsNote = "A selected store has returns that it has not sent yet"
	unknownReturnsNote = "Returns unknown or zero"
)

// maxReturnDelayDays is how long a store withholds a return: until its day closes, which is by tomorrow, or a day later
// in another time zone.
const maxReturnDelayDays = 2

// isRevisableDay reports whether a pending return can be of a sale on day. An overdue store has stopped, so its returns
// can be of any age.
func (b *readableBuilder) isRevisableDay(day cell.Day) bool {
	return len(b.result.Coverage.Overdue) > 0 || day+cell.Day(b.catalog.CorrectionWindowDays+maxReturnDelayDays) >= b.today
}

// countsOnlyReturns reports whether the measure is 0 without any return, unlike net sales.
func (n measureName) countsOnlyReturns() bool { return n.hasReturns() && n.measure != "net_cents" }

// findReturnColumns returns the column that best tells whether a row has returns, and its upper bound. Either can be
// nil. A rate comes last, because it rounds small returns to 0.
func (b *readableBuilder) findReturnColumns() (value, high *model.MeasureColumn) {
	for _, name := range []string{"refund_cents", "refund_units", "refund_cents_share_bp", "return_rate_bp"} {
		if column := b.result.GetMeasure(name); column != nil {
			return column, b.result.GetMeasure(name + "_high")
		}
	}
	return nil, nil
}

// listReturnNotes returns a note for each row whose returns are 0 without proof. A result names neither the stores nor
// the sale dates of pending returns, so any row without bounds can get them and, by sale date, any revisable one.
// A row with an upper bound above 0 has a folding note instead.
func (b *readableBuilder) listReturnNotes() []string {
	notes := make([]string, b.rowCount)
	value, high := b.findReturnColumns()
	if value == nil {
		return notes
	}
	isUnbounded := map[int]bool{}
	for _, rowIndex := range slices.Concat(b.result.UnverifiedRows, b.result.IncompleteRows) {
		isUnbounded[rowIndex] = true
	}
	isPending, isBySaleDate := b.result.Coverage.PendingReturnStoreCount > 0, b.query.RefundBasis != "return_date"
	for rowIndex, amount := range value.Values {
		switch {
		case amount != 0 || high != nil && high.Values[rowIndex] > 0:
		case isPending && (isUnbounded[rowIndex] || isBySaleDate && b.coverages[rowIndex].isRevisable):
			notes[rowIndex] = pendingReturnsNote
		case isUnbounded[rowIndex]:
			notes[rowIndex] = unknownReturnsNote
		}
	}
	return notes
}

// removeUnknownReturns empties a column of returns in each row that has a return note, unless it is an earlier side.
func (b *readableBuilder) removeUnknownReturns(name measureName, values []int64) {
	if name.statistic == "_previous" || name.statistic == "_previous_total" {
		return
	}
	for rowIndex, note := range b.returnNotes {
		if note != "" {
			values[rowIndex] = model.Null
		}
	}
}

// removeUnverifiedZeros also covers net sales, and a result that has none of the columns of findReturnColumns.
func (b *readableBuilder) removeUnverifiedZeros(values []int64) {
	for _, rowIndex := range b.result.UnverifiedRows {
		if rowIndex < b.result.RowCount && values[rowIndex] == 0 {
			values[rowIndex] = model.Null
		}
	}
}

// removeUncomparedReturns empties each 0 of a compared column in a partial row, unless it has a bound. The refunds paid
// on an open day are on neither side.
func (b *readableBuilder) removeUncomparedReturns(name measureName, values []int64) {
	high := b.result.GetMeasure(name.measure + name.statistic + "_high" + name.comparison)
	for rowIndex := range b.result.RowCount {
		if values[rowIndex] == 0 && b.coverages[rowIndex].isPartial && (high == nil || high.Values[rowIndex] == model.Null) {
			values[rowIndex] = model.Null
		}
	}
}
