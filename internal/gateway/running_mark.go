package gateway

// A copy of a running gateway's files has the bytes that a crash leaves, and lacks the sales since. Only the files'
// creation times tell the two apart. A clean stop renames the mark. A stopped gateway's directory with new creation
// times counts as moved, unless the aggregators show that its original may have run since. So does one with no mark.

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/vfs"
)

// The file runningMarkName holds its own creation time. From a clean stop on, its name is stoppedMarkName.
const (
	runningMarkName                   = "running"
	stoppedMarkName                   = "stopped"
	runningMarkFormat encoding.Format = "SSGWRUN1"
)

func encodeRunningMark(file vfs.File) ([]byte, error) {
	creationTime, err := file.GetCreationTime()
	return runningMarkFormat.Encode(binary.LittleEndian.AppendUint64(nil, uint64(creationTime))), err
}

// readRunningMark sets hasOwnMark, hasCopiedMark or hasMovedMark.
func (s *session) readRunningMark() error {
	isOwn, err := s.isOwnMark(runningMarkName)
	s.hasOwnMark, s.hasCopiedMark = isOwn, err == nil && !isOwn
	if errors.Is(err, fs.ErrNotExist) {
		isOwn, err = s.isOwnMark(stoppedMarkName)
		s.hasMovedMark = err == nil && !isOwn
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// lacksMark reports whether the directory has neither mark, as after a clean stop of 0.5.0.
func (s *session) lacksMark() bool {
	if s.hasOwnMark || s.hasCopiedMark {
		return false
	}
	_, err := s.isOwnMark(stoppedMarkName)
	return errors.Is(err, fs.ErrNotExist)
}

// isOwnMark reports whether the file name holds its own creation time. A damaged one may be a copy.
func (s *session) isOwnMark(name string) (bool, error) {
	file, err := s.getLocalDirectory().Open(name)
	var content, expected []byte
	if err == nil {
		defer file.Close()
		expected, err = encodeRunningMark(file)
	}
	if err == nil {
		content, err = vfs.ReadFile(s.getLocalDirectory(), name)
	}
	if errors.Is(err, fs.ErrNotExist) || err != nil && !vfs.IsDamage(err) {
		return false, err
	}
	return err == nil && slices.Equal(content, expected), nil
}

// ensureRunningMark follows a commit, which has saved the result of addCopiedDays.
func (s *session) ensureRunningMark() {
	if s.hasOwnMark {
		return
	}
	if err := s.writeRunningMark(); err != nil {
		s.logger.Warn("writing the file "+runningMarkName+" failed; the next commit repeats it", "error", err)
	}
}

func (s *session) writeRunningMark() error {
	const temporaryName = "staging-" + runningMarkName + ".tmp"
	file, err := s.getLocalDirectory().Create(temporaryName)
	if err != nil {
		return err
	}
	content, err := encodeRunningMark(file)
	if err == nil {
		_, err = file.WriteAt(content, 0)
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := s.getLocalDirectory().Rename(temporaryName, runningMarkName); err != nil {
		return err
	}
	s.hasOwnMark, s.hasCopiedMark, s.hasMovedMark = true, false, false
	_ = s.getLocalDirectory().Remove(stoppedMarkName) // No start reads it beside runningMarkName.
	return s.getLocalDirectory().Sync()
}

// markStopped follows the last write. It leaves a copied mark, whose days may be unsaved.
func (s *session) markStopped() {
	if !s.hasOwnMark {
		return
	}
	s.hasOwnMark = false
	directory := s.getLocalDirectory()
	if err := errors.Join(directory.Rename(runningMarkName, stoppedMarkName), directory.Sync()); err != nil {
		s.logger.Warn("renaming the file "+runningMarkName+" failed; a copy of the data directory will list a gap",
			"error", err)
	}
}

// addCopiedDays notes the days that the original of a copied directory may have changed. They become gaps only at the
// next claim, since a later central version bounds them more closely.
func (e *engine) addCopiedDays() {
	if e.hasMovedMark || e.state.Epoch != 0 && e.lacksMark() {
		e.state.IsMoveUnproven = !e.hasMovedMark && (e.state.IsMoveUnproven || len(e.state.MovedDays) == 0)
		e.state.MovedDays.addAll(e.listSuspectDays(e.summary))
		e.needsCheckpoint = true
	}
	if !e.hasCopiedMark {
		return
	}
	e.state.CopiedDays = e.extendCopiedDays()
	e.state.CopiedDays.addAll(e.listSuspectDays(e.summary))
	if !e.savedClock.IsZero() {
		e.state.UnverifiedSince = minNonzero(e.state.UnverifiedSince, e.savedClock.Unix())
	}
	e.needsCheckpoint = true
	// The original has probably sent the unsent releases. But those of a copy that has yet to claim may be second folds,
	// so the claim must undo them. That leaves the state of an earlier backup, whose replay is quarantined.
	e.state.AwaitsQuarantine = e.state.AwaitsQuarantine || len(e.state.MovedDays) > 0
	if !e.state.AwaitsQuarantine {
		e.state.Unsent = nil
	}
	if !e.deferQuarantine() {
		e.quarantineCopiedDays()
	}
}

// deferQuarantine reports whether the quarantine of a copy waits for the claim. With lanes, the original has announced
// each version before sending it, so an adoption bounds the quarantine more closely.
func (e *engine) deferQuarantine() bool {
	e.state.AwaitsQuarantine = e.state.AwaitsQuarantine || len(e.store.Lanes) > 0
	return e.state.AwaitsQuarantine
}

// treatMoveAsCopy follows evidence that the original of a moved directory may have claimed the store since its stop.
func (e *engine) treatMoveAsCopy() {
	if len(e.state.MovedDays) > 0 {
		e.state.CopiedDays.addAll(e.state.MovedDays)
		e.state.MovedDays, e.state.AwaitsQuarantine, e.needsCheckpoint = nil, true, true
	}
}

// quarantineAtClaim precedes the saving of the granted epoch. Without an adoption, nothing shows that the aggregators
// have kept the announcements of a copy's original.
func (e *engine) quarantineAtClaim(epoch uint64) error {
	if e.mayFollowOriginal(epoch) {
		e.treatMoveAsCopy()
	}
	awaitsQuarantine := e.state.AwaitsQuarantine
	e.state.MovedDays, e.state.IsMoveUnproven, e.state.AwaitsQuarantine = nil, false, false
	if !awaitsQuarantine {
		return nil
	}
	e.state.CopiedDays = e.extendCopiedDays()
	return e.quarantineAfterStart()
}

// quarantineAfterStart is quarantineCopiedDays for a copy that has run since its start, and may have made releases.
func (e *engine) quarantineAfterStart() error {
	if e.getUnsentReleases() != nil {
		return e.refoldUnsentReleases(e.quarantineCopiedDays)
	}
	e.quarantineCopiedDays()
	return nil
}

// quarantineCopiedDays makes the transactions that the original of a copied directory may have sent, in versions that
// no aggregator has kept, leave only in day totals.
func (e *engine) quarantineCopiedDays() {
	e.state.Unsent = nil
	if len(e.state.CopiedDays) == 0 {
		return
	}
	current := &e.state.Recovery
	current.Quarantine.Days.addAll(e.state.CopiedDays)
	current.Quarantine.Before = max(current.Quarantine.Before, e.clock.getStartTime().Unix())
	lastDay := e.state.CopiedDays[len(e.state.CopiedDays)-1].Last
	for _, day := range e.buffer.ReduceToTotals(func(day cell.Day) bool { return day <= lastDay }) {
		current.UnallocatedDays.add(day, day)
	}
}

// extendCopiedDays returns state.CopiedDays up to this start, whose time a restored clock knows only once confirmed.
func (e *engine) extendCopiedDays() daySet {
	days := slices.Clone(e.state.CopiedDays)
	if len(days) > 0 {
		last := days[len(days)-1].Last
		days.add(last, max(last, e.getDay(e.clock.getStartTime().Unix())))
	}
	return days
}

// listCopiedDaysAsLost makes gaps of state.CopiedDays, at a claim that no restore has preceded.
func (e *engine) listCopiedDaysAsLost() error {
	days := e.extendCopiedDays()
	if len(days) == 0 {
		return nil
	}
	e.state.CopiedDays = nil
	e.markWindowUnproven(days[len(days)-1].First)
	return e.listPossiblyLostDays(days, "the data directory is a copy of a gateway that had not stopped cleanly")
}
