package watch

// Bytes can vanish unread: a truncation or a removal can follow a write within one poll, or while the relay is down.
// Each such event is a loss, which becomes a gap unless another file turns out to be a copy.

import (
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/internal/importer"
	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/receipt"
)

const (
	// copyDelay bounds the time between a copy and the loss that it makes up for, in either order.
	copyDelay = time.Minute
	// exportLag is how long before its arrival a file's receipts can be, as those of a nightly export.
	exportLag = 24 * time.Hour
)

// marker stands for a receipt of a file, or for the first bytes and the size of a file that has none.
type marker struct {
	Key      uint64 `json:"key"`
	RowCount int    `json:"rows,omitzero"`
	// copiedAt is when a later read last had it with at least RowCount rows, in a file of copySize bytes.
	copiedAt time.Time
	copySize int64
	// owner is that of the loss once the content is lost.
	owner *watchedFile
	// originalName is set if the content is one that any journal can have: none, or only a header.
	originalName string
}

// newReceiptMarker leaves out the seconds, which a spreadsheet drops.
func newReceiptMarker(r *importer.JournalReceipt) *marker {
	identity := fmt.Sprintln(r.Lane, receipt.ParseID(r.ID).Number, r.Time.Unix()/mapping.SecondsPerMinute)
	return &marker{Key: xxh3.HashString(identity), RowCount: r.RowCount}
}

func newStatusMarker(status fileStatus) *marker {
	return &marker{Key: status.HeadHash + uint64(status.Size)}
}

// areCopied reports whether there are markers, and a file of at least minSize bytes has had each of them since start.
func areCopied(markers []*marker, start time.Time, minSize int64) bool {
	return len(markers) > 0 && !slices.ContainsFunc(markers, func(m *marker) bool {
		return m.copiedAt.Before(start) || m.copySize < minSize
	})
}

// loss is content that may have vanished unsaved.
type loss struct {
	period
	reason  string
	foundAt time.Time
	markers []*marker
	// minSize is that of a copy that has the bytes that were listed but not read.
	minSize int64
	// owner, unless it is nil, is a file that does not count as a copy.
	owner *watchedFile
	// missingName, unless it is "", is that of a missing journal, which a copy of its receipts can end.
	missingName string
}

// markerIndex has the markers of the files and losses by key.
type markerIndex map[uint64][]*marker

func (index markerIndex) addMarkers(markers []*marker, owner *watchedFile) {
	for _, added := range markers {
		added.owner, index[added.Key] = owner, append(index[added.Key], added)
	}
}

// replaceMarkers gives file markers, and keeps what is known of those that it already has.
func (index markerIndex) replaceMarkers(file *watchedFile, markers []*marker) {
	for position, added := range markers {
		known := slices.IndexFunc(index[added.Key],
			func(m *marker) bool { return m.owner == file && m.RowCount == added.RowCount })
		if known >= 0 {
			markers[position] = index[added.Key][known]
		} else {
			index.addMarkers(markers[position:position+1], file)
		}
	}
	file.Markers = markers
}

// noteCopies records that file has receipts.
func (index markerIndex) noteCopies(file *watchedFile, receipts []importer.JournalReceipt, isArchive bool) {
	size := file.Status.Size
	if isArchive {
		size = archiveSize
	}
	noteCopy := func(found *marker) {
		for _, original := range index[found.Key] {
			if original.owner != file && found.RowCount >= original.RowCount && file.mayBeCopyOf(original.originalName) {
				original.copiedAt, original.copySize = time.Now(), max(size, original.copySize)
			}
		}
	}
	noteCopy(newStatusMarker(file.Status))
	for position := range receipts {
		noteCopy(newReceiptMarker(&receipts[position]))
	}
}

// datePrefixPattern matches a date, and any time, at the start of a name.
var datePrefixPattern = regexp.MustCompile(`^\d{4}[-_]?\d\d[-_]?\d\d([-_T]?\d{6})?[-_]?`)

