package gateway

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/gateway/cellstore"
	"github.com/storesum/storesum/internal/gateway/idindex"
	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/txlog"
	"github.com/storesum/storesum/internal/vfs"
	"github.com/storesum/storesum/internal/wire"
)

const (
	checkpointName                   = "checkpoint"
	checkpointFormat encoding.Format = "SSGWCKP1"

	gapReasonCount = wire.Gap_MISSING_LANE + 1
	// A gateway lists neither REASON_UNSPECIFIED nor RESTORED_BACKUP.
	maxRangesPerReason = crdt.MaxSummaryRanges / int(gapReasonCount-2)
	maxSegmentBytes    = 64 << 20
)

// engine is the gateway's state and logic. Its methods change memory; commit makes the changes durable.
type engine struct {
	*session
	log      *txlog.Log
	ids      *idindex.Index
	links    *link.Linker
	cells    *cellstore.Store
	buffer   *privacy.Buffer
	rejected *rejectedList
	shoppers *shopperHasher
	state    checkpointState

	// lateDays have gained transactions in closed hours since the last run.
	lateDays daySet
	// loggedWithholding has, during recovery, the days of logWithheldDays that no version has followed.
	loggedWithholding daySet

	// summary is the last durable version, and is never modified. builder is the next one.
	summary *wire.Summary
	builder summaryBuilder

	// logged is the log's last progress record, during a rebuild.
	logged progress
	// loggedFacts and loggedFactsPosition belong to appendProgress.
	loggedFacts         []byte
	loggedFactsPosition txlog.Position
	// dayFileDamage names the day files that were damaged when the engine opened.
	dayFileDamage error

	// ingestMutex, isInStep and ingestError belong to runUnlocked.
	ingestMutex *sync.Mutex
	isInStep    bool
	ingestError error
	// lacksShopperIDs is the buffer's finding, for readers that do not wait for a run.
	lacksShopperIDs bool

	// logEndAtHelloResponse belongs to ObserveHelloResponse.
	logEndAtHelloResponse txlog.Position

	savedClock        time.Time
	savedAckedVersion uint64
	needsCheckpoint   bool
	// minVersion is the lowest number that the next commit's version may have, or 0 if it need not create one.
	minVersion uint64

	// backlogCount counts the transactions for closed hours since the last release; backlogDay is the last one's day.
	backlogCount  int
	backlogDay    cell.Day
	oldestSegment *segmentSummary // Cached by deleteExpired.
	encodeBuffer  []byte
}

// summaryBuilder holds the fields of a wire.Summary that are neither derived nor numbered, in a form that is cheap to
// change.
type summaryBuilder struct {
	releasedThrough   int64
	recordedThrough   int64
	recordingSince    int64
	revisableSince    cell.Day
	closedDay         cell.Day
	adoptedConflict   *wire.Conflict
	overdueDays       *wire.DayRange
	withholding       daySet
	silentClosures    daySet
	reservedHours     []int64
	hasPendingReturns bool
	postedLate        *wire.PostedLate
	caveats           []*wire.Caveat
	gaps              [gapReasonCount]daySet
}

func newSummaryBuilder(summary *wire.Summary) summaryBuilder {
	d := summaryBuilder{
		releasedThrough: summary.ReleasedThrough, recordedThrough: summary.RecordedThrough,
		recordingSince: summary.RecordingSince, adoptedConflict: summary.AdoptedConflict, overdueDays: summary.OverdueDays,
		hasPendingReturns: summary.HasPendingReturns, postedLate: summary.PostedLate, reservedHours: summary.ReservedHours,
		caveats: summary.Caveats, revisableSince: cell.Day(summary.RevisableSince), closedDay: cell.Day(summary.ClosedDay),
	}
	d.addWithholding(summary.Withholding)
	d.addGaps(summary.Gaps)
	for _, days := range summary.SilentClosures {
		d.silentClosures.add(cell.Day(days.First), cell.Day(days.Last))
	}
	return d
}

func (d *summaryBuilder) addWithholding(ranges []*wire.DayRange) {
	for _, days := range ranges {
		d.withholding.add(cell.Day(days.First), cell.Day(days.Last))
	}
}

// listUnreleasedDays returns the days before the released-through time that have, or may have, unreleased transactions.
func (d *summaryBuilder) listUnreleasedDays() daySet {
	days := slices.Clone(d.withholding)
	for _, day := range d.postedLate.GetAwaitingDays() {
		days.add(cell.Day(day), cell.Day(day))
	}
	return days
}

