package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/cellstore"
	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/wire"
)

// maxBacklogCount is how many transactions for closed hours wait in memory before their ended days are released.
const maxBacklogCount = 50_000

// foldableCells adapts the cell store to privacy.Released. Of the partition of an expired day it shows only the day
// cell, since the others are sums of hours, which the fold must not retract.
type foldableCells struct{ *cellstore.Store }

func (c foldableCells) ListDays() (days []cell.Day) {
	for _, info := range c.Store.ListDays() {
		days = append(days, info.Day)
	}
	return days
}

func (c foldableCells) GetDay(day cell.Day) ([]cell.Cell, error) {
	cells, err := c.ReadDay(day)
	if c.IsExpired(day) {
		cells = slices.DeleteFunc(cells, func(c cell.Cell) bool {
			return c.View == cell.ViewPartition && c.Product != cell.RestOfStore
		})
	}
	return cells, err
}

func (e *engine) releaseIfDue() error {
	e.retractFutureClaims()
	if !e.buffer.IsRunDue(e.clock.readTime().now) {
		return nil
	}
	return e.runRelease(privacy.RunOptions{})
}

// readRunTime reads the clock, and passes its downtimes to the buffer, which needs them to judge that time.
func (e *engine) readRunTime() clockReading {
	reading := e.clock.readTime()
	e.recordRestart()
	e.clock.downtimes = e.buffer.SetDowntimes(e.clock.downtimes)
	e.deferUndeliveredCloses(reading.now)
	if !slices.Equal(e.state.Downtimes, e.clock.downtimes) {
		e.state.Downtimes, e.needsCheckpoint = slices.Clone(e.clock.downtimes), true
	}
	return reading
}

// runRelease folds what may leave now, advances the released-through time and deletes expired raw data.
// It sets options.Now.
func (e *engine) runRelease(options privacy.RunOptions) error {
	reading := e.readRunTime()
	options.Now = reading.now
	e.state.Unsent = e.getUnsentReleases() // No checkpoint may keep releases whose input this run does not record.
	e.applyLaneEdits()                     // A start can bring another catalog.
	e.refreshWindowState()
	e.reconcileBalance(options)
	through, err := e.foldPending(options)
	if err != nil {
		return err
	}
	// After a settle or a close early in an hour, the previous hour stays released during its grace period.
	previous := e.builder.releasedThrough
	if through.Unix() >= previous || previous > reading.now.Unix() {
		e.builder.releasedThrough = through.Unix()
	}
	status := e.buffer.GetStatus(time.Unix(e.builder.releasedThrough, 0))
	e.builder.withholding = nil
	e.builder.hasPendingReturns, e.builder.postedLate = status.HasPendingReturns, status.PostedLate
	reservedHours := append(e.listLostReserveHours(), status.ReservedHours...)
	e.builder.reservedHours = slices.Compact(slices.Sorted(slices.Values(reservedHours)))
	// Raw data is deleted a day at a time, so a refund can still be linked to a sale of the day before the window.
	e.builder.revisableSince = min(max(e.getFirstRevisableDay(e.builder.releasedThrough)-1, 0),
		e.buffer.GetEarliestPendingDay())
	for _, day := range status.WithheldDays {
		e.builder.withholding.add(day, day)
	}
	e.builder.overdueDays = status.OverdueDays
	if err := cmp.Or(e.findRejectedOriginals(), e.checkOrigins()); err != nil {
		return err
	}
	e.refreshCoverage()
	if err := e.refreshCaveats(); err != nil {
		return err
	}

	if previous > 0 && e.getDay(e.builder.releasedThrough) > e.getDay(previous) {
		if err := e.log.Roll(); err != nil {
			return err
		}
	}
	if !reading.isConfirmed() {
		e.logger.Warn("the system clock has jumped; nothing is deleted until an aggregator or "+
			"POST /v1/clock/confirm confirms it",
			"system_time", reading.wall, "trusted_time", reading.now)
		return nil
	}
	return e.deleteExpired(reading.now.Add(-e.getWindow()))
}

// releaseBacklog bounds the memory of an import. It leaves out the day that is arriving, so that each day, in whichever
// order the days come, is folded whole and gets its category breakdown.
func (e *engine) releaseBacklog() error {
	if e.backlogCount <= maxBacklogCount {
		return nil
	}
	return e.runRelease(privacy.RunOptions{ArrivingDay: new(e.backlogDay)})
}

// foldPending runs the buffer, stores the changed cells and returns the end of the last folded hour.
func (e *engine) foldPending(options privacy.RunOptions) (time.Time, error) {
	e.backlogCount, options.NegativeDays = 0, e.listCaveatDays(wire.Caveat_NEGATIVE_HOURLY_CATEGORY)
	options.NegativeRefundDays = e.listCaveatDays(wire.Caveat_NEGATIVE_REFUND_PAID)
	options.UnforcedDays = e.state.Recovery.UnforcedDays
	var released privacy.Release
	var hasChanged bool
	version := e.getNextVersion()
	unsent, isFirst := e.planUnsentReleases(options)
	err := e.runUnlocked(&options, func() (err error) {
		var finishSnapshot func(isNeeded bool) error
		if isFirst {
			finishSnapshot = e.takeUnsentSnapshot(unsent)
		}
		released, err = e.buffer.Run(options, foldableCells{e.cells})
		if err != nil {
			return err
		}
		// A cell that fails here is never saved, so it never leaves, whatever the fault in the fold.
		if err := e.catalog.GetCellRules().Validate(released.Cells); err != nil {
			return err
		}
		hasChanged, err = e.cells.ApplyWithUndo(released.Cells, version, unsent.Cells)
		if err != nil || !isFirst {
			return err
		}
		return finishSnapshot(hasChanged)
	})
	if err != nil {
		return time.Time{}, err
	}
	if hasChanged {
		e.state.Unsent, unsent.Privacy = unsent, unsent.Privacy.MergeLaxest(e.catalog.Privacy)
		e.builder.recordedThrough = max(e.builder.recordedThrough, e.coarsenLatestTime())
	}
	e.needsCheckpoint = e.needsCheckpoint || len(released.Cells) > 0 || options.ClosesEarly() || released.HasReducedSales
	e.addReleasedCaveats(&released)
	e.noteReleasedLinks(released.Cells)
	e.lacksShopperIDs = e.buffer.LacksShopperIDs()
	e.spillIDs()
	return released.ReleasedThrough, e.ingestError
}

// coarsenLatestTime returns a bound on every transaction's time that does not reveal the time of one: the clock or,
// if tills run ahead of it, the end of the current hour or else of the latest transaction's day. A successor cannot
// fold a sale up to that bound, so a slow gateway first tries an aggregator's clock.
func (e *engine) coarsenLatestTime() int64 {
	calendar := e.store.Calendar
	_, dayEnd := calendar.GetDayBounds(e.getDay(e.state.LatestTime))
	for _, now := range []time.Time{e.clock.now, minTime(e.clock.central, dayEnd.Add(-time.Second))} {
		_, hourEnd := calendar.GetSlotBounds(calendar.GetSlot(now))
		for _, bound := range []int64{now.Unix(), hourEnd.Unix() - 1} {
			if e.state.LatestTime <= bound {
				return bound
			}
		}
	}
	return dayEnd.Unix() - 1
}
