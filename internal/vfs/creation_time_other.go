//go:build !linux && !windows

package vfs

func (osFile) GetCreationTime() (int64, error) { return 0, nil }

func (osFile) GetFileID() (uint64, error) { return 0, nil }
