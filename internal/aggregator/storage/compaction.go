package storage

import (
	"fmt"
	"slices"
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/vfs"
)

const (
	// maxSegmentsPerDay bounds the blocks that a reader sums for one store-day, apart from layers.
	maxSegmentsPerDay = 4
	// A segment joins a merge if it is at most segmentSizeRatio times the size of the newer data.
	segmentSizeRatio = 2
	// A past day is merged into one segment once its overlays exceed 1/maxOverlayDivisor of its first segment.
	maxOverlayDivisor = 8
)

// mergePolicy decides which segments of a day are rewritten, from the chain's own progress rather than a clock.
type mergePolicy struct {
	minSegmentBytes int
	// Days before these are past, closed to corrections, and past hourly retention.
	firstCurrentDay, firstOpenDay, firstHourlyDay cell.Day
}

// getMergePolicy takes the median store's released-through time as the present, so that a minority of wrong clocks
// expires nothing. Retention also waits for this machine's clock, which covers chains of one or two stores.
func (db *DB) getMergePolicy() mergePolicy {
	var times []int64
	db.mutex.Lock()
	catalog := db.catalog
	for _, s := range db.listShards() {
		for index := range s.stores {
			if summary := s.stores[index].summary; summary != nil {
				times = append(times, summary.ReleasedThrough)
			}
		}
	}
	db.mutex.Unlock()
	policy := mergePolicy{minSegmentBytes: db.limits.MinSegmentBytes}
	if len(times) == 0 {
		return policy
	}
	slices.Sort(times)
	medianTime := min(max(times[(len(times)-1)/2], 0), cell.MaxDay.Time().Unix())
	// A store's business date may trail the UTC date by a day.
	policy.firstCurrentDay = cell.GetDay(time.Unix(medianTime, 0).UTC()) - 1
	policy.firstOpenDay = policy.firstCurrentDay - cell.Day(catalog.CorrectionWindowDays)
	if catalog.HourlyRetentionDays > 0 {
		currentDay := min(policy.firstCurrentDay, cell.GetDay(db.getTime().UTC())-1)
		policy.firstHourlyDay = currentDay - cell.Day(catalog.HourlyRetentionDays)
	}
	return policy
}

// mergePlan merges a day's layers and all but its first keptCount segments into one new segment.
type mergePlan struct {
	keptCount    int
	shouldExpire bool
	// expiredStores, unless it is nil, has the only stores that expire.
	expiredStores model.StoreSet
}

func sumSegmentSizes(segments []*segment) (size int) {
	for _, s := range segments {
		size += s.Size
	}
	return size
}

// planMerge takes the stores whose hours of d another replica has expired, or nil.
func (p mergePolicy) planMerge(d *shardDay, expiredStores model.StoreSet) (plan mergePlan, isNeeded bool) {
	segments, hasLayers := d.segments, len(d.layers) > 0
	if d.day < p.firstHourlyDay {
		return mergePlan{shouldExpire: true}, !d.isFullyExpired()
	}
	if expiredStores != nil {
		return mergePlan{shouldExpire: true, expiredStores: expiredStores}, true
	}
	if hasLayers {
		size := 0
		for _, l := range d.layers {
			size += len(l.block.Bytes())
		}
		for plan.keptCount = len(segments); plan.keptCount > 0; plan.keptCount-- {
			previousSize := segments[plan.keptCount-1].Size
			if plan.keptCount < maxSegmentsPerDay && previousSize > max(segmentSizeRatio*size, p.minSegmentBytes) {
				break
			}
			size += previousSize
		}
		return plan, true
	}
	if len(segments) < 2 {
		return plan, false
	}
	hasLargeOverlays := sumSegmentSizes(segments[1:])*maxOverlayDivisor > segments[0].Size
	return plan, d.day < p.firstOpenDay || d.day < p.firstCurrentDay && hasLargeOverlays
}

