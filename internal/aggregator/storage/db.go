// Package storage keeps an aggregator's replicas of store states durable, and serves immutable snapshots of them.
// See docs/internals/storage.md.
package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/vfs"
	"github.com/storesum/storesum/internal/wire"
)

// Options configures Open. Only Catalog is required.
type Options struct {
	Catalog    *chain.Catalog
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// OnDamage is called from a background goroutine, after damaged days were dropped and the summaries of stores
	// reset. Scans that include those stores return ErrDamaged until each has regained the
	// newest state that was published.
	OnDamage func(stores []chain.StoreCode)
	// GetTime is the wall clock, which decides retention. The default is time.Now.
	GetTime func() time.Time
	// GetPageCacheBytes returns the node's share of the page cache. Without it, no cells are read in advance.
	GetPageCacheBytes func() int
	// DisableWorkers is for simulations and tests: no background work runs, the caller calls Checkpoint and Scrub, and
	// file operations happen in a reproducible order.
	DisableWorkers bool
	// Limits replaces those default limits that it sets.
	Limits Limits
}

// Limits are the sizes that tests scale down.
type Limits struct {
	// CheckpointWALBytes is the WAL size that starts a checkpoint at once.
	CheckpointWALBytes int64
	// MaxWALBytes is the WAL size at which writes wait for a checkpoint.
	MaxWALBytes int64
	// WALFileBytes is the size to which each WAL file is preallocated.
	WALFileBytes int64
	// MinSegmentBytes is the size below which a segment is always merged into its successor.
	MinSegmentBytes int
	// MaxMappedSegments is the number of segments that are memory-mapped. The others are read by name.
	MaxMappedSegments int
}

func (l Limits) withDefaults(storeCount int) Limits {
	walFileBytes := min(max(int64(storeCount)*walBytesPerStore, minWALFileSize), maxWALFileSize)
	return Limits{
		CheckpointWALBytes: cmp.Or(l.CheckpointWALBytes, 192<<20),
		MaxWALBytes:        cmp.Or(l.MaxWALBytes, 1<<30),
		WALFileBytes:       cmp.Or(l.WALFileBytes, walFileBytes),
		MinSegmentBytes:    cmp.Or(l.MinSegmentBytes, 128<<10),
		MaxMappedSegments:  cmp.Or(l.MaxMappedSegments, 24_000),
	}
}

// Each WAL file is preallocated for about one storm.
const (
	walBytesPerStore = 12 << 10
	minWALFileSize   = 1 << 20
	maxWALFileSize   = 32 << 20
)

// DB is an open data directory. Its methods are safe for concurrent use, but the caller runs at most one Stage per
// store at a time.
type DB struct {
	directory  dataDirectory
	lock       io.Closer // Nil after OpenDirectory.
	getTime    func() time.Time
	hasWorkers bool
	logger     *slog.Logger
	onDamage   func(stores []chain.StoreCode)
	limits     Limits
	metrics    metrics
	wal        wal
	shards     atomic.Pointer[[]*shard] // By shard code.

	context               context.Context
	cancel                context.CancelFunc
	workers               sync.WaitGroup
	maintenanceSignal     chan struct{}
	isCheckpointRequested atomic.Bool
	// checkpointedBytes is the WAL sequence number that the last checkpoint covers.
	checkpointedBytes atomic.Int64
	lastSegmentID     atomic.Uint64
	getPageCacheBytes func() int
	// firstCachedDay is the first cell.Day that runCorrectionCache has read.
	firstCachedDay atomic.Int32
	cachedBytes    atomic.Int64 // The size of the days from firstCachedDay on.
	// savedExclusionCount is of the last state that SaveReplicaState accepted. Its calls do not overlap.
	savedExclusionCount int
	// lostStores lists the stores that may have lost records in this start, until a replica state is saved.
	lostStores []chain.StoreCode

	// maintenanceMutex serializes checkpoints and drops, and is taken before mutex.
	maintenanceMutex    sync.Mutex
	checkpointFileIndex int
	mapper              segmentMapper

	// mutex orders changes of shards with their WAL records. It is never held during I/O.
	mutex        sync.Mutex
	catalog      *chain.Catalog
	pendingBytes int
	damagedDays  map[damagedDay]error
}

