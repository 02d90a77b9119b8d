package gateway

// A day is a gap for one of three kinds of evidence. See "Gaps" in docs/concepts/coverage.md.
//
//   - Silence (silence.go), missing lanes (lane_coverage.go) and control total mismatches (close.go) are derived from
//     the state at each run.
//   - Rejections are derived from the rejected list at each change of it.
//   - The other losses are added to the builder when they are detected, and leave it only when control totals verify
//     their day, or the operator clears it.

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/txlog"
	"github.com/storesum/storesum/internal/wire"
)

// lossReasons are the reasons of the gaps that only control totals end.
var lossReasons = []wire.Gap_Reason{
	wire.Gap_GATEWAY_REPLACED, wire.Gap_DAMAGED_LOG, wire.Gap_SECOND_GATEWAY, wire.Gap_WRONG_CLOCK,
}

func (e *engine) hasLossGap(day cell.Day) bool {
	return slices.ContainsFunc(lossReasons, func(reason wire.Gap_Reason) bool {
		return e.builder.gaps[reason].contains(day)
	})
}

// coverageState is the part of a checkpoint that tells which days are whole.
type coverageState struct {
	downtimeState
	windowState
	// ClearingPositions has the end of the log at the last clearing of each day, while the log has earlier records.
	ClearingPositions map[cell.Day]txlog.Position `json:"clearing_positions,omitempty"`
	Removed           removedRanges               `json:"removed,omitempty"`
	RemovalDays       daySet                      `json:"removal_days,omitempty"`
	// EarliestTime is the earliest transaction time, in Unix seconds, or 0.
	EarliestTime int64 `json:"earliest_time,omitempty"`
	// EmptyStart is the start, in Unix seconds, of the last process that ran before the first transaction, or 0.
	EmptyStart int64    `json:"empty_start,omitempty"`
	Activity   activity `json:"activity,omitempty"`
	// AdoptedActivity is the part of Activity that the log lacks. A replayed transaction replaces one of those.
	AdoptedActivity activity `json:"adopted_activity,omitempty"`
	// Intervals lacks the days that were adopted, or that an earlier release recorded.
	Intervals map[cell.Day]*busyIntervals `json:"intervals,omitempty"`
	// ExplainedDays are no gap for their silence: the store closed them with control totals, the operator cleared them,
	// or an adopted version did not list them.
	ExplainedDays daySet `json:"confirmed_days,omitempty"`
	// AdoptedSilentDays were silent in an adopted version. They stay listed until they are explained, because the
	// adopted cells may lack the usual hours with which later transactions would be compared.
	AdoptedSilentDays daySet `json:"adopted_silent_days,omitempty"`
	// LostMismatchDays differed from control totals that this disk lacks. Only totals that can verify end that gap.
	LostMismatchDays daySet `json:"lost_mismatch_days,omitempty"`
	// Received sums the log, and what has been deleted from it since the last adoption.
	Received      dailyTotals                `json:"received,omitempty"`
	ControlTotals map[cell.Day]ControlTotals `json:"control_totals,omitempty"`
	// VerifiedDays had control totals of sales and refunds that agreed at the last run.
	VerifiedDays daySet          `json:"verified_days,omitempty"`
	RemoteTotals remoteTotalsLog `json:"remote_totals,omitzero"`
	// Downtimes has the intervals that can still extend a late window.
	Downtimes []privacy.Downtime `json:"downtimes,omitempty"`
	// LateBuyers is saved because a start applies only the log that follows the checkpoint.
	LateBuyers   lateBuyers   `json:"late_buyers,omitempty"`
	DisputedLoss disputedLoss `json:"disputed_loss,omitzero"`
	// CopiedDays may lack transactions because the directory is a copy of a running gateway's, until the next claim.
	CopiedDays daySet `json:"copied_days,omitempty"`
	// MovedDays become CopiedDays if the next claim shows that the original of this moved directory may have run.
	MovedDays daySet `json:"moved_days,omitempty"`
	// IsMoveUnproven is set if MovedDays follow only from a missing mark, as at every upgrade from 0.5.0. An interrupted
	// claim must not make that a gap, so only a central loss makes them CopiedDays.
	IsMoveUnproven bool `json:"is_move_unproven,omitempty"`
	// AwaitsQuarantine is set if the next claim must quarantine CopiedDays, unless an adoption precedes it.
	AwaitsQuarantine bool `json:"awaits_quarantine,omitempty"`
}