// mayBeCopyOf reports whether the file's name has the stem of originalName, or is a new date. Another lane's journal
// that is created or rotated at the same time is as empty as a copy, but has neither sign. Any file fits an empty
// originalName.
func (f *watchedFile) mayBeCopyOf(originalName string) bool {
	undatedName := datePrefixPattern.ReplaceAllString(f.Status.Name, "")
	isNewDate := undatedName == filepath.Ext(undatedName) && !f.IsJournal && time.Since(f.namedAt) <= copyDelay
	hasStem := func(name string) bool {
		suffix, hasPrefix := strings.CutPrefix(name, strings.TrimSuffix(originalName, filepath.Ext(originalName)))
		return hasPrefix && strings.IndexAny(suffix, ".-_~ ") == 0
	}
	return originalName == "" || isNewDate || !f.IsAppended && (hasStem(f.Status.Name) || hasStem(undatedName))
}

// loseContent accounts for the content of file, which last had status, and vanished in file.Unread.
func (w *Watcher) loseContent(file *watchedFile, status fileStatus, wasRead bool) {
	lost := loss{
		period: file.Pending.join(file.Unreadable), markers: file.Markers, missingName: file.missingName,
		reason: status.Name + " was truncated, rewritten or removed, and no file has a copy of its end", foundAt: time.Now(),
	}
	if !wasRead || !file.Unreadable.isEmpty() {
		lost.minSize = status.Size
	}
	// A till that wrote the file at once, and has not touched it since, writes it anew and does not append.
	if !wasRead || file.IsAppended || file.isInterrupted || file.idleTime < dayEndMargin {
		lost.period = lost.join(file.Unread)
	}
	if !file.IsAppended && (file.isInterrupted || !wasRead && file.Position.End == 0) {
		lost.period = lost.include(file.Unread.First.Add(-exportLag))
	}
	if len(lost.markers) == 0 {
		lost.markers, lost.missingName = []*marker{newStatusMarker(status)}, ""
	}
	w.markers.addMarkers(lost.markers, nil)
	if !lost.isEmpty() {
		w.losses = append(w.losses, lost)
	}
	w.addFormerContent(file.fileRecord)
	w.state.HasTruncation = w.state.HasTruncation || file.listed.isPresent
	file.fileRecord = fileRecord{
		Status: file.Status, Position: file.Position.Truncate(), Unread: file.Unread, ListedAt: file.ListedAt,
		WrittenAt: file.WrittenAt, Mapping: w.mappingHash, IsAppended: file.IsAppended, IsRotated: file.IsRotated,
		IsJournal: file.IsJournal, Suspected: file.Suspected, Path: file.Path, IsWrittenOutside: file.IsWrittenOutside,
	}
	if status.Name != file.Status.Name && file.listed.isPresent { // The inode can have been reused.
		file.Position, file.IsAppended, file.IsRotated = importer.JournalPosition{}, false, false
		file.IsJournal, file.Suspected = false, period{}
	}
	file.problem, file.pendingEntries, file.isChanged, file.isNew, file.nextReadAt = nil, nil, true, true, time.Time{}
}

// mayHaveLostUnlistedContent reports whether the file was modified, and is again as it was with previous: empty, or a
// journal with only its header. A write and a truncation can lie between the two listings. A listing can also see
// the size of one change before its time, so a time within timestampResolution is no other change.
func (f *watchedFile) mayHaveLostUnlistedContent(previous fileStatus, wasRead bool) bool {
	hasOnlyHeader := f.IsAppended && wasRead && len(f.Markers) == 0 && f.Unreadable.isEmpty()
	return previous.Name != "" && previous.Size == f.Status.Size && (previous.Size == 0 || hasOnlyHeader) &&
		time.Duration(f.Status.ModifiedAt-previous.ModifiedAt).Abs() > timestampResolution
}