func (d *summaryBuilder) addGaps(gaps []*wire.Gap) {
	for _, gap := range gaps {
		reason := gap.Reason
		// In an adopted state, RESTORED_BACKUP means that the disk which knew the later state is lost too.
		if reason <= 0 || reason == wire.Gap_RESTORED_BACKUP || reason >= gapReasonCount {
			reason = wire.Gap_GATEWAY_REPLACED
		}
		d.gaps[reason].add(cell.Day(gap.First), cell.Day(gap.Last))
	}
}

func encodeRanges(set daySet) (ranges []*wire.DayRange) {
	for _, days := range set {
		ranges = append(ranges, &wire.DayRange{First: int32(days.First), Last: int32(days.Last)})
	}
	return ranges
}

// buildSummary returns the builder under the current version number.
func (e *engine) buildSummary() *wire.Summary {
	summary := &wire.Summary{
		Version:           e.summary.Version,
		Digest:            e.cells.GetDigest(),
		ChainRevision:     e.catalog.Revision,
		ReleasedThrough:   e.builder.releasedThrough,
		RecordedThrough:   e.builder.recordedThrough,
		RecordingSince:    e.builder.recordingSince,
		AdoptedConflict:   e.builder.adoptedConflict,
		OverdueDays:       e.builder.overdueDays,
		HasPendingReturns: e.builder.hasPendingReturns,
		PostedLate:        e.builder.postedLate,
		ReservedHours:     e.builder.reservedHours,
		Caveats:           e.builder.caveats,
		RevisableSince:    int32(e.builder.revisableSince),
		ClosedDay:         int32(e.builder.closedDay),
		LaneRevision:      e.store.GetLaneRevision(),
		LaneDigest:        chain.HashLanes(e.store.Lanes),
		LongerWindowDays:  int32(e.state.LongerWindowDays),
		LongerWindowEnd:   e.state.LongerWindowEnd,
	}
	e.builder.withholding.coalesceRanges(crdt.MaxSummaryRanges)
	summary.Withholding, summary.SilentClosures = encodeRanges(
		e.builder.withholding,
	), encodeRanges(
		e.builder.silentClosures,
	)
	for reason := range gapReasonCount {
		e.builder.gaps[reason].coalesceRanges(maxRangesPerReason)
		for _, days := range e.builder.gaps[reason] {
			summary.Gaps = append(summary.Gaps, &wire.Gap{First: int32(days.First), Last: int32(days.Last), Reason: reason})
		}
	}
	return summary
}

// getNextVersion returns the number of the version that the next commit creates, if it creates one.
func (e *engine) getNextVersion() uint64 { return max(e.summary.Version+1, e.minVersion) }

// commitChanges makes every change durable. It creates a version if the summary has changed. New transactions and a
// changed summary share one log write; changed cells need a checkpoint, which saves them atomically with the buffer.
func (e *engine) commitChanges() (hasWritten bool, err error) {
	if err := e.refreshLaneFlags(); err != nil {
		return false, err
	}
	e.markDowntimes()
	e.recordRestart()
	summary := e.buildSummary()
	isNewVersion := e.minVersion > 0 || !proto.Equal(summary, e.summary)
	if isNewVersion {
		summary.Version = e.getNextVersion()
		e.recordDigest(summary)
		if !e.hasClaimed && e.state.FirstUnsent == 0 {
			e.state.FirstUnsent, e.needsCheckpoint = summary.Version, true
		}
		e.summary, e.minVersion = summary, 0
	}
	hasManualClockMoved := e.clock.reader == nil && !e.clock.now.Equal(e.savedClock)
	if !e.needsCheckpoint && (isNewVersion || hasManualClockMoved) {
		e.appendProgress()
	}
	hasWritten = e.log.HasBuffered() || e.needsCheckpoint || e.rejected.needsSnapshot
	if e.log.GetSegmentBytes() > maxSegmentBytes {
		err = e.log.Roll()
	}
	if err == nil && e.log.HasBuffered() {
		err = e.commitLog()
	}
	if err != nil || !e.needsCheckpoint && !e.rejected.needsSnapshot {
		return hasWritten, err
	}
	hadCheckpoint := e.needsCheckpoint
	err = e.commitWithRejected(commitPoint{Version: e.summary.Version}, func() error {
		if !e.needsCheckpoint {
			return nil
		}
		return e.saveCheckpoint()
	})
	if err != nil || !hadCheckpoint || !e.hasUnloggedFacts() {
		return hasWritten, err
	}
	e.appendProgress() // A rebuild takes those facts from the log, since they may be unacked.
	return hasWritten, e.commitLog()
}

