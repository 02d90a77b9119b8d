package budget

import (
	"fmt"
	"os"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// MemoryShares divides the memory that the process may use.
type MemoryShares struct {
	// HeapBytes is the Go runtime's limit.
	HeapBytes int
	// PageCacheBytes is for the mapped sums. What remains is for the cells of the correction window, and for the system.
	PageCacheBytes int
}

// LimitMemory gives the Go runtime half of the memory of the process's cgroup, or of the machine if that has no limit.
// GOMEMLIMIT replaces that half. It must precede New.
func LimitMemory() (MemoryShares, error) {
	total, err := memlimit.FromSystem()
	if err != nil {
		return MemoryShares{}, fmt.Errorf("cannot read the machine's memory size: %w", err)
	}
	if limit, err := memlimit.FromCgroup(); err == nil {
		total = min(total, limit)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(total / 2))
	}
	return MemoryShares{HeapBytes: int(debug.SetMemoryLimit(-1)), PageCacheBytes: int(total / 8 * 5)}, nil
}
