package gateway

// This file connects the batches of outboxes to the cursors of package lane. A cursor is a log record in the commit of
// its batch, so neither is durable without the other.

import (
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/lane"
	"github.com/storesum/storesum/internal/refusal"
)

// A loss flags one correction window. A lost void can reverse a return of the window before it, whose sale is another
// window older. The margin is for an offline store and for days that postings join. An outbox keeps two more days, so
// that a replay starts with a whole day in every lane.
const replayWindowCount, replayMarginDays = 3, 6

// LaneReport is the result of a lane's batch.
type LaneReport struct {
	IngestReport
	lane.Reply
	// IsOutOfSequence is set if the batch does not continue from the cursor. Nothing of it is then saved.
	IsOutOfSequence bool `json:"-"`
}

// laneBatch is the part of a batch that only a lane's has.
type laneBatch struct {
	header          lane.Header
	reply           lane.Reply
	isOutOfSequence bool
	// claimTime ends the batch's correction window. Since then, another gateway may have accepted its lines.
	claimTime time.Time
	// These become part of the laneState's fields of the same names.
	unexpectedDays, changedDays daySet
}

// IngestLane is Ingest for a batch of an outbox.
func (g *Gateway) IngestLane(header lane.Header, lines []pos.Line) (LaneReport, error) {
	if header.IsHandshake() && len(lines) > 0 {
		return LaneReport{}, refusal.New(refusal.Invalid, "a batch of lane %q needs outbox and first", header.Lane)
	}
	if !header.IsHandshake() && header.Version < lane.Version {
		return LaneReport{}, refusal.New(refusal.Invalid, "a batch of lane %q needs protocol=%d; upgrade its relay or "+
			"its till's outbox to 0.6.0 or later, which then delivers the saved lines", header.Lane, lane.Version)
	}
	if count := len(header.Confirmations); count != 0 && count != len(lines) {
		return LaneReport{}, refusal.New(refusal.Invalid, "confirmed describes %d lines; the batch has %d", count, len(lines))
	}
	own := &batch{lines: lines, lane: &laneBatch{header: header}}
	err := g.saveBatch(own)
	own.lane.reply.DuplicateLines = own.duplicateLines
	return LaneReport{own.report, own.lane.reply, own.lane.isOutOfSequence}, err
}

// checkLaneID refuses a batch of a lane that the catalog lacks.
func (s *session) checkLaneID(member *batch) error {
	isOwn := func(listed chain.Lane) bool { return listed.ID == member.lane.header.Lane }
	if member.lane == nil || slices.ContainsFunc(s.store.Lanes, isOwn) {
		return nil
	}
	return refusal.New(refusal.Invalid, "lane %q is not among the lanes of store %s in chain revision %d",
		member.lane.header.Lane, s.store.ID, s.catalog.Revision)
}

// ingestLaneBatch is ingestBatch for a lane.
func (e *engine) ingestLaneBatch(member *batch, reading clockReading) (linkedIDs []string, err error) {
	header, lanes := member.lane.header, &e.state.Lanes
	cursor := lanes.Cursors[header.Lane]
	member.report = IngestReport{Rejected: []Rejection{}}
	if cursor.Accepts(header) {
		if lanes.ReplayStart == 0 {
			lanes.ReplayStart = e.getReplayStart()
		}
		member.isReplay = header.IsRestart || cursor.ClaimTime == 0
		member.lane.claimTime = time.UnixMilli(cursor.ClaimTime)
		watchedDays := e.findWatchedDays(cursor, header, reading)
		watchedDays.addAll(e.findUnexpectedFileDays(member, reading))
		watchedDays = watchedDays.subtract(e.state.Watched.Days)
		e.state.Watched.Days.addAll(watchedDays)
		linkedIDs, err = e.ingestBatch(member, reading)
		e.noteReplacedOutbox(cursor, header)
		cursor = cursor.Advance(header, len(member.lines), reading.getClaimLimit())
		if e.clock.reader != nil {
			cursor = cursor.LimitClaim(reading.getClaimLimit())
		}
		e.uncoverSignOff(lanes.Cursors[header.Lane], cursor, reading.getLatest())
		changed := laneCursors{Cursors: map[string]lane.Cursor{header.Lane: cursor}, ReplayStart: lanes.ReplayStart}
		record := laneRecord{
			laneCursors: changed, WatchedDays: watchedDays, Doubts: outboxDoubts{Unacked: member.lane.changedDays},
			UnexpectedDays: member.lane.unexpectedDays.subtract(e.listOutsideDays()),
		}
		encoded, _ := json.Marshal(record) // No value can fail.
		e.log.Append(append([]byte{byte(link.KindLaneCursor)}, encoded...))
		e.state.applyLaneChanges(record)
	} else {
		member.lane.isOutOfSequence = !header.IsHandshake()
	}
	member.lane.reply = e.buildLaneReply(cursor, header, reading)
	return linkedIDs, err
}

