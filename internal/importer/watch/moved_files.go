package watch

// A till can keep writing to a file that has left the pattern or the directory. A handle follows that file, and its
// record lets the next process open it again.

import (
	"cmp"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/internal/importer"
)

// maxArchivedCount bounds the records of finished files outside the directory, of which a till that writes one file
// for each receipt leaves thousands. The most recently written are kept.
const maxArchivedCount = 256

// maxLaneCount bounds fileRecord.Lanes.
const maxLaneCount = 64

// archiveSize is the size that an archive has as a copy.
const archiveSize = math.MaxInt64

// getCurrentPath returns "" if the system has no /proc.
func getCurrentPath(handle *os.File) string {
	path, _ := os.Readlink(fmt.Sprint("/proc/self/fd/", handle.Fd()))
	return path
}

// reopenMovedFiles gives a handle to each recorded file that infos lacks, if it is in the watched directory or in that
// of its last path. It needs the mutex.
func (l *lister) reopenMovedFiles(infos map[fileID]fs.FileInfo) {
	pathsByDirectory := map[string]map[uint64]string{}
	for id, file := range l.files {
		directories := []string{l.directory}
		if file.path != "" {
			directories = append(directories, filepath.Dir(file.path))
		}
		for _, directory := range directories {
			if infos[id] != nil || file.handle != nil {
				break
			}
			if pathsByDirectory[directory] == nil {
				pathsByDirectory[directory] = listPathsByInode(directory)
			}
			// An empty file has no content that would show its inode to be reused.
			if path := pathsByDirectory[directory][id.Inode]; path != "" && (file.Size > 0 || path == file.path) {
				file.handle = openContinuation(path, id, file.fileStatus)
			}
		}
		l.files[id] = file
	}
}

// listPathsByInode returns the regular files of directory. An unreadable one has none.
func listPathsByInode(directory string) map[uint64]string {
	paths := map[uint64]string{}
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && info.Mode().IsRegular() {
			paths[getSystemStatus(info).Ino] = filepath.Join(directory, entry.Name())
		}
	}
	return paths
}

// openContinuation returns nil unless path is the file id, and starts as it did with status.
func openContinuation(path string, id fileID, status fileStatus) *os.File {
	handle, err := openInode(path, id)
	if err != nil {
		return nil
	}
	head, err := io.ReadAll(io.NewSectionReader(handle, 0, min(status.Size, headBytes)))
	if err != nil || xxh3.Hash(head) != status.HeadHash {
		handle.Close()
		return nil
	}
	return handle
}

// openInode fails with fs.ErrNotExist if another file than id has path by now.
func openInode(path string, id fileID) (*os.File, error) {
	// Without O_NONBLOCK, a named pipe in the file's place would block the call.
	handle, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	info, err := handle.Stat()
	if err == nil && getSystemStatus(info).Ino != id.Inode {
		err = fs.ErrNotExist
	}
	if err != nil {
		handle.Close()
		return nil, err
	}
	return handle, nil
}

// isAbandoned reports whether an archived file shows no sign that a till still has it open: a write since it left, or
// an empty successor. A successor with later content outweighs both. The removal of an abandoned file by a retention
// job is no loss, even while the relay is down.
func (f *watchedFile) isAbandoned(listedFiles map[fileID]listedFile) bool {
	if !f.IsArchived {
		return false
	}
	mayBeOpen := f.IsWrittenOutside
	for id, listed := range listedFiles {
		switch {
		case id == f.id || listed.Name != f.Status.Name:
		case listed.Size > 0 && listed.ModifiedAt > f.Status.ModifiedAt:
			return true
		case listed.Size == 0 && listed.isPresent:
			mayBeOpen = true
		}
	}
	return !mayBeOpen
}

// missingJournals have left the directory unobserved, and no handle follows them. Their tills may still write to them,
// so each day is a gap until they have successors.
type missingJournals struct {
	// Journals is never changed in place, since the saved state shares it.
	Journals []missingJournal `json:"journals"`
	// FlaggedAt is a store time of the last day that is a gap. It is zero until the time of their loss is known.
	FlaggedAt time.Time `json:"flagged_at"`
}

// missingJournal has the Name and Lanes of a file's record.
type missingJournal struct {
	Name  string   `json:"name"`
	Lanes []uint32 `json:"lanes,omitzero"`
}

func (m *missingJournals) hasName(name string) bool {
	return slices.ContainsFunc(m.Journals, func(journal missingJournal) bool { return journal.Name == name })
}

// removeJournals removes those that hasSuccessor accepts.
func (m *missingJournals) removeJournals(hasSuccessor func(missingJournal) bool) {
	m.Journals = slices.DeleteFunc(slices.Clone(m.Journals), hasSuccessor)
	if len(m.Journals) == 0 {
		*m = missingJournals{}
	}
}

// settleByCopy reports whether a copy makes up for lost. A compression leaves an archive, and a rotation a new file
// under the journal's name. Any other copy of a missing journal can be a backup that preceded its move.
func (w *Watcher) settleByCopy(lost loss) bool {
	mayBeMoved := w.state.Missing.hasName(lost.missingName)
	for _, file := range w.files {
		if !mayBeMoved || file.listed.isPresent && file.Status.Name == lost.missingName {
			mayBeMoved = false
			break
		}
	}
	if mayBeMoved {
		lost.minSize = archiveSize
	}
	isCopied := areCopied(lost.markers, lost.foundAt.Add(-copyDelay), lost.minSize)
	if isCopied {
		w.state.Missing.removeJournals(func(journal missingJournal) bool { return journal.Name == lost.missingName })
	}
	return isCopied
}

