package watch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/storesum/storesum/internal/importer"
	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/receipt"
)

const (
	// The pause before a file's next read is idleFactor times the duration of its last, unless that left a remainder.
	idleFactor = 9
	// rotationDelay lets a till that still has a renamed file open finish its receipt.
	rotationDelay = 5 * time.Second
	// gapDelay is how long a file that stays cut or unreadable holds back the claim, as a till that is off for the night.
	gapDelay = 24 * time.Hour
	// dayEndMargin is the least idle time of a file that its day's close finishes, and precedes that close.
	dayEndMargin = time.Hour
	// maxWriteTime is how long a till takes to write a file at once.
	maxWriteTime = time.Minute
)

// isAwaited reports whether the file's content is yet to be compared with that of other files.
func (f *watchedFile) isAwaited() bool { return !f.Unread.isEmpty() && (f.isNew || f.hasMore) }

// withHandle opens a file that the lister does not hold open.
func (w *Watcher) withHandle(file *watchedFile, use func(*os.File) error) error {
	if file.listed.handle != nil {
		return use(file.listed.handle)
	}
	handle, err := openInode(filepath.Join(w.Directory, file.Status.Name), file.id)
	if err != nil {
		return err
	}
	defer handle.Close()
	return use(handle)
}

// advanceFile reads the next part of file if that is due, and finishes it once nothing can be added to it. It returns
// only the errors of saving. Those of the content go to file.problem.
func (w *Watcher) advanceFile(ctx context.Context, file *watchedFile) error {
	w.applyMapping(file)
	if file.HasUncheckedOmission && !w.state.IsTimeUnknown && file.Unread.isEmpty() {
		w.rewindFile(file)
		file.HasUncheckedOmission, file.isChanged = false, true
	}
	if file.IsFinished && file.HasReadError && file.readRevision != w.Options.Catalog.Revision {
		file.Unread = file.Unread.include(w.previousListingTime, w.state.StoreTime)
	}
	if file.IsFinished && file.Unread.isEmpty() {
		file.IsRotated = false
		return nil
	}
	state, unsaved := w.getReadState(file), file.Pending.join(file.Unreadable)
	mayReadOtherwise := state != file.readState || file.readRevision != w.Options.Catalog.Revision ||
		file.HasReadError && file.readTaxDay != w.state.TaxDay
	if !file.Unread.isEmpty() || !unsaved.isEmpty() && mayReadOtherwise {
		start := time.Now()
		if start.Before(file.nextReadAt) {
			return nil
		}
		err := w.readFile(ctx, file, state)
		if err != nil || !file.hasMore {
			file.nextReadAt = time.Now().Add(min(idleFactor*time.Since(start), maxWriteTime))
		}
		w.applyMapping(file)
		if err != nil || !file.Unread.isEmpty() {
			return err
		}
		state, unsaved = file.readState, file.Pending.join(file.Unreadable)
	}
	if state.JournalState == importer.JournalGrowing || state.JournalState == importer.JournalIdle && !unsaved.isEmpty() {
		return nil
	}
	if err := w.reportGap(unsaved, cmp.Or(file.problem, errors.New(file.Status.Name+" is cut")).Error()); err != nil {
		return err
	}
	file.HasGap, file.IsAppended = file.HasGap || !unsaved.isEmpty(), file.IsAppended && !file.IsRotated
	file.IsFinished, file.IsRotated, file.Pending, file.Unreadable, file.isChanged = true, false, period{}, period{}, true
	return nil
}

// getIdleTime ends at the listing, which is all that shows the file to be idle.
func (w *Watcher) getIdleTime(file *watchedFile) time.Duration {
	return w.listedAt.Sub(file.listed.idleSince)
}

// applyMapping makes a corrected mapping read a file again. Saved receipts are never read again under other ids.
// It waits for a read of the file's last change, since only the old position shows that its content was replaced.
func (w *Watcher) applyMapping(file *watchedFile) {
	if file.Mapping == w.mappingHash || file.Mapping != 0 && !file.Unread.isEmpty() {
		return
	}
	if file.Mapping != 0 && (!file.IsFinished || file.HasGap) {
		w.rewindFile(file)
	}
	file.Mapping, file.isChanged = w.mappingHash, true
}

// rewindFile makes the next read start at the first byte of file, unless its receipts would get other ids.
func (w *Watcher) rewindFile(file *watchedFile) {
	if file.Scheme == 0 || file.Scheme == w.scheme {
		w.addFormerContent(file.fileRecord) // A copy and a truncation can precede that read, and both need the header.
		file.Position = file.Position.Truncate()
	}
	file.Unread = file.Unread.include(w.previousListingTime, w.state.StoreTime)
}

// readState says which receipts of a file have ended. openSince is that of importer.JournalRequest.
type readState struct {
	importer.JournalState
	openSince time.Time
}

