//go:build unix

package vfs

import (
	"errors"
	"os"
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// CatchFault calls read, and returns an error if it touches a mapped page that the file no longer backs.
func CatchFault(read func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if recovered := recover(); recovered != nil {
			if _, isFault := recovered.(interface{ Addr() uintptr }); !isFault {
				panic(recovered)
			}
			err = errors.New("mapped file is truncated or unreadable")
		}
	}()
	return read()
}

// prefetchChunkBytes is Linux's default limit for one MADV_WILLNEED.
const prefetchChunkBytes = 128 << 10

// Prefetch starts to read mapping[start:end] from the disk.
func Prefetch(mapping []byte, start, end int) {
	for start -= start % os.Getpagesize(); start < end; start += prefetchChunkBytes {
		_ = unix.Madvise(mapping[start:min(end, start+prefetchChunkBytes)], unix.MADV_WILLNEED) // Only a hint.
	}
}

// KeepCached reads a byte of each page of mapping[start:end], so that the kernel evicts other pages first. It undoes
// the MADV_RANDOM of File.Map, because Linux 6.4 and later do not count the accesses to such a mapping.
func KeepCached(mapping []byte, start, end int) {
	mapping = mapping[start-start%os.Getpagesize() : end]
	_ = unix.Madvise(mapping, unix.MADV_NORMAL) // Only a hint.
	adviseHugePages(mapping, true)
	touchPages(mapping)
}

// AllowEviction is for a mapping that is read through a ReadBatch. The kernel then counts its accesses, and reads no
// huge pages, each of which would evict hundreds of small ones.
func AllowEviction(mapping []byte, start, end int) {
	mapping = mapping[start-start%os.Getpagesize() : end]
	_ = unix.Madvise(mapping, unix.MADV_NORMAL) // Only a hint.
	adviseHugePages(mapping, false)
}

func touchPages(mapping []byte) {
	// The read that needs a damaged page reports it.
	_ = CatchFault(func() error {
		var sum byte
		for offset := 0; offset < len(mapping); offset += os.Getpagesize() {
			sum += mapping[offset]
		}
		runtime.KeepAlive(sum)
		return nil
	})
}
