package watch

// The lister runs by itself, so that no read, gateway or outbox delays it. It keeps files open, since a handle still
// reads a file that has been deleted or moved away.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"
)

const (
	pollInterval = time.Second
	// headBytes of each changed file are hashed, which shows a rewrite within timestampResolution, and a reused inode.
	headBytes = 1024
	// timestampResolution is that of FAT, within which a second change can leave a file's times as they were.
	timestampResolution = 2 * time.Second
	// The lister uses at most one in descriptorRatio of the process's descriptors, and at most maxOpenCount.
	descriptorRatio, maxOpenCount = 4, 16384
)

// fileID follows a file through a rename. Device is 0 for that of the directory, whose number a reboot can change.
type fileID struct{ Device, Inode uint64 }

// fileStatus changes whenever a file's name or content does. Its times are in Unix nanoseconds.
type fileStatus struct {
	// Name has U+FFFD for each byte that is not UTF-8, as its JSON does, so it is the same after a restart.
	Name       string `json:"name"`
	Size       int64  `json:"size"`
	ModifiedAt int64  `json:"mtime"`
	// ChangedAt is the inode's, which no program can set.
	ChangedAt int64  `json:"ctime"`
	HeadHash  uint64 `json:"head"`
}

// listedFile is a file that is in the directory, or has left it and is not released.
type listedFile struct {
	fileStatus
	// handle is nil for the files that have been idle longest, if there are too many.
	handle    *os.File
	isPresent bool
	// isLinked is set if it has a name in any directory. path is where it was last seen.
	isLinked bool
	path     string
	// idleSince is when a poll last saw another name, size or modification time.
	idleSince time.Time
}

// listingTime dates a poll by the monotonic clock and by the store's, which can be a simulated one.
type listingTime struct{ listedAt, storeTime time.Time }

// listing is the state of the directory at one poll.
type listing struct {
	files map[fileID]listedFile
	listingTime
	// isClockChecked is set if a gateway had confirmed storeTime.
	isClockChecked bool
	problem        error
}

type lister struct {
	directory string
	patterns  []string
	sink      Sink
	openLimit int
	// polled has an element after each poll.
	polled chan struct{}

	mutex sync.Mutex
	listing
}

func getOpenLimit() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for an unknown resource.
	return int(min(limit.Cur/descriptorRatio, maxOpenCount))
}

func (l *lister) run(ctx context.Context) {
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		l.mutex.Lock()
		l.problem = l.pollDirectory()
		l.mutex.Unlock()
		select {
		case l.polled <- struct{}{}:
		default:
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}

// getListing returns the last listing. Its files are nil before the first.
func (l *lister) getListing() listing {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.listedAt.IsZero() {
		return listing{problem: l.problem}
	}
	current := l.listing
	current.files = maps.Clone(l.files)
	return current
}

// releaseFile forgets a file that has left the directory, unless it has returned or changed since it had status.
func (l *lister) releaseFile(id fileID, status fileStatus) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	file := l.files[id]
	if file.isPresent || file.fileStatus != status {
		return false
	}
	file.closeHandle()
	delete(l.files, id)
	return true
}

func (l *lister) closeHandles() {
	for _, file := range l.files {
		file.closeHandle()
	}
}

func (f *listedFile) closeHandle() {
	if f.handle != nil {
		f.handle.Close()
		f.handle = nil
	}
}

func getSystemStatus(info fs.FileInfo) *syscall.Stat_t { return info.Sys().(*syscall.Stat_t) }

func getFileID(info, directory fs.FileInfo) fileID {
	id := fileID{Inode: getSystemStatus(info).Ino}
	if device := getSystemStatus(info).Dev; device != getSystemStatus(directory).Dev {
		id.Device = uint64(device) //nolint:unconvert // It is an int32 on macOS.
	}
	return id
}

// pollDirectory needs the mutex.
func (l *lister) pollDirectory() error {
	isClockChecked := l.sink.IsClockChecked()
	current := listingTime{time.Now(), l.sink.GetTime()}
	directory, err := os.Stat(l.directory)
	if err != nil {
		return err
	}
	infos, err := l.statFiles(directory)
	if infos == nil {
		return err
	}
	if l.listedAt.IsZero() {
		l.reopenMovedFiles(infos)
	}
	l.listingTime, l.isClockChecked = current, isClockChecked
	l.updateFiles(infos, current.listedAt)
	return err
}

