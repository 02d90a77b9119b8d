package backup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/aggregator/clearing"
	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/pki"
	"github.com/storesum/storesum/internal/vfs"
	"github.com/storesum/storesum/internal/wire"
)

// RestoreOptions holds fresh copies of files from the output directory.
type RestoreOptions struct {
	// Catalog is required. The backup's and the bundle's can both predate a revocation, and nothing in them shows it.
	Catalog *chain.Catalog
	// Issued lists every certificate of the chain. Without it, any store may have had a gateway since the backup.
	Issued []pki.Identity
	// Time is the time of the restore.
	Time time.Time
}

// Restore writes and checks the shards of one aggregator in a data directory that has none, and returns their stores.
// After a failure or a crash, the directory still has none. It only reads the backup.
func (b *Backup) Restore(
	bundle *pki.Bundle, options RestoreOptions, dataDirectory string,
) (stores []chain.StoreCode, err error) {
	catalog, isRetired := options.Catalog, b.listRetiredStores(options.Issued)
	if err := b.checkCatalog(bundle, catalog); err != nil {
		return nil, err
	}
	records, err := bundle.ReadStoreRecords()
	if err != nil {
		return nil, err
	}
	// The gateways of an earlier restore have used the epochs that follow its promise, and no backup need have those.
	raiseEpoch := func(storeID string, epoch uint64) uint64 {
		if isRetired[storeID] {
			return epoch
		}
		return max(epoch+b.computeMargin(options.Time), records[storeID].RestoredEpoch+crdt.RestoreMargin)
	}
	directory, err := vfs.Lock(dataDirectory)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	if _, err := os.Stat(filepath.Join(dataDirectory, storageName)); err == nil {
		return nil, fmt.Errorf("data directory %s already has %s/, and a restore overwrites nothing; "+
			"stop the aggregator and move the data directory aside", dataDirectory, storageName)
	}
	incompletePath := filepath.Join(dataDirectory, incompleteName)
	if err := os.RemoveAll(incompletePath); err != nil {
		return nil, err
	}
	defer os.RemoveAll(incompletePath)
	isHeld := func(shard chain.ShardCode) bool {
		return slices.Contains(catalog.Placement.Shards[shard].ListMembers(), bundle.ID)
	}
	for _, store := range catalog.Stores {
		if isHeld(store.Shard) {
			stores = append(stores, store.Code)
		}
	}
	err = storage.CopyImage(filepath.Join(b.Path, storageName), incompletePath, isHeld)
	if err == nil {
		// An aggregator of an earlier release ignores the promise, and answers from the summary alone.
		err = storage.EditImageSummaries(incompletePath, func(code chain.StoreCode, summary *wire.Summary) *wire.Summary {
			if store := &catalog.Stores[code]; !isRetired[store.ID] {
				return clearing.AddRestoreGap(summary, store)
			}
			return summary
		})
	}
	if err == nil {
		err = b.prepareStorage(incompletePath, catalog, stores, raiseEpoch)
	}
	if err != nil {
		return nil, fmt.Errorf("nothing was restored from %s: %w", b.Path, err)
	}
	if err := catalogfile.Save(dataDirectory, catalog); err != nil {
		return nil, err
	}
	return stores, errors.Join(directory.Rename(incompleteName, storageName), directory.Sync())
}

// computeMargin returns the number of epochs that a restore at now promises. The bundle that recorded an earlier
// restore of this backup may be lost, so a later one outranks it by an epoch for each minute in between.
func (b *Backup) computeMargin(now time.Time) uint64 {
	const maxAge = 365 * 24 * time.Hour // A wrong clock must not exhaust the epochs.
	return crdt.RestoreMargin + uint64(min(max(now.Sub(b.StartTime), 0), maxAge)/time.Minute)
}

// listRetiredStores returns true for the id of each store that can have no version after the backup, because all of
// its certificates were revoked by then. A closed or removed store's gateway can still send late sales.
func (b *Backup) listRetiredStores(issued []pki.Identity) map[string]bool {
	isRetired := map[string]bool{}
	for _, identity := range issued {
		if areEarlierRevoked, hasEarlier := isRetired[identity.ID]; !identity.IsAggregator {
			isRetired[identity.ID] = (areEarlierRevoked || !hasEarlier) && identity.IsRevoked(b.Catalog.RevokedSerials)
		}
	}
	return isRetired
}

// checkCatalog requires that catalog descends from the backup's and the bundle's, and has the bundle's aggregator.
func (b *Backup) checkCatalog(bundle *pki.Bundle, catalog *chain.Catalog) error {
	if !bundle.IsAggregator {
		return fmt.Errorf("the bundle belongs to store %s and not to an aggregator", bundle.ID)
	}
	if err := b.Catalog.CheckSuccessor(catalog); err != nil {
		return fmt.Errorf("--catalog does not continue the catalog of backup %s: %w", b.Path, err)
	}
	if err := bundle.Catalog.CheckSuccessor(catalog); err != nil {
		return fmt.Errorf("--catalog does not continue the catalog in the bundle of %s: %w", bundle.ID, err)
	}
	if aggregator := catalog.GetAggregator(bundle.ID); aggregator == nil || aggregator.Lost {
		return fmt.Errorf("aggregator %s has been removed from the chain", bundle.ID)
	}
	return nil
}

// prepareStorage checks the copy at path against the manifest, and adds the promises and conflicts of stores.
func (b *Backup) prepareStorage(
	path string, catalog *chain.Catalog, stores []chain.StoreCode, raiseEpoch func(storeID string, epoch uint64) uint64,
) (err error) {
	db, err := storage.Open(path, storage.Options{Catalog: catalog, DisableWorkers: true})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	db.Scrub()
	expected := make([]StoreState, len(catalog.Stores))
	copy(expected, b.Stores)
	var damagedStores []chain.StoreCode
	conflicts := map[chain.StoreCode]*wire.Conflict{}
	for _, store := range stores {
		if !hasState(db, store, expected[store]) {
			damagedStores = append(damagedStores, store)
		}
		if expected[store].Conflict != nil {
			conflicts[store] = expected[store].Conflict
		}
		// The backup has a promise if the store was still unavailable after an earlier restore.
		record, entry := db.GetRecord(store), &catalog.Stores[store]
		promise := crdt.Promise{Epoch: max(record.Summary.GetEpoch(), record.Promise.Epoch, entry.AcceptedEpoch)}
		promise.Epoch = raiseEpoch(entry.ID, promise.Epoch)
		if err := db.StagePromise(store, promise); err != nil {
			return err
		}
	}
	if len(damagedStores) > 0 {
		return fmt.Errorf("the data of %s is damaged; restore another copy or an earlier backup",
			formatStores(catalog, damagedStores))
	}
	return db.SaveReplicaState(&wire.ReplicaState{Conflicts: conflicts})
}

// hasState reports whether db has the expected version of store, with days whose digests sum to the expected one.
func hasState(db *storage.DB, store chain.StoreCode, expected StoreState) bool {
	days, err := db.GetManifest(store)
	var digest uint64
	for _, dayDigest := range days.GetDigests() {
		digest += dayDigest
	}
	return err == nil && digest == expected.Digest && db.GetRecord(store).Summary.GetVersion() == expected.Version
}
