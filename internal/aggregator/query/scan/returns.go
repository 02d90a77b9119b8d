package scan

import (
	"slices"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/wire/querypb"
)

// comparesReturns reports whether c is a change of a measure that includes refunds.
func (c outputColumn) comparesReturns() bool {
	current, previous := c.getSides()
	return current != previous && c.measure.hasRefunds
}

// resolvePendingReturns withholds the changes of returns within the correction window, unless query names its refund
// basis. By sale date, the earlier range has had longer to collect its returns, so a steady chain would show a fall.
func resolvePendingReturns(
	query *model.Query, windowDays int, getToday func() cell.Day, spec *querypb.Spec, output *Presentation,
) error {
	lastReturnDay := cell.Day(spec.LastDay) + cell.Day(windowDays)
	isOrdered := output.orderBy != nil && output.orderBy.comparesReturns()
	hasChanges := isOrdered || slices.ContainsFunc(output.columns, outputColumn.comparesReturns)
	needsToday := query.RefundBasis == "" || query.CoverageDetails // getToday can cost a round trip.
	output.awaitsReturns = !spec.RefundsByReturnDate && hasChanges && needsToday && getToday() <= lastReturnDay
	output.withholdsReturns = output.awaitsReturns && query.RefundBasis == ""
	if output.withholdsReturns && isOrdered {
		return newInvalidError("order_by %q compares returns that keep arriving until %s; "+
			"set refund_basis to return_date, or to sale_date to compare those so far", query.OrderBy, lastReturnDay)
	}
	return nil
}
