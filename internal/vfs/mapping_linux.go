package vfs

import "golang.org/x/sys/unix"

// adviseHugePages has the uncached parts of a mapping read as huge pages, which spares scattered reads a TLB miss each.
func adviseHugePages(mapping []byte) {
	_ = unix.Madvise(mapping, unix.MADV_HUGEPAGE) // Only a hint.
}
