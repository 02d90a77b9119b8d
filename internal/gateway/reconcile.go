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
	days = slices.Compact(days)
	group := cell.DayRange{Last: -1}
	for _, day := range days {
		if day > group.Last {
			group = held.getJoinedDays(day)
			e.reconcileSales(held, group)
		}
	}
	e.reconcileRefunds(held, days)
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

// computeDeficit returns the counted sales and refunds of days, minus the quarantined ones.
func (q *quarantine) computeDeficit(days cell.DayRange) (deficit dayTotals) {
	for day := days.First; day <= days.Last; day++ {
		counted, held := q.Counted[day], q.Held[day]
		for measure := range deficit.Sales {
			deficit.Sales[measure] += counted.Sales[measure] - held.Sales[measure]
		}
		deficit.Paid = deficit.Paid.Add(counted.Paid).Subtract(held.Paid)
	}
	return deficit
}

// getCountedTotals returns what the store counts for day: the transactions on this disk, and the adopted amounts that
// they do not account for. The day of such an amount is unknown among joined days, so each of them gets all of it, and
// their control totals agree only once all of them are replayed.
func (e *engine) getCountedTotals(day cell.Day) dayTotals {
	totals := e.state.Received[day]
	if held := e.state.Quarantine; held != nil {
		deficit := held.computeDeficit(held.getJoinedDays(day))
		totals.Sales.Add(&deficit.Sales)
		totals.Paid = totals.Paid.Add(deficit.Paid)
	}
	return totals
}

// addUnattributed records values that have no shopper, hour or category. They leave in a span cell.
func (e *engine) addUnattributed(days cell.DayRange, values cell.Values) {
	e.buffer.AddAdjustment(days, values)
	e.state.Recorded.Add(&values)
	e.needsCheckpoint = true
}

// reconcileSales records the excess of joined days.
func (e *engine) reconcileSales(held *quarantine, days cell.DayRange) {
	excess := held.computeDeficit(days).Sales
	for measure := range excess {
		excess[measure] *= -1
	}
	// A negative measure shows that the quarantined sales lack some of the adopted ones.
	if slices.Min(excess[:]) >= 0 && !excess.IsEmpty() {
		held.Counted.add(days.First, dayTotals{Sales: excess})
		e.addUnattributed(days, excess)
	}
}

// reconcileRefunds compares refunds by the day of payment, because the lost gateway may have booked a return on a sale
// that is unknown here. A counted refund is dated no earlier than its payment, so a surplus of counted refunds carries
// over to earlier days and never to later ones. The excess is booked like an unlinked return. It may have been paid
// on any later day that is joined with its own, so it goes to the last of those.
func (e *engine) reconcileRefunds(held *quarantine, days []cell.Day) {
	var balance basket.Amount
	for _, day := range slices.Backward(days) {
		balance = balance.Add(held.Held[day].Paid).Subtract(held.Counted[day].Paid)
		if excess := (basket.Amount{Cents: max(balance.Cents, 0), Units: max(balance.Units, 0)}); !excess.IsZero() {
			held.Counted.add(day, dayTotals{Paid: excess})
			e.addUnattributed(cell.DayRange{First: day, Last: held.getJoinedDays(day).Last}, excess.ToRefunds())
			balance = balance.Subtract(excess)
		}
	}
}
