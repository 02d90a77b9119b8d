package gateway

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/gateway/cellstore"
	"github.com/storesum/storesum/internal/gateway/idindex"
	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/txlog"
	"github.com/storesum/storesum/internal/wire"
)

// checkpoint is the content of the checkpoint file. Empty sections stand for a new gateway's state.
type checkpoint struct {
	state                   checkpointState
	progress, cells, buffer []byte
}

func decodeCheckpoint(payload []byte) (*checkpoint, error) {
	decoder := encoding.NewDecoder(payload)
	// State version 8 could save the day before the first valid date, as the day of time 0.
	encodedState := bytes.ReplaceAll(decoder.ReadBytes(), []byte(`"from":"1969-12-31"`), []byte(`"from":"1970-01-01"`))
	encodedState = bytes.ReplaceAll(encodedState, []byte(`"to":"1969-12-31"`), []byte(`"to":"1970-01-01"`))
	saved := &checkpoint{progress: decoder.ReadBytes(), cells: decoder.ReadBytes(), buffer: decoder.ReadBytes()}
	if json.Unmarshal(encodedState, &saved.state) != nil || !decoder.IsComplete() {
		return nil, fmt.Errorf("file %s is %w", checkpointName, encoding.ErrDamaged)
	}
	return saved, nil
}

// readCheckpoint returns this store's checkpoint, or a new one if the directory has no data.
func (s *session) readCheckpoint() (*checkpoint, error) {
	payload, err := s.readCheckpointPayload()
	if errors.Is(err, fs.ErrNotExist) {
		names, err := s.directory.List()
		if err != nil {
			return nil, err
		}
		_, hasLog := findLogStart(names)
		if hasLog || slices.Contains(names, releasedCopyName) || slices.ContainsFunc(names, cellstore.IsDayFile) {
			return nil, fmt.Errorf("the data directory is %w: file %s is missing", encoding.ErrDamaged, checkpointName)
		}
		created := &checkpoint{state: checkpointState{Version: stateVersion, ChainID: s.catalog.ChainID, StoreID: s.store.ID}}
		_, err = s.writeCheckpoint(&created.state, nil, nil, nil)
		return created, err
	} else if err != nil {
		return nil, err
	}
	saved, err := decodeCheckpoint(payload)
	if err == nil && (saved.state.ChainID != s.catalog.ChainID || saved.state.StoreID != s.store.ID) {
		return nil, fmt.Errorf("the data directory belongs to store %s of chain %s, and the bundle to store %s of chain "+
			"%s; use another --data-dir",
			saved.state.StoreID, saved.state.ChainID, s.store.ID, s.catalog.ChainID)
	}
	return saved, err
}

func findLogStart(names []string) (start txlog.Position, hasLog bool) {
	for _, name := range names {
		if start, isSegment := txlog.ParseSegmentName(name); isSegment {
			return start, true
		}
	}
	return 0, false
}

// openEngine recovers the durable state. It needs free space only to initialize a directory or to handle damage.
func openEngine(s *session) (*engine, error) {
	e := &engine{session: s, summary: &wire.Summary{}}
	err := e.recoverState()
	if err == nil {
		e.spillIDs()
		e.shoppers.startHashes = e.buffer.ListShoppers()
		e.lacksShopperIDs = e.buffer.LacksShopperIDs()
		return e, nil
	}
	return nil, errors.Join(err, e.close())
}

func (e *engine) recoverState() error {
	saved, err := e.readCheckpoint()
	if err != nil {
		return err
	}
	return e.recoverFromCheckpoint(saved)
}

// recoverWithLostRanges repeats a rebuild whose log names lost ranges that no checkpoint has kept. Their records may be
// readable again, and would count beside their replayed copies.
func (e *engine) recoverWithLostRanges(saved *checkpoint, lost []txlog.Range) error {
	err := e.close()
	*e, saved.state.LostRanges = engine{session: e.session, summary: &wire.Summary{}}, lost
	if err != nil {
		return err
	}
	return e.recoverFromCheckpoint(saved)
}