// loseUnlistedContent adds a loss, unless a copy shows that file had no more than it has now.
func (w *Watcher) loseUnlistedContent(file *watchedFile, listedFiles map[fileID]listedFile) {
	lost := loss{
		period: file.Unread, foundAt: time.Now(), markers: []*marker{newStatusMarker(file.Status)}, owner: file,
		reason: file.Status.Name + " was modified, and has no receipt, so it may have been written and truncated",
	}
	lost.markers[0].originalName = file.Status.Name
	if !file.IsAppended && file.isInterrupted {
		lost.period = lost.include(file.Unread.First.Add(-exportLag))
	}
	file.isChanged = true // Otherwise a restart would find the same modification, at an unknown time.
	if w.mayBeMarkerFile(file, listedFiles) {
		file.Suspected = file.Suspected.join(lost.period)
		return
	}
	w.markers.addMarkers(lost.markers, lost.owner)
	w.losses = append(w.losses, lost)
}

// markerNamePattern matches a name whose last word says that it is a marker.
var markerNamePattern = regexp.MustCompile(`(?i)(^|[^a-z])(done|ok|ready|rdy|flag|flg|lock|lck|trigger|trg|mark(er)?|` +
	`end|eod|eof|fin(ished)?|success|completed?|sem|ack|go|ctl|touch|heartbeat|alive)$`)

// getExtension omits digits, in which the journals of two lanes or days can differ.
func getExtension(name string) string {
	return strings.TrimRight(strings.ToLower(filepath.Ext(name)), "0123456789")
}

// mayBeMarkerFile reports whether file can be one that a job touches beside its exports. A touch leaves the same size
// and times as a write and a truncation, so this needs other files with content, and a marker's name, unlike theirs.
func (w *Watcher) mayBeMarkerFile(file *watchedFile, listedFiles map[fileID]listedFile) bool {
	extension, hasExports := getExtension(file.Status.Name), w.state.MinResidence > 0
	if file.IsJournal || !markerNamePattern.MatchString(file.Status.Name) {
		return false
	}
	for id, listed := range listedFiles {
		if other := w.files[id]; other != file && (listed.Size > 0 || other != nil && other.IsJournal) {
			if getExtension(listed.Name) == extension {
				return false
			}
			hasExports = true
		}
	}
	return hasExports
}

// markJournal follows the read of a receipt of file.
func (w *Watcher) markJournal(file *watchedFile) {
	if !file.Suspected.isEmpty() {
		w.losses = append(w.losses, loss{
			period: file.Suspected,
			reason: file.Status.Name + " was modified while it was empty, so it may have been written and truncated",
		})
	}
	file.IsJournal, file.Suspected, file.isChanged = true, period{}, file.isChanged || !file.IsJournal
}

// isSuperseded reports whether the tills had left file for another long before the listing at lastSeenAt. Its removal
// by a retention job is then no loss, even while the relay is down. latestWrittenAt is that of all files.
func (f *watchedFile) isSuperseded(lastSeenAt, latestWrittenAt time.Time) bool {
	return f.IsFinished && f.Unread.isEmpty() && lastSeenAt.Sub(f.WrittenAt) >= 2*gapDelay &&
		latestWrittenAt.Sub(f.WrittenAt) >= gapDelay
}

// checkUnobservedTime adds a loss if a file may have entered and left the directory between two listings. The
// directory has changed, so that is possible if no known name has, or if files have stayed no longer before.
func (w *Watcher) checkUnobservedTime(interval time.Duration, hasOtherNames bool) {
	if interval > 0 && (!hasOtherNames || w.state.MinResidence > 0 && w.state.MinResidence <= interval+2*pollInterval) {
		w.losses = append(w.losses, loss{
			period: period{}.include(w.previousListingTime.Add(-exportLag), w.state.StoreTime),
			reason: fmt.Sprintf("files may have left the directory in %s without a listing", interval.Round(time.Second)),
		})
	}
}

