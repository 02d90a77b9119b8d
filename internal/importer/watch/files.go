package watch

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"
)

const (
	// maxFileBytes bounds the memory of one read. A large store's POSLog of one day has about 100 MB.
	maxFileBytes = 512 << 20
	// maxOpenCount bounds the finished files that stay open, in case a till appends and moves them between two polls.
	maxOpenCount = 512
	// annotationPrefix starts the name of the annotation that marks one version of a file as wholly saved.
	annotationPrefix = "file:"
)

// fileID follows a file through a rename.
type fileID struct{ device, inode uint64 }

// watchedFile is a file that is in the directory, or has left it unfinished.
type watchedFile struct {
	id   fileID
	name string
	// handle still reads a file that has been deleted or moved away. It is nil for some finished files.
	handle     *os.File
	size       int64
	modifiedAt time.Time
	// changedAt is when a poll last saw another name, size or modification time.
	changedAt            time.Time
	isRotated, isPresent bool
	// readVersion and finishedVersion are the versions that were last read, and last saved whole.
	readVersion, finishedVersion string
	wasReadAsFinished            bool
	// readRevision is that of the catalog of the last read.
	readRevision uint64
	// unsaved has what the last read left out, by receipt id or problem.
	unsaved map[string]time.Time
	problem error
}

func (f *watchedFile) getVersion() string {
	hash := xxh3.HashString(fmt.Sprintln(f.name, f.size, f.modifiedAt.UnixNano()))
	return fmt.Sprintf("%s%016x", annotationPrefix, hash)
}

func (f *watchedFile) closeHandle() {
	if f.handle != nil {
		f.handle.Close()
		f.handle = nil
	}
}

func (f *watchedFile) readContent() ([]byte, error) {
	if f.size > maxFileBytes {
		return nil, fmt.Errorf("the file has %d bytes; the limit is %d, so rotate it more often", f.size, maxFileBytes)
	}
	return io.ReadAll(io.NewSectionReader(f.handle, 0, f.size))
}

func (f *watchedFile) applyInfo(name string, info fs.FileInfo, isPresent bool, now time.Time) {
	hasMoved := name != f.name || isPresent != f.isPresent
	if hasMoved || info.Size() != f.size || !info.ModTime().Equal(f.modifiedAt) {
		f.changedAt = now
	}
	f.name, f.size, f.modifiedAt = name, info.Size(), info.ModTime()
	f.isPresent, f.isRotated = isPresent, f.isRotated || hasMoved
}

func getFileID(info fs.FileInfo) fileID {
	status := info.Sys().(*syscall.Stat_t)
	return fileID{status.Dev, status.Ino}
}

// listFiles updates w.files. It opens each file that is not finished.
func (w *Watcher) listFiles(now time.Time) (err error) {
	entries, err := os.ReadDir(w.Directory)
	if err != nil {
		return err
	}
	isListed, annotations := map[fileID]bool{}, w.sink.GetAnnotations()
	for _, entry := range entries {
		isMatch, _ := filepath.Match(w.Pattern, entry.Name()) // New has checked the pattern.
		if !isMatch || strings.HasPrefix(entry.Name(), ".") {
			continue
		}
		id, listError := w.listFile(entry.Name(), annotations, now)
		isListed[id], err = true, errors.Join(err, listError)
	}
	for id, file := range w.files {
		if isListed[id] {
			continue
		}
		if info, statError := file.handle.Stat(); statError == nil {
			file.applyInfo(file.name, info, false, now)
		} else {
			file.closeHandle()
			delete(w.files, id)
		}
	}
	return err
}

func (w *Watcher) listFile(name string, annotations map[string][]byte, now time.Time) (fileID, error) {
	path := filepath.Join(w.Directory, name)
	info, err := os.Stat(path)
	if err != nil || !info.Mode().IsRegular() {
		return fileID{}, err
	}
	id := getFileID(info)
	file := w.files[id]
	if file == nil || file.handle == nil && file.name != name { // The inode of a closed file can have been reused.
		file = &watchedFile{id: id, name: name, isPresent: true}
	}
	file.applyInfo(name, info, true, now)
	if version := file.getVersion(); annotations[version] != nil {
		file.finishedVersion = version
	} else if file.handle == nil {
		file.handle, err = os.Open(path)
		if opened, statError := file.handle.Stat(); statError != nil || getFileID(opened) != id {
			file.closeHandle()
			delete(w.files, id)
			return id, errors.Join(fmt.Errorf("%s is unreadable, or was replaced during the poll", path), err)
		}
	}
	w.files[id] = file
	return id, nil
}