// refreshCoverage updates the parts of the summary that say which days are whole. It follows each run of the fold, so
// a gap ends together with the listing of what its day still withholds, and the change times no single transaction.
func (e *engine) refreshCoverage() {
	e.refreshPreviousHashes()
	e.needsCheckpoint = e.needsCheckpoint || len(e.state.LateBuyers) > 0
	e.lateDays, e.state.LateBuyers = nil, nil
	e.listEarlyDays()
	e.builder.closedDay = 0
	if closed := e.store.Closed; closed != nil && e.getDay(e.state.LatestTime) <= *closed {
		e.builder.closedDay = *closed
	}
	e.checkControlTotals()
	for _, reason := range lossReasons {
		e.builder.gaps[reason].removeAll(e.state.VerifiedDays)
	}
	e.refreshRecordingSince()
	e.checkAwaitedClaims()
	e.refreshLaneCoverage()
	e.refreshWatchedDays()
	e.listOverdueVoids()
	e.listDirectPosts()
	e.addWaitingGaps()
	e.listLateOriginals()
	e.rejected.forgetReconciledOriginals(e.listReconciledDays())
	e.forgetEvictedRefunds(e.listReconciledDays())
	e.rejected.forgetEvictedDays(e.listReconciledDays())
	e.listRejectedDays()
	e.builder.gaps[wire.Gap_NO_TRANSACTIONS], e.builder.silentClosures = e.classifySilence()
}

func (e *engine) refreshRecordingSince() {
	calendar := e.store.Calendar
	getHourStart := func(unixTime int64) int64 {
		hourStart, _ := calendar.GetSlotBounds(calendar.GetSlot(time.Unix(unixTime, 0)))
		return hourStart.Unix()
	}
	start, earliest := getHourStart(e.clock.getStartTime().Unix()), e.state.EarliestTime
	if earliest == 0 && start != e.state.EmptyStart {
		if e.state.EmptyStart == 0 && e.state.AdoptedVersion == 0 {
			e.state.Lanes.Losses.DirectoryStart = e.clock.getStartTime().Unix()
		}
		e.state.EmptyStart, e.needsCheckpoint = start, true
	} else if earliest != 0 && (e.builder.recordingSince == 0 || earliest < e.builder.recordingSince) {
		// The gateway would have recorded any earlier sale of the first day from its own start on.
		start = cmp.Or(e.state.EmptyStart, start)
		for _, downtime := range e.clock.downtimes {
			if downtime.End < earliest {
				start = max(start, downtime.End)
			}
		}
		dayStart, _ := calendar.GetDayBounds(e.getDay(earliest))
		e.extendRecording(getHourStart(min(max(start, dayStart.Unix()), earliest)))
	}
	// An open day before the recording holds no sale. A successor of this gateway must not take it for a gap, nor an
	// aggregator for the first recorded day.
	lastUnrecordedDay := cell.MaxDay
	if e.builder.recordingSince != 0 {
		lastUnrecordedDay = e.getDay(e.builder.recordingSince) - 1
	}
	e.builder.withholding.remove(0, lastUnrecordedDay)
}

// extendRecording lowers the summary's recording_since to unixTime.
func (e *engine) extendRecording(unixTime int64) {
	e.builder.recordingSince = minNonzero(e.builder.recordingSince, unixTime)
}

func (e *engine) extendRecordingToDay(day cell.Day) {
	dayStart, _ := e.store.Calendar.GetDayBounds(day)
	e.extendRecording(dayStart.Unix())
}

// minNonzero returns the earlier of two times, of which 0 is none.
func minNonzero(a, b int64) int64 {
	if a == 0 || b == 0 {
		return a + b
	}
	return min(a, b)
}

// listLateDays lists as withheld the days that have gained late transactions since the last run. A caller that ends a
// gap between runs needs it, or the day would look complete until the next run.
// Earlier history ends the gap before the recording, so the same version lists the silent days that follow it.
func (e *engine) listLateDays() {
	e.builder.withholding.addAll(e.lateDays)
	if e.builder.recordingSince != e.summary.RecordingSince {
		gapDays, closureDays := e.classifySilence()
		e.builder.gaps[wire.Gap_NO_TRANSACTIONS].addAll(gapDays)
		e.builder.silentClosures.addAll(closureDays)
	}
}

// adoptCoverage takes over the trading history of the version base, whose cells this gateway has without their
// transactions. Folding hides the hours of some sales, so the silence of the ended days is as base lists it.
func (e *engine) adoptCoverage(base *wire.Summary) error {
	days := e.cells.ListDays()
	e.extendRecording(base.RecordingSince)
	if len(days) == 0 {
		return nil
	}
	if base.RecordingSince == 0 {
		e.extendRecordingToDay(days[0].Day)
	}
	// Older days are neither replayed by a lane, nor references of a current day.
	maxReplayedDayCount := max(e.getDay(e.clock.now.Unix())-e.getReplayStart(), maxReferenceDayCount*cell.DaysPerWeek)
	e.state.AdoptedActivity = activity{}
	for _, info := range days {
		cells, err := e.cells.ReadDay(info.Day)
		if err != nil {
			return err
		}
		var footfalls hourlyCounts
		for _, c := range cells {
			if c.View == cell.ViewPartition && c.Slot != cell.NoSlot {
				footfalls[c.Slot%cell.HoursPerDay] += int(c.Values[cell.Footfall])
			}
		}
		counts := e.state.Activity.getCounts(info.Day)
		var unlogged hourlyCounts
		for hour, loggedCount := range counts {
			counts[hour] = max(loggedCount, footfalls[hour])
			if e.state.Received[info.Day].TransactionCount == 0 { // Its counts are those of deleted transactions.
				loggedCount = 0
			}
			unlogged[hour] = counts[hour] - loggedCount
		}
		if unlogged != (hourlyCounts{}) && days[len(days)-1].Day-info.Day <= maxReplayedDayCount {
			e.state.AdoptedActivity[info.Day] = &unlogged
		}
	}
	silentDays := newSummaryBuilder(base).gaps[wire.Gap_NO_TRANSACTIONS]
	if lastDay := e.getDay(base.ReleasedThrough) - 1; days[0].Day <= lastDay {
		explained := daySet{{First: days[0].Day, Last: lastDay}}
		explained.removeAll(silentDays)
		for day := range explained.iterateDays {
			// A release that sets revisable_since lists each unexplained silent closure. An earlier one may list none.
			if e.store.IsTradingDay(day) || base.RevisableSince != 0 {
				e.state.ExplainedDays.add(day, day)
			}
		}
	}
	silentClosures := newSummaryBuilder(base).silentClosures
	e.state.ExplainedDays.removeAll(silentClosures)
	e.state.AdoptedSilentDays.addAll(silentClosures)
	e.builder.silentClosures.addAll(silentClosures)
	return nil
}

