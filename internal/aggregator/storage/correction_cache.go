package storage

import (
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/vfs"
	"github.com/storesum/storesum/internal/wire"
)

// A late return looks up its old cell, and a storm has returns in almost every store-day of the correction window. From
// the page cache that takes 0.2 s, and from the disk 8 s. See journal/decisions/ingest-cost.md.
const (
	correctionCacheDelay    = time.Second // After a start, so that recovery has the disk first.
	correctionCacheInterval = 30 * time.Second
	// Those days take at most the page cache over correctionCacheDivisor.
	correctionCacheDivisor = 3
)

// GetSpareCacheBytes returns the part of Options.GetPageCacheBytes that the correction window leaves.
func (db *DB) GetSpareCacheBytes() int {
	return db.getPageCacheBytes() - int(db.cachedBytes.Load())
}

// runCorrectionCache keeps the days of the correction window in the page cache until Close.
func (db *DB) runCorrectionCache() {
	if db.getPageCacheBytes == nil {
		return
	}
	for delay := correctionCacheDelay; sleep(db.context, delay) == nil; delay = correctionCacheInterval {
		db.cacheOpenDays(int64(db.getPageCacheBytes() / correctionCacheDivisor))
	}
}

// cacheOpenDays reads the days that take corrections, newest first, until it has read maxBytes.
func (db *DB) cacheOpenDays(maxBytes int64) {
	policy := db.getMergePolicy()
	day := policy.firstCurrentDay + 2 // A store's business date may lead the UTC date by a day.
	var byteCount int64
	for ; day >= policy.firstOpenDay && byteCount < maxBytes && db.context.Err() == nil; day-- {
		for _, s := range db.listShards() {
			byteCount += int64(s.snapshot.Load().KeepCached(cell.DayRange{First: day, Last: day}))
		}
	}
	db.firstCachedDay.Store(int32(day + 1))
	db.cachedBytes.Store(byteCount)
}

// prefetchUncachedDays starts to read the store's other days that delta changes, all at once.
func (v *storeSnapshot) prefetchUncachedDays(delta *wire.Delta) {
	var batch vfs.ReadBatch
	for _, input := range delta.Blocks {
		if input.Day < v.snapshot.shard.db.firstCachedDay.Load() {
			v.snapshot.AddToBatch(&batch, v.storeIndex, cell.Day(input.Day))
		}
	}
	batch.Start()
}
