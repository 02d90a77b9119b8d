package gateway

// A copy of a running gateway's files has the bytes that a crash leaves, and lacks the sales since. Only the files'
// creation times tell the two apart. A clean stop removes the mark, so a stopped gateway's directory can be moved.

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/vfs"
)

// The file runningMarkName holds its own creation time.
const (
	runningMarkName                   = "running"
	runningMarkFormat encoding.Format = "SSGWRUN1"
)

func encodeRunningMark(file vfs.File) ([]byte, error) {
	creationTime, err := file.GetCreationTime()
	return runningMarkFormat.Encode(binary.LittleEndian.AppendUint64(nil, uint64(creationTime))), err
}

// readRunningMark sets hasOwnMark or hasCopiedMark if the directory has a mark. A damaged one may be a copy.
func (s *session) readRunningMark() error {
	file, err := s.directory.Open(runningMarkName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var content, expected []byte
	if err == nil {
		defer file.Close()
		expected, err = encodeRunningMark(file)
	}
	if err == nil {
		content, err = vfs.ReadFile(s.directory, runningMarkName)
	}
	if err != nil && !vfs.IsDamage(err) {
		return err
	}
	s.hasOwnMark = err == nil && slices.Equal(content, expected)
	s.hasCopiedMark = !s.hasOwnMark
	return nil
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
	file, err := s.directory.Create(temporaryName)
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
	if err := s.directory.Rename(temporaryName, runningMarkName); err != nil {
		return err
	}
	s.hasOwnMark, s.hasCopiedMark = true, false
	return s.directory.Sync()
}

// removeRunningMark follows the last write. It leaves a copied mark, whose days may be unsaved.
func (s *session) removeRunningMark() {
	if !s.hasOwnMark {
		return
	}
	s.hasOwnMark = false
	if err := errors.Join(s.directory.Remove(runningMarkName), s.directory.Sync()); err != nil {
		s.logger.Warn("removing the file "+runningMarkName+" failed; a copy of the data directory will list a gap",
			"error", err)
	}
}

// addCopiedDays notes the days that the original of a copied directory may have changed. They become gaps only at the
// next claim, since a later central version bounds them more closely.
func (e *engine) addCopiedDays() {
	if !e.hasCopiedMark {
		return
	}
	e.state.CopiedDays = e.extendCopiedDays()
	e.state.CopiedDays.addAll(e.listSuspectDays(e.summary))
	if !e.savedClock.IsZero() {
		e.state.UnverifiedSince = minNonzero(e.state.UnverifiedSince, e.savedClock.Unix())
	}
	e.needsCheckpoint = true
	e.quarantineCopiedDays()
}

// quarantineCopiedDays makes the transactions that the original of a copied directory may have sent, in versions that
// no aggregator has kept, leave only in day totals. With lanes, an announcement would have preceded such a version.
func (e *engine) quarantineCopiedDays() {
	e.state.Unsent = nil
	if len(e.store.Lanes) > 0 || len(e.state.CopiedDays) == 0 {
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
