package vfs

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

func (f osFile) GetCreationTime() (int64, error) {
	var status unix.Statx_t
	err := unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &status)
	if errors.Is(err, unix.ENOSYS) || errors.Is(err, unix.EPERM) { // Linux before 4.11, or a system call filter.
		return 0, nil
	} else if err != nil || status.Mask&unix.STATX_BTIME == 0 {
		return 0, os.NewSyscallError("statx", err)
	}
	return time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)).UnixNano(), nil
}

func (osFile) GetFileID() (uint64, error) { return 0, nil }