// isWatched ignores letter case, as the tills' file systems do.
func (l *lister) isWatched(name string) bool {
	return !strings.HasPrefix(name, ".") && slices.ContainsFunc(l.patterns, func(pattern string) bool {
		isMatch, _ := filepath.Match(strings.ToLower(pattern), strings.ToLower(name)) // New has checked the pattern.
		return isMatch
	})
}

// toStatusName returns fileStatus.Name.
func toStatusName(name string) string { return string([]rune(name)) }

// statFiles returns nil if the directory is unreadable. A file with several names keeps the one that it had.
func (l *lister) statFiles(directory fs.FileInfo) (map[fileID]fs.FileInfo, error) {
	entries, err := os.ReadDir(l.directory)
	if err != nil {
		return nil, err
	}
	infos := make(map[fileID]fs.FileInfo, len(entries))
	for _, entry := range entries {
		if !l.isWatched(entry.Name()) {
			continue
		}
		info, statError := os.Stat(filepath.Join(l.directory, entry.Name()))
		switch {
		case errors.Is(statError, fs.ErrNotExist): // It has just been renamed, or is a dangling link.
		case statError != nil:
			err = cmp.Or(err, statError)
		case info.Mode().IsRegular():
			if id := getFileID(info, directory); infos[id] == nil || l.files[id].Name == toStatusName(info.Name()) {
				infos[id] = info
			}
		}
	}
	return infos, err
}

func (l *lister) updateFiles(infos map[fileID]fs.FileInfo, now time.Time) {
	openCount := 0
	for id, file := range l.files {
		if infos[id] != nil {
			continue
		}
		if info, err := file.handle.Stat(); err == nil {
			file.applyInfo(file.Name, info, false, now)
			file.path = getCurrentPath(file.handle)
			openCount++
		} else {
			file.closeHandle()
			file.isPresent = false
		}
		l.files[id] = file
	}
	// The oldest come first, so that their handles are closed before others are opened.
	ids := slices.SortedFunc(maps.Keys(infos), func(a, b fileID) int {
		return cmp.Or(cmp.Compare(getChangeTime(infos[a]), getChangeTime(infos[b])),
			cmp.Compare(a.Inode, b.Inode))
	})
	for index, id := range ids {
		file, info, staysOpen := l.files[id], infos[id], openCount+len(ids)-index <= l.openLimit
		file.path = filepath.Join(l.directory, info.Name())
		if file.handle == nil && (staysOpen || file.mayHaveChanged(info, now)) {
			file.handle, _ = openInode(file.path, id) // The reader reports the error.
		}
		file.applyInfo(toStatusName(info.Name()), info, true, now)
		if !staysOpen {
			file.closeHandle()
		}
		l.files[id] = file
	}
}

func (f *listedFile) mayHaveChanged(info fs.FileInfo, now time.Time) bool {
	return info.Size() != f.Size || info.ModTime().UnixNano() != f.ModifiedAt ||
		getChangeTime(info) != f.ChangedAt || now.Sub(f.idleSince) <= timestampResolution
}

func (f *listedFile) applyInfo(name string, info fs.FileInfo, isPresent bool, now time.Time) {
	status := fileStatus{name, info.Size(), info.ModTime().UnixNano(), getChangeTime(info), f.HeadHash}
	if f.handle != nil && f.mayHaveChanged(info, now) {
		head, err := io.ReadAll(io.NewSectionReader(f.handle, 0, min(status.Size, headBytes)))
		if err == nil {
			status.HeadHash = xxh3.Hash(head)
		}
	}
	if name != f.Name || isPresent != f.isPresent || status.Size != f.Size || status.ModifiedAt != f.ModifiedAt {
		f.idleSince = now
	}
	f.fileStatus, f.isPresent, f.isLinked = status, isPresent, getSystemStatus(info).Nlink > 0
}

func (id fileID) String() string { return fmt.Sprint(id.Device, ":", id.Inode) }
