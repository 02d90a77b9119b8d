package gateway

// The totals of a day do not count the refunds of later days. So the days that a missing refund can revise stay in
// state.RevisedDays until the totals of that refund's day agree, across a takeover and an upgrade too.

import (
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/wire"
)

// compareRefunds returns the refund_cents, and the count of returns and voids, by which the totals of day exceed its
// transactions. Without a footfall, only a lone transaction that changes sales_cents is known to be a sale.
func (e *engine) compareRefunds(day cell.Day, waitingVoidCount int64) (cents, count int64) {
	differences := e.compareControlTotals(day, waitingVoidCount)
	count = differences["transaction_count"]
	isLoneSale := (count == 1 || count == -1) && differences["sales_cents"] != 0 &&
		e.state.ControlTotals[day].Footfall == nil
	if count == 0 || isLoneSale {
		return differences["refund_cents"], 0
	}
	return differences["refund_cents"], count - differences["footfall"]
}

// endMatchedRefunds follows totals of day that show no other refunds. Their sales may still differ.
func (e *engine) endMatchedRefunds(day cell.Day) {
	if e.state.ControlTotals[day].RefundCents != nil && e.state.Origins[day].Origins&anyImport == 0 &&
		e.state.RefundTimes[day] == nil && !e.state.UnverifiedDays.contains(day) {
		delete(e.state.RevisedDays, day)
	}
	e.state.UnmatchedRefundDays.remove(day, day)
	e.needsCheckpoint = true
}

// markClearedRevisions follows a clearing of days, after which a successor finds no mismatch that keeps their flags.
func (e *engine) markClearedRevisions(days daySet) {
	for day := range days.iterateDays {
		e.addUnexpectedDays(e.state.RevisedDays[day])
	}
}

// adoptMismatches keeps the flags that the writer of central may have had for the refunds of its mismatched days. The
// version of a clearing precedes the marks of markClearedRevisions.
func (e *engine) adoptMismatches(central *wire.Summary) {
	gaps, flaggedDays := newSummaryBuilder(central).gaps, listFlaggedDays(central)
	e.addLostMismatches(gaps[wire.Gap_CONTROL_TOTAL_MISMATCH], flaggedDays)
	for _, cleared := range gaps[wire.Gap_CLEARED] {
		revisableDays := daySet{{First: e.getFirstRevisedDay(cleared.First), Last: cleared.Last - 1}}
		e.markOutsideLanes(flaggedDays.intersect(revisableDays))
	}
}

// addLostMismatches flags those of candidateDays that a refund of mismatchedDays, whose totals another disk had, can
// revise. A day without lanes needs nothing here: until it is proven, the days of its window are not.
func (e *engine) addLostMismatches(mismatchedDays, candidateDays daySet) {
	for day := range mismatchedDays.iterateDays {
		if e.hasLanes(day) {
			e.addRevisedDays(day, candidateDays.intersect(daySet{{First: e.getFirstRevisedDay(day), Last: day - 1}}))
		}
	}
}

// upgradeUnmatchedRefunds notes the totals of state version 8 that have more refunds than the gateway. Fewer only show
// a refund that has followed them.
func (e *engine) upgradeUnmatchedRefunds() {
	for day := range e.state.ControlTotals {
		if cents, count := e.compareRefunds(day, 0); cents > 0 || count > 0 {
			e.state.UnmatchedRefundDays.add(day, day)
		}
	}
}
