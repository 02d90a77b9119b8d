package vfs

import (
	"syscall"

	"golang.org/x/sys/windows"
)

// No Windows call returns syscall.EIO or syscall.ENOSPC, but memfs does.
var (
	unreadableErrors = []error{
		syscall.EIO, windows.ERROR_CRC, windows.ERROR_SECTOR_NOT_FOUND, windows.ERROR_READ_FAULT, windows.ERROR_IO_DEVICE,
		windows.ERROR_DEVICE_HARDWARE_ERROR, windows.ERROR_FILE_CORRUPT,
	}
	fullErrors = []error{
		syscall.ENOSPC, windows.ERROR_DISK_FULL, windows.ERROR_HANDLE_DISK_FULL, windows.ERROR_DISK_QUOTA_EXCEEDED,
	}
)
