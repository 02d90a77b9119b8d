package storage

import (
	"errors"
	"path"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/cores"
	"github.com/storesum/storesum/internal/crdt"
)

// maxCompactionBytes bounds the segments that one checkpoint rewrites for days without new layers, so that a
// backlog of compactions cannot hold up the WAL.
const maxCompactionBytes = 256 << 20

// capturedShard is a shard's state at the WAL position of a checkpoint.
type capturedShard struct {
	snapshot *ShardSnapshot
	stores   []storeState
	days     []*shardDay // snapshot.days, with each merged day replaced.
}

// Checkpoint moves all published layers to segments, runs the compactions that are due, and empties the WAL.
// Background work does the same by itself, throttled.
func (db *DB) Checkpoint() error {
	db.maintenanceMutex.Lock()
	defer db.maintenanceMutex.Unlock()
	return db.runCheckpoint(false, nil)
}

// runCheckpoint is Checkpoint for a caller that holds maintenanceMutex. If it fails, the previous checkpoint and the
// WAL still describe everything. It also expires the store-days in expired.
func (db *DB) runCheckpoint(isThrottled bool, expired map[chain.ShardCode]StoreDays) error {
	if db.context.Err() != nil {
		return ErrClosed
	}
	start := time.Now()
	c, shards, sequence := db.captureState()
	if err := db.wal.sync(); err != nil {
		return err
	}
	err := db.mergeDays(shards, isThrottled, expired)
	db.mapper.updateMappings(db.listShards())
	if err != nil {
		return err
	}
	c.LastSegmentID = db.lastSegmentID.Load()
	liveNames := map[string]bool{}
	for _, s := range shards {
		if err := c.addStores(s.snapshot.shard.code, s.snapshot.storeCodes, s.stores); err != nil {
			return err
		}
		for _, d := range s.days {
			c.addDay(s.snapshot.shard.code, d)
			for _, segment := range d.segments {
				liveNames[segment.getFileName()] = true
			}
		}
	}
	if err := c.writeFile(db.directory); err != nil {
		return err
	}
	db.checkpointFileIndex = c.WALStart.FileIndex
	db.checkpointedBytes.Store(sequence)
	db.metrics.checkpointSeconds.Observe(time.Since(start).Seconds())
	db.mapper.addReachableNames(liveNames)
	return errors.Join(db.wal.recycleFile(1-db.checkpointFileIndex), db.directory.removeOtherSegments(liveNames))
}

// captureState returns a consistent cut of the shards, and the WAL position and sequence number that it ends at.
func (db *DB) captureState() (c *checkpoint, shards []capturedShard, sequence int64) {
	db.mutex.Lock()
	defer db.mutex.Unlock()
	for _, s := range db.listShards() {
		snapshot := s.snapshot.Load()
		shards = append(shards, capturedShard{snapshot, slices.Clone(s.stores), slices.Clone(snapshot.days)})
	}
	walStart := db.wal.rotateFiles(db.checkpointFileIndex)
	c = &checkpoint{Format: directoryFormat, ChainID: db.catalog.ChainID, WALStart: walStart}
	return c, shards, db.wal.appendedBytes.Load()
}

func (c *checkpoint) addStores(shard chain.ShardCode, codes []chain.StoreCode, states []storeState) error {
	for storeIndex, state := range states {
		for _, record := range state.pending {
			c.pendingPayloads = append(c.pendingPayloads, record.payload)
		}
		if state.summary == nil && state.magnitudes.IsEmpty() && state.promise == (crdt.Promise{}) {
			continue
		}
		summary, err := proto.Marshal(state.summary)
		if err != nil {
			return err
		}
		promise := promiseRecord{codes[storeIndex], state.promise.Epoch, state.promise.Claimant}
		c.Stores = append(c.Stores, checkpointStore{promise, shard, summary, state.magnitudes})
	}
	return nil
}

// mergeDays runs the merge that each day needs. A throttled run uses half of one core.
func (db *DB) mergeDays(shards []capturedShard, isThrottled bool, expired map[chain.ShardCode]StoreDays) error {
	builderCount, taskCount := cores.GetCount(), fileConcurrency
	if isThrottled {
		builderCount, taskCount = 1, 2
	}
	if !db.hasWorkers {
		taskCount = 1
	}
	// Tasks outnumber builders, so that files sync while the next ones are built.
	builders := sync.Pool{New: func() any { return new(segmentBuilder) }}
	builderSlots := make(chan struct{}, builderCount)
	group, ctx := errgroup.WithContext(db.context)
	group.SetLimit(taskCount)
	policy, compactionBytes := db.getMergePolicy(), 0
	for _, s := range shards {
		for dayIndex, d := range s.days {
			plan, isNeeded := policy.planMerge(d, expired[s.snapshot.shard.code][d.day])
			if isNeeded && len(d.layers) == 0 {
				isNeeded = compactionBytes < maxCompactionBytes
				compactionBytes += sumSegmentSizes(d.segments)
			}
			if !isNeeded {
				continue
			}
			group.Go(func() (err error) {
				builder := builders.Get().(*segmentBuilder)
				defer builders.Put(builder)
				builderSlots <- struct{}{}
				data, err := builder.mergeDay(s.snapshot, d, plan, db.newThrottle(ctx, isThrottled))
				<-builderSlots
				if err == nil {
					s.days[dayIndex], err = db.installSegment(s.snapshot.shard, d, plan, builder.segment, data)
				}
				return err
			})
		}
	}
	return group.Wait()
}

func (d dataDirectory) removeOtherSegments(liveNames map[string]bool) error {
	names, err := d.segments.List()
	for _, name := range names {
		if !liveNames[name] && path.Ext(name) == ".seg" {
			err = errors.Join(err, d.segments.Remove(name))
		}
	}
	return err
}
