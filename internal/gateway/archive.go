package gateway

// An adoption forgets what retention has deleted, so that a replay can bring it again. But the sums of those days may
// be the last copy of some sales: those withheld for longer than the correction window, and those of lost cells.

import (
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/balance"
	"github.com/storesum/storesum/internal/gateway/privacy"
)

// archivedDay holds the sales and the refunds paid that a day is known to have had.
type archivedDay struct {
	balance.Amounts
	// FirstSale is the time of the earliest deleted sale, in Unix seconds, or 0 if it is not known.
	FirstSale int64 `json:"first_sale,omitempty"`
	// SaleCount includes the cancelled sales, so unlike Footfall it is the same for either booking of a prompt void. It is
	// 0 if it is not known.
	SaleCount int64 `json:"sale_count,omitempty"`
}

// archiveDeletedDays updates recovery.Archived. deleted sums what has left the log since the last adoption. A day may
// have been replayed since then, in whole or in part, so the totals with more sales count.
func (e *engine) archiveDeletedDays(deleted dailyTotals) {
	current := &e.state.Recovery
	if current.Archived == nil {
		current.Archived = map[cell.Day]archivedDay{}
	}
	for day, totals := range deleted {
		known := totals.toAmounts().Add(e.state.Received[day].toAmounts())
		known.Paid = known.Paid.Subtract(totals.UnlinkedVoids)                  // Their originals may have been cancelled.
		known.Paid = known.Paid.Subtract(e.state.Received[day].ReplacedReturns) // Both sums have them.
		if known.Footfall > current.Archived[day].Footfall {
			saleCount := totals.countSales() + e.state.Received[day].countSales()
			current.Archived[day] = archivedDay{known, totals.FirstSale, saleCount}
		}
	}
}

// recoverArchivedSales makes pending what neither the cells nor the log have.
func (e *engine) recoverArchivedSales() {
	e.reconcileBalance(privacy.RunOptions{Now: e.clock.now}) // The balances of these days are about to become negative.
	current, uncertain := &e.state.Recovery, map[cell.Day]balance.Amounts{}
	for day, archived := range current.Archived {
		switch deleted := archived.Subtract(e.state.Received[day].toAmounts()); {
		case deleted.Footfall <= 0:
		case archived.SaleCount != 0 && archived.SaleCount <= e.state.Received[day].countSales(): // The log has them again.
		case archived.FirstSale > e.builder.recordedThrough: // No cell can hold them.
			deleted.Refunds = deleted.Paid
			current.AddCounted(day, deleted)
			current.FlagDay(day)
			e.applyCorrections(balance.Corrections{day: deleted})
		default:
			uncertain[day] = deleted
		}
	}
	e.applyCorrections(current.RecoverDeleted(uncertain))
}
