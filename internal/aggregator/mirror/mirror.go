// Package mirror keeps non-voting copies of the shards that an aggregator does not replicate. The node then builds the
// sums of the whole chain, and answers every query without sub-queries.
//
// Reads stay monotonic by two rules. A mirror shows only states that a replica has shown, so a majority has announced
// them. Its read barrier ends only when it shows everything that a replica showed after a later barrier of its own.
package mirror

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/storesum/storesum/internal/aggregator/query"
	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
)

const (
	// pollInterval is the longest time between two rounds, and so how far an idle mirror lags.
	pollInterval = 100 * time.Millisecond
	// roundTimeout bounds a round, and catchUpTimeout the wait for its versions. The replicas then answer instead.
	roundTimeout   = 500 * time.Millisecond
	catchUpTimeout = 250 * time.Millisecond
)

var errNeedsReplica = errors.New("a mirrored store is unavailable or has a second gateway")

// Replica is the aggregator that a Node extends.
type Replica interface {
	query.Node
	// ReadDelta returns the delta to a store's newest durable state, which may not be visible.
	ReadDelta(store chain.StoreCode, fromVersion uint64, manifest *wire.Manifest) (*wire.Delta, error)
}

// Node is a query.Node that holds every shard.
type Node struct {
	Replica
	db     *storage.DB
	copier *Copier
	logger *slog.Logger
	// storageCatalog is the last catalog given to db. Only Run uses it.
	storageCatalog *chain.Catalog
	// nextRound has not started, so every barrier that loads it started before it.
	nextRound atomic.Pointer[round]
	// lastRound is the latest that has ended, and the target of copyChanges.
	lastRound              atomic.Pointer[round]
	roundDue, copyDue      chan struct{}
	hasFinishedInitialCopy atomic.Bool
}

// round is one read barrier on a replica of each mirrored shard. Concurrent queries share it.
type round struct {
	// done is closed once the other fields are set.
	done chan struct{}
	// targets lists the shards whose versions differed from the mirror's.
	targets []target
	err     error
}

// target holds the versions that a replica showed for one shard.
type target struct {
	nodeID   string
	shard    chain.ShardCode
	versions []uint64
}

// Open opens the mirror's directory, which may be empty or old.
func Open(path string, replica Replica, logger *slog.Logger) (*Node, error) {
	catalog := replica.GetCatalog()
	db, err := storage.Open(path, storage.Options{Catalog: catalog, Logger: logger})
	if err != nil {
		return nil, err
	}
	n := &Node{Replica: replica, db: db, logger: logger, roundDue: make(chan struct{}, 1), copyDue: make(chan struct{}, 1)}
	n.copier = NewCopier(db, catalog, replica.CallPeer)
	n.nextRound.Store(&round{done: make(chan struct{})})
	return n, nil
}

// Run keeps the mirror current until ctx ends, and then closes its directory.
func (n *Node) Run(ctx context.Context) error {
	var worker sync.WaitGroup
	worker.Go(func() { n.copyChanges(ctx) })
	for ctx.Err() == nil {
		current := n.nextRound.Swap(&round{done: make(chan struct{})})
		current.targets, current.err = n.listTargets(ctx)
		close(current.done)
		n.lastRound.Store(current)
		notifyWorker(n.copyDue)
		select {
		case <-ctx.Done():
		case <-n.roundDue:
		case <-time.After(pollInterval):
		}
	}
	worker.Wait()
	return n.db.Close()
}

func notifyWorker(due chan<- struct{}) {
	select {
	case due <- struct{}{}:
	default:
	}
}

// HasAllShards reports whether the first copy has ended, so that queries should try this node first.
func (n *Node) HasAllShards() bool { return n.hasFinishedInitialCopy.Load() }

func (n *Node) isMirrored(shard chain.ShardCode) bool {
	shards := n.GetCatalog().Placement.Shards
	return int(shard) < len(shards) &&
		!slices.Contains(shards[shard].Replicas, n.GetID()) && !slices.Contains(shards[shard].Next, n.GetID())
}

// GetSnapshot returns the visible state of a replicated or mirrored shard.
func (n *Node) GetSnapshot(shard chain.ShardCode) *storage.ShardSnapshot {
	if n.isMirrored(shard) {
		return n.db.GetSnapshot(shard)
	}
	return n.Replica.GetSnapshot(shard)
}

// AwaitReadBarrier extends the replica's barrier to mirrored shards. It fails unless it covers all of their stores.
func (n *Node) AwaitReadBarrier(
	ctx context.Context, placementNumber uint64, shards []chain.ShardCode,
) (unavailable []chain.StoreCode, err error) {
	replicated := slices.DeleteFunc(slices.Clone(shards), n.isMirrored)
	if len(replicated) == len(shards) {
		return n.Replica.AwaitReadBarrier(ctx, placementNumber, shards)
	}
	shared := n.nextRound.Load()
	notifyWorker(n.roundDue)
	unavailable, err = n.Replica.AwaitReadBarrier(ctx, placementNumber, replicated)
	if err != nil {
		return nil, err
	}
	select {
	case <-shared.done:
		return unavailable, n.awaitTargets(ctx, shared, shards)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (n *Node) awaitTargets(ctx context.Context, ended *round, shards []chain.ShardCode) error {
	if ended.err != nil {
		return ended.err
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	for _, t := range ended.targets {
		for slices.Contains(shards, t.shard) && len(n.listStaleStores(t)) > 0 {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			time.Sleep(time.Millisecond)
		}
	}
	return nil
}

// listStaleStores returns the stores of which the mirror shows an older version than t.
func (n *Node) listStaleStores(t target) (stores []chain.StoreCode) {
	snapshot := n.db.GetSnapshot(t.shard)
	for index, version := range t.versions {
		if snapshot.GetVersions()[index] < version {
			stores = append(stores, snapshot.GetStoreCodes()[index])
		}
	}
	return stores
}
