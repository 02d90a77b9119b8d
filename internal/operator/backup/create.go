package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/vfs"
	"github.com/storesum/storesum/internal/wire"
)

// ErrChainLostData reports that the aggregators have an older state of a store than the previous backup, or
// one that lacks its history.
var ErrChainLostData = errors.New("the aggregators have lost data")

// Options configures Create.
type Options struct {
	// Directory holds the backups of one chain.
	Directory string
	// Aggregators have the operator token.
	Aggregators []*client.Endpoint
	// KeepCount is the number of backups to leave in Directory after a success. 0 keeps all.
	KeepCount int
	// IsFull makes the backup share nothing with earlier ones.
	IsFull bool
	// RetryTimeout is how long a shard that cannot be read is retried.
	RetryTimeout time.Duration
	Logger       *slog.Logger
}

// Result describes a new backup.
type Result struct {
	Backup
	FetchedBytes int64
	// lostStores have data in the backup that the chain lacks.
	lostStores []chain.StoreCode
	// restoredStores are unavailable, because their central state may be older than an earlier answer.
	restoredStores []chain.StoreCode
	finalStates    finalStates
	source         *source
}

// finalStates has the states that an earlier backup proves to be the last of their retired stores.
type finalStates map[chain.StoreCode]finalState

type finalState struct {
	version, digest uint64
	retirement      chain.Retirement
}

// Create adds a backup to options.Directory. It returns a Result with no error, or with ErrChainLostData; the backup
// then has the previous one's state of those stores, and no backup is deleted.
func Create(ctx context.Context, options Options) (*Result, error) {
	directory, err := vfs.Lock(options.Directory)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	names, err := listBackups(options.Directory)
	if err != nil {
		return nil, err
	}
	incompletePath := filepath.Join(options.Directory, incompleteName)
	defer os.RemoveAll(incompletePath)
	var result *Result
	if len(names) > 0 {
		result, err = continueBackup(ctx, options, incompletePath)
	}
	// A full backup discards that one. Without its checks, rotation could delete the only copy of lost data.
	if len(names) == 0 || options.IsFull {
		var lossID string
		var proven finalStates
		if result != nil {
			proven = result.finalStates
		}
		switch {
		case err != nil || result != nil && len(result.lostStores) > 0:
			lossID = rand.Text()
		case result != nil:
			lossID = result.LossID
		}
		result, err = writeUntilConsistent(ctx, options, &Backup{}, proven, incompletePath)
		if err == nil {
			result.LossID = lossID
		}
	}
	if err == nil {
		err = result.writeManifest()
	}
	if err != nil {
		return nil, fmt.Errorf("no backup was written: %w", err)
	}
	name := buildNextName(names, result.StartTime)
	result.Path = filepath.Join(options.Directory, name)
	if err := errors.Join(directory.Rename(incompleteName, name), directory.Sync()); err != nil {
		return nil, err
	}
	if len(result.restoredStores) > 0 {
		options.Logger.Warn("this backup may lack acked sales of stores that have not reconnected since a restore or a "+
			"loss; a restore from it keeps them unavailable, so back up again once their gateways have synced",
			"stores", formatStores(result.Catalog, result.restoredStores))
	}
	if len(result.lostStores) > 0 {
		return result, fmt.Errorf("%w: the previous backup has a newer state of %s, or history that they lack, which this "+
			"backup keeps; run storesum restore", ErrChainLostData, formatStores(result.Catalog, result.lostStores))
	}
	result.source.reportSuccess(ctx, options.Logger)
	for _, name := range listExpiredBackups(options, append(names, name)) {
		// The rename keeps an interrupted deletion from leaving part of a backup under its name.
		if err := errors.Join(directory.Rename(name, incompleteName), os.RemoveAll(incompletePath)); err != nil {
			return result, fmt.Errorf("delete backup %s: %w", name, err)
		}
	}
	return result, nil
}

// continueBackup writes a backup at path that starts from the newest one, without its manifest.
func continueBackup(ctx context.Context, options Options, path string) (*Result, error) {
	previous, err := Open(options.Directory)
	if err != nil {
		return nil, wrapPreviousError(err)
	}
	return writeUntilConsistent(ctx, options, previous, nil, path)
}

// writeUntilConsistent repeats writeBackup while it finds further stores whose previous state it must keep.
func writeUntilConsistent(
	ctx context.Context, options Options, previous *Backup, proven finalStates, path string,
) (*Result, error) {
	var supersededStores sync.Map
	for {
		if err := os.RemoveAll(path); err != nil {
			return nil, err
		}
		result, err := writeBackup(ctx, options, previous, proven, path, &supersededStores)
		if !errors.Is(err, errRegressed) {
			return result, err
		}
	}
}

// listExpiredBackups returns all of names but the last options.KeepCount, and but each backup that a loss may follow.
// No comparison of states proves that a later generation has all the data of an earlier one.
func listExpiredBackups(options Options, names []string) (expired []string) {
	for index := 0; options.KeepCount > 0 && index < len(names)-options.KeepCount; index++ {
		candidate := &Backup{Path: filepath.Join(options.Directory, names[index])}
		next := &Backup{Path: filepath.Join(options.Directory, names[index+1])}
		if candidate.readManifest() == nil && (next.readManifest() != nil || candidate.LossID != next.LossID ||
			candidate.Generation != next.Generation || candidate.Origin != next.Origin) {
			options.Logger.Info("keeping the last backup before a loss, recovery or upgrade", "path", candidate.Path)
		} else {
			expired = append(expired, names[index])
		}
	}
	return expired
}

