package storage

import (
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/vfs"
)

const (
	scrubStartDelay     = 10 * time.Second
	scrubInterval       = time.Hour // Between the end of one pass and the start of the next.
	scrubBytesPerSecond = 8 << 20
)

type damagedDay struct {
	shard      *shard
	day        cell.Day
	generation int64
}

func (db *DB) reportDamage(day damagedDay, cause error) {
	db.mutex.Lock()
	defer db.mutex.Unlock()
	db.damagedDays[day] = cause
	sendSignal(db.maintenanceSignal)
}

// repairDamage drops the reported days, and asks the owner of the DB to fetch them again.
func (db *DB) repairDamage() {
	if stores := db.dropDamagedDays(damaged); len(stores) > 0 && db.onDamage != nil {
		db.onDamage(stores)
	}
}

// dropDamagedDays drops the reported days, and returns the stores that lost their summaries.
func (db *DB) dropDamagedDays(state visibility) (stores []chain.StoreCode) {
	db.maintenanceMutex.Lock()
	defer db.maintenanceMutex.Unlock()
	db.mutex.Lock()
	reports := db.damagedDays
	db.damagedDays = map[damagedDay]error{}
	db.mutex.Unlock()
	for report, cause := range reports {
		d := report.shard.snapshot.Load().findDay(report.day)
		if d == nil || d.generation != report.generation {
			continue
		}
		storeIndexes := listStoresInSegments(d, len(report.shard.snapshot.Load().storeCodes))
		dropped := db.dropDay(report.shard, report.day, storeIndexes, state)
		db.metrics.damageCount.Inc()
		db.isCheckpointRequested.Store(true)
		db.logger.Error("dropped a damaged day; it will be fetched from peers and gateways",
			"error", cause, "store_count", len(dropped))
		stores = append(stores, dropped...)
	}
	slices.Sort(stores)
	return slices.Compact(stores)
}

// listStoresInSegments returns the indexes of the stores that have, or may have, a part in the segments of d.
func listStoresInSegments(d *shardDay, storeCount int) map[int]bool {
	indexes := map[int]bool{}
	for storeIndex := range storeCount {
		var parts []blockReference
		err := vfs.CatchFault(func() (err error) { parts, err = d.appendParts(nil, storeIndex, false); return err })
		indexes[storeIndex] = err != nil || len(parts) > 0
	}
	return indexes
}

// dropDay logs and applies the loss of a day. It affects the stores in storeIndexes, and those with layers for the day.
func (db *DB) dropDay(s *shard, day cell.Day, storeIndexes map[int]bool, state visibility) (stores []chain.StoreCode) {
	db.mutex.Lock()
	defer db.mutex.Unlock()
	editor := s.editSnapshot()
	for _, l := range editor.findDay(day).layers {
		storeIndexes[int(l.storeIndex)] = true
	}
	for storeIndex, store := range s.stores {
		hasPendingLayer := slices.ContainsFunc(store.pending, func(record *stateRecord) bool {
			return record.findLayer(day) != nil
		})
		// A store without a summary has nothing to lose, unless a pending repair builds on its remaining days.
		hasState := store.summary != nil || len(store.pending) > 0 && editor.visibilities[storeIndex] != visible
		if hasPendingLayer || hasState && storeIndexes[storeIndex] {
			stores = append(stores, editor.storeCodes[storeIndex])
		}
	}
	db.appendControlRecord(controlRecord{DropDay: &dropDayRecord{s.code, day, stores}})
	editor.dropDay(day, stores, state)
	editor.commitSnapshot()
	return stores
}

// Scrub verifies every segment at full speed, and drops the damaged days. Background work does the same by itself.
func (db *DB) Scrub() {
	db.scrubSegments(func(int) error { return nil })
	db.repairDamage()
}

// runScrubber verifies every segment, again and again, until Close.
func (db *DB) runScrubber() {
	for delay := scrubStartDelay; sleep(db.context, delay) == nil; delay = scrubInterval {
		db.scrubSegments(func(byteCount int) error {
			return sleep(db.context, time.Duration(byteCount)*time.Second/scrubBytesPerSecond)
		})
	}
}

// scrubSegments verifies the segments of each day, and calls throttle with their size. It stops if that fails.
func (db *DB) scrubSegments(throttle func(byteCount int) error) {
	var buffer []byte
	for _, s := range db.listShards() {
		for day := cell.Day(0); ; day++ {
			days := s.snapshot.Load().listDays(day, cell.MaxDay)
			if len(days) == 0 {
				break
			}
			day = days[0].day
			byteCount := sumSegmentSizes(days[0].segments)
			buffer = slices.Grow(buffer[:0], byteCount)
			db.scrubDay(s, days[0], buffer)
			db.metrics.scrubbedBytes.Add(float64(byteCount))
			if throttle(byteCount) != nil {
				return
			}
		}
	}
}

// scrubDay reads files by name rather than through their mappings, which finds deleted files too and keeps cold
// history out of the process's resident set.
func (db *DB) scrubDay(s *shard, d *shardDay, buffer []byte) {
	for _, mapped := range d.segments {
		stored := segment{segmentInfo: mapped.segmentInfo, shard: mapped.shard, day: mapped.day}
		err := vfs.ReadRange(db.directory.segments, stored.getFileName(), buffer[:stored.Size], 0)
		if err == nil {
			stored.setData(buffer[:stored.Size])
		} else if !vfs.IsDamage(err) {
			db.logger.Warn("cannot scrub a segment", "error", err)
			continue
		}
		// A merge may have replaced the segment, and removed its file, in the meantime.
		snapshot := s.snapshot.Load()
		if current := snapshot.findDay(d.day); current != nil && slices.Contains(current.segments, mapped) {
			_ = snapshot.readDay(d, stored.verifyChecksums) // It reports the damage.
		}
	}
}
