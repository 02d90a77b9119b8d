package gateway

// An entry that is lost or evicted can be a refund whose original had not arrived. That original's day was no gap yet.

import (
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/balance"
)

// listLostRefundDays returns the days after saleDay, up to today, whose lost entries can revise it.
func (e *engine) listLostRefundDays(saleDay cell.Day) (days []cell.Day) {
	today := e.getDay(e.clock.now.Unix())
	if len(e.rejected.EvictedDays) == 0 || saleDay >= today {
		return nil
	}
	for day := range e.rejected.EvictedDays.intersect(daySet{{First: saleDay + 1, Last: today}}).iterateDays {
		if !e.rejected.RefundFreeDays.contains(day) && e.listPossibleSaleDays(day).contains(saleDay) {
			days = append(days, day)
		}
	}
	return days
}

// noteLateOriginal records that day has gained a transaction that the lost entries cannot have been linked to.
func (e *engine) noteLateOriginal(day cell.Day) {
	if l := e.rejected; !l.LateOriginalDays.contains(day) && len(e.listLostRefundDays(day)) > 0 {
		l.LateOriginalDays.add(day, day)
		l.needsSnapshot = true
	}
}

// listUnprovenSaleDays returns the unproven days that a lost entry of a day with lanes can revise. A day without lanes
// needs nothing here, as in addLostRefunds.
func (e *engine) listUnprovenSaleDays() (days daySet) {
	for refundDay := range e.rejected.EvictedDays.intersect(daySet{{Last: e.getDay(e.clock.now.Unix())}}).iterateDays {
		if !e.hasLanes(refundDay) {
			continue
		}
		for day := range e.listPossibleSaleDays(refundDay).iterateDays {
			if !e.state.Recovery.IsProven(day) {
				days.add(day, day)
			}
		}
	}
	return days
}

// noteRecoveredOriginals calls noteLateOriginal for those of unprovenDays that have more sales than the adopted cells.
// Only that sum tells a new sale from a replayed one.
func (e *engine) noteRecoveredOriginals(unprovenDays daySet) {
	getAmounts := func(day cell.Day) balance.Amounts { return e.state.Received[day].toAmounts() }
	for day := range unprovenDays.iterateDays {
		if !e.isAcceptedByClearing(day) && e.state.Recovery.SumGain(day, getAmounts).Footfall > 0 {
			e.noteLateOriginal(day)
		}
	}
}

// listLateOriginals makes gaps of LateOriginalDays. It waits for a release, so that no version times a sale.
func (e *engine) listLateOriginals() {
	l := e.rejected
	for saleDay := range l.LateOriginalDays.iterateDays {
		for _, day := range e.listLostRefundDays(saleDay) {
			refunds := l.EvictedRefunds[day]
			refunds.Days.add(saleDay, saleDay)
			refunds.MayHaveVoid = true
			l.EvictedRefunds[day] = refunds
		}
	}
	l.LateOriginalDays, l.needsSnapshot = nil, l.needsSnapshot || len(l.LateOriginalDays) > 0
}
