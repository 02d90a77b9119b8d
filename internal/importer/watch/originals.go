package watch

// Some of what is known of a content is not in its bytes: the header that it has inherited, and the part that precedes
// the outbox. A file that starts with the same text takes that knowledge over.

import (
	"bytes"
	"io"
	"os"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/importer"
)

// formerContent is the record of a content that has vanished at lostAt.
type formerContent struct {
	fileRecord
	lostAt time.Time
}

// addFormerContent keeps record for as long as a loss can wait for its copy.
func (w *Watcher) addFormerContent(record fileRecord) {
	w.formerContents = slices.DeleteFunc(w.formerContents,
		func(former formerContent) bool { return time.Since(former.lostAt) > dayEndMargin })
	if record.Position.InheritedHeader != nil || record.InitialEnd > 0 {
		w.formerContents = append(w.formerContents, formerContent{record, time.Now()})
	}
}

// findOriginal returns a record whose prefix, unless that is empty, starts file. It returns nil if there is none.
func (w *Watcher) findOriginal(file *watchedFile, getPrefix func(*fileRecord) (end int64, hash uint64)) *fileRecord {
	var candidates []*fileRecord
	for _, other := range w.listInOrder() {
		candidates = append(candidates, &other.fileRecord)
	}
	for index := range w.formerContents {
		candidates = append(candidates, &w.formerContents[index].fileRecord)
	}
	for _, candidate := range slices.Backward(candidates) {
		end, hash := getPrefix(candidate)
		if end > 0 && w.withHandle(file, func(handle *os.File) error {
			return importer.CheckJournalPrefix(io.NewSectionReader(handle, 0, file.Status.Size), w.Options.Mapping, end, hash)
		}) == nil {
			return candidate
		}
	}
	return nil
}

// inheritHeader reports whether file, which is unreadable from its start, has got the header of its original.
func (w *Watcher) inheritHeader(file *watchedFile) bool {
	if file.Position.End > 0 || file.Position.InheritedHeader != nil {
		return false
	}
	original := w.findOriginal(file, func(candidate *fileRecord) (int64, uint64) {
		if candidate.Position.InheritedHeader == nil {
			return 0, 0
		}
		return candidate.Position.End, candidate.Position.Hash
	})
	if original == nil {
		original = w.findUnreadOriginal(file)
	}
	if original != nil {
		file.Position, file.isChanged = original.Position.Rewind(), true
	}
	return original != nil
}

// findUnreadOriginal returns a truncated file that changed, with no record read, within copyDelay of the first listing
// of file. No prefix can show that file is its copy, so the result is nil if any file has another header.
func (w *Watcher) findUnreadOriginal(file *watchedFile) *fileRecord {
	files := w.listInOrder()
	index := slices.IndexFunc(files, func(other *watchedFile) bool {
		return other.Position.InheritedHeader != nil && !other.headerlessWriteAt.IsZero() &&
			other.headerlessWriteAt.Sub(file.ListedAt).Abs() <= copyDelay
	})
	if index < 0 || slices.ContainsFunc(files, func(other *watchedFile) bool {
		header := other.Position.Truncate().InheritedHeader
		return header != nil && !bytes.Equal(header, files[index].Position.InheritedHeader)
	}) {
		return nil
	}
	return &files[index].fileRecord
}

// inheritInitialEnd gives file the InitialEnd of its original, if it has one.
func (w *Watcher) inheritInitialEnd(file *watchedFile) {
	getPrefix := func(candidate *fileRecord) (int64, uint64) { return candidate.InitialEnd, candidate.InitialHash }
	if original := w.findOriginal(file, getPrefix); original != nil {
		file.InitialEnd, file.InitialHash, file.isChanged = original.InitialEnd, original.InitialHash, true
	}
}
