package gateway

// A gateway cannot see what the tills did while it recorded nothing, so it never judges such a period by its length or
// by the usual trade. Each day of it is unverified. The chain file's tills_retry asserts that a downtime loses nothing.
// It does not cover a first day, on which the tills may have traded before they were connected.

import (
	"maps"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/link"
)

// downtimeState is the part of a checkpoint that describes the start of the recording.
type downtimeState struct {
	// FirstArrival is when the store's first transaction arrived, in Unix seconds, or 0 if this disk has not seen that.
	// All earlier time is a downtime.
	FirstArrival int64 `json:"first_arrival,omitempty"`
	// HasOnlyHistory is set from the first transaction until one arrives that is not history. The log does not tell
	// the two apart, so a crash before the next checkpoint sets it again, which can only mark one more day.
	HasOnlyHistory bool `json:"has_only_history,omitempty"`
	// UntradedDays had a downtime while the store was shut. Each is marked once it has a transaction or is a trading day.
	UntradedDays daySet `json:"untraded_days,omitempty"`
	// LackedTillsRetry is set if tills_retry was false at the last commit, and so in any downtime since, or before a
	// restart that is not yet measured.
	LackedTillsRetry bool `json:"lacked_tills_retry,omitempty"`
}

// markDowntimes marks the days of the downtimes that this process knows. It is idempotent, and precedes each commit,
// because a commit can replace the saved time from which a restart's downtime follows.
func (e *engine) markDowntimes() {
	isCovered := e.store.TillsRetry && !e.state.LackedTillsRetry
	// The restart can still grow until it is measured, and an edit does not cover its later part either.
	if lacks := !e.store.TillsRetry || !isCovered && e.clock.canRestartGrow(); lacks != e.state.LackedTillsRetry {
		e.state.LackedTillsRetry, e.needsCheckpoint = lacks, true
	}
	if len(e.state.Activity) == 0 {
		return
	}
	days := slices.Clone(e.failedBatchDays)
	for _, downtime := range e.clock.listDowntimes(e.savedClock) {
		if !isCovered {
			days.add(e.getDay(downtime.Start), e.getDay(downtime.End))
		}
	}
	days.removeAll(slices.Concat(e.state.UnverifiedDays, e.state.VerifiedDays, e.state.UntradedDays))
	for day := range days.iterateDays {
		if !e.hasLanes(day) {
			e.state.UntradedDays.add(day, day)
			e.needsCheckpoint = true
		}
	}
	if len(days) > 0 {
		e.markTradedDays()
	}
}

func (c *trustedClock) canRestartGrow() bool {
	return c.reader != nil && c.restart.Start != 0 && !c.isRestartMeasured
}

// markTradedDays marks each day of a downtime on which the store may have traded.
func (e *engine) markTradedDays() {
	for day := range slices.Clone(e.state.UntradedDays).iterateDays {
		if e.store.IsTradingDay(day) || e.state.Activity[day] != nil {
			e.state.UntradedDays.remove(day, day)
			e.state.UnverifiedDays.add(day, day)
			e.needsCheckpoint = true
		}
	}
}

// markFirstDay marks the day of r, that day's first transaction, if it is the store's first day or began before the
// first arrival. It needs no checkpoint, since recovery applies r again.
func (e *engine) markFirstDay(r *link.Record) {
	recordedDays := slices.Collect(maps.Keys(e.state.Activity))
	if len(recordedDays) == 0 {
		e.state.FirstArrival, e.state.HasOnlyHistory = r.ReceivedAt.Unix(), true
	}
	isFirstDay := !slices.ContainsFunc(recordedDays, func(day cell.Day) bool { return day < r.Day })
	if isFirstDay || !e.store.TillsRetry && r.Day <= e.getDay(e.state.FirstArrival) {
		e.state.UnverifiedDays.add(r.Day, r.Day)
	}
}

// markFirstLiveDay follows each new transaction of day that is not history. Imported days say nothing about when the
// tills were connected.
func (e *engine) markFirstLiveDay(day cell.Day) {
	if e.state.HasOnlyHistory {
		e.state.UnverifiedDays.add(day, day)
		e.needsCheckpoint = true
	}
	e.state.HasOnlyHistory = false
}
