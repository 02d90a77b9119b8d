package gateway

// A gateway cannot see what the tills did while it recorded nothing, so it never judges such a period by its length or
// by the usual trade. Each day of it is unverified. The chain file's tills_retry asserts that a downtime loses nothing.
// It does not cover a first day, on which the tills may have traded before they were connected.

import (
	"maps"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/lane"
	"github.com/storesum/storesum/internal/wire"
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
	// UnmeasuredRestarts looked short, and no second clock has agreed since. Without a battery-backed clock each can have
	// been longer, by the time that the clock gains at a later restart.
	UnmeasuredRestarts []lane.Span `json:"unmeasured_restarts,omitempty"`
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
	e.markMissingRefunds(e.failedBatchDays.refunds)
	failedPostDays := e.failedBatchDays.all.subtract(e.state.VerifiedDays)
	for day := range e.addUnexpectedDays(failedPostDays).subtract(e.state.UnverifiedDays).iterateDays {
		e.state.UnverifiedDays.add(day, day)
		e.needsCheckpoint = true
	}
	days := slices.Clone(e.failedBatchDays.all)
	for _, downtime := range append(e.clock.listDowntimes(e.savedClock), e.refreshUnmeasuredRestarts()...) {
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

// markDifferingRefunds follows totals that have other refunds or voids than the gateway. An import follows its own
// refunds, a lane that is only late delivers them, and the ledger flags those that it lacks. A rejection need not be
// the whole difference. Its sign must not matter, since a remote caller could search for a withheld refund with it.
func (e *engine) markDifferingRefunds() {
	waitingVoidCounts, gaps := e.countWaitingVoids(), &e.builder.gaps
	var downtimeDays, differingDays daySet
	for _, cursor := range e.state.Lanes.Cursors {
		for _, span := range cursor.Downtimes {
			downtimeDays.addAll(e.listSpanDays(span))
		}
	}
	for day := range gaps[wire.Gap_CONTROL_TOTAL_MISMATCH].iterateDays {
		if cents, count := e.compareRefunds(day, waitingVoidCounts[day]); cents == 0 && count == 0 {
			continue
		}
		differingDays.add(day, day)
		switch {
		case e.state.Origins[day].Origins&originImport != 0:
		case downtimeDays.contains(day) || !e.hasLanes(day) && e.state.UnverifiedDays.contains(day):
			e.markMissingRefunds(daySet{{First: day, Last: day}})
		case e.state.UnmatchedRefundDays.contains(day) && e.state.Recovery.IsProven(day) &&
			!gaps[wire.Gap_MISSING_LANE].contains(day):
			e.addRevisedDays(day, e.listRevisableDays(day)) // Only these totals show a loss, so no mark outlasts them.
		}
	}
	for day := range e.state.UnmatchedRefundDays.subtract(differingDays).iterateDays {
		e.endMatchedRefunds(day)
	}
}

// markMissingRefunds flags the days that a missing refund of each of days can revise, until that day is verified. Their
// own control totals do not count it. They are all that it can, since the mark must not show the day of one basket.
func (e *engine) markMissingRefunds(days daySet) {
	for day := range days.subtract(e.state.VerifiedDays).iterateDays {
		e.addRevisedDays(day, e.listRevisableDays(day))
		if len(e.state.RevisedDays[day]) > 0 && !e.state.UnverifiedDays.contains(day) {
			e.state.UnverifiedDays.add(day, day)
			e.needsCheckpoint = true
		}
	}
}

func (c *trustedClock) canRestartGrow() bool {
	return c.reader != nil && c.restart.Start != 0 && !c.isRestartMeasured
}

// refreshUnmeasuredRestarts returns the restarts of earlier processes, each extended by the length of this one's. The
// caller marks their days in the same commit.
func (e *engine) refreshUnmeasuredRestarts() (extended []privacy.Downtime) {
	const maxRestartCount, millisecondsPerSecond = 16, 1000
	restart, saved := e.clock.restart, e.state.UnmeasuredRestarts
	own := lane.Span{Since: restart.Start * millisecondsPerSecond, Through: restart.End * millisecondsPerSecond}
	hasOwn := false
	for _, span := range saved {
		if span.Since < own.Since {
			end := min(min(span.Through, own.Since)/millisecondsPerSecond+restart.End-restart.Start, e.clock.now.Unix())
			extended = append(extended, privacy.Downtime{Start: span.Since / millisecondsPerSecond, End: end})
		}
		hasOwn = hasOwn || span.Through >= own.Since
	}
	switch {
	case !e.clock.canRestartGrow() && len(saved) > 0:
		e.state.UnmeasuredRestarts, e.needsCheckpoint = nil, true
	case e.clock.canRestartGrow() && e.clock.startLead == 0 && !hasOwn:
		e.state.UnmeasuredRestarts, e.needsCheckpoint = lane.JoinSpans(append(saved, own), maxRestartCount), true
	}
	return extended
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
