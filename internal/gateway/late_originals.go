package gateway

// An entry that is lost or evicted can be a refund whose original had not arrived. That original's day was no gap yet.

import "github.com/storesum/storesum/internal/cell"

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
