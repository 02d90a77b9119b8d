package watch

// Release 0.5.0 kept no fingerprints. It marked each finished file by its name, size and time, and the read part of
// each file by its inode. Each of those parts is either found in a listed file, or is a loss.

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/importer"
)

const legacyPrefix, legacyProgressPrefix = "file:", "file:progress:"

// legacyProgress is the annotation of the first size bytes of a file, whose whole receipts are saved. The hash of the
// mapping is the seed of hash.
type legacyProgress struct {
	name string
	size int64
	hash uint64
}

func getProgressName(inode uint64) string { return fmt.Sprint(legacyProgressPrefix, inode) }

// decodeProgress returns a size of -1 if the annotation with name is absent or malformed.
func (w *Watcher) decodeProgress(name string) legacyProgress {
	decoder := encoding.NewDecoder(w.legacyAnnotations[name])
	progress := legacyProgress{name, int64(decoder.ReadUvarint()), decoder.ReadUvarint()}
	if decoder.Err() != nil {
		progress.size = -1
	}
	return progress
}

// listProgress returns the progress annotations that no file has matched, in the order of their sizes.
func (w *Watcher) listProgress() (unmatched []legacyProgress) {
	for name := range w.legacyAnnotations {
		if strings.HasPrefix(name, legacyProgressPrefix) {
			unmatched = append(unmatched, w.decodeProgress(name))
		}
	}
	slices.SortFunc(unmatched, func(a, b legacyProgress) int { return cmp.Compare(a.size, b.size) })
	return unmatched
}

func (w *Watcher) removeLegacyAnnotation(name string) {
	if w.legacyAnnotations[name] != nil {
		delete(w.legacyAnnotations, name)
		w.obsoleteAnnotations[name] = true
	}
}

// adoptLegacyFiles converts the annotations of release 0.5.0. added has the new files of current.
func (w *Watcher) adoptLegacyFiles(current listing, added []*watchedFile) {
	var unknown []*watchedFile // That release has no annotation of their inodes.
	var readNames []string     // It has read their present content.
	finishedContents := map[legacyProgress]bool{}
	for _, file := range added {
		if file.listed.overwritten != nil || w.files[file.id] != file {
			continue
		}
		own := w.decodeProgress(getProgressName(file.id.Inode))
		if content, isFinished := w.adoptFinishedFile(file); isFinished {
			finishedContents[content] = true
			if own.size == content.size { // The mapping may have changed.
				w.removeLegacyAnnotation(own.name)
			}
		} else if own.size < 0 {
			unknown = append(unknown, file)
		} else {
			w.adoptProgress(file, []legacyProgress{own})
		}
		if file.IsFinished || file.LegacySize > 0 {
			readNames = append(readNames, file.Status.Name)
		}
	}
	// A copy or a mount changes inodes. The start of a short file can be the header of any other.
	var candidates []legacyProgress
	for _, progress := range w.listProgress() {
		if finishedContents[legacyProgress{size: progress.size, hash: progress.hash}] {
			w.removeLegacyAnnotation(progress.name)
		} else if progress.size >= headBytes {
			candidates = append(candidates, progress)
		}
	}
	stoppedAt := w.state.SystemTime.Add(w.sink.GetStopTime().Sub(w.state.StoreTime))
	for _, file := range unknown {
		w.adoptProgress(file, candidates)
		// That release was reading the original while it ignored this copy, so the pattern is wider now.
		if file.LegacySize == 0 && time.Unix(0, file.Status.ChangedAt).Before(stoppedAt) &&
			slices.ContainsFunc(readNames, file.mayBeCopyOf) {
			file.InitialEnd = -1
		}
	}
	w.noteLegacyLoss()
	// An empty directory can be the mount point of the one that has the files.
	if len(current.files) > 0 && current.problem == nil {
		for name := range w.legacyAnnotations {
			w.removeLegacyAnnotation(name)
		}
	}
}