// getReadState ends the receipts of an idle file once no till can still be writing them.
func (w *Watcher) getReadState(file *watchedFile) readState {
	idleTime := w.getIdleTime(file)
	switch {
	case file.IsFinished, idleTime >= max(gapDelay, w.IdleTimeout), file.IsRotated && idleTime >= rotationDelay:
		return readState{JournalState: importer.JournalClosed}
	case w.IdleTimeout != 0 && idleTime >= w.IdleTimeout:
		return readState{JournalState: importer.JournalIdle}
	case idleTime < rotationDelay, !file.Unread.isEmpty():
		return readState{JournalState: importer.JournalGrowing}
	}
	openSince := w.getClosingEnd(file.Pending)
	if w.IdleTimeout == 0 && idleTime >= dayEndMargin {
		if file.Pending.isEmpty() {
			return readState{JournalState: importer.JournalIdle}
		}
		// The days before this one close within dayEndMargin.
		calendar, delay := w.Options.Catalog.Stores[0].Calendar, w.Options.Catalog.GetLateWindow()-dayEndMargin
		day, _ := calendar.GetSlot(w.latestTime.Add(-max(delay, dayEndMargin)))
		if start, _ := calendar.GetDayBounds(day); start.After(openSince) {
			openSince = start
		}
	}
	switch {
	case !file.Pending.First.Before(openSince):
		return readState{JournalState: importer.JournalGrowing}
	case file.Pending.Last.Before(openSince):
		return readState{JournalState: importer.JournalIdle}
	}
	return readState{importer.JournalIdle, openSince}
}

func (w *Watcher) readJournal(
	ctx context.Context, file *watchedFile, state readState,
) (journal importer.Journal, err error) {
	isLegacy := file.LegacySize > 0 && !file.IsFinished
	if isLegacy {
		state = readState{JournalState: importer.JournalGrowing}
	}
	size := cmp.Or(file.LegacySize, file.Status.Size)
	err = w.withHandle(file, func(handle *os.File) error {
		input := io.NewSectionReader(handle, 0, size)
		journal, err = importer.ReadJournal(ctx, input, importer.JournalRequest{
			Options: w.Options, Path: file.Status.Name, Position: file.Position, Now: w.latestTime,
			State: state.JournalState, OpenSince: state.openSince, StepBytes: w.stepBytes, IsLegacy: isLegacy,
			TaxDay: w.state.TaxDay,
		})
		if info, statError := handle.Stat(); statError == nil && info.Size() < size {
			return fs.ErrNotExist // It has been truncated since the listing.
		} else if file.LegacySize > 0 {
			return cmp.Or(file.checkLegacyPrefix(handle), err)
		}
		return err
	})
	return journal, err
}

// readFile saves the whole receipts of the next part of file.
func (w *Watcher) readFile(ctx context.Context, file *watchedFile, state readState) error {
	journal, err := w.readJournal(ctx, file, state)
	if errors.Is(err, importer.ErrJournalReplaced) {
		file.Unread = file.Unread.include(w.previousListingTime, w.state.StoreTime)
		if !w.state.IsTimeUnknown {
			file.Unread = file.Unread.include(w.sink.GetTime()) // It can follow the listing.
		}
		w.loseContent(file, file.readStatus, file.LegacySize == 0)
		state = readState{JournalState: importer.JournalGrowing}
		journal, err = w.readJournal(ctx, file, state)
	}
	if err != nil && ctx.Err() == nil && w.inheritHeader(file) {
		journal, err = w.readJournal(ctx, file, state)
	}
	if ctx.Err() != nil {
		return ctx.Err()
	} else if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrClosed) { // The next listing shows what has happened.
		file.Unread = file.Unread.include(w.previousListingTime, w.state.StoreTime)
		file.nextReadAt = time.Now().Add(pollInterval)
		return nil
	}
	before := file.fileRecord
	var omitted []importer.JournalReceipt
	if err == nil {
		if err := w.reportZeroedStart(file, journal); err != nil {
			return err
		}
		w.state.TaxDay = max(w.state.TaxDay, journal.TaxDay)
		omitted = w.omitHistory(file, &journal)
		if err := w.saveReceipts(file, journal.Receipts, file.LegacySize > 0); err != nil {
			return err
		}
	}
	file.HasReadError = err != nil
	if err != nil {
		w.noteUnreadable(file, err)
	} else {
		w.noteProgress(file, journal, omitted)
		w.noteUnlistedStore(file, journal, before.Unreadable)
	}
	file.readRevision, file.readState, file.isInterrupted = w.Options.Catalog.Revision, state, false
	file.readTaxDay = w.state.TaxDay
	file.hasMore, file.isNew, file.readStatus = err == nil && journal.HasMore, false, file.Status
	switch {
	case file.hasMore:
	case file.LegacySize > 0:
		file.LegacySize, file.LegacyHash, file.hasMore = 0, 0, true
	default:
		file.Unread = period{}
		if file.InitialEnd < 0 && err == nil {
			file.InitialEnd, file.InitialHash, file.isChanged = file.Position.End, file.Position.Hash, true
		}
	}
	if file.IsFinished { // The same bytes are saved or a gap already.
		file.Pending, file.Unreadable = period{}, period{}
	}
	unsaved, wasUnsaved := file.Pending.join(file.Unreadable), before.Pending.join(before.Unreadable)
	file.isDeferred = true
	file.isChanged = file.isChanged || w.roundToDays(unsaved) != w.roundToDays(wasUnsaved) ||
		file.Scheme != before.Scheme || file.LegacySize != before.LegacySize
	return nil
}

