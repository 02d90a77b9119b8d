package backup

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

const (
	storesPerRequest = 16
	// maxConcurrentRequests bounds the load on the replica that a shard is read from.
	maxConcurrentRequests = 8
	retryDelay            = 250 * time.Millisecond
	// publishDelay is the time to wait for a replica to make a store's newest state visible.
	publishDelay = 10 * time.Millisecond
)

// fetcher brings a DB up to the state of a running chain.
type fetcher struct {
	*source
	options Options
	db      *storage.DB
	copier  *copier
	// The maps are by store code. chainVersions holds the versions after the read barriers.
	chainVersions  map[chain.StoreCode]uint64
	restoredEpochs map[chain.StoreCode]uint64
	conflicts      map[chain.StoreCode]*wire.Conflict
}

// fetchShards copies one shard after another, so that each checkpoint writes few, large segments.
func (f *fetcher) fetchShards(ctx context.Context) error {
	// A retry can install a catalog with more shards.
	for shard := chain.ShardCode(0); int(shard) < len(f.catalog.Placement.Shards); shard++ {
		revokedCount := len(f.catalog.RevokedSerials)
		fetch := func(attempt int) error { return f.fetchShard(ctx, shard, attempt) }
		replicaCount := len(f.catalog.Placement.Shards[shard].Replicas)
		if err := f.fetchWithRetries(ctx, fmt.Sprint("shard ", shard), replicaCount, fetch); err != nil {
			return err
		}
		// A restore takes the state of a store that the backup's catalog revokes for final, so it must be read after that.
		if len(f.catalog.RevokedSerials) > revokedCount {
			return f.fetchShards(ctx)
		}
	}
	return nil
}

// fetchWithRetries makes minAttempts, and then goes on until RetryTimeout after the first failure.
func (f *fetcher) fetchWithRetries(
	ctx context.Context, subject string, minAttempts int, fetch func(attempt int) error,
) error {
	err := fetch(0)
	deadline := time.Now().Add(f.options.RetryTimeout)
	for attempt := 1; err != nil && ctx.Err() == nil; attempt++ {
		if attempt >= minAttempts && time.Now().After(deadline) {
			break
		}
		if attempt < minAttempts {
			f.options.Logger.Warn("retrying a read", "subject", subject, "error", err)
		}
		time.Sleep(retryDelay)
		err = f.discoverNodes(ctx)
		if err == nil {
			f.db.SetCatalog(f.catalog)
			err = fetch(attempt)
		}
	}
	if err != nil {
		return fmt.Errorf("%s: %w", subject, err)
	}
	return nil
}

// fetchShard passes a read barrier on one replica, and copies each store at the version found there or a later one.
func (f *fetcher) fetchShard(ctx context.Context, shard chain.ShardCode, attempt int) error {
	nodeID, err := f.selectReplica(shard, attempt)
	if err != nil {
		return err
	}
	stores := f.db.GetSnapshot(shard).GetStoreCodes()
	if err := f.passBarrier(ctx, nodeID, shard, stores); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(runtime.GOMAXPROCS(0)+1, maxConcurrentRequests))
	for chunk := range slices.Chunk(stores, storesPerRequest) {
		group.Go(func() error { return f.fetchStores(ctx, nodeID, chunk) })
	}
	return group.Wait()
}

func (f *fetcher) passBarrier(ctx context.Context, id string, shard chain.ShardCode, stores []chain.StoreCode) error {
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	request := &wire.BackupRequest{ChainRevision: f.catalog.Revision, Shards: []chain.ShardCode{shard}}
	response, err := f.copier.callReplica(ctx, id, request)
	if err != nil {
		return err
	}
	if unavailable := response.UnavailableStores; len(unavailable) > 0 {
		return fmt.Errorf("aggregator %s has not caught up with a quorum for %s", id, formatStores(f.catalog, unavailable))
	}
	versions := response.Versions[shard].GetVersions()
	if len(versions) != len(stores) {
		return fmt.Errorf("aggregator %s sent %d versions for %d stores", id, len(versions), len(stores))
	}
	for index, store := range stores {
		f.chainVersions[store], f.conflicts[store] = versions[index], response.Conflicts[store]
		f.restoredEpochs[store] = response.RestoredEpochs[store]
	}
	return nil
}

// stagePromise saves the epoch that keeps store unavailable after a restore from this backup, even if it is retired by
// then. The previous backup's promise belongs to its state, so it ends when the chain's state replaces that.
//
// A restore takes the state of a retired store for final, which a lost one from before the retirement is not.
func (f *fetcher) stagePromise(store chain.StoreCode, isLost, isNewlyRetired bool) error {
	record, epoch := f.db.GetRecord(store), f.restoredEpochs[store]
	if isLost || f.chainVersions[store] == 0 {
		epoch = max(epoch, record.Promise.Epoch)
	}
	if isLost && isNewlyRetired {
		epoch = max(epoch, record.Summary.GetEpoch()+crdt.RestoreMargin)
	}
	if epoch == record.Promise.Epoch {
		return nil
	}
	return f.db.StagePromise(store, crdt.Promise{Epoch: epoch})
}

func (f *fetcher) fetchStores(ctx context.Context, nodeID string, stores []chain.StoreCode) error {
	progressTime := time.Now()
	for stale := f.listStaleStores(stores); len(stale) > 0; {
		if err := f.copier.copyStores(ctx, nodeID, f.catalog.Revision, stale); err != nil {
			return err
		}
		previousCount := len(stale)
		stale = f.listStaleStores(stale)
		switch {
		case len(stale) < previousCount:
			progressTime = time.Now()
		case time.Since(progressTime) > controlTimeout:
			return fmt.Errorf("aggregator %s has no quorum for the newest state of %s", nodeID, formatStores(f.catalog, stale))
		default:
			time.Sleep(publishDelay)
		}
	}
	return nil
}

func (f *fetcher) listStaleStores(stores []chain.StoreCode) []chain.StoreCode {
	return slices.DeleteFunc(slices.Clone(stores), func(store chain.StoreCode) bool {
		return f.db.GetRecord(store).Summary.GetVersion() >= f.chainVersions[store] || f.copier.isSuperseded(store)
	})
}

// formatStores returns the count of stores and the first ids, for a message.
func formatStores(catalog *chain.Catalog, stores []chain.StoreCode) string {
	const maxIDCount = 20
	var ids []string
	for _, store := range stores[:min(len(stores), maxIDCount)] {
		ids = append(ids, catalog.Stores[store].ID)
	}
	if len(stores) == 1 {
		return "store " + ids[0]
	}
	if len(stores) > maxIDCount {
		ids = append(ids, "...")
	}
	return fmt.Sprintf("%d stores (%s)", len(stores), strings.Join(ids, ", "))
}