// settleLosses forgets the losses that have a copy, and reports those that can no longer get one.
func (w *Watcher) settleLosses() error {
	idleSince, isReading := time.Time{}, false
	for _, file := range w.files {
		isReading = isReading || file.isAwaited()
		if file.listed.idleSince.After(idleSince) {
			idleSince = file.listed.idleSince
		}
	}
	var waiting []loss
	gaps := map[period]string{}
	for _, lost := range w.losses {
		switch age := time.Since(lost.foundAt); {
		case w.settleByCopy(lost):
		case age < rotationDelay || age < copyDelay && time.Since(idleSince) < rotationDelay,
			age < dayEndMargin && isReading:
			waiting = append(waiting, lost)
		case w.state.IsTimeUnknown:
			waiting = append(waiting, loss{period: lost.period, reason: lost.reason})
		default:
			gaps[w.roundToDays(lost.period)] = lost.reason
		}
	}
	for days, reason := range gaps {
		if err := w.reportGap(days, reason); err != nil {
			return err
		}
	}
	w.losses = waiting
	return nil
}

// roundToDays returns the starts of the first and last business days of p. A wrong clock can give a receipt any date,
// so they are at most a year apart.
func (w *Watcher) roundToDays(p period) period {
	if p.isEmpty() {
		return p
	}
	calendar := w.Options.Catalog.Stores[0].Calendar
	first, _ := calendar.GetSlot(p.First)
	last, _ := calendar.GetSlot(p.Last)
	start, _ := calendar.GetDayBounds(max(first, last-mapping.DaysPerYear))
	end, _ := calendar.GetDayBounds(last)
	return period{}.include(start, end)
}

// encodeGaps returns the lines that make a gap of each business day of p.
func (w *Watcher) encodeGaps(p period, cause string) (lines [][]byte) {
	calendar, days := w.Options.Catalog.Stores[0].Calendar, w.roundToDays(p)
	for start := days.First; !p.isEmpty() && !start.After(days.Last); {
		lines = append(lines, importer.EncodeGapLine(cause, "", start))
		day, _ := calendar.GetSlot(start)
		_, start = calendar.GetDayBounds(day)
	}
	return lines
}

// encodeRefundGaps returns the lines that make a gap of each day that refunds of p can change, if their originals are
// unknown. Each gap has its own id, since control totals can have ended an earlier one of that day.
func (w *Watcher) encodeRefundGaps(p period) [][]byte {
	if p.isEmpty() {
		return nil
	}
	days := w.roundToDays(p)
	return importer.EncodeRefundableLines(w.settings, w.state.SystemTime.String(), days.First, days.Last)
}

// mayHaveLinks is false for a directory of CSV files whose refunds name no original, and so change only their own day.
func (w *Watcher) mayHaveLinks() bool {
	return w.state.HasLinkedFormat || len(w.settings.Mapping.Columns) == 0 || w.settings.Mapping.HasLinkColumn()
}

// deferGap reports whether the time is unknown. p can then lack its true days, so it waits as a loss.
func (w *Watcher) deferGap(p period, reason string) bool {
	if w.state.IsTimeUnknown && !p.isEmpty() {
		w.losses = append(w.losses, loss{period: p, reason: reason})
	}
	return w.state.IsTimeUnknown
}

// reportGap follows the loss of unread content of p.
func (w *Watcher) reportGap(p period, reason string) error {
	if p.isEmpty() || w.deferGap(p, reason) {
		return nil
	}
	// Each gap has its own id, since control totals can have ended an earlier one of that day.
	lines, days := w.encodeGaps(p, fmt.Sprint(reason, w.state.SystemTime)), w.roundToDays(p)
	dayCount := len(lines)
	if w.mayHaveLinks() {
		lines = append(lines, w.encodeRefundGaps(p)...)
	}
	if err := w.sink.SaveLines(lines); err != nil {
		return err
	}
	w.Logger.Warn("a watched file makes days a gap", "first_day_start", days.First, "day_count", dayCount,
		"includes_correction_window", len(lines) > dayCount, "error", reason)
	return nil
}
