package gateway

// A line that is rejected, refused or dropped leaves more than its own day in doubt. Each such path takes the other
// days from this file: findChangedDays if it has the line, and listRevisableDays if it has only the line's day.
// See journal/decisions/days-of-an-unapplied-line.md.

import "github.com/storesum/storesum/internal/cell"

// unappliedRefund is a return or void that has not had its effect on its original.
type unappliedRefund struct {
	// sentID is the original's id as the till sent it, and savedID the result of findMeantOriginal.
	sentID, savedID string
	isVoid          bool
	// The original is dated from earliestTime to latestTime, in Unix seconds.
	earliestTime, latestTime int64
}

// findChangedDays returns the days that refund would change through its original: the original's, that of a voided
// return's sale, and those of the sale's voids. Unless isRetained, the original is deleted, or days is empty.
func (e *engine) findChangedDays(refund unappliedRefund) (days daySet, isRetained bool, _ error) {
	original, err := e.links.FindOriginal(refund.savedID)
	if err != nil {
		return nil, false, err
	}
	if original == nil || original.Time > refund.latestTime {
		days, err = e.findDeletedDays(refund)
		return days, false, err
	}
	revisedDays, err := e.links.ListRevisedDays(refund.savedID, refund.isVoid)
	for _, day := range append(revisedDays, original.Day) {
		days.add(day, day)
	}
	return days, true, err
}

// getFirstRevisedDay returns the first day that an unknown refund of day can change. A void can follow a return by one
// correction window, and that return its sale by another.
func (e *engine) getFirstRevisedDay(day cell.Day) cell.Day {
	dayStart, _ := e.store.Calendar.GetDayBounds(day)
	windowStart, _ := e.store.Calendar.GetDayBounds(e.getFirstDoubtfulDay(dayStart.Unix()))
	return e.getFirstDoubtfulDay(windowStart.Unix())
}

// listRevisableDays returns the days with transactions, before day, that an unknown refund of day can change.
func (e *engine) listRevisableDays(day cell.Day) (days daySet) {
	for saleDay := e.getFirstRevisedDay(day); saleDay < day; saleDay++ {
		if e.state.Activity[saleDay] != nil {
			days.add(saleDay, saleDay)
		}
	}
	return days
}
