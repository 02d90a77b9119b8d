package gateway

// What the lanes' cursors show about days. See docs/integrators/lanes.md.

import (
	"maps"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/lane"
	"github.com/storesum/storesum/internal/wire"
)

// laneState is the part of a checkpoint that describes the lanes.
type laneState struct {
	laneCursors
	// CoveredDays have ended, and every lane has reported them whole, to this gateway or to one whose cells it adopted.
	CoveredDays daySet `json:"covered_days,omitempty"`
	// LossTime is when this disk last learned that it may lack transactions, in Unix seconds, or 0.
	LossTime int64 `json:"loss_time,omitempty"`
	// DiscardedClaims has, by lane, the end of the claims that losses since the last adoption have discarded, in Unix
	// seconds.
	DiscardedClaims map[string]int64 `json:"discarded_claims,omitempty"`
	Edits           laneEdits        `json:"edits,omitzero"`
	Losses          laneLosses       `json:"losses,omitzero"`
	// MalformedTimes has, by the hash of an id, the latest confirmation of a malformed line that preceded the id's owner,
	// in Unix seconds.
	MalformedTimes map[uint64]int64 `json:"malformed_times,omitempty"`
	Verdicts       struct {
		// ResolvedLines were rejected, and resolved by an operator. See checkResolvedLine.
		ResolvedLines verdictSet `json:"resolved_lines,omitempty"`
	} `json:"verdicts,omitzero"`
	// UnmarkedThrough is read only by the migration to version 10. It is the last day of which a gateway of 0.5.0 may
	// have judged a line.
	UnmarkedThrough cell.Day `json:"unmarked_through,omitzero"`
	// UnexpectedDays have a rejection that a lane may not repeat, or may lack a direct post that failed. The next release
	// marks them.
	UnexpectedDays daySet `json:"unexpected_days,omitempty"`
	// ChangedDays have saved a line that may have been rejected before. The next commit makes them unverified.
	ChangedDays daySet `json:"changed_days,omitempty"`
	// ClearedThrough has, for each day that was cleared before its end, the time that was released by then, in Unix
	// seconds. The lanes must report the rest of that day.
	ClearedThrough map[cell.Day]int64 `json:"cleared_through,omitempty"`
	// AnnouncedDays precede the correction window, and are unverified because history is about to change them.
	AnnouncedDays daySet `json:"announced_days,omitempty"`
	// MarkVersion is the first version with all AnnouncedDays.
	MarkVersion uint64 `json:"mark_version,omitempty"`
	// Inherited is read only by the migration to version 11.
	Inherited []outboxDoubts `json:"inherited,omitempty"`
}

// hasClaim reports whether some lane has delivered all that it has since the last loss.
func (s *laneState) hasClaim() bool {
	for _, cursor := range s.Cursors {
		if len(cursor.Spans) > 0 {
			return true
		}
	}
	return false
}

func (s *session) hasLanes(day cell.Day) bool {
	return slices.ContainsFunc(s.store.Lanes, func(listed chain.Lane) bool { return listed.IsExpected(day) })
}

// hasRelay reports whether a lane of day confirms to tills. Its claim does not show that they have reached it.
func (e *engine) hasRelay(day cell.Day) bool {
	return slices.ContainsFunc(e.store.Lanes, func(listed chain.Lane) bool {
		return listed.IsExpected(day) && e.state.Lanes.Cursors[listed.ID].CopyCount != 0
	})
}

// isCoveredUntil reports whether day has lanes, and each has reported its time before limit, in Unix seconds.
func (e *engine) isCoveredUntil(day cell.Day, limit int64) bool {
	return e.isCoveredBetween(day, 0, limit)
}

// isCoveredBetween is isCoveredUntil for the time of day from since on.
func (e *engine) isCoveredBetween(day cell.Day, since, limit int64) bool {
	if !e.hasLanes(day) || day < e.state.Lanes.ReplayStart {
		return false
	}
	start, end := e.store.Calendar.GetDayBounds(day)
	start, end = time.Unix(min(max(start.Unix(), since), limit), 0), minTime(end, time.Unix(limit, 0))
	return !slices.ContainsFunc(e.store.Lanes, func(listed chain.Lane) bool {
		return listed.IsExpected(day) && !e.state.Lanes.Cursors[listed.ID].Covers(start, end)
	})
}

