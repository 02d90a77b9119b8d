package gateway

import (
	"slices"

	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/link"
)

// applyRecord adds a transaction, new or from the log, to the totals and the fold. It changes a KindCancellation that
// comes too late to KindVoid. The summary's flags stay until the next run, because a new version would time the
// transaction.
func (e *engine) applyRecord(r *link.Record) error {
	sale, err := e.readSale(r)
	if err != nil {
		return err
	}
	if err := e.matchAdoptedAmounts(r, sale); err != nil {
		return err
	}
	e.state.Magnitude += r.GetMagnitude()
	e.state.LatestTime = max(e.state.LatestTime, r.Time)
	e.state.EarliestTime = minNonzero(e.state.EarliestTime, r.Time)
	e.countActivity(r)
	e.noteOrigin(r)
	e.noteRevisedDays(r)
	e.noteWatchedRecord(r)
	e.countLateBuyer(r)
	switch {
	case len(r.Lines) == 0:
	case e.belongsInBalance(r, sale):
		e.addToBalance(r, sale)
	default:
		e.addToFold(r, sale)
	}
	if r.Kind == link.KindVoid && sale != nil && sale.Day < r.Day {
		e.state.Recovery.AddVoid(r.Day, sale.Day)
	}
	// The void of a return changes the day of that return, whatever its own time.
	isLate := r.Time < e.builder.releasedThrough || r.Kind == link.KindReturnVoid && r.Day < e.getDay(r.Time)
	if len(r.Lines) > 0 && isLate {
		e.lateDays.add(r.Day, r.Day)
	}
	e.addToTotals(e.state.Received, r)
	return nil
}

func (e *engine) addToFold(r, sale *link.Record) {
	counted := r.Transaction
	counted.IsTotalOnly = e.state.Recovery.mustLeaveInDayTotal(r) || e.cells.IsExpired(r.Day)
	counted.Shopper = e.shoppers.selectCounted(r.Shopper)
	switch {
	case r.Kind == link.KindSale:
		e.buffer.AddSale(&counted)
		if counted.IsTotalOnly {
			e.state.Recovery.UnallocatedDays.add(r.Day, r.Day)
		}
	case sale == nil:
		if r.Kind == link.KindCancellation { // The sale's record is lost, so only a refund can offset it.
			r.Kind = link.KindVoid
		}
		e.buffer.AddReturn(&counted, nil)
	case r.Kind == link.KindCancellation && e.buffer.CancelSale(&sale.Transaction):
	case r.Kind == link.KindCancellation || r.Kind == link.KindVoid:
		r.Kind = link.KindVoid
		e.buffer.AddVoid(&counted, &sale.Transaction)
	default:
		e.addLinkedReturn(counted, &sale.Transaction, r.LinksAllLines)
	}
	effect := r.GetEffect()
	e.state.Recorded.Add(&effect)
	if r.Time < e.builder.releasedThrough {
		e.backlogCount, e.backlogDay = e.backlogCount+1, r.Day
	}
}

// addLinkedReturn adds a return of sale, or its reversal, to the fold. See Record.LinksAllLines. A deleted sale has no
// lines, and is taken to have had each category.
func (e *engine) addLinkedReturn(refund basket.Transaction, sale *basket.Transaction, linksAllLines bool) {
	if !linksAllLines && len(sale.Lines) > 0 {
		sold, unlinked := link.SumByCategory(sale.Lines), refund
		isSold := func(line basket.Line) bool { _, found := sold[line.Category]; return found }
		unlinked.Lines = slices.DeleteFunc(slices.Clone(refund.Lines), isSold)
		refund.Lines = slices.DeleteFunc(slices.Clone(refund.Lines), func(line basket.Line) bool { return !isSold(line) })
		e.buffer.AddReturn(&unlinked, nil)
	}
	e.buffer.AddReturn(&refund, sale)
}
