package watch

// A till can keep writing to a file that has left the pattern or the directory. A handle follows that file, and its
// record lets the next process open it again.

import (
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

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
