//go:build unix

package vfs

import (
	"errors"
	"fmt"
	"os"

	"github.com/gofrs/flock"
	"golang.org/x/sys/unix"
)

func newDirectoryLock(path string) *flock.Flock { return flock.New(path, flock.SetFlag(os.O_RDONLY)) }

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func (f osFile) Map(size int) ([]byte, func(), error) {
	data, err := unix.Mmap(int(f.Fd()), 0, size, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, nil, fmt.Errorf("cannot map %s (check vm.max_map_count): %w", f.Name(), err)
	}
	_ = unix.Madvise(data, unix.MADV_RANDOM) // Only a hint.
	return data, func() { _ = unix.Munmap(data) }, nil
}

// MeasureAvailableBytes returns the space that an unprivileged process can use on the file system of path.
func MeasureAvailableBytes(path string) (uint64, error) {
	var fileSystem unix.Statfs_t
	err := unix.Statfs(path, &fileSystem)
	return fileSystem.Bavail * uint64(fileSystem.Bsize), err
}
