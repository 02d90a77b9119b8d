package gateway

// A relay reports when it may have confirmed lines that no disk has. Those days lack that lane. The lines themselves
// can be dated up to a correction window earlier, so each of those days needs control totals too.

import (
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/lane"
	"github.com/storesum/storesum/internal/wire"
)

const (
	// maxLiveClaimAge is the age up to which a lane's last claim shows that it is running. An idle one claims every 10 s.
	maxLiveClaimAge = time.Minute
	// awaitedClaimTimeout is how long such a lane has for its next claim after an edit has ended it.
	awaitedClaimTimeout = 24 * time.Hour
)

// laneLosses is the part of a checkpoint that follows from the lanes' losses.
type laneLosses struct {
	// Flagged has, by lane, the losses of its cursor whose days are flagged.
	Flagged map[string][]lane.Span `json:"flagged,omitempty"`
	// Unreported are losses that no lane has reported, and whose days are not flagged yet.
	Unreported []lane.Span `json:"unreported,omitempty"`
	// Awaited has, by lane, the time from the last claim of a running lane to the edit that ended it.
	Awaited map[string]lane.Span `json:"awaited,omitempty"`
	// DirectoryStart is when this directory was new, in Unix seconds, or 0 once it has adopted a central version.
	DirectoryStart int64 `json:"directory_start,omitempty"`
	// DeletedIDs has the originals whose refunds a late lane can still deliver, without their effect.
	DeletedIDs deletedIDs `json:"deleted_ids,omitzero"`
}

// noteReplacedOutbox precedes the batch of header. A till, or a relay without a peer, knows nothing of its lost outbox,
// and only begins its claims after the end of cursor. A lane that is listed anew, as for a season, has lost nothing.
func (e *engine) noteReplacedOutbox(cursor lane.Cursor, header lane.Header) {
	through := cursor.GetThrough()
	if !through.IsZero() && through.Before(header.Since.Truncate(time.Millisecond)) &&
		slices.Contains(listExpectedLanes(e.store.Lanes, e.getDay(through.Unix())), header.Lane) {
		e.addUnreportedLoss(through, header.Since)
	}
}

// noteEarlierLine follows the saving of a lane's line that was confirmed at unixTime. If that precedes this directory,
// and the aggregators had nothing to adopt, both tiers may have lost what another gateway had from any source.
func (e *engine) noteEarlierLine(unixTime int64) {
	if start := e.state.Lanes.Losses.DirectoryStart; unixTime < start-int64(clockTolerance/time.Second) {
		e.addUnreportedLoss(time.Unix(unixTime, 0), time.Unix(start, 0))
	}
}

// noteAbandonedTime follows the end of the lane id, which was expected on day. No gap waits for it any more, so the
// time of day after its last claim is a loss. An earlier hole in its claims has been judged. A lane that is running and
// still listed can claim that time yet.
func (e *engine) noteAbandonedTime(id string, day cell.Day) {
	start, end := e.store.Calendar.GetDayBounds(day)
	through, end := e.state.Lanes.Cursors[id].GetThrough(), minTime(end, e.clock.now)
	isListed := slices.ContainsFunc(e.store.Lanes, func(listed chain.Lane) bool { return listed.ID == id })
	switch losses := &e.state.Lanes.Losses; {
	case !through.Before(end) || e.state.Lanes.CoveredDays.contains(day) || through.IsZero() && !e.needsLaneEvidence(day):
	case isListed && e.clock.now.Sub(through) <= maxLiveClaimAge:
		if losses.Awaited == nil {
			losses.Awaited = map[string]lane.Span{}
		}
		losses.Awaited[id] = lane.Span{Since: through.UnixMilli(), Through: e.clock.now.UnixMilli()}
	default:
		e.addUnreportedLoss(maxTime(start, through), end)
	}
}

// checkAwaitedClaims forgets each awaited span that its lane has claimed, and makes an overdue one a loss. It waits
// for a release, since the time of a claim can be that of a sale.
func (e *engine) checkAwaitedClaims() {
	awaited := e.state.Lanes.Losses.Awaited
	for id, span := range awaited {
		switch through := time.UnixMilli(span.Through); {
		case e.state.Lanes.Cursors[id].Covers(time.UnixMilli(span.Since), through):
			delete(awaited, id)
			e.needsCheckpoint = true
		case e.clock.now.Sub(through) > awaitedClaimTimeout:
			delete(awaited, id)
			e.addUnreportedLoss(time.UnixMilli(span.Since), through)
		}
	}
}

