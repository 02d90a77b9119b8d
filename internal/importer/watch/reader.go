package watch

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/internal/importer"
	"github.com/storesum/storesum/internal/importer/csvfile"
	"github.com/storesum/storesum/internal/importer/receipt"
)

const (
	// The pause before a file's next read is idleFactor times the duration of its last, unless that left a remainder.
	idleFactor, maxReadPause = 9, time.Minute
	// rotationDelay lets a till that still has a renamed file open finish its receipt.
	rotationDelay = 5 * time.Second
	// closeDelay is the idle time after which a file is closed, longer than that of a till that is off for the night.
	closeDelay = 24 * time.Hour
	// dayEndMargin is the least idle time of a file that its day's close finishes, and precedes that close.
	dayEndMargin = time.Hour
	// maxContinuationCount is the number of the last modified files among which one can continue another.
	maxContinuationCount = 64
)

// isAwaited reports whether the file is unread for another reason than the pause between two reads.
func (f *watchedFile) isAwaited() bool { return f.isUnread && (f.isNew || f.hasMore) }

func (w *Watcher) markUnread(file *watchedFile) {
	if !file.isUnread {
		file.isUnread, file.unreadSince = true, w.previousListing
	}
}

// withContent passes the listed bytes of file to use. It returns fs.ErrNotExist if they have gone since the listing.
func (f *watchedFile) withContent(use func(*io.SectionReader) error) (err error) {
	handle := f.listed.handle
	if handle == nil {
		handle, err = openInode(f.listed.path, f.id)
		if err != nil {
			return err
		}
		defer handle.Close()
	}
	err = use(io.NewSectionReader(handle, 0, f.Status.Size))
	if info, statError := handle.Stat(); errors.Is(statError, fs.ErrClosed) ||
		statError == nil && info.Size() < f.Status.Size {
		return fs.ErrNotExist
	}
	return err
}

// isContinuedBy reports whether other starts with all bytes of f, and so has its unfinished receipts. A backup can end
// inside a receipt, and so can the old inode of a file that a program such as rsync has written again.
func (f *watchedFile) isContinuedBy(other *watchedFile) bool {
	size := f.Status.Size
	isLonger := other.Status.Size > size || other.Status.Size == size && f.IsRotated && !other.IsRotated
	mayContinue := isLonger && (size < headBytes || other.Status.HeadHash == f.Status.HeadHash)
	if !mayContinue && (!other.IsGzip || other == f) {
		return false
	}
	otherHash, otherError := other.hashPrefix(size)
	ownHash, err := f.hashPrefix(size)
	return err == nil && otherError == nil && ownHash == otherHash
}

// hashPrefix hashes the first size bytes of f, which it decompresses.
func (f *watchedFile) hashPrefix(size int64) (uint64, error) {
	hash := xxh3.New()
	err := f.withContent(func(content *io.SectionReader) (err error) {
		var input io.Reader = content
		if f.IsGzip {
			input, err = gzip.NewReader(content)
			if err != nil {
				return err
			}
		}
		_, err = io.CopyN(hash, input, size)
		return err
	})
	return hash.Sum64(), err
}

// advanceFile reads the next part of file if that is due, and finishes it once nothing can be added to it. It returns
// only the errors of saving. Those of the content go to file.problem.
func (w *Watcher) advanceFile(ctx context.Context, file *watchedFile, latestFiles []*watchedFile) error {
	if file.Mapping != w.mappingHash && (!file.IsFinished || file.HasSkippedRecords) ||
		file.HasUncheckedOmission && w.current.isClockChecked {
		w.rewindFile(file)
	}
	file.Mapping, file.isDeferred = w.mappingHash, file.isDeferred || file.Mapping != w.mappingHash
	if file.HasReadError && (file.readRevision != w.Options.Catalog.Revision || file.readTaxDay != w.state.TaxDay) {
		w.markUnread(file)
	}
	if file.IsFinished && !file.isUnread {
		file.IsRotated = false
		return nil
	}
	state := w.getReadState(file)
	mayEndReceipts := !file.isUnread && state != file.readState && (!file.Pending.isEmpty() || file.hasPartialRecord)
	if mayEndReceipts && state.JournalState != importer.JournalGrowing &&
		slices.ContainsFunc(latestFiles, file.isContinuedBy) {
		file.Pending, file.pendingTimes, file.hasPartialRecord, file.IsContinued = period{}, nil, false, true
	} else if file.isUnread || mayEndReceipts {
		start := time.Now()
		if start.Before(file.nextReadAt) {
			return nil
		}
		err := w.readFile(ctx, file, state)
		if err != nil || !file.hasMore {
			file.nextReadAt = time.Now().Add(min(idleFactor*time.Since(start), maxReadPause))
		}
		if err != nil || file.isUnread {
			return err
		}
		state = file.readState
	}
	switch {
	case file.totals != nil && w.getIdleTime(file) >= rotationDelay:
		w.acceptTotals(file)
	case file.totals != nil, state.JournalState == importer.JournalGrowing,
		state.JournalState == importer.JournalIdle && (!file.Pending.isEmpty() || file.hasPartialRecord):
		return nil
	case file.hasPartialRecord:
		w.Logger.Warn("a watched file ends inside a record", "file", file.Status.Name)
	}
	file.IsFinished, file.IsRotated, file.isChanged = true, false, true
	return nil
}

