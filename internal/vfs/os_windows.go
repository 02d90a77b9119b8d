package vfs

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/gofrs/flock"
)

// newDirectoryLock locks a file in the directory, because LockFileEx accepts no directory.
func newDirectoryLock(path string) *flock.Flock { return flock.New(filepath.Join(path, "lock")) }

// syncDirectory does nothing, because FlushFileBuffers refuses the read-only handle that os.Open returns. NTFS journals
// directory changes in order, so the next File.Sync makes them durable.
func syncDirectory(string) error { return nil }

// Map is not supported: only the client runs on Windows, and it maps no file.
func (f osFile) Map(int) ([]byte, func(), error) {
	return nil, nil, fmt.Errorf("cannot map %s: %w", f.Name(), errors.ErrUnsupported)
}
