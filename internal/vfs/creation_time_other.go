//go:build !linux

package vfs

func (osFile) GetCreationTime() (int64, error) { return 0, nil }