// getIdleTime ends at the listing, which is all that shows the file to be idle.
func (w *Watcher) getIdleTime(file *watchedFile) time.Duration {
	return w.current.listedAt.Sub(file.listed.idleSince)
}

// rewindFile makes the next read start at the first byte of file, unless its saved receipts would get other ids.
func (w *Watcher) rewindFile(file *watchedFile) {
	if file.Scheme == 0 || file.Scheme == w.scheme {
		file.Position = file.Position.Truncate() // A truncation can precede that read, and needs the header.
	}
	file.HasUncheckedOmission, file.isChanged = false, true
	w.markUnread(file)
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
	case file.isUnread && !file.IsFinished, file.IsContinued: // Another file may turn out to continue an unread one.
		return readState{JournalState: importer.JournalGrowing}
	case file.IsFinished, idleTime >= max(closeDelay, w.IdleTimeout), file.IsRotated && idleTime >= rotationDelay:
		return readState{JournalState: importer.JournalClosed}
	case w.IdleTimeout != 0 && idleTime >= w.IdleTimeout:
		return readState{JournalState: importer.JournalIdle}
	case idleTime < rotationDelay:
		return readState{JournalState: importer.JournalGrowing}
	}
	openSince := w.getClosingEnd()
	if w.IdleTimeout == 0 && idleTime >= dayEndMargin {
		if file.Pending.isEmpty() {
			return readState{JournalState: importer.JournalIdle}
		}
		// The days before this one close within dayEndMargin.
		calendar, delay := w.getCalendar(), w.Options.Catalog.GetLateWindow()-dayEndMargin
		day, _ := calendar.GetSlot(w.current.storeTime.Add(-max(delay, dayEndMargin)))
		if start, _ := calendar.GetDayBounds(day); start.After(openSince) {
			openSince = start
		}
	}
	if !file.Pending.First.Before(openSince) {
		return readState{JournalState: importer.JournalGrowing}
	}
	return readState{importer.JournalIdle, openSince}
}

func (w *Watcher) newRequest(
	file *watchedFile, position importer.JournalPosition, state readState,
) importer.JournalRequest {
	return importer.JournalRequest{
		Options: w.Options, Path: file.Status.Name, Position: position, Now: w.current.storeTime,
		State: state.JournalState, OpenSince: state.openSince, StepBytes: w.stepBytes, TaxDay: w.state.TaxDay,
	}
}

func (w *Watcher) readJournal(
	ctx context.Context, file *watchedFile, position importer.JournalPosition, state readState,
) (journal importer.Journal, err error) {
	err = file.withContent(func(content *io.SectionReader) error {
		journal, err = importer.ReadJournal(ctx, content, w.newRequest(file, position, state))
		return err
	})
	return journal, err
}

// readContent returns the next part of file, which has no receipt if it is a totals file.
func (w *Watcher) readContent(ctx context.Context, file *watchedFile, state readState) (importer.Journal, error) {
	file.readState = state
	if file.Position.End > 0 {
		journal, err := w.readJournal(ctx, file, file.Position, state)
		if !errors.Is(err, importer.ErrJournalReplaced) {
			return journal, err
		}
		// Only a file that has left stays rotated, since the inode of another can have been reused.
		file.fileRecord = fileRecord{
			Status: file.Status, Position: file.Position.Truncate(), Mapping: w.mappingHash, MovedPath: file.MovedPath,
			IsRotated: file.IsRotated && !file.listed.isPresent,
		}
		file.readState, file.isChanged = readState{JournalState: importer.JournalGrowing}, true
	}
	totalsError := w.readTotals(ctx, file)
	if !errors.Is(totalsError, csvfile.ErrNoTotalsHeader) {
		return importer.Journal{}, totalsError
	}
	journal, err := w.readJournal(ctx, file, file.Position, file.readState)
	if err == nil {
		return journal, nil
	}
	// A till that keeps its file open repeats no header after a truncation, so the next rotated copy lacks one.
	if position, hasHeader := w.findCommonHeader(); hasHeader {
		journal, headerError := w.readJournal(ctx, file, position, file.readState)
		if headerError == nil && slices.ContainsFunc(journal.Receipts,
			func(r importer.JournalReceipt) bool { return r.RejectionCode == "" }) {
			return journal, nil
		}
	}
	return journal, fmt.Errorf("%w (nor is it a totals file: %w)", err, totalsError)
}