// refreshLaneCoverage is the part of refreshCoverage that follows from the cursors.
func (e *engine) refreshLaneCoverage() {
	gaps, through := &e.builder.gaps, e.builder.releasedThrough
	e.state.Lanes.Edits.MissingDays.removeAll(e.state.VerifiedDays)
	gaps[wire.Gap_MISSING_LANE] = slices.Clone(e.state.Lanes.Edits.MissingDays)
	e.endAnnouncements()
	if len(e.store.Lanes) == 0 || e.builder.recordingSince == 0 {
		return
	}
	e.markUnexpectedDays()
	e.uncoverPendingDays()
	e.noteEndedLanes()
	maps.DeleteFunc(e.state.Lanes.MalformedTimes, func(_ uint64, unixTime int64) bool {
		return e.getDay(unixTime) < e.getReplayStart()
	})
	resolved := &e.state.Lanes.Verdicts.ResolvedLines
	*resolved = slices.DeleteFunc(*resolved, func(key verdictKey) bool { return key.Day < e.getReplayStart() })
	maps.DeleteFunc(e.state.Lanes.ClearedThrough, func(day cell.Day, since int64) bool {
		return day < e.getDay(through) && (e.state.Lanes.CoveredDays.contains(day) || e.isCoveredBetween(day, since, through))
	})
	gaps[wire.Gap_MISSING_LANE].addAll(e.listUndeliveredGaps(e.getDay(e.builder.recordingSince)))
	days := e.selectLaneDays(e.getDay(e.builder.recordingSince), e.getDay(through-1))
	days.removeAll(e.state.Lanes.CoveredDays)
	for day := range days.iterateDays {
		switch isCovered := e.isCoveredUntil(day, through); {
		case isCovered && day < e.getDay(through):
			e.state.Lanes.CoveredDays.add(day, day)
			if !e.hasRelay(day) {
				e.state.ExplainedDays.add(day, day)
			}
			e.needsCheckpoint = true
		case !isCovered && e.needsLaneEvidence(day):
			gaps[wire.Gap_MISSING_LANE].add(day, day)
		}
	}
}

// uncoverPendingDays retracts the coverage of the days of which a lane has input that it has not saved yet.
func (e *engine) uncoverPendingDays() {
	lanes := &e.state.Lanes
	var pendingDays daySet
	for _, listed := range e.store.Lanes {
		for _, span := range lanes.Cursors[listed.ID].Pending {
			pendingDays.addAll(e.listSpanDays(span))
		}
	}
	if len(lanes.CoveredDays.intersect(pendingDays)) > 0 {
		lanes.CoveredDays, e.needsCheckpoint = lanes.CoveredDays.subtract(pendingDays), true
	}
}

// listSpanDays returns the days that span overlaps, up to today.
func (s *session) listSpanDays(span lane.Span) daySet {
	last := min(max(span.Through-1, span.Since), s.clock.readTime().getLatest().UnixMilli())
	if span.Since > last {
		return nil
	}
	return daySet{{First: s.getDay(time.UnixMilli(span.Since).Unix()), Last: s.getDay(time.UnixMilli(last).Unix())}}
}

// needsLaneEvidence reports whether day is a gap while a lane has not reported it. A store can trade despite a closure.
func (e *engine) needsLaneEvidence(day cell.Day) bool {
	isCleared, through := e.builder.gaps[wire.Gap_CLEARED].contains(day), e.builder.releasedThrough
	if since, isPartial := e.state.Lanes.ClearedThrough[day]; isPartial {
		isCleared = since >= through || e.isCoveredBetween(day, since, through)
	}
	return !isCleared && !e.state.VerifiedDays.contains(day) &&
		(e.store.IsWithinDates(day) || e.state.Activity[day] != nil)
}

// limitClearing follows the clearing of days at the released time through, in Unix seconds.
func (e *engine) limitClearing(days daySet, through int64) {
	lanes, openDay := &e.state.Lanes, e.getDay(through)
	maps.DeleteFunc(lanes.ClearedThrough, func(day cell.Day, _ int64) bool { return days.contains(day) })
	for day := range days.intersect(daySet{{First: openDay, Last: openDay + 1}}).iterateDays {
		e.setClearedThrough(day, through)
	}
}