// adoptFinishedFile reports whether release 0.5.0 has saved all of file, and then returns the size and hash of the
// progress that it had.
func (w *Watcher) adoptFinishedFile(file *watchedFile) (content legacyProgress, isFinished bool) {
	status := file.Status
	version := xxh3.HashString(fmt.Sprintln(status.Name, status.Size, status.ModifiedAt))
	if w.legacyAnnotations[fmt.Sprintf("%s%016x", legacyPrefix, version)] == nil {
		return content, false
	}
	_ = w.withHandle(file, func(handle *os.File) error { // The read of the file reports an error.
		hash, seededHash := xxh3.New(), xxh3.NewSeed(w.mappingHash)
		if _, err := io.CopyN(io.MultiWriter(hash, seededHash), io.NewSectionReader(handle, 0, status.Size),
			status.Size); err != nil {
			return err
		}
		info, err := handle.Stat()
		if err == nil && info.Size() == status.Size && info.ModTime().UnixNano() == status.ModifiedAt {
			file.LegacySize, file.LegacyHash, file.readStatus, file.IsFinished = status.Size, hash.Sum64(), status, true
			content = legacyProgress{size: status.Size, hash: seededHash.Sum64()}
		}
		return err
	})
	return content, file.IsFinished
}

// adoptProgress gives file the longest of candidates with which it starts. They are in the order of their sizes.
func (w *Watcher) adoptProgress(file *watchedFile, candidates []legacyProgress) {
	_ = w.withHandle(file, func(handle *os.File) error { // The read of the file reports an error.
		hash, seededHash, offset := xxh3.New(), xxh3.NewSeed(w.mappingHash), int64(0)
		input := io.NewSectionReader(handle, 0, file.Status.Size)
		for _, progress := range candidates {
			if _, err := io.CopyN(io.MultiWriter(hash, seededHash), input, progress.size-offset); err != nil {
				return err
			}
			offset = progress.size
			if seededHash.Sum64() == progress.hash {
				file.LegacySize, file.LegacyHash, file.readStatus = progress.size, hash.Sum64(), file.Status
				w.removeLegacyAnnotation(progress.name)
			}
		}
		return nil
	})
}

// noteLegacyLoss accounts for the content that release 0.5.0 has read and no file has, once in each business day. Its
// last receipts were unsaved, and tills may have added others.
func (w *Watcher) noteLegacyLoss() {
	now := w.state.StoreTime
	if w.legacyLossTime.IsZero() {
		w.removeEmptyProgress()
	} else if w.settings == nil || w.state.IsTimeUnknown ||
		w.roundToDays(period{now, now}) == w.roundToDays(period{w.legacyLossTime, w.legacyLossTime}) {
		return
	}
	if len(w.listProgress()) == 0 {
		return
	}
	stopTime := cmp.Or(w.sink.GetStopTime(), now)
	w.legacyLossTime = period{}.include(stopTime, now).Last // An unchecked clock can be slow by years.
	w.losses = append(w.losses, loss{
		period: period{}.include(stopTime.Add(-exportLag), w.legacyLossTime), foundAt: time.Now(),
		reason: "a file that the relay had read before its upgrade was truncated, rewritten or removed",
	})
}

// removeEmptyProgress forgets the files that were empty and still are, as the markers that the pattern now excludes.
func (w *Watcher) removeEmptyProgress() {
	entries, _ := os.ReadDir(w.Directory) // After an error they are a loss.
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && info.Size() == 0 {
			if progress := w.decodeProgress(getProgressName(getSystemStatus(info).Ino)); progress.size == 0 {
				w.removeLegacyAnnotation(progress.name)
			}
		}
	}
}

// checkLegacyPrefix follows each read that only takes fingerprints, since a till can have rewritten the file by then.
func (f *watchedFile) checkLegacyPrefix(handle *os.File) error {
	hash := xxh3.New()
	if _, err := io.Copy(hash, io.NewSectionReader(handle, 0, f.LegacySize)); err != nil || hash.Sum64() != f.LegacyHash {
		return cmp.Or(err, importer.ErrJournalReplaced)
	}
	return nil
}