func (e *engine) recoverFromCheckpoint(saved *checkpoint) error {
	if err := e.loadCheckpoint(saved); err != nil {
		return err
	}
	newlyLost, err := e.openLog()
	if err != nil {
		return err
	}
	if lost := mergeRanges(saved.state.LostRanges, e.logged.LostRanges); !slices.Equal(lost, saved.state.LostRanges) {
		return e.recoverWithLostRanges(saved, lost)
	}
	if len(newlyLost) > 0 || e.dayFileDamage != nil {
		e.reportDamage()
	}
	e.detectOlderDirectory()
	e.addCopiedDays()
	dropped, err := e.dropDamagedDays()
	if err != nil {
		return err
	}
	if err := e.loadShopperKey(); err != nil {
		return err
	}
	e.refreshPreviousHashes()
	isUpgrade := e.state.Version < stateVersion
	if isUpgrade {
		if err := e.upgradeState(); err != nil {
			return err
		}
	}
	needsSalvage := len(newlyLost) > 0 || e.state.IsRebuilding || e.dayFileDamage != nil
	switch {
	case needsSalvage:
		err = e.recoverDamagedLog(newlyLost, dropped, len(saved.progress) == 0)
	case e.state.Quarantine != nil:
		err = e.adoptCells(adoption{base: e.summary})
	default:
		err = e.scanRecords(txlog.Range{Start: e.state.Log.End, End: math.MaxInt64}, e.applyRecord)
	}
	if err == nil {
		err = e.listOutdatedCalendarDays()
	}
	if err != nil || !needsSalvage && !isUpgrade {
		return err
	}
	e.shoppers.countsAnyHash = false
	e.refreshPreviousHashes()
	_, err = e.commitChanges()
	return err
}

// detectOlderDirectory treats a directory that lacks a commit of this process as the copy that it is: its volume has
// been unmounted, emptied or restored. Continuing in the same epoch would overwrite the central days with its own.
func (e *engine) detectOlderDirectory() {
	version, publishedVersion := e.summary.Version, e.published.GetVersion()
	if e.state.IsRebuilding || version >= publishedVersion && e.log.GetEnd() >= e.committedLogEnd {
		return
	}
	e.reportDamage()
	e.forgetVersions(fmt.Errorf("the data directory has version %d and log position %d, after this process saved "+
		"version %d and position %d", version, e.log.GetEnd(), publishedVersion, e.committedLogEnd))
	e.hasOwnMark, e.hasCopiedMark, e.ackedVersion = false, true, e.savedAckedVersion
}

// openLog brings the id index, the summary and the rejected list up to date, and returns the log's new damage.
func (e *engine) openLog() (newlyLost []txlog.Range, err error) {
	e.rejected, err = e.loadRejected(rejectedName)
	if err != nil {
		return nil, err
	}
	e.ids = idindex.New(e.state.Log.Start)
	e.links = link.New(linkStore{e}, e.ids)
	known := e.state.LostRanges
	e.log, e.state.LostRanges, err = txlog.Open(e.directory, e.state.Log, known, e.indexRecord)
	if err != nil {
		return nil, err
	}
	if e.summary.Digest != e.cells.GetDigest() {
		return nil, fmt.Errorf("file %s is %w: it is older than the log", checkpointName, encoding.ErrDamaged)
	}
	if err := e.recoverStagedRejected(); err != nil {
		return nil, err
	}
	if !e.state.IsRebuilding && e.published.GetVersion() > e.summary.Version && e.published.Digest == e.summary.Digest {
		e.summary, e.needsCheckpoint = e.published, true // The log has lost versions that may have been sent.
	}
	e.clock.startFromSaved(e.savedClock, e.state.Downtimes)
	e.builder, e.ackedVersion = newSummaryBuilder(e.summary), max(e.ackedVersion, e.savedAckedVersion)
	e.builder.withholding.addAll(e.loggedWithholding)
	rejectedDays := &e.builder.gaps[wire.Gap_REJECTED_TRANSACTIONS]
	rejectedDays.addAll(e.takeUnlistedDays())
	newlyLost = slices.DeleteFunc(slices.Clone(e.state.LostRanges), func(lost txlog.Range) bool {
		return slices.ContainsFunc(known, func(r txlog.Range) bool { return r.Start <= lost.Start && lost.End <= r.End })
	})
	if len(newlyLost) > 0 || !e.rejected.hasFile { // The entries behind these gaps are lost.
		e.addLostRefunds(*rejectedDays, *rejectedDays)
		if e.rejected.hasFile {
			rejectedDays.removeAll(e.rejected.listDays())
		}
		e.rejected.addLostDays(*rejectedDays)
	}
	e.listRejectedDays()
	return newlyLost, nil
}