func wrapPreviousError(err error) error {
	return fmt.Errorf("cannot continue from the previous backup: %w; --full starts again from the aggregators' data", err)
}

func buildNextName(names []string, startTime time.Time) string {
	var sequence int
	if len(names) > 0 {
		sequence, _ = strconv.Atoi(namePattern.FindStringSubmatch(names[len(names)-1])[1]) // The group has only digits.
	}
	return fmt.Sprintf("%06d-%s", sequence+1, startTime.Format("20060102T150405Z"))
}

// writeBackup writes a backup at path, without its manifest. previous is empty if there is none to continue from.
// proven is the evidence of a backup other than previous.
func writeBackup(
	ctx context.Context, options Options, previous *Backup, proven finalStates, path string, supersededStores *sync.Map,
) (*Result, error) {
	result := &Result{Backup: Backup{Path: path, Manifest: Manifest{StartTime: time.Now().UTC().Truncate(time.Second)}}}
	f, err := openFetcher(ctx, options, previous, filepath.Join(path, storageName), supersededStores)
	if err != nil {
		return nil, err
	}
	defer f.db.Close()
	// A retry can install a catalog with more shards or revocations, so it must precede the read of the shards.
	// The previous entries keep the store lists that the aggregators have lost. A deleted list has a tombstone.
	result.userEntries, err = f.fetchUserEntries(ctx, previous.userEntries)
	if err != nil {
		return nil, err
	}
	if err := f.fetchShards(ctx); err != nil {
		return nil, err
	}
	if f.copier.hasRegressed.Load() {
		return nil, errRegressed
	}
	result.Catalog, result.FetchedBytes, result.source = f.catalog, f.fetchedBytes.Load(), f.source
	result.Snapshot, result.Origin, result.LossID = f.snapshot, f.origin, previous.LossID
	result.Stores, result.finalStates = make([]StoreState, len(f.catalog.Stores)), finalStates{}
	copy(result.Stores, previous.Stores)
	var damagedStores []chain.StoreCode
	for store := range chain.StoreCode(len(result.Stores)) {
		summary, previousState := f.db.GetRecord(store).Summary, result.Stores[store]
		result.Stores[store] = StoreState{summary.GetVersion(), summary.GetDigest(), f.conflicts[store]}
		expectedVersion := f.chainVersions[store]
		isLost := expectedVersion < previousState.Version || f.copier.isSuperseded(store)
		entry := &f.catalog.Stores[store]
		isNewlyRetired := previous.Catalog != nil && entry.IsRetired() && !previous.isRetired(entry, summary)
		state := finalState{summary.GetVersion(), summary.GetDigest(), entry.Retirement}
		if entry.IsRetired() && proven[store] == state ||
			previous.Catalog != nil && previous.isRetired(entry, summary) && state.version == previousState.Version &&
				!crdt.IsRestored(max(summary.GetEpoch(), entry.AcceptedEpoch), f.db.GetRecord(store).Promise.Epoch) {
			result.finalStates[store] = state
			delete(f.restoredEpochs, store)
		}
		if err := f.stagePromise(store, isLost, isNewlyRetired); err != nil {
			return nil, err
		}
		if isLost {
			expectedVersion = previousState.Version
			result.Stores[store], result.lostStores = previousState, append(result.lostStores, store)
		}
		if f.restoredEpochs[store] != 0 {
			result.restoredStores = append(result.restoredStores, store)
		}
		if summary.GetVersion() < expectedVersion {
			damagedStores = append(damagedStores, store)
		}
	}
	if len(damagedStores) > 0 {
		return nil, wrapPreviousError(fmt.Errorf("its copy of %s is damaged, and the aggregators did not replace it",
			formatStores(f.catalog, damagedStores)))
	}
	return result, errors.Join(f.db.Sync(), f.db.CloseAsImage())
}

// openFetcher returns a fetcher for a new DB at path that has the intact days of previous.
func openFetcher(
	ctx context.Context, options Options, previous *Backup, path string, supersededStores *sync.Map,
) (*fetcher, error) {
	nodes := &source{endpoints: options.Aggregators}
	if err := nodes.discoverNodes(ctx); err != nil {
		return nil, err
	}
	if previous.Catalog != nil {
		if err := previous.CheckSuccessor(catalogfile.Content{Catalog: nodes.catalog, Snapshot: nodes.snapshot}); err != nil {
			return nil, fmt.Errorf("the aggregators' catalog does not continue that of backup %s: %w", previous.Path, err)
		}
		if err := storage.LinkImage(filepath.Join(previous.Path, storageName), path, nil); err != nil {
			return nil, wrapPreviousError(err)
		}
	}
	db, err := storage.Open(path, storage.Options{Catalog: nodes.catalog, Logger: options.Logger})
	if err != nil {
		return nil, err
	}
	db.Scrub()
	return &fetcher{
		source: nodes, options: options, db: db, copier: newCopier(db, nodes, supersededStores),
		chainVersions: map[chain.StoreCode]uint64{}, conflicts: map[chain.StoreCode]*wire.Conflict{},
		restoredEpochs: map[chain.StoreCode]uint64{},
	}, nil
}
