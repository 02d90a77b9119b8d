package watch

// A till can keep writing to a file that has left the pattern or the directory. A handle follows that file, and its
// record lets the next process open it again.

import (
	"cmp"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"
)

// maxArchivedCount bounds the records of finished files outside the directory, of which a till that writes one file
// for each receipt leaves thousands. The most recently written are kept.
const maxArchivedCount = 256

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
	// Names has a slash after each name, which keeps directoryState comparable.
	Names string `json:"names"`
	// FlaggedAt is a store time of the last day that is a gap. It is zero until the time of their loss is known.
	FlaggedAt time.Time `json:"flagged_at"`
}

// removeNames removes the names that hasSuccessor accepts.
func (m *missingJournals) removeNames(hasSuccessor func(name string) bool) {
	var remaining strings.Builder
	for name := range strings.FieldsFuncSeq(m.Names, func(r rune) bool { return r == '/' }) {
		if !hasSuccessor(name) {
			remaining.WriteString(name + "/")
		}
	}
	m.Names = remaining.String()
	if m.Names == "" {
		*m = missingJournals{}
	}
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
	if strings.Contains("/"+missing.Names, "/"+file.Status.Name+"/") {
		return ""
	}
	missing.Names += file.Status.Name + "/"
	return file.Status.Name
}

var (
	// serialPattern matches a date or a serial number in a name, and digitPattern any digit.
	serialPattern, digitPattern = regexp.MustCompile(`\d{3}`), regexp.MustCompile(`\d`)
	// firstWordPattern captures the letters that start a name, unless a date or a hexadecimal id does.
	firstWordPattern    = regexp.MustCompile(`^(?:[[:xdigit:]]{8}|(\pL*))`)
	alphanumericPattern = regexp.MustCompile(`[\pL\d]`)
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

// noteSuccessor follows the read of a receipt of file. A new name succeeds those of its series, unless it is that of
// another journal's copy.
func (w *Watcher) noteSuccessor(file *watchedFile) {
	if w.state.Missing.Names == "" {
		return
	}
	isNew := !file.namedAt.IsZero() && !file.namedAt.Before(w.missingFoundAt)
	for _, other := range w.files {
		isNew = isNew && (other == file || !other.IsJournal || !file.mayBeCopyOf(other.Status.Name))
	}
	flaggedAt := w.state.Missing.FlaggedAt
	w.state.Missing.removeNames(func(name string) bool {
		return name == file.Status.Name || isNew && isSameSeries(name, file.Status.Name)
	})
	if !flaggedAt.Equal(w.state.Missing.FlaggedAt) { // Under an unchecked clock, days can have begun since flaggedAt.
		w.deferGap(period{}.include(w.state.StoreTime), "a journal was missing until "+file.Status.Name+" had a receipt")
	}
}

// flagMissingJournals adds a loss for the days that have begun while a journal is missing.
func (w *Watcher) flagMissingJournals() {
	missing, calendar := &w.state.Missing, w.Options.Catalog.Stores[0].Calendar
	if missing.FlaggedAt.IsZero() {
		return
	}
	day, _ := calendar.GetSlot(missing.FlaggedAt)
	if _, end := calendar.GetDayBounds(day); !w.state.StoreTime.Before(end) {
		name, _, _ := strings.Cut(missing.Names, "/")
		w.losses = append(w.losses, loss{
			period: period{}.include(end, w.state.StoreTime),
			reason: name + " has left the directory unobserved, and its till may still write to it; " +
				"move it back, or put any journal under its name",
		})
		missing.FlaggedAt = w.state.StoreTime
	}
}