func (e *engine) loadCheckpoint(saved *checkpoint) (err error) {
	e.state = saved.state
	if e.state.Version > stateVersion {
		return fmt.Errorf("file %s has state version %d; run the storesum version that wrote it",
			checkpointName, e.state.Version)
	}
	if e.state.Received == nil {
		e.state.Received = dailyTotals{}
	}
	if e.state.Activity == nil {
		e.state.Activity = activity{}
	}
	if e.state.ControlTotals == nil {
		e.state.ControlTotals = map[cell.Day]ControlTotals{}
	}
	if len(saved.progress) == 0 {
		e.cells, e.buffer = cellstore.New(e.directory), privacy.NewBuffer(e.catalog, e.store.Code)
		return nil
	}
	if err := e.applyProgress(saved.progress); err != nil {
		return err
	}
	e.cells, e.dayFileDamage = cellstore.Open(e.directory, saved.cells)
	if e.cells == nil {
		return e.dayFileDamage
	}
	if e.state.IsRebuilding { // The sections are from releasedCopyName, whose clock may be days behind the log's.
		e.buffer, e.savedClock = privacy.NewBuffer(e.catalog, e.store.Code), time.Time{}
		return nil
	}
	e.buffer, err = privacy.DecodeSnapshot(saved.buffer, e.catalog, e.store.Code)
	if err != nil {
		return fmt.Errorf("file %s is %w: %w", checkpointName, encoding.ErrDamaged, err)
	}
	if e.state.Privacy != nil {
		e.buffer.DiscardLaxerWeeklyRows(*e.state.Privacy)
	}
	return e.loadUnsentReleases()
}

// indexRecord is the first pass over the log: it indexes ids, and applies the other records after the checkpoint.
func (e *engine) indexRecord(position txlog.Position, payload []byte) error {
	switch kind := link.Kind(payload[0]); {
	case kind.IsTransaction():
		return e.links.IndexTransaction(position, payload)
	case kind == link.KindProgress && e.state.IsRebuilding:
		return e.readLoggedProgress(payload)
	case kind == link.KindRejections:
		return e.replayChanges(payload, position < e.state.Log.End)
	case position < e.state.Log.End:
		return nil
	case kind == link.KindLaneCursor:
		return e.state.applyLaneRecord(payload)
	}
	return e.applyProgress(payload)
}

// recoverDamagedLog continues after committed records were lost. A lost transaction was either released, and a replay
// must not count it again, or pending, and only a replay can recover it. That is the situation of a restored disk.
func (e *engine) recoverDamagedLog(lost []txlog.Range, dropped daySet, lacksCheckpoint bool) error {
	var suspectDays daySet
	hasLostRecords := len(lost) > 0
	if hasLostRecords {
		e.logger.Error("the log is damaged; intact transactions are kept, and the days that may lack some are "+
			"listed as gaps", "lost_ranges", lost)
		suspectDays = e.builder.listUnreleasedDays()
		for _, day := range e.buffer.ListPendingDays() {
			suspectDays.add(day, day)
		}
	}
	previousDay := e.getDay(e.clock.now.Unix())
	if len(lost) > 0 && e.builder.releasedThrough > 0 {
		// In the first grace period, the released time precedes the recording.
		openDay := e.getDay(max(e.builder.releasedThrough, e.state.EmptyStart))
		lastTime := min(e.builder.releasedThrough+cell.SecondsPerHour, e.clock.readTime().getLatest().Unix())
		suspectDays.add(openDay, max(openDay, e.getDay(lastTime)))
	}
	// Transactions arrive roughly in time order, so a lost one is most likely dated between its neighbors.
	hasPrevious := false
	err := e.scanRecords(txlog.Range{Start: e.state.Log.Start, End: math.MaxInt64}, func(next *link.Record) error {
		for ; len(lost) > 0 && lost[0].Start < int64(next.Sequence); lost = lost[1:] {
			if !hasPrevious {
				previousDay = next.Day
			}
			suspectDays.add(min(previousDay, next.Day), max(previousDay, next.Day))
		}
		previousDay, hasPrevious = next.Day, true
		return nil
	})
	if err != nil {
		return err
	}
	if today := e.getDay(e.clock.now.Unix()); len(lost) > 0 {
		suspectDays.add(min(previousDay, today), max(previousDay, today))
	}
	e.keepLoggedFacts()
	base := e.summary
	if lacksCheckpoint {
		base, dropped, err = e.salvageDayFiles()
		if err := cmp.Or(err, e.markOutdatedLog()); err != nil {
			return err
		}
	}
	awaitsRestore := e.state.IsRebuilding || len(dropped) > 0
	e.state.IsRebuilding = false
	suspectDays.addAll(dropped)
	e.state.Quarantine = nil // The loss voids what an earlier release knew to be intact.
	earlierGaps := slices.Clone(e.builder.gaps[wire.Gap_DAMAGED_LOG])
	err = e.adoptCells(adoption{base, suspectDays, wire.Gap_DAMAGED_LOG})
	if hasLostRecords { // The other copy of a lost record may have been an unacked cell of a dropped day.
		e.state.DroppedGaps = nil
	} else if awaitsRestore {
		addedGaps := slices.Clone(e.builder.gaps[wire.Gap_DAMAGED_LOG])
		addedGaps.removeAll(earlierGaps)
		e.state.DroppedGaps.addAll(addedGaps)
	}
	return err
}
