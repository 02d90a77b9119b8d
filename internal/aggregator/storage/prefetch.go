package storage

import (
	"runtime"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/vfs"
)

// Segments are mapped without the kernel's readahead, which can read a whole file for one cell. The parts that are read
// in bulk are prefetched instead, and assumed to stay in the page cache for prefetchInterval. See journal/scale-out.md.
const prefetchInterval = time.Minute

var processStart = time.Now()

// prefetchFile precedes a read of a store's block, which is usually one of many.
func (s *segment) prefetchFile() {
	now, nextTime := time.Since(processStart), s.nextPrefetchTime.Load()
	if int64(now) >= nextTime && s.nextPrefetchTime.CompareAndSwap(nextTime, int64(now+prefetchInterval)) {
		vfs.Prefetch(s.data, 0, len(s.data))
	}
}

// Prefetch starts to read a day's cells of one store or AllStores from the disk, so that a scan does not wait for one
// page at a time. It ignores damage, which the read that needs the cells reports.
func (s *ShardSnapshot) Prefetch(storeIndex int, day cell.Day) {
	for _, d := range s.listDays(day, day) {
		for _, segment := range d.segments {
			if storeIndex == AllStores {
				segment.prefetchFile()
				continue
			}
			_ = vfs.CatchFault(func() error {
				_, data, _, err := segment.readEntry(firstStoreEntry + storeIndex)
				if start := cap(segment.data) - cap(data); len(data) > 0 {
					vfs.Prefetch(segment.data, start, start+len(data))
				}
				return err
			})
		}
		runtime.KeepAlive(d)
	}
}
