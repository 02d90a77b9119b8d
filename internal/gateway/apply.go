package gateway

import (
	"slices"

	"github.com/storesum/storesum/internal/gateway/basket"
)

// applyRecord adds a transaction, new or from the log, to the totals and the fold. It changes a kindCancellation that
// comes too late to kindVoid. The summary's flags stay until the next run, because a new version would time the
// transaction.
func (e *engine) applyRecord(r *record) error {
	sale, err := e.readSale(r)
	if err != nil {
		return err
	}
	e.state.Magnitude += r.getMagnitude()
	e.state.LatestTime = max(e.state.LatestTime, r.time)
	e.state.EarliestTime = minNonzero(e.state.EarliestTime, r.time)
	e.countActivity(r)
	e.countLateBuyer(r)
	switch {
	case len(r.Lines) == 0:
	case e.belongsInBalance(r, sale):
		e.addToBalance(r, sale)
	default:
		e.addToFold(r, sale)
	}
	if r.kind == kindVoid && sale != nil && sale.Day < r.Day {
		e.state.Recovery.AddVoid(r.Day, sale.Day)
	}
	if len(r.Lines) > 0 && r.time < e.draft.releasedThrough {
		e.lateDays.add(r.Day, r.Day)
	}
	e.addToTotals(e.state.Received, r)
	return nil
}

func (e *engine) addToFold(r, sale *record) {
	counted := r.Transaction
	counted.IsTotalOnly = e.state.Recovery.Exposure.contains(r) || e.cells.IsExpired(r.Day)
	counted.Shopper = e.shoppers.selectCounted(r.Shopper, e.catalog.Privacy.DistinctAnonymous)
	switch {
	case r.kind == kindSale:
		e.buffer.AddSale(&counted)
		if counted.IsTotalOnly {
			e.state.Recovery.UnallocatedDays.add(r.Day, r.Day)
		}
	case sale == nil:
		if r.kind == kindCancellation { // The sale's record is lost, so only a refund can offset it.
			r.kind = kindVoid
		}
		e.buffer.AddReturn(&counted, nil)
	case r.kind == kindCancellation && e.buffer.CancelSale(&sale.Transaction):
	case r.kind == kindCancellation || r.kind == kindVoid:
		r.kind = kindVoid
		e.buffer.AddVoid(&counted, &sale.Transaction)
	default:
		e.addLinkedReturn(counted, &sale.Transaction, r.linksAllLines)
	}
	effect := r.getEffect()
	e.state.Recorded.Add(&effect)
	if r.time < e.draft.releasedThrough {
		e.backlogCount, e.backlogDay = e.backlogCount+1, r.Day
	}
}

// addLinkedReturn adds a return of sale, or its reversal, to the fold. See record.linksAllLines. A deleted sale has no
// lines, and is taken to have had each category.
func (e *engine) addLinkedReturn(refund basket.Transaction, sale *basket.Transaction, linksAllLines bool) {
	if !linksAllLines && len(sale.Lines) > 0 {
		sold, unlinked := sumByCategory(sale.Lines), refund
		isSold := func(line basket.Line) bool { _, found := sold[line.Category]; return found }
		unlinked.Lines = slices.DeleteFunc(slices.Clone(refund.Lines), isSold)
		refund.Lines = slices.DeleteFunc(slices.Clone(refund.Lines), func(line basket.Line) bool { return !isSold(line) })
		e.buffer.AddReturn(&unlinked, nil)
	}
	e.buffer.AddReturn(&refund, sale)
}
