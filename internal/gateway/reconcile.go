package gateway

import (
	"maps"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
)

// reconcileQuarantine passes the quarantined excess to the buffer, and lists the days on which some may be hidden.
func (e *engine) reconcileQuarantine() {
	held := e.state.Quarantine
	if held == nil {
		return
	}
	held.ChangedDays.removeAll(held.IntactDays)
	e.draft.gaps[held.Reason].addAll(held.ChangedDays)
	held.ChangedDays, e.needsCheckpoint = nil, e.needsCheckpoint || len(held.ChangedDays) > 0
	days := slices.AppendSeq(slices.Collect(maps.Keys(held.Held)), maps.Keys(held.Counted))
	slices.Sort(days)
	group := cell.DayRange{Last: -1}
	for _, day := range days {
		if day > group.Last {
			group = held.getJoinedDays(day)
			e.reconcileDays(held, group)
		}
	}
	e.moveRefundsToSaleDays(held)
	e.buffer.SetReplayedReserves(e.listReplayedReserves(held))
}

// getJoinedDays returns the days that can only be compared together with day.
func (q *quarantine) getJoinedDays(day cell.Day) cell.DayRange {
	days := cell.DayRange{First: day, Last: day}
	if start, end := q.JoinedDays.findRanges(day, day); start < end {
		days = cell.DayRange{First: q.JoinedDays[start].First - 1, Last: q.JoinedDays[start].Last}
	} else if start, end := q.JoinedDays.findRanges(day+1, day+1); start < end {
		days.Last = q.JoinedDays[start].Last
	}
	return days
}

// computeExcess returns the quarantined sales, footfall and refunds of days, minus the counted ones. Refunds compare by
// the day of payment, because the lost gateway may have booked a return on a sale that is unknown here.
func (q *quarantine) computeExcess(days cell.DayRange) (excess cell.Values) {
	for day := days.First; day <= days.Last; day++ {
		held, counted := q.Held[day], q.Counted[day]
		refunds := held.Paid.Subtract(counted.Paid).ToRefunds()
		for measure := range excess {
			excess[measure] += held.Sales[measure] - counted.Sales[measure] + refunds[measure]
		}
	}
	return excess
}

// splitRefunds returns values as totals, whose Sales has no refunds.
func splitRefunds(values cell.Values) dayTotals {
	paid := basket.GetRefunds(values)
	values[cell.RefundCents], values[cell.RefundUnits] = 0, 0
	return dayTotals{Sales: values, Paid: paid}
}

// findControlDifferences compares the control totals of day with what the store counts: the transactions on this disk,
// and the adopted amounts that they do not account for. The day of such an amount is unknown among joined days, so each
// of them gets all of it. A day with a quarantined transaction must also agree without those amounts, which could
// otherwise hide a new transaction.
func (e *engine) findControlDifferences(day cell.Day) map[string]int64 {
	totals, received, held := e.state.ControlTotals[day], e.state.Received[day], e.state.Quarantine
	if held == nil {
		return totals.findDifferences(received)
	}
	counted, excess := received, splitRefunds(held.computeExcess(held.getJoinedDays(day)))
	for measure := range counted.Sales {
		counted.Sales[measure] -= excess.Sales[measure]
	}
	counted.Paid = counted.Paid.Subtract(excess.Paid)
	differences := totals.findDifferences(counted)
	if _, hasHeld := held.Held[day]; differences == nil && hasHeld {
		return totals.findDifferences(received)
	}
	return differences
}

// removeUnreconciled removes from verified the days whose control totals cannot show that every transaction counts.
func (q *quarantine) removeUnreconciled(verified *daySet) {
	// An unreplayed day's adopted sales can hide the excess of any day that is joined with it.
	for _, joined := range q.JoinedDays {
		start, end := verified.findRanges(joined.First-1, joined.First-1)
		if start == end || (*verified)[start].Last < joined.Last {
			verified.remove(joined.First-1, joined.Last)
		}
	}
	for day := range q.Held {
		if days := q.getJoinedDays(day); q.computeExcess(days) != (cell.Values{}) {
			verified.remove(days.First, days.Last)
		}
	}
}

