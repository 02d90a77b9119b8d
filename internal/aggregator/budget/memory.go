package budget

import (
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/storesum/storesum/internal/cores"
)

// MemoryShares divides the memory that the process may use. The zero value has no page cache.
type MemoryShares struct{ totalBytes int }

// GetPageCacheBytes returns how many bytes of files the node may keep in the page cache: what remains beside the Go
// runtime at its next collection, and a tenth of the memory for the system and for reads of other files.
func (m MemoryShares) GetPageCacheBytes() int {
	samples := []metrics.Sample{
		{Name: "/gc/heap/goal:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"},
		{Name: "/memory/classes/metadata/other:bytes"}, {Name: "/memory/classes/metadata/mspan/inuse:bytes"},
	}
	metrics.Read(samples)
	runtimeBytes := 0
	for _, sample := range samples {
		runtimeBytes += int(min(sample.Value.Uint64(), uint64(m.totalBytes)))
	}
	return max(0, m.totalBytes-m.totalBytes/10-runtimeBytes)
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
	const maxHugePageBytes = 4 << 30
	adviseHugePages(int(min(debug.SetMemoryLimit(-1)/2, int64(total/4), maxHugePageBytes)))
	if os.Getenv("GOGC") == "" {
		heapHeadroomBytes = min(max(minHeapHeadroomBytes, total/8), maxHeapHeadroomBytes)
		keepHeapHeadroom(0)
	}
	return MemoryShares{int(total)}, nil
}

const minHeapHeadroomBytes, maxHeapHeadroomBytes = 640 << 20, 3 << 30

// heapHeadroomBytes is the least growth of the heap between two collections, unless that is over three times the live
// heap. A collection scans every gateway's connection, and one within a storm decides the pages' tail latency.
var heapHeadroomBytes uint64 = minHeapHeadroomBytes

// keepHeapHeadroom adjusts the collector's percentage, which is oldPercent, now and after each later collection.
func keepHeapHeadroom(oldPercent int) {
	const defaultPercent = 100
	minLiveBytes := heapHeadroomBytes / 3
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	percent := max(defaultPercent, int(100*heapHeadroomBytes/max(samples[0].Value.Uint64(), minLiveBytes)))
	if 5*max(percent-oldPercent, oldPercent-percent) > oldPercent { // Each change stops the world.
		debug.SetGCPercent(percent)
		oldPercent = percent
	}
	runtime.AddCleanup(new(*byte), keepHeapHeadroom, oldPercent)
}

// minEarlyCollectionInterval keeps CollectEarly from adding to the collections of a busy node.
const minEarlyCollectionInterval = 2 * time.Second

// CollectEarly runs the garbage collector if isNeeded is set, or the heap has used a third of its headroom. Calling it
// while no store is releasing leaves the rest to the next storm, which then seldom needs a collection.
// The collector takes a quarter of the processors, which with the spare ones would be half of the cores.
// See journal/decisions/storm-tail.md.
func CollectEarly(isNeeded bool) { collectAfter(1.0/3, isNeeded) }

// CollectLate runs the garbage collector if the runtime is about to. The runtime would take the spare processors too,
// and make the pages that allocate assist it.
func CollectLate() {
	if os.Getenv("LATE") != "" {
		collectAfter(0.7, false)
	}
}

func collectAfter(headroomShare float64, isNeeded bool) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/goal:bytes"},
	}
	metrics.Read(samples)
	live, used, goal := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
	allowedBytes := uint64(headroomShare * float64(min(goal-min(goal, live), heapHeadroomBytes)))
	if !isNeeded {
		var statistics debug.GCStats
		debug.ReadGCStats(&statistics)
		isNeeded = used >= live+allowedBytes && time.Since(statistics.LastGC) > minEarlyCollectionInterval
	}
	if isNeeded {
		cores.RunWithoutSpareProcessors(runtime.GC)
	}
}