// findCommonHeader returns the start of a file without a header, if the CSV files have exactly one.
func (w *Watcher) findCommonHeader() (common importer.JournalPosition, isFound bool) {
	for _, file := range w.files {
		start := file.Position.Truncate()
		if start.Format != "csv" || start.InheritedHeader == nil {
			continue
		} else if isFound && !bytes.Equal(start.InheritedHeader, common.InheritedHeader) {
			return common, false
		}
		common, isFound = start, true
	}
	return common, isFound
}

// readFile saves the whole receipts of the next part of file.
func (w *Watcher) readFile(ctx context.Context, file *watchedFile, state readState) error {
	journal, err := w.readContent(ctx, file, state)
	scheme := file.Scheme
	switch {
	case ctx.Err() != nil:
		w.markUnread(file)
		return ctx.Err()
	case errors.Is(err, fs.ErrNotExist): // The next listing shows what has happened.
		w.markUnread(file)
		file.hasMore = false
		return nil
	case err != nil:
		file.problem = fmt.Errorf("%s: %s", file.Status.Name, strings.TrimPrefix(err.Error(), file.Status.Name+": "))
		journal = importer.Journal{Next: file.Position}
	default:
		w.markUnread(file)
		w.omitExpiredReceipts(file, &journal)
		if err := w.saveReceipts(file, journal.Receipts, w.sink.SaveLines); err != nil {
			return err
		}
		file.problem = nil
	}
	if value := journal.Next.UnlistedStore; value != file.Position.UnlistedStore {
		w.Logger.Warn("records of a store value that the mapping's stores lacks are skipped; add it if it is this store",
			"file", file.Status.Name, "value", value)
	}
	w.state.TaxDay = max(w.state.TaxDay, journal.TaxDay)
	w.state.HasLinkedFormat = w.state.HasLinkedFormat || journal.Next.End > 0 && journal.Next.Format != "csv"
	w.notePending(file, journal.Receipts)
	file.Position, file.HasReadError, file.IsGzip = journal.Next, err != nil, journal.IsArchive
	file.HasSkippedRecords = file.HasSkippedRecords || err != nil || journal.Next.UnlistedStore != ""
	file.readRevision, file.readTaxDay = w.Options.Catalog.Revision, w.state.TaxDay
	file.hasMore, file.isUnread, file.isNew = journal.HasMore, journal.HasMore, false
	file.isDeferred, file.isChanged = true, file.isChanged || file.Scheme != scheme
	file.hasPartialRecord = journal.HasPartialRecord ||
		slices.ContainsFunc(journal.Receipts, func(r importer.JournalReceipt) bool { return r.IsUndated && r.MayGrow })
	return nil
}

// omitExpiredReceipts removes the receipts that are too old for a gateway. Their days lack them, so they are exact only
// if an import has them.
func (w *Watcher) omitExpiredReceipts(file *watchedFile, journal *importer.Journal) {
	windowStart := w.current.storeTime.Add(-time.Duration(w.Options.Catalog.CorrectionWindowDays) * 24 * time.Hour)
	omittedCount := 0
	journal.Receipts = slices.DeleteFunc(journal.Receipts, func(r importer.JournalReceipt) bool {
		isExpired := r.Time.Before(windowStart)
		if isExpired && !w.isSaved(&r) {
			omittedCount++
		}
		return isExpired
	})
	if omittedCount > 0 {
		file.HasUncheckedOmission = file.HasUncheckedOmission || !w.current.isClockChecked
		w.Logger.Warn("a file has receipts from before the correction window, which only storesum import records",
			"file", file.Status.Name, "receipt_count", omittedCount)
	}
}

// notePending follows the saving of receipts, which has each receipt of file that may grow.
func (w *Watcher) notePending(file *watchedFile, receipts []importer.JournalReceipt) {
	file.Pending, file.pendingTimes = period{}, nil
	for index := range receipts {
		r := &receipts[index]
		if !r.MayGrow || file.IsContinued || r.IsUndated || w.isSaved(r) {
			continue
		}
		instant := r.Time
		if instant.Sub(w.current.storeTime) > receipt.MaxFutureTime { // One of the two clocks is wrong.
			instant = w.current.storeTime
		}
		file.Pending = file.Pending.include(instant)
		file.pendingTimes = append(file.pendingTimes, slices.Repeat([]time.Time{instant}, max(len(r.Lines), 1))...)
	}
}
