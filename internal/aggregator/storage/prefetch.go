package storage

import (
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/vfs"
)

// Segments are mapped without the kernel's readahead, which can read a whole file for one cell. The parts that are read
// in bulk are prefetched instead, and assumed to stay in the page cache for prefetchInterval. See
// journal/decisions/scale-out.md.
const prefetchInterval = time.Minute

var processStart = time.Now()

// prefetchFile precedes a read of a store's block, which is usually one of many.
func (s *segment) prefetchFile() {
	now, nextTime := time.Since(processStart), s.nextPrefetchTime.Load()
	if int64(now) >= nextTime && s.nextPrefetchTime.CompareAndSwap(nextTime, int64(now+prefetchInterval)) {
		s.useMapping(func(data []byte) { vfs.Prefetch(data, 0, len(data)) })
	}
}

// PrefetchDay starts to read all of a day's cells from the disk.
func (s *ShardSnapshot) PrefetchDay(day cell.Day) {
	for _, d := range s.listDays(day, day) {
		for _, segment := range d.segments {
			segment.prefetchFile()
		}
	}
}

// AddToBatch adds a store's day to batch, so that a scan of several does not wait for one page at a time. It skips the
// days that KeepCached has read, and ignores damage, which the read of the cells reports.
func (s *ShardSnapshot) AddToBatch(batch *vfs.ReadBatch, storeIndex int, day cell.Day) {
	for _, d := range s.listDays(day, day) {
		for _, segment := range d.segments {
			if time.Since(processStart) < time.Duration(segment.nextPrefetchTime.Load()) {
				continue
			}
			_ = vfs.CatchFault(func() error {
				_, extent, _, err := segment.readEntry(firstStoreEntry + storeIndex)
				if extent.end > extent.start {
					segment.useMapping(func(data []byte) { batch.Add(data[extent.start:extent.end]) })
				}
				return err
			})
		}
	}
}

// KeepCached reads the cells of days, so that the kernel evicts other pages first, and returns their size. It has to be
// repeated within prefetchInterval.
func (s *ShardSnapshot) KeepCached(days cell.DayRange) (byteCount int) {
	for _, d := range s.listDays(days.First, days.Last) {
		for _, segment := range d.segments {
			segment.useMapping(func(data []byte) { vfs.KeepCached(data, 0, len(data)) })
			segment.nextPrefetchTime.Store(int64(time.Since(processStart) + prefetchInterval))
			byteCount += segment.Size
		}
	}
	return byteCount
}