func (e *engine) setClearedThrough(day cell.Day, through int64) {
	if !e.hasLanes(day) {
		return
	}
	if e.state.Lanes.ClearedThrough == nil {
		e.state.Lanes.ClearedThrough = map[cell.Day]int64{}
	}
	e.state.Lanes.ClearedThrough[day] = through
}

// discardLaneClaims follows a loss. A lane can confirm a late transaction that is dated within an earlier claim, and
// only the lost disk may have received it, so each lane must report again.
func (e *engine) discardLaneClaims() {
	lanes := &e.state.Lanes
	if len(e.store.Lanes) == 0 && len(lanes.Cursors) == 0 {
		return
	}
	lanes.LossTime, e.needsCheckpoint = e.clock.readTime().getLatest().Unix(), true
	for id, cursor := range lanes.Cursors {
		if len(cursor.Spans) > 0 {
			if lanes.DiscardedClaims == nil {
				lanes.DiscardedClaims = map[string]int64{}
			}
			lanes.DiscardedClaims[id] = max(lanes.DiscardedClaims[id], cursor.GetThrough().Unix())
		}
		cursor.Spans = nil
		lanes.Cursors[id] = cursor
	}
}

// adoptLaneCoverage takes over which days the writer of the adopted version had from every lane. That proves nothing
// about this disk's log, so like any adopted day they need control totals once they change. The outboxes start again if
// this disk lacks any line that they have delivered to it.
func (e *engine) adoptLaneCoverage(a adoption) {
	lanes, adopted := &e.state.Lanes, newSummaryBuilder(a.base)
	e.discardLaneClaims()
	lanes.DiscardedClaims = nil // The adopted cells can have later lines.
	e.limitClearing(adopted.gaps[wire.Gap_CLEARED], adopted.releasedThrough)
	for day := range adopted.gaps[wire.Gap_CLEARED].intersect(adopted.gaps[wire.Gap_MISSING_LANE]).iterateDays {
		e.setClearedThrough(day, 0) // A lane has gone missing since the clearing, whose time is not known.
	}
	if a.base.Epoch != 0 {
		// The cursors of this disk may be older than those of that writer.
		lanes.Losses.Unreported, lanes.Losses.DirectoryStart = nil, 0
	}
	lanes.MarkVersion, lanes.CoveredDays = e.getNextVersion(), nil
	if a.base.RecordingSince != 0 {
		lanes.CoveredDays = e.selectLaneDays(e.getDay(a.base.RecordingSince), e.getDay(a.base.ReleasedThrough)-1)
	}
	lanes.CoveredDays.removeAll(slices.Concat(adopted.gaps[wire.Gap_MISSING_LANE], adopted.gaps[wire.Gap_CLEARED]))
	if a.base.ChainRevision != e.catalog.Revision { // That writer may not have expected the lanes.
		lanes.CoveredDays.removeAll(slices.Concat(adopted.gaps[wire.Gap_NO_TRANSACTIONS], adopted.silentClosures))
	}
	e.adoptLaneEdits(a.base, adopted.gaps[wire.Gap_MISSING_LANE])
	// A replay lists the lanes' rejected transactions again. It cannot show that the evicted entries were only those.
	evictedDays := e.selectLaneDays(e.getReplayStart(), e.getDay(lanes.LossTime)).intersect(e.rejected.EvictedDays)
	if a.reason != wire.Gap_GATEWAY_REPLACED || len(e.state.Deleted)+len(evictedDays) > 0 {
		lanes.laneCursors = laneCursors{}
	}
}

// refreshLaneFlags precedes each commit.
func (e *engine) refreshLaneFlags() error {
	hasEdits, changedDays := e.applyLaneEdits(), e.state.Lanes.ChangedDays
	if len(changedDays) > 0 {
		e.markOutsideLanes(changedDays)
		e.state.UnverifiedDays.addAll(changedDays)
		e.state.VerifiedDays.removeAll(changedDays)
		e.discardControlTotals(changedDays)
		e.state.Lanes.ChangedDays, e.needsCheckpoint = nil, true
	}
	if err := e.flagLaneLosses(); err != nil || !hasEdits && len(changedDays) == 0 {
		return err
	}
	return e.refreshCaveats()
}

// selectLaneDays returns the days from first to last that have lanes.
func (s *session) selectLaneDays(first, last cell.Day) (days daySet) {
	for day := first; day <= last; day++ {
		if s.hasLanes(day) {
			days.add(day, day)
		}
	}
	return days
}