// omitHistory removes the receipts that the directory had at its first listing, and that are too old for a gateway. The
// lane claims no time before that listing, so their days are exact only if an import or an earlier outbox had them.
func (w *Watcher) omitHistory(file *watchedFile, journal *importer.Journal) (omitted []importer.JournalReceipt) {
	windowStart := w.state.StoreTime.AddDate(0, 0, -w.Options.Catalog.CorrectionWindowDays)
	isTooOld := func(r importer.JournalReceipt) bool { return r.Time.Before(windowStart) }
	if file.InitialEnd == 0 && slices.ContainsFunc(journal.Receipts, isTooOld) {
		w.inheritInitialEnd(file)
	}
	journal.Receipts = slices.DeleteFunc(journal.Receipts, func(r importer.JournalReceipt) bool {
		isOmitted := (file.InitialEnd < 0 || r.Offset < file.InitialEnd) && isTooOld(r)
		if isOmitted && w.state.IsTimeUnknown {
			omitted, file.HasUncheckedOmission, file.isChanged = append(omitted, r), true, true
		} else if isOmitted { // A later export can repeat it at another offset.
			entry := w.buildFingerprint(&r)
			entry.IsSaved = true
			w.fingerprints.putEntry(entry)
			w.fingerprints.markRepeated(r.Time, w.state.StoreTime)
			omitted = append(omitted, r)
		}
		return isOmitted
	})
	if file.InitialEnd < 0 && len(omitted) > 0 {
		w.Logger.Warn("a file has receipts from before the correction window, which only storesum import records",
			"file", file.Status.Name)
	}
	return omitted
}

// noteUnreadable keeps the earliest time that the file can lack. Its pending receipts can no longer be finished.
func (w *Watcher) noteUnreadable(file *watchedFile, err error) {
	file.problem = fmt.Errorf("%s: %s", file.Status.Name, strings.TrimPrefix(err.Error(), file.Status.Name+": "))
	file.Unreadable = file.Unreadable.join(file.Pending).join(file.Unread)
	if !file.Unread.isEmpty() {
		file.Unreadable = file.Unreadable.include(file.Unread.First.Add(-exportLag))
	}
	file.Pending, file.pendingEntries = period{}, nil
}

// noteProgress follows the saving of journal. The omitted receipts only identify the file's content.
func (w *Watcher) noteProgress(file *watchedFile, journal importer.Journal, omitted []importer.JournalReceipt) {
	if file.Position.End == 0 {
		file.filledAt = time.Now()
	} else if journal.Next.End > file.Position.End && !file.hasMore && time.Since(file.filledAt) >= maxWriteTime {
		file.IsAppended = true
	}
	receipts := slices.Concat(journal.Receipts, omitted)
	w.markers.noteCopies(file, receipts, journal.IsArchive)
	var markers []*marker
	var times period
	var last *importer.JournalReceipt
	isCut := false
	file.Pending, file.pendingEntries = period{}, nil
	for index := range receipts {
		r := &receipts[index]
		if r.IsUndated {
			isCut = isCut || r.MayGrow
			continue
		}
		if r.ID != "" && (last == nil || r.Offset > last.Offset) {
			last = r
		}
		if index >= len(journal.Receipts) {
			continue
		}
		instant := r.Time
		if lead := instant.Sub(w.latestTime); lead > receipt.MaxFutureTime ||
			r.RejectionCode != "" && -lead > mapping.DaysPerYear*24*time.Hour {
			instant = w.state.StoreTime // The till's clock is wrong.
		}
		times = times.include(instant)
		if r.MayGrow && !w.isSaved(r) {
			file.Pending, markers = file.Pending.include(instant), append(markers, newReceiptMarker(r))
			file.pendingEntries = append(file.pendingEntries, w.buildFingerprint(r))
		}
	}
	w.indexPending(file)
	if last != nil {
		w.markJournal(file)
		w.noteLanes(file, receipts)
		w.noteSuccessor(file)
		w.markers.replaceMarkers(file, append(markers, newReceiptMarker(last)))
	}
	// A cut file can lack receipts of any time from that of its latest part on.
	switch hasGrown := journal.Next.End > file.Position.End; {
	case !isCut && (!journal.HasPartialRecord || journal.HasMore):
		file.Unreadable = period{}
	case !isCut && hasGrown && !times.isEmpty() && !file.Unread.isEmpty():
		file.Unreadable = times.include(file.Unread.Last)
	case file.Position.End == 0 && !file.IsAppended && !file.Unread.isEmpty():
		file.Unreadable = file.Unreadable.join(file.Unread).include(file.Unread.First.Add(-exportLag))
	default:
		file.Unreadable = file.Unreadable.join(file.Unread).join(times)
	}
	file.Position, file.problem = journal.Next, nil
	w.state.HasLinkedFormat = w.state.HasLinkedFormat || journal.Next.Format != "" && journal.Next.Format != "csv"
}
