//go:build unix

package vfs

import "syscall"

var (
	unreadableErrors = []error{syscall.EIO}
	fullErrors       = []error{syscall.ENOSPC, syscall.EDQUOT}
)