// noteMissingJournal precedes the loss of file, which the listing at lastSeenAt had. A till that wrote it at once, and
// has not touched it since, does not have it open. It returns the name that it has added, or "".
func (w *Watcher) noteMissingJournal(file *watchedFile, lastSeenAt time.Time) (addedName string) {
	mayBeJournal := file.IsJournal || file.Status.Size > 0 && !file.HasReadError
	if !mayBeJournal || !file.IsAppended && lastSeenAt.Sub(file.WrittenAt) >= dayEndMargin {
		return ""
	}
	for _, other := range w.files {
		if other.Status.Name == file.Status.Name && other.IsJournal && other.WrittenAt.After(file.WrittenAt) {
			return ""
		}
	}
	missing := &w.state.Missing
	w.missingFoundAt = w.listedAt
	if !w.state.IsTimeUnknown {
		missing.FlaggedAt = cmp.Or(missing.FlaggedAt, w.state.StoreTime)
	}
	if missing.hasName(file.Status.Name) {
		return ""
	}
	missing.Journals = append(slices.Clip(missing.Journals), missingJournal{file.Status.Name, file.Lanes})
	return file.Status.Name
}

var (
	// serialPattern matches a date or a serial number in a name, and digitPattern any digit.
	serialPattern, digitPattern = regexp.MustCompile(`\d{3}`), regexp.MustCompile(`\d`)
	// firstWordPattern captures the letters that start a name, unless a date or a hexadecimal id does.
	firstWordPattern    = regexp.MustCompile(`^(?:[[:xdigit:]]{8}|(\pL*))`)
	alphanumericPattern = regexp.MustCompile(`[\pL\d]`)
	// stampPattern matches a date with any time, a number of six or more digits, or a random hexadecimal id.
	stampPattern = regexp.MustCompile(`(?i)[[:xdigit:]]{8}(?:-[[:xdigit:]]{4}){3}-[[:xdigit:]]{12}|[[:xdigit:]]{16,}|` +
		`(?:\d{6,}|20\d\d[-_.]\d\d[-_.]\d\d|\d\d[-_.]\d\d[-_.]20\d\d|` +
		`\d\d?[-_]?(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[-_]?20\d\d)` +
		`(?:[-_t ]\d\d[-_:.]\d\d(?:[-_:.]\d\d)?)?`)
)

// isSameSeries reports whether one till can have given both names. They differ only in digits. A date or a serial
// number can come with a month's name or a random id, so such a name shares only its first word and its punctuation.
func isSameSeries(name, laterName string) bool {
	getSeries := func(name string) string {
		return firstWordPattern.FindStringSubmatch(name)[1] + alphanumericPattern.ReplaceAllString(name, "")
	}
	return digitPattern.ReplaceAllString(name, "") == digitPattern.ReplaceAllString(laterName, "") ||
		serialPattern.MatchString(name) && getSeries(name) == getSeries(laterName)
}

// isContinuedBy reports whether the till of j has written file. A word or a short number in a name can be that of a
// till, so the names may differ in one only if both files have the same lane.
func (j missingJournal) isContinuedBy(file *watchedFile) bool {
	if len(j.Lanes) == 0 || len(file.Lanes) == 0 {
		return stampPattern.ReplaceAllString(j.Name, "/") == stampPattern.ReplaceAllString(file.Status.Name, "/")
	}
	return isSameSeries(j.Name, file.Status.Name) &&
		slices.ContainsFunc(j.Lanes, func(lane uint32) bool { return slices.Contains(file.Lanes, lane) })
}

// noteLanes adds the lanes of receipts to the record of file.
func (w *Watcher) noteLanes(file *watchedFile, receipts []importer.JournalReceipt) {
	isNoted := map[string]bool{"": true}
	for _, r := range receipts {
		if isNoted[r.Lane] || r.RejectionCode != "" || len(file.Lanes) >= maxLaneCount {
			continue
		}
		isNoted[r.Lane] = true
		if lane := w.hashLane(r.Lane); !slices.Contains(file.Lanes, lane) {
			file.Lanes, file.isChanged = append(file.Lanes, lane), true
		}
	}
}

// noteSuccessor follows the read of a receipt of file. A new name succeeds those of its series, unless it is that of
// another journal's copy.
func (w *Watcher) noteSuccessor(file *watchedFile) {
	if len(w.state.Missing.Journals) == 0 {
		return
	}
	isNew := !file.namedAt.IsZero() && !file.namedAt.Before(w.missingFoundAt)
	for _, other := range w.files {
		isNew = isNew && (other == file || !other.IsJournal || !file.mayBeCopyOf(other.Status.Name))
	}
	flaggedAt := w.state.Missing.FlaggedAt
	w.state.Missing.removeJournals(func(journal missingJournal) bool {
		return journal.Name == file.Status.Name || isNew && journal.isContinuedBy(file)
	})
	if !flaggedAt.Equal(w.state.Missing.FlaggedAt) { // Under an unchecked clock, days can have begun since flaggedAt.
		w.deferGap(period{}.include(w.state.StoreTime), "a journal was missing until "+file.Status.Name+" had a receipt")
	}
}

// flagMissingJournals adds a loss for the days that have begun while a journal is missing.
func (w *Watcher) flagMissingJournals() {
	missing, calendar := &w.state.Missing, w.Options.Catalog.Stores[0].Calendar
	if len(missing.Journals) == 0 || missing.FlaggedAt.IsZero() {
		return
	}
	day, _ := calendar.GetSlot(missing.FlaggedAt)
	if _, end := calendar.GetDayBounds(day); !w.state.StoreTime.Before(end) {
		w.losses = append(w.losses, loss{
			period: period{}.include(end, w.state.StoreTime),
			reason: missing.Journals[0].Name + " has left the directory unobserved, and its till may still write to it; " +
				"move it back, or put any journal under its name",
		})
		missing.FlaggedAt = w.state.StoreTime
	}
}
