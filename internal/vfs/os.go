package vfs

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/gofrs/flock"
)

// LockedDirectory is an operating system directory under an exclusive advisory lock.
type LockedDirectory struct {
	Directory
	lock *flock.Flock
}

// Lock creates the directory at path if needed, and locks it until Close or the end of the process.
func Lock(path string) (*LockedDirectory, error) {
	directory, err := createDirectory(path)
	if err != nil {
		return nil, err
	}
	lock := newDirectoryLock(path)
	isLocked, err := lock.TryLock()
	if err != nil {
		return nil, fmt.Errorf("cannot lock directory %s: %w", path, err)
	}
	if !isLocked {
		return nil, fmt.Errorf("directory %s is locked by another process; stop it or choose another directory", path)
	}
	return &LockedDirectory{directory, lock}, nil
}

// Close releases the lock.
func (d *LockedDirectory) Close() error { return d.lock.Close() }

type osDirectory struct {
	path string
	// mutex makes parallel callers sleep, where the kernel would have them spin on the directory's lock.
	mutex sync.Mutex
}

func createDirectory(path string) (Directory, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	// An unreadable parent was prepared by an administrator, and one that cannot sync is read-only.
	err := syncDirectory(filepath.Join(path, ".."))
	if err != nil && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EINVAL) {
		return nil, err
	}
	return &osDirectory{path: path}, nil
}

func (d *osDirectory) Open(name string) (File, error) { return d.openFile(name, os.O_RDWR) }

func (d *osDirectory) Create(name string) (File, error) {
	if err := d.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.openFile(name, os.O_RDWR|os.O_CREATE|os.O_EXCL)
}

func (d *osDirectory) openFile(name string, flags int) (File, error) {
	file, err := os.OpenFile(filepath.Join(d.path, name), flags, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

func (d *osDirectory) Rename(oldName, newName string) error {
	return os.Rename(filepath.Join(d.path, oldName), filepath.Join(d.path, newName))
}

func (d *osDirectory) Remove(name string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return os.Remove(filepath.Join(d.path, name))
}

func (d *osDirectory) List() (names []string, err error) {
	entries, err := os.ReadDir(d.path)
	for _, entry := range entries {
		if !entry.IsDir() {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

func (d *osDirectory) Sync() error { return syncDirectory(d.path) }

func (d *osDirectory) OpenSubdirectory(name string) (Directory, error) {
	return createDirectory(filepath.Join(d.path, name))
}

type osFile struct{ *os.File }

func (f osFile) GetSize() (int64, error) { return f.Seek(0, io.SeekEnd) }
