package storage

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

const (
	// maxPendingBytes bounds the staged states that are not published yet.
	maxPendingBytes = 1 << 30
	// bulkDeltaBytes is the size from which a delta waits for a checkpoint at half of MaxWALBytes, so that a rebuild
	// is throttled long before live deltas are.
	bulkDeltaBytes = 256 << 10
)

// ErrClosed reports a write after Close.
var ErrClosed = errors.New("storage is closed")

// Stage joins delta into the newest staged state of its store, and queues the result for the next Sync.
// After any error, such as crdt.ErrStale, ErrGap, ErrDiverged or ErrInvalid, nothing has changed.
// DB keeps delta.Summary, which the caller must not change afterward.
func (db *DB) Stage(delta *wire.Delta) error {
	if err := crdt.CheckShape(delta); err != nil {
		return err
	}
	w := acquireWorkspace()
	defer w.release()
	for {
		base, err := db.getStoreSnapshot(delta.Store, math.MaxInt64)
		if err != nil {
			return err
		}
		if err := crdt.CheckOrder(crdt.GetHead(base.summary), delta); err != nil && !crdt.IsFinalMark(base.summary, delta) {
			return err
		}
		record, err := base.joinDelta(w, delta)
		if err != nil {
			return err
		}
		if err := db.admitWrite(len(record.payload)); err != nil {
			return err
		}
		if isCurrent, err := db.appendStateRecord(base, record); isCurrent || err != nil {
			return err
		}
	}
}

// admitWrite refuses writes while the WAL cannot be written, and delays them while it is over its size limit.
func (db *DB) admitWrite(byteCount int) error {
	if db.wal.hasFailed.Load() {
		if err := db.Sync(); err != nil {
			return err
		}
	}
	limit := db.limits.MaxWALBytes
	if byteCount >= bulkDeltaBytes {
		limit /= 2
	}
	if db.getWALBytes() < limit {
		return nil
	}
	db.maintenanceMutex.Lock()
	defer db.maintenanceMutex.Unlock()
	if db.getWALBytes() < limit {
		return nil
	}
	return db.runCheckpoint(false, nil)
}

// appendStateRecord queues record, unless data was dropped since base was taken.
func (db *DB) appendStateRecord(base *storeSnapshot, record *stateRecord) (isCurrent bool, err error) {
	payloadHash := xxh3.Hash(record.payload)
	db.mutex.Lock()
	defer db.mutex.Unlock()
	s := base.snapshot.shard
	switch {
	case db.context.Err() != nil:
		return false, ErrClosed
	case s.dropCount != base.dropCount:
		return false, nil
	case db.pendingBytes+len(record.payload) > maxPendingBytes:
		return false, fmt.Errorf("%d bytes of staged states await a quorum; %d more would pass the limit of %d",
			db.pendingBytes, len(record.payload), maxPendingBytes)
	}
	record.sequence = db.wal.appendFrame(record.payload, payloadHash)
	db.pendingBytes += len(record.payload)
	state := &s.stores[base.storeIndex]
	state.pending = append(state.pending, record)
	if db.getWALBytes() >= db.limits.CheckpointWALBytes {
		sendSignal(db.maintenanceSignal)
	}
	return true, nil
}

// StagePromise replaces a store's promise, and queues the change for the next Sync.
func (db *DB) StagePromise(store chain.StoreCode, promise crdt.Promise) error {
	if err := db.admitWrite(0); err != nil {
		return err
	}
	db.mutex.Lock()
	defer db.mutex.Unlock()
	if db.context.Err() != nil {
		return ErrClosed
	}
	s, storeIndex, err := db.findStore(store)
	if err != nil {
		return err
	}
	state := &s.stores[storeIndex]
	state.previousPromise, state.promise = state.rewindToSequence(db.wal.durableBytes.Load()).promise, promise
	record := controlRecord{Promise: &promiseRecord{store, promise.Epoch, promise.Claimant}}
	state.promiseSequence = db.appendControlRecord(record)
	return nil
}

// appendControlRecord queues record and returns its sequence number. The caller holds db.mutex.
func (db *DB) appendControlRecord(record controlRecord) int64 {
	data, _ := json.Marshal(record) // No field of controlRecord can fail to marshal.
	payload := append([]byte{controlRecordKind}, data...)
	return db.wal.appendFrame(payload, xxh3.Hash(payload))
}

// Sync makes everything staged before the call durable. Concurrent calls share one fdatasync. After an error, the
// staged changes remain, and the first Sync that succeeds makes them durable.
func (db *DB) Sync() error {
	start := time.Now()
	err := db.wal.sync()
	db.metrics.syncSeconds.Observe(time.Since(start).Seconds())
	return err
}