func (e *engine) buildLaneReply(cursor lane.Cursor, header lane.Header, reading clockReading) lane.Reply {
	reply := cursor.BuildReply(header)
	reply.ChainID, reply.StoreID, reply.ChainRevision = e.catalog.ChainID, e.store.ID, e.catalog.Revision
	reply.CorrectionWindowDays, reply.TillsRetry = e.catalog.CorrectionWindowDays, e.store.TillsRetry
	reply.AwaitedTotals = e.listAwaitedTotals(reading)
	reply.Time = reading.getLatest().UTC()
	switch {
	case e.clock.reader == nil:
		reply.Clock = lane.ManualClock
	case reading.isConfirmed() && e.clock.isRestartMeasured: // A second clock has agreed with this process's.
		reply.Clock = lane.SystemClock
	case reading.isConfirmed():
		reply.Clock = lane.UnverifiedClock
	}
	return reply
}

// limitLaneClaims follows a step of the manual clock to now.
func (e *engine) limitLaneClaims(now time.Time) {
	for id, cursor := range e.state.Lanes.Cursors {
		e.state.Lanes.Cursors[id] = cursor.LimitClaim(now)
	}
}

// getClaimLimit ignores a wall clock that nothing has confirmed, since a lane can share its error.
func (r clockReading) getClaimLimit() time.Time { return maxTime(r.now, r.central) }

// retractFutureClaims follows a step back of the trusted time. A lane may have had the same fast clock, and may not
// report again.
func (e *engine) retractFutureClaims() {
	now := e.clock.readTime().getClaimLimit()
	for id, cursor := range e.state.Lanes.Cursors {
		if !cursor.IsSignedOff && time.UnixMilli(cursor.ClaimTime).Sub(now) > clockTolerance {
			cursor.Spans, cursor.ClaimTime = lane.CutSpans(cursor.Spans, now.UnixMilli()), now.UnixMilli()
			e.state.Lanes.Cursors[id], e.needsCheckpoint = cursor, true
		}
	}
}

func (s *session) getReplayStart() cell.Day {
	dayCount := replayWindowCount*s.catalog.CorrectionWindowDays + replayMarginDays
	return max(s.getDay(s.clock.readTime().getEarliest().Unix())-cell.Day(dayCount), 1)
}

// getReplayedDays returns the days of which a replay can save a line that has arrived by reading.
func (s *session) getReplayedDays(reading clockReading) cell.DayRange {
	return cell.DayRange{First: s.getReplayStart(), Last: s.getDay(reading.getLatest().Add(maxFutureTime).Unix())}
}

// laneRecord is the payload of a link.KindLaneCursor record: one cursor, and what its batch has added to the flags.
type laneRecord struct {
	laneCursors
	Doubts         outboxDoubts `json:"doubts,omitzero"`
	UnexpectedDays daySet       `json:"unexpected_days,omitempty"`
	WatchedDays    daySet       `json:"watched_days,omitempty"`
}

// outboxDoubts has days for laneState.ChangedDays and UnexpectedDays. Only 0.6.0 and earlier, whose outboxes kept such
// days for a successor, wrote the fields after Unacked.
type outboxDoubts struct {
	Unacked    daySet `json:"unacked,omitempty"`
	Outside    daySet `json:"outside,omitempty"`
	Mismatched daySet `json:"mismatched,omitempty"`
	Rejected   daySet `json:"rejected,omitempty"`
	Cleared    daySet `json:"cleared,omitempty"`
}

func (s *laneState) addDoubts(added outboxDoubts) {
	s.ChangedDays.addAll(slices.Concat(added.Unacked, added.Mismatched, added.Rejected, added.Cleared))
	s.UnexpectedDays.addAll(added.Outside)
}

// laneCursors is part of a checkpoint.
type laneCursors struct {
	Cursors map[string]lane.Cursor `json:"cursors,omitempty"`
	// ReplayStart is the first day of which a replay is recorded, and so the first that a cursor can cover.
	ReplayStart cell.Day `json:"replay_start,omitzero"`
}

func (s *checkpointState) applyLaneChanges(changed laneRecord) {
	if s.Lanes.Cursors == nil {
		s.Lanes.Cursors = map[string]lane.Cursor{}
	}
	maps.Copy(s.Lanes.Cursors, changed.Cursors)
	s.Lanes.ReplayStart = changed.ReplayStart
	s.Lanes.addDoubts(changed.Doubts)
	s.Lanes.UnexpectedDays.addAll(changed.UnexpectedDays)
	s.Watched.Days.addAll(changed.WatchedDays)
}

func (s *checkpointState) applyLaneRecord(payload []byte) error {
	var changed laneRecord
	err := json.Unmarshal(payload[1:], &changed)
	s.applyLaneChanges(changed)
	return err
}
