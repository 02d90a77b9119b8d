// Package vfs is the file system interface of both tiers, so that tests can substitute one that fails (memfs).
package vfs

import (
	"errors"
	"io"
	"io/fs"
	"slices"
)

// Directory holds files. Creating, renaming or removing a file is durable only after Sync on the file's own directory.
// A name may be a slash-separated path into a subdirectory.
type Directory interface {
	// Open opens an existing file for reading and writing.
	Open(name string) (File, error)
	// Create makes an empty file. It unlinks any earlier one, whose other hard links and mappings keep their content.
	Create(name string) (File, error)
	Rename(oldName, newName string) error
	Remove(name string) error
	// List returns the names of the files, without subdirectories, in ascending order.
	List() ([]string, error)
	Sync() error
	// OpenSubdirectory returns a subdirectory, which it creates durably if needed.
	OpenSubdirectory(name string) (Directory, error)
}

// File is an open file. Writes are durable only after Sync.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	GetSize() (int64, error)
	// GetCreationTime returns Unix nanoseconds, or 0 if the file system has no such time. A copy of the file has another
	// one, while a rename, a change of owner and a snapshot of the disk keep it.
	GetCreationTime() (int64, error)
	// GetFileID returns the file system's id of the file on Windows, where a copy can keep its creation time, and else 0.
	GetFileID() (uint64, error)
	Truncate(size int64) error
	Sync() error
	// Map maps the first size bytes read-only and without readahead. The mapping outlives Close, until unmap.
	Map(size int) (data []byte, unmap func(), err error)
}

// IsDamage reports whether err, from Open or a read, means that a file's content is lost, as opposed to a lack of
// resources or permissions.
func IsDamage(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || IsUnreadable(err) ||
		errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

// IsUnreadable reports whether err, from a read, means a bad sector.
func IsUnreadable(err error) bool { return isAnyError(err, unreadableErrors) }

// IsFull reports whether err, from a write, means that the file system or a quota has no free space.
func IsFull(err error) bool { return isAnyError(err, fullErrors) }

func isAnyError(err error, targets []error) bool {
	return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
}
