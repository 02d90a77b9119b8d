package gateway

// A second gateway, a copied directory and a central loss can each hide transactions without changing the cells, so
// they need no adoption.

import (
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/wire"
)

// markPossiblyLost makes gaps of days, of which another disk may have transactions. A refund among those would revise
// any retained day of the correction window before them.
func (e *engine) markPossiblyLost(days daySet, reason wire.Gap_Reason) error {
	e.builder.gaps[reason].addAll(days)
	e.discardLaneClaims()
	return e.flagPossiblyLost(days)
}

// flagPossiblyLost is the part of markPossiblyLost that makes days unverified.
func (e *engine) flagPossiblyLost(days daySet) error {
	e.state.Recovery.BeginDoubt(e.isPartlyDeleted, e.findFirstRetainedDay())
	e.discardControlTotals(days)
	for _, lost := range days {
		firstSaleDay := max(lost.First-cell.Day(e.getLongestWindowDays()), e.getDay(e.builder.recordingSince))
		if e.builder.recordingSince == 0 {
			firstSaleDay = lost.First
		}
		for day := min(firstSaleDay, lost.First); day <= lost.Last; day++ {
			if _, isDeleted := e.state.Deleted[day]; !isDeleted {
				e.state.Recovery.FlagDay(day)
			}
		}
		if err := e.markReversibleDays(cell.DayRange{First: firstSaleDay, Last: lost.First}); err != nil {
			return err
		}
	}
	for day := range days.iterateDays {
		e.state.Recovery.MarkUnproven(day)
	}
	e.noteLossTime()
	return e.refreshCaveats()
}

// markWindowUnproven precedes markPossiblyLost if the other disk may have accepted late transactions of any day of the
// window before lostDay. Each of those days needs evidence of its own.
func (e *engine) markWindowUnproven(lostDay cell.Day) {
	if e.builder.recordingSince == 0 {
		return
	}
	e.state.Recovery.BeginDoubt(e.isPartlyDeleted, e.findFirstRetainedDay())
	first := max(lostDay-cell.Day(e.getLongestWindowDays()), e.getDay(e.builder.recordingSince))
	for day := first; day < lostDay; day++ {
		if _, isDeleted := e.state.Deleted[day]; !isDeleted {
			e.state.Recovery.MarkUnproven(day)
			e.discardControlTotals(daySet{{First: day, Last: day}})
		}
	}
	// Raw data is deleted a day at a time, so a late refund can still be linked to a sale of the day before.
	if _, isDeleted := e.state.Deleted[first-1]; !isDeleted && e.state.Activity[first-1] != nil {
		e.state.Recovery.FlagDay(first - 1)
	}
}

// findFirstRetainedDay returns the day after the last one with deleted raw data, or 0.
func (e *engine) findFirstRetainedDay() (first cell.Day) {
	for day := range e.state.Deleted {
		first = max(first, day+1)
	}
	return first
}
