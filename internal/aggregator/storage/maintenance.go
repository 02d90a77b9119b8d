package storage

import (
	"context"
	"time"
)

const (
	maintenanceInterval = 5 * time.Second
	// A WAL of at least minCheckpointWALBytes is checkpointed after checkpointDelay, and any WAL after maxCheckpointDelay.
	minCheckpointWALBytes = 4 << 20
	checkpointDelay       = time.Minute
	maxCheckpointDelay    = time.Hour
	// throttleQuantum is the longest that throttled work holds a core, and so the longest that it delays a query.
	throttleQuantum = time.Millisecond
)

// sleep waits for duration, or until ctx is cancelled.
func sleep(ctx context.Context, duration time.Duration) error {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err()
}

// newThrottle returns a function to call between small steps of background work. It sleeps for as long as the work
// has run, unless the WAL is growing toward the size at which writes wait.
func (db *DB) newThrottle(ctx context.Context, isThrottled bool) func() error {
	start := time.Now()
	return func() error {
		if isThrottled && time.Since(start) >= throttleQuantum && db.getWALBytes() < db.limits.CheckpointWALBytes {
			defer func() { start = time.Now() }()
			return sleep(ctx, throttleQuantum)
		}
		return ctx.Err()
	}
}

// runMaintenance drops damaged days and runs checkpoints until Close.
func (db *DB) runMaintenance() {
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	lastEmptyTime, lastSmallTime := time.Now(), time.Now()
	var retryTime time.Time
	for {
		select {
		case <-db.context.Done():
			return
		case <-db.maintenanceSignal:
		case <-ticker.C:
		}
		db.repairDamage()
		now, walBytes := time.Now(), db.getWALBytes()
		if walBytes == 0 {
			lastEmptyTime = now
		}
		if walBytes < minCheckpointWALBytes {
			lastSmallTime = now
		}
		isUrgent := walBytes >= db.limits.CheckpointWALBytes
		isOverdue := now.Sub(lastSmallTime) >= checkpointDelay || now.Sub(lastEmptyTime) >= maxCheckpointDelay
		if now.Before(retryTime) || !isUrgent && !isOverdue && !db.isCheckpointRequested.Load() && !db.isCompactionDue() {
			continue
		}
		if err := db.runBackgroundCheckpoint(isUrgent); err == nil {
			lastEmptyTime, lastSmallTime = now, now
		} else if db.context.Err() == nil {
			db.metrics.checkpointFailureCount.Inc()
			db.logger.Error("checkpoint failed; the WAL keeps all data, and the checkpoint will be retried", "error", err)
			retryTime = time.Now().Add(maintenanceInterval)
		}
	}
}

func (db *DB) runBackgroundCheckpoint(isUrgent bool) error {
	db.maintenanceMutex.Lock()
	defer db.maintenanceMutex.Unlock()
	if isUrgent && db.getWALBytes() < db.limits.CheckpointWALBytes {
		return nil // A writer ran a checkpoint in the meantime.
	}
	err := db.runCheckpoint(!isUrgent, nil)
	if err == nil {
		db.isCheckpointRequested.Store(false)
	}
	return err
}

// isCompactionDue reports whether some day needs a merge although it has no layers.
func (db *DB) isCompactionDue() bool {
	policy := db.getMergePolicy()
	for _, s := range db.listShards() {
		for _, d := range s.snapshot.Load().days {
			if len(d.layers) > 0 {
				continue
			}
			if _, isNeeded := policy.planMerge(d, nil); isNeeded {
				return true
			}
		}
	}
	return false
}
