//go:build unix && !linux

package vfs

func adviseHugePages([]byte, bool) {}
