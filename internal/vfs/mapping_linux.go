package vfs

import "golang.org/x/sys/unix"

// adviseHugePages has the uncached parts of a mapping read as huge pages, which spares scattered reads a TLB miss each.
func adviseHugePages(mapping []byte, isEnabled bool) {
	advice := unix.MADV_NOHUGEPAGE
	if isEnabled {
		advice = unix.MADV_HUGEPAGE
	}
	_ = unix.Madvise(mapping, advice) // Only a hint.
}
