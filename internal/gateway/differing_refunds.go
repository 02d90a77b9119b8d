package gateway

// The totals of a day do not count the refunds of later days. So the days that a missing refund can revise stay in
// state.RevisedDays until the totals of that refund's day agree.

import "github.com/storesum/storesum/internal/cell"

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

// upgradeUnmatchedRefunds notes the totals of state version 8 that have more refunds than the gateway. Fewer only show
// a refund that has followed them.
func (e *engine) upgradeUnmatchedRefunds() {
	for day := range e.state.ControlTotals {
		if cents, count := e.compareRefunds(day, 0); cents > 0 || count > 0 {
			e.state.UnmatchedRefundDays.add(day, day)
		}
	}
}