// commitLog makes the buffered records and the rejected list durable.
func (e *engine) commitLog() error {
	end := e.log.GetEnd()
	err := e.commitWithRejected(commitPoint{LogEnd: end}, e.log.Commit)
	if err == nil {
		e.committedLogEnd = end
	}
	return err
}

// recordDigest adds next, which is about to become the current summary, to the history that HasVersion consults.
func (e *engine) recordDigest(next *wire.Summary) {
	if next.Digest == e.summary.Digest && next.Version == e.summary.Version+1 && len(e.state.Digests) > 0 {
		return
	}
	history := e.state.Digests
	if len(history) > 0 && history[len(history)-1].Last == 0 {
		history[len(history)-1].Last = e.summary.Version
	}
	for len(history) > 0 && history[0].Last < e.ackedVersion {
		history = history[1:]
	}
	e.state.Digests = append(history, versionDigest{First: next.Version, Digest: next.Digest})
	e.needsCheckpoint = true
}

// saveCheckpoint saves the state as of the log's current end.
func (e *engine) saveCheckpoint() error {
	if e.rejected.isFileOutdated { // Recovery replays only the list's changes after the checkpoint.
		if err := e.writeRejected(rejectedName); err != nil {
			return err
		}
	}
	e.state.Log.End, e.needsCheckpoint = e.log.GetEnd(), false
	e.state.Privacy = new(e.catalog.Privacy)
	state, err := json.Marshal(&e.state)
	if err != nil {
		return err
	}
	progress := e.encodeProgress()
	// The checkpoint is complete without the copy, the compaction and the deletion, and the next one repeats them.
	err = e.runUnlocked(nil, func() error {
		isCopied, err := e.writeCheckpoint(json.RawMessage(state), progress, e.cells.Encode(), e.buffer.AppendSnapshot(nil))
		if !isCopied {
			return err
		}
		if err := e.cells.Compact(); err != nil {
			e.logger.Warn("writing day files failed", "error", err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	if err := e.log.DeleteBefore(e.state.Log.Start); err != nil {
		e.logger.Warn("deleting expired raw data failed", "error", err)
	}
	return nil
}

// writeCheckpoint writes the checkpoint and its copy. state is a *checkpointState, or its JSON as a json.RawMessage.
func (s *session) writeCheckpoint(state any, progress, cells, buffer []byte) (isCopied bool, err error) {
	encodedState, err := json.Marshal(state)
	if err != nil {
		return false, err
	}
	head := encoding.AppendBytes(encoding.AppendBytes(encoding.AppendBytes(nil, encodedState), progress), cells)
	head = binary.AppendUvarint(head, uint64(len(buffer)))
	if err := vfs.WriteChecksummed(s.directory, checkpointName, checkpointFormat, head, buffer); err != nil {
		return false, err
	}
	if err := s.directory.Sync(); err != nil {
		return false, err
	}
	return s.writeReleasedCopy(head, buffer), nil
}

// spillIDs moves older ids out of memory. If the disk refuses them, they stay.
func (e *engine) spillIDs() {
	err := e.ids.Spill(e.directory, func(write func() error) error { return e.runUnlocked(nil, write) })
	if err != nil {
		e.logger.Warn("the id index stays in memory", "error", err)
	}
}

// close discards uncommitted changes and closes whichever files are open.
func (e *engine) close() (err error) {
	if e.ids != nil {
		err = e.ids.Close()
	}
	if e.log != nil {
		err = errors.Join(err, e.log.Close())
	}
	return err
}

// getDay returns the business date of a time in Unix seconds.
func (s *session) getDay(unixTime int64) cell.Day {
	day, _ := s.store.Calendar.GetSlot(time.Unix(unixTime, 0))
	return max(day, 0) // Time 0 stands for "none", and west of UTC it precedes the first date that can be saved.
}

func (s *session) getWindow() time.Duration {
	return time.Duration(s.catalog.CorrectionWindowDays) * 24 * time.Hour
}