// mergeDay builds the segment that plan describes. It calls throttle between stores.
func (b *segmentBuilder) mergeDay(
	snapshot *ShardSnapshot, d *shardDay, plan mergePlan, throttle func() error,
) ([]byte, error) {
	info := segmentInfo{
		ID: snapshot.shard.db.lastSegmentID.Add(1), StoreCount: len(snapshot.storeCodes), IsFullyExpired: plan.shouldExpire,
	}
	b.startSegment(&segment{segmentInfo: info, shard: snapshot.shard.code, day: d.day})
	inputs := *d
	inputs.segments = d.segments[plan.keptCount:]
	for storeIndex, code := range snapshot.storeCodes {
		plan := plan
		plan.shouldExpire = plan.shouldExpire && (plan.expiredStores == nil || plan.expiredStores.Contains(code))
		if err := throttle(); err != nil {
			return nil, err
		}
		if err := snapshot.readDay(d, func() error { return b.mergeStore(&inputs, storeIndex, plan) }); err != nil {
			return nil, err
		}
	}
	var spans []SpanCell
	if err := snapshot.readDay(d, func() (err error) { spans, err = d.appendSpans(nil); return err }); err != nil {
		return nil, err
	}
	return b.finishSegment(spans)
}

func (b *segmentBuilder) mergeStore(inputs *shardDay, storeIndex int, plan mergePlan) (err error) {
	b.parts, err = inputs.appendPartsFor(b.parts[:0], storeIndex, wholeBlockAccess, &b.buffer)
	if err != nil || len(b.parts) == 0 {
		return err
	}
	merged := describeParts(b.parts)
	b.segment.IsFullyExpired = b.segment.IsFullyExpired && (merged.isExpired || plan.shouldExpire)
	if len(b.parts) == 1 && b.parts[0].block.IsByProduct() && !merged.isExpired && !plan.shouldExpire {
		start := len(b.data)
		b.addPart(storeIndex, b.parts[0])
		return verifyBlock(b.data[start:]) // The copy is not decoded, which would check it.
	}
	b.rows, err = b.readRows(b.rows, b.parts)
	if err != nil {
		return err
	}
	if plan.keptCount == 0 && !merged.isExpired && b.computeDigest(inputs.day, b.rows) != merged.digest {
		return fmt.Errorf("the cells of store index %d do not have their digest", storeIndex)
	}
	if plan.shouldExpire {
		merged.isExpired, b.rows = true, block.SumHours(b.rows)
	}
	return b.addRows(storeIndex, merged, b.rows)
}

// installSegment writes the result of a merge, and replaces its inputs in the shard's snapshot. It returns the day
// as the checkpoint records it.
func (db *DB) installSegment(s *shard, d *shardDay, plan mergePlan, merged *segment, data []byte) (*shardDay, error) {
	if err := vfs.WriteFile(db.directory.segments, merged.getFileName(), data); err != nil {
		return nil, err
	}
	if err := db.mapper.openSegment(merged, db.directory.segments, true); err != nil {
		return nil, err
	}
	db.metrics.segmentWrittenBytes.Add(float64(len(data)))
	segments := append(slices.Clone(d.segments[:plan.keptCount]), merged)

	db.mutex.Lock()
	defer db.mutex.Unlock()
	editor := s.editSnapshot()
	current := editor.editDay(d.day)
	current.segments, current.isExpired = segments, current.isExpired || plan.shouldExpire
	current.layers = append([]storeLayer(nil), current.layers[len(d.layers):]...)
	current.layerStores = append([]uint16(nil), current.layerStores[len(d.layers):]...)
	current.spanChanges = append([]SpanCell(nil), current.spanChanges[len(d.spanChanges):]...)
	current.flushedCount += len(d.layers)
	current.flush.next = new(flushRecord)
	if db.getWALBytes() < db.limits.CheckpointWALBytes {
		current.flush.layers = d.layers
	}
	current.flush = current.flush.next
	if plan.shouldExpire {
		editor.expiryCount++
	}
	editor.commitSnapshot()
	return &shardDay{
		day: d.day, isExpired: d.isExpired || plan.shouldExpire, segments: segments, spanTotals: d.spanTotals,
	}, nil
}