// addUnattributed records values that have no shopper, hour or category. They leave in a span cell.
func (e *engine) addUnattributed(days cell.DayRange, values cell.Values) {
	e.buffer.AddAdjustment(days, values, e.findNegativeParts(days))
	e.state.Recorded.Add(&values)
	e.needsCheckpoint = true
}

// reconcileDays records the excess of joined days. A negative measure shows that the quarantined transactions lack some
// of the adopted ones, unless their own negative lines or voids explain it. A void may also hide a missing basket of
// the same amount, so only control totals let it lower a sum.
func (e *engine) reconcileDays(held *quarantine, days cell.DayRange) {
	excess := held.computeExcess(days)
	var margin margins
	for day := days.First; day <= days.Last; day++ {
		margin.add(held.Margins[day])
	}
	if excess == (cell.Values{}) && margin.Offset == (cell.Values{}) {
		return
	}
	isIntact, isReplayed := true, true
	for day := days.First; day <= days.Last; day++ {
		totals := e.state.ControlTotals[day]
		isIntact = isIntact && held.IntactDays.contains(day)
		isReplayed = isReplayed && totals.canVerify() && totals.findDifferences(e.state.Received[day]) == nil
	}
	offset := margin.Offset
	if isReplayed && !e.hasRejectedVoid(days) {
		margin.Negative.Add(&margin.Voided)
		if excess != (cell.Values{}) || !differsOnlyByVoidBooking(margin.Excess) {
			offset = cell.Values{}
		}
	} else if excess != (cell.Values{}) && !isIntact && !e.mayHaveLostVoidEffects(held) {
		required, isSufficient := margin.computeVoidOffset(excess)
		if isSufficient {
			offset = required
			margin.Negative.Add(&offset)
			margin.Negative.Add(&margin.Excess)
		}
	}
	isWhole := isIntact || e.differsByDeletedVoids(days, excess)
	isExplained := func(measures ...cell.Measure) bool { return isWhole || margin.explainsShortfall(excess, measures...) }
	accepted := splitRefunds(excess)
	hasAllSales := isExplained(cell.SalesCents, cell.Units, cell.Footfall)
	if !hasAllSales {
		accepted.Sales = cell.Values{}
	}
	if !margin.Unlinked.IsZero() && hasAllSales && (isIntact || !e.lacksEarlierDay(days.First)) {
		margin.Unlinked = basket.Amount{} // The originals would be on this disk if they existed.
	}
	if !hasAllSales || !isExplained(cell.RefundCents, cell.RefundUnits) || !margin.Unlinked.IsZero() {
		certain := accepted.Paid.Subtract(margin.Unlinked)
		accepted.Paid = basket.Amount{Cents: max(certain.Cents, 0), Units: max(certain.Units, 0)}
	}
	values := accepted.Paid.ToRefunds()
	values.Add(&accepted.Sales)
	if values == (cell.Values{}) && offset == margin.Offset {
		return
	}
	held.Counted.add(days.Last, accepted)
	held.countUnlinkedRefunds(days.Last, accepted.Paid)
	e.needsCheckpoint = true
	// If only the way of booking voids differs, the adopted cells are right as they are.
	if differsOnlyByVoidBooking(values) && offset == (cell.Values{}) && offset == margin.Offset {
		return
	}
	margin.Excess.Add(&values)
	held.setVoidOffset(days, offset, margin.Excess)
	for measure := range values {
		values[measure] += offset[measure] - margin.Offset[measure]
	}
	if values == (cell.Values{}) {
		return
	}
	if slices.Max(values[:]) > 0 {
		held.GainedDays.add(days.First, days.Last)
	}
	e.addUnattributed(days, values)
}

// lacksEarlierDay reports whether this disk lacks adopted transactions of the correction window before day. A void of
// day may have cancelled one of them, even if the lost gateway deleted its raw data afterward.
func (e *engine) lacksEarlierDay(day cell.Day) bool {
	days := e.listUnreplayedDays(day)
	return len(days) > 0 && days[0].First < day
}

// hasRejectedVoid reports whether a void of days waits for its original. The adopted cells may hold its refund.
func (e *engine) hasRejectedVoid(days cell.DayRange) bool {
	return slices.ContainsFunc(e.rejected.Entries, func(entry RejectedEntry) bool {
		return entry.isWaitingVoid() && days.Contains(entry.Day)
	})
}
