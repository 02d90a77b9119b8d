package gateway

// A disk that has been stopped since some time cannot be told from a backup of that time. Usually the aggregators'
// later versions reveal a backup. After they have lost those, the doubt is a gap.

import (
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/wire"
)

// recordRestart saves the start of the first restart since the last claim. No restart is too short to be the return
// to a snapshot. It precedes each release, which can delete raw data, and each commit, which can replace the saved
// time from which the restart follows.
func (e *engine) recordRestart() {
	if start := e.clock.restart.Start; start != 0 && !e.hasClaimed && e.state.UnverifiedSince == 0 {
		e.state.UnverifiedSince, e.needsCheckpoint = start, true
	}
	if !e.hasClaimed && e.state.Epoch != 0 && e.state.UnverifiedLogEnd == nil && e.startLogEnd != nil {
		e.state.UnverifiedLogEnd, e.needsCheckpoint = new(*e.startLogEnd), true
	}
}

// AddRestartGap implements uplink.EpochStore.
func (g *Gateway) AddRestartGap() error {
	_, err := g.updateState(func(e *engine) error {
		e.readRunTime()
		backupTime := e.state.UnverifiedSince
		if backupTime != 0 || !e.state.IsMoveUnproven { // A missing mark adds no gap to those of a restart.
			e.treatMoveAsCopy()
		}
		if backupTime == 0 || e.builder.recordingSince == 0 {
			return nil
		}
		// The lost disk has accepted transactions of the whole correction window.
		first := max(e.getFirstDoubtfulDay(backupTime), e.getDay(e.builder.recordingSince))
		days := daySet{{First: first, Last: max(first, e.getDay(e.clock.getStartTime().Unix()))}}
		e.markImportableDays(e.getDay(e.builder.recordingSince), first-1)
		return e.listPossiblyLostDays(days, "the aggregators have lost data, and cannot show that this disk is no backup")
	})
	return err
}

// markImportableDays makes unverified each day from first to last of which another disk may have accepted history. It
// has refused that of a day with deleted raw data, and of a closure after one, so an ordinary store gets almost no such
// mark.
func (e *engine) markImportableDays(first, last cell.Day) {
	var days daySet
	for day := first; day <= last; day++ {
		_, dayEnd := e.store.Calendar.GetDayBounds(day)
		if !e.isExpiredClosure(day) && !e.isRawDataDeleted(day, dayEnd.Unix()-1) {
			days.add(day, day)
		}
	}
	e.discardControlTotals(days)
	e.state.VerifiedDays.removeAll(days)
	e.state.UnverifiedDays.addAll(days)
	e.markOutsideLanes(days)
}

// isExpiredClosure reports whether day is a closure without a transaction, between days whose raw data is deleted.
func (e *engine) isExpiredClosure(day cell.Day) bool {
	isUntraded := func(day cell.Day) bool { return !e.store.IsTradingDay(day) && e.state.Activity[day] == nil }
	if day >= e.getDay(e.state.DeletedThrough) || !isUntraded(day) {
		return false
	}
	for first := e.getDay(e.builder.recordingSince); day > first && isUntraded(day); {
		day--
	}
	_, isDeleted := e.state.Deleted[day]
	return isDeleted
}

// SaveCentralLoss implements uplink.CentralLossStore.
func (g *Gateway) SaveCentralLoss() error {
	_, err := g.updateState(func(e *engine) error {
		e.state.HasSeenCentralLoss, e.needsCheckpoint = true, true
		return nil
	})
	return err
}

// HasSeenCentralLoss implements uplink.CentralLossStore. It is true for a disk that cannot be read.
func (g *Gateway) HasSeenCentralLoss() bool {
	hasSeenLoss := true
	_ = g.readState(func(e *engine) error {
		hasSeenLoss = e.state.HasSeenCentralLoss
		return nil
	})
	return hasSeenLoss
}

// listPossiblyLostDays makes gaps of days, which another disk may have changed. cause is for the log.
func (e *engine) listPossiblyLostDays(days daySet, cause string) error {
	e.logger.Warn(cause+"; for the days listed as gaps, send the tills' control totals, and replay the journals of "+
		"those that differ", "days", days)
	return e.markPossiblyLost(days, wire.Gap_GATEWAY_REPLACED)
}
