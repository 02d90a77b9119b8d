package vfs

import (
	"cmp"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ReadBatch reads scattered parts of mapped files from the disk together, where page faults would read one at a time.
// It is only a hint: the caller reads the mappings as usual, and so meets any damage. The zero value is empty.
type ReadBatch struct {
	// ranges have whole pages. After Start, they are the uncached ones.
	ranges    []addressRange
	residency []byte
}

type addressRange struct{ start, end uintptr }

var pageMask = uintptr(os.Getpagesize() - 1)

// Add includes a part of a mapping, which must stay mapped until Start returns false or Wait returns.
func (b *ReadBatch) Add(data []byte) {
	address := uintptr(unsafe.Pointer(unsafe.SliceData(data)))
	added := addressRange{address &^ pageMask, (address + uintptr(len(data)) + pageMask) &^ pageMask}
	if len(data) > 0 && (len(b.ranges) == 0 || b.ranges[len(b.ranges)-1] != added) {
		b.ranges = append(b.ranges, added)
	}
}

// Start begins to read the parts that the page cache lacks. If there are none, it returns false and empties the batch.
func (b *ReadBatch) Start() (mustWait bool) {
	slices.SortFunc(b.ranges, func(a, b addressRange) int { return cmp.Compare(a.start, b.start) })
	uncached := b.ranges[:0]
	for index := 0; index < len(b.ranges); {
		merged := b.ranges[index]
		for index++; index < len(b.ranges) && b.ranges[index].start <= merged.end; index++ {
			merged.end = max(merged.end, b.ranges[index].end)
		}
		if b.isCached(merged) {
			continue
		}
		uncached = append(uncached, merged)
		for start := merged.start; start < merged.end; start += prefetchChunkBytes {
			addressRange{start, min(merged.end, start+prefetchChunkBytes)}.advise(unix.MADV_WILLNEED)
		}
	}
	b.ranges = uncached
	return len(uncached) > 0
}

// Wait returns once the reads have ended, and empties the batch. It waits in a system call, during which the runtime
// gives the processor to another goroutine. A page fault would keep it. Before Linux 5.14, it returns at once.
func (b *ReadBatch) Wait() {
	for _, r := range b.ranges {
		r.advise(unix.MADV_POPULATE_READ)
	}
	b.ranges = b.ranges[:0]
}

func (b *ReadBatch) isCached(r addressRange) bool {
	pageCount := int((r.end - r.start) / (pageMask + 1))
	b.residency = slices.Grow(b.residency[:0], pageCount)[:pageCount]
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, r.start, r.end-r.start, uintptr(unsafe.Pointer(&b.residency[0])))
	return errno != 0 || !slices.ContainsFunc(b.residency, func(state byte) bool { return state&1 == 0 })
}

func (r addressRange) advise(advice uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, r.start, r.end-r.start, advice) // Only a hint.
}