// ReportSecondGateway lists as gaps the days for which, by an aggregator's report, a fenced gateway holds sales.
func (g *Gateway) ReportSecondGateway(conflict *wire.Conflict) error {
	_, err := g.updateState(func(e *engine) error {
		if !proto.Equal(conflict, e.builder.adoptedConflict) {
			e.builder.adoptedConflict = proto.CloneOf(conflict)
			days := crdt.ToDayRange(conflict)
			e.markWindowUnproven(days.First) // The report can omit a backdated refund.
			return e.markPossiblyLost(daySet{days}, wire.Gap_SECOND_GATEWAY)
		}
		return nil
	})
	return err
}

// ClearGaps is the operator's statement that the days first to last are as complete as they will get. It turns their
// gaps into cleared ones, and removes their rejected transactions.
func (g *Gateway) ClearGaps(first, last cell.Day) (uint64, error) {
	return g.updateState(func(e *engine) error {
		if err := e.listOriginalsOfRejections(); err != nil {
			return err
		}
		days := cell.DayRange{First: first, Last: last}
		// An unproven day can have a correction that only the next run releases. Listing only those that have one would
		// show a negative sale.
		for day := range e.clearGaps(days).iterateDays {
			if !e.state.Recovery.IsProven(day) {
				e.builder.withholding.add(day, day)
			}
		}
		e.rejected.clearDays(days)
		e.listLateDays()
		return nil
	})
}

// ClearListedGaps is ClearGaps for an aggregator, which sees every version. It lists all the cleared days as withheld
// until the next run, so that the new version does not show whether a late sale has arrived since the last one.
func (g *Gateway) ClearListedGaps(days *wire.DayRange) error {
	_, err := g.updateState(func(e *engine) error {
		if err := e.listOriginalsOfRejections(); err != nil {
			return err
		}
		for _, cleared := range e.clearGaps(crdt.ToDayRange(days)) {
			e.rejected.clearDays(cleared)
			e.builder.withholding.add(cleared.First, cleared.Last)
		}
		return nil
	})
	return err
}

// discardControlTotals follows a clearing, or a loss on another disk: earlier totals may lack that disk's late sales.
func (e *engine) discardControlTotals(days daySet) {
	maps.DeleteFunc(e.state.ControlTotals, func(day cell.Day, _ ControlTotals) bool { return days.contains(day) })
	e.needsCheckpoint = true
}

// clearGaps returns the days that it has cleared: those of days that were gaps.
func (e *engine) clearGaps(days cell.DayRange) (cleared daySet) {
	if days.First > days.Last {
		return nil
	}
	gaps := &e.builder.gaps
	// The aggregators list the silence of a removed closure at once, so it can be cleared before the next run.
	for day := range slices.Clone(e.builder.silentClosures).iterateDays {
		if e.store.IsTradingDay(day) {
			gaps[wire.Gap_NO_TRANSACTIONS].add(day, day)
			e.builder.silentClosures.remove(day, day)
		}
	}
	for reason := range gapReasonCount {
		if reason.IsCleared() {
			continue
		}
		clearedReason := wire.Gap_CLEARED
		if reason.IsSilence() {
			clearedReason = wire.Gap_CLEARED_SILENCE
		}
		start, end := gaps[reason].findRanges(days.First, days.Last)
		for _, gap := range gaps[reason][start:end] {
			first, last := max(gap.First, days.First), min(gap.Last, days.Last)
			gaps[clearedReason].add(first, last)
			cleared.add(first, last)
		}
		gaps[reason].remove(days.First, days.Last)
	}
	gaps[wire.Gap_CLEARED_SILENCE].removeAll(gaps[wire.Gap_CLEARED])
	e.state.ExplainedDays.addAll(cleared)
	e.state.LostMismatchDays.removeAll(cleared)
	e.state.Lanes.Edits.MissingDays.removeAll(cleared)
	e.limitClearing(cleared, e.builder.releasedThrough)
	e.recordClearing(days)
	e.discardControlTotals(cleared)
	e.logger.Info("operator cleared gaps", "days", cleared)
	return cleared
}