// Open opens or creates a data directory. Nothing is visible in snapshots until Publish. Damaged days are dropped,
// and the stores that had data in them lose their summaries.
func Open(path string, options Options) (*DB, error) {
	directory, err := vfs.Lock(path)
	if err != nil {
		return nil, err
	}
	db, err := OpenDirectory(directory, options)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("cannot open data directory %s: %w", path, err), directory.Close())
	}
	db.lock = directory
	return db, nil
}

// OpenDirectory is Open for a directory that the caller has exclusive use of.
func OpenDirectory(root vfs.Directory, options Options) (*DB, error) {
	directory, err := openDataDirectory(root)
	if err != nil {
		return nil, err
	}
	db := &DB{
		directory:         directory,
		getTime:           options.GetTime,
		getPageCacheBytes: options.GetPageCacheBytes,
		hasWorkers:        !options.DisableWorkers,
		limits:            options.Limits.withDefaults(len(options.Catalog.Stores)),
		onDamage:          options.OnDamage,
		logger:            cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		maintenanceSignal: make(chan struct{}, 1),
		damagedDays:       map[damagedDay]error{},
	}
	if db.getTime == nil {
		db.getTime = time.Now
	}
	db.context, db.cancel = context.WithCancel(context.Background())
	db.mapper = newSegmentMapper(db.limits.MaxMappedSegments)
	db.wal.preallocatedSize = db.limits.WALFileBytes
	db.firstCachedDay.Store(int32(cell.MaxDay))
	db.shards.Store(new([]*shard))
	db.SetCatalog(options.Catalog)
	db.initializeMetrics(options.Registerer)
	if err := db.recoverState(); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	if db.hasWorkers {
		db.workers.Go(db.runMaintenance)
		db.workers.Go(db.runScrubber)
		db.workers.Go(db.runCorrectionCache)
	}
	return db, nil
}

// dataDirectory is a data directory with its subdirectory of segments.
type dataDirectory struct {
	vfs.Directory
	segments vfs.Directory
}

func openDataDirectory(root vfs.Directory) (dataDirectory, error) {
	segments, err := root.OpenSubdirectory(segmentDirectoryName)
	return dataDirectory{root, segments}, err
}

// Close stops background work and syncs the WAL. Snapshots stay readable.
func (db *DB) Close() error {
	if db.context.Err() != nil {
		return nil
	}
	db.cancel()
	db.workers.Wait()
	db.maintenanceMutex.Lock()
	defer db.maintenanceMutex.Unlock()
	db.metrics.unregister()
	err := errors.Join(db.wal.sync(), db.wal.close())
	if db.lock != nil {
		err = errors.Join(err, db.lock.Close())
	}
	return err
}

// Record is the durable state of one store. Summary is nil for an empty or damaged state.
type Record struct {
	Store   chain.StoreCode
	Summary *wire.Summary
	Promise crdt.Promise
}

// GetRecord returns the newest durable state of a store, which is empty if the catalog has no such store.
func (db *DB) GetRecord(store chain.StoreCode) Record {
	db.mutex.Lock()
	defer db.mutex.Unlock()
	s, storeIndex, err := db.findStore(store)
	if err != nil {
		return Record{Store: store}
	}
	state := s.stores[storeIndex].rewindToSequence(db.wal.durableBytes.Load())
	if epoch := db.catalog.OmittedPromises[store]; state.promise.Epoch < epoch { // It is as durable as the catalog.
		return Record{store, state.summary, crdt.Promise{Epoch: epoch}}
	}
	return Record{store, state.summary, state.promise}
}

// getWALBytes returns the size of the records that Open would replay.
func (db *DB) getWALBytes() int64 { return db.wal.appendedBytes.Load() - db.checkpointedBytes.Load() }

// sendSignal wakes the worker that receives from a channel of capacity 1.
func sendSignal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
