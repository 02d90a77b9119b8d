package gateway

import (
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/privacy"
)

// findNegativeParts returns where an unattributed sum of days may hide a negative amount: a line whose raw data is
// deleted, a quarantined negative line, or the cancellation of a sale that the adopted cells count and perhaps refund.
func (e *engine) findNegativeParts(days cell.DayRange) privacy.NegativeParts {
	var margin margins
	for day := days.First; day <= days.Last; day++ {
		if _, isDeleted := e.state.Deleted[day]; isDeleted {
			return privacy.NegativeParts{InSales: true, InRefunds: true}
		}
		margin.add(e.state.Quarantine.Margins[day])
	}
	hasCancellation := margin.Voided[cell.Footfall] > 0
	return privacy.NegativeParts{
		InSales:   hasCancellation || !basket.GetSales(margin.Negative).IsZero(),
		InRefunds: hasCancellation || !basket.GetRefunds(margin.Negative).IsZero(),
	}
}
