//go:build !race

package budget

import (
	"bytes"
	"os"
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// adviseHugePages has the first heapBytes of the Go heap backed by transparent huge pages, on a kernel that grants them
// only on request. The runtime makes no such request, and each mapping that it adds starts without one. So this grows
// the heap once with untouched memory, whose addresses the runtime keeps and fills from the lowest.
// See journal/decisions/page-path.md.
func adviseHugePages(heapBytes int) {
	mode, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	if err != nil || !bytes.Contains(mode, []byte("[madvise]")) {
		return
	}
	const chunkBytes = 32 << 20 // The runtime clears a whole chunk if it overlaps memory that has been used.
	chunks := make([][]byte, heapBytes/chunkBytes)
	for index := range chunks {
		chunks[index] = make([]byte, chunkBytes)
		_ = unix.Madvise(chunks[index], unix.MADV_HUGEPAGE) // A failure only leaves the page size unchanged.
	}
	runtime.KeepAlive(chunks)
	debug.FreeOSMemory()
}