// listAwaitedCaveats flags the days that a loss of the awaited spans would. A successor adopts these for good.
func (e *engine) listAwaitedCaveats() []caveatDays {
	var days daySet
	for _, span := range e.state.Lanes.Losses.Awaited {
		days.add(e.getFirstDoubtfulDay(time.UnixMilli(span.Since).Unix()), e.getDay(time.UnixMilli(span.Through).Unix()))
	}
	days.remove(0, e.getDay(e.builder.recordingSince)-1)
	if len(days) == 0 {
		return nil
	}
	return []caveatDays{{privacy.Caveat{Kind: wire.Caveat_UNVERIFIED, IsUnconditional: true}, days}}
}

// noteEndedLanes follows each release. A lane has one more day after its last to report that.
func (e *engine) noteEndedLanes() {
	previousDay, openDay := e.getDay(e.summary.ReleasedThrough), e.getDay(e.builder.releasedThrough)
	for _, listed := range e.store.Lanes {
		if e.summary.ReleasedThrough != 0 && listed.To != nil && previousDay <= *listed.To+1 && *listed.To+1 < openDay {
			e.noteEndedLane(listed, e.getDay(e.builder.recordingSince))
		}
	}
}

// noteEndedLane abandons the time of the lane ended, from firstDay on, that it has not reported.
func (e *engine) noteEndedLane(ended chain.Lane, firstDay cell.Day) {
	for day := *ended.To; day >= max(firstDay, e.getReplayStart()) && ended.IsExpected(day); day-- {
		e.noteAbandonedTime(ended.ID, day)
	}
}

func (e *engine) addUnreportedLoss(since, through time.Time) {
	losses, span := &e.state.Lanes.Losses, lane.Span{Since: since.UnixMilli(), Through: through.UnixMilli()}
	losses.Unreported, e.needsCheckpoint = lane.JoinSpans(append(losses.Unreported, span), lane.MaxExceptCount), true
}

// flagLaneLosses flags the days of each new loss. It waits for the claim, since an adoption replaces the ledger.
func (e *engine) flagLaneLosses() error {
	recordingSince := minNonzero(e.builder.recordingSince, e.state.EarliestTime)
	if !e.hasClaimed || e.builder.recordingSince == 0 {
		return nil
	}
	losses := &e.state.Lanes.Losses
	spans := losses.Unreported
	for id, cursor := range e.state.Lanes.Cursors {
		if len(cursor.Losses) == 0 || slices.Equal(cursor.Losses, losses.Flagged[id]) {
			continue
		}
		for _, span := range cursor.Losses {
			contains := func(other lane.Span) bool { return other.Since <= span.Since && span.Through <= other.Through }
			if !slices.ContainsFunc(losses.Flagged[id], contains) {
				spans = append(spans, span)
			}
		}
		if losses.Flagged == nil {
			losses.Flagged = map[string][]lane.Span{}
		}
		losses.Flagged[id], e.needsCheckpoint = cursor.Losses, true
	}
	losses.Unreported = nil
	var lostDays daySet
	for _, span := range spans {
		lostDays.addAll(e.listSpanDays(span))
	}
	lostDays.remove(0, e.getDay(recordingSince)-1)
	return e.flagLostDays(lostDays.intersect(daySet{{First: e.getReplayStart(), Last: cell.MaxDay}}))
}

// flagLostDays follows a loss of lines that a lane has confirmed on lostDays.
func (e *engine) flagLostDays(lostDays daySet) error {
	if len(lostDays) == 0 {
		return nil
	}
	var affectedDays daySet
	for _, lost := range lostDays {
		first := max(lost.First-cell.Day(e.getLongestWindowDays()), e.getDay(e.builder.recordingSince))
		affectedDays.add(min(first, lost.First), lost.Last)
		e.markWindowUnproven(lost.First)
	}
	e.markOutsideLanes(affectedDays)
	// The ledger cannot correct a day whose raw data is deleted, so that one only needs its totals.
	deletedDays := affectedDays.subtract(daySet{{First: e.findFirstRetainedDay(), Last: cell.MaxDay}})
	e.state.UnverifiedDays.addAll(deletedDays)
	return e.flagPossiblyLost(lostDays.subtract(deletedDays))
}
