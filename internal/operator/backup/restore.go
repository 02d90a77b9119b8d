package backup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/aggregator/clearing"
	"github.com/storesum/storesum/internal/aggregator/register"
	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/aggregator/userdata"
	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/vfs"
	"github.com/storesum/storesum/internal/wire"
)

// ErrNotRecovered means that no restore of the backup has been signed into a catalog.
var ErrNotRecovered = errors.New("run storesum cluster recover --backup BACKUP, and pass a fresh copy of the output " +
	"directory's catalog.json")

// RestoreOptions configures Restore.
type RestoreOptions struct {
	// Content is the catalog that storesum cluster recover has signed for this restore.
	catalogfile.Content
	// SkipsRecovery accepts any catalog that continues the backup's. A second restore can then repeat versions.
	SkipsRecovery bool
}

// ComputeMinEpoch returns the epoch for catalog to promise in a restore of b at now. It is above every epoch of b, and
// of the gateways that followed each earlier restore that catalog records. The record of one may be lost with the
// output directory, so a later restore also outranks it by an epoch for each minute in between.
func (b *Backup) ComputeMinEpoch(catalog *chain.Catalog, now time.Time) (uint64, error) {
	const maxAge = 365 * 24 * time.Hour // A wrong clock must not exhaust the epochs.
	epoch, err := storage.ReadImageMaxEpoch(filepath.Join(b.Path, storageName))
	epoch = max(epoch, catalog.MinEpoch)
	for _, store := range catalog.Stores {
		epoch = max(epoch, store.AcceptedEpoch)
	}
	return epoch + crdt.RestoreMargin + uint64(min(max(now.Sub(b.StartTime), 0), maxAge)/time.Minute), err
}

// Restore writes and checks the shards of one aggregator in a data directory that has none, and returns their stores.
// After a failure or a crash, the directory still has none. It only reads the backup.
func (b *Backup) Restore(
	bundle *bundle.Bundle, options RestoreOptions, dataDirectory string,
) (stores []chain.StoreCode, err error) {
	catalog := options.Catalog
	if err := b.checkCatalog(bundle, options.Content); err != nil {
		return nil, err
	}
	minEpoch := catalog.MinEpoch
	if options.SkipsRecovery {
		minEpoch, err = b.ComputeMinEpoch(catalog, time.Now())
	} else if minEpoch <= b.Catalog.MinEpoch {
		err = fmt.Errorf("--catalog is not signed for a restore of %s: %w", b.Path, ErrNotRecovered)
	}
	if err != nil {
		return nil, err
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
	repaired := register.ListBundleShards(bundle) // A repair that followed the backup may have moved shards here.
	isHeld := func(shard chain.ShardCode) bool {
		return slices.Contains(catalog.Placement.Shards[shard].ListMembers(), bundle.ID) ||
			int(shard) < len(repaired) && slices.Contains(repaired[shard].ListMembers(), bundle.ID)
	}
	for _, store := range catalog.Stores {
		if isHeld(store.Shard) {
			stores = append(stores, store.Code)
		}
	}
	err = storage.CopyImage(filepath.Join(b.Path, storageName), incompletePath, isHeld)
	if err == nil {
		err = b.markSummaries(incompletePath, catalog)
	}
	if err == nil {
		err = b.prepareStorage(incompletePath, catalog, stores, minEpoch)
	}
	if err != nil {
		return nil, fmt.Errorf("nothing was restored from %s: %w", b.Path, err)
	}
	if err := userdata.Restore(dataDirectory, b.userEntries); err != nil {
		return nil, err
	}
	if err := options.Save(dataDirectory); err != nil {
		return nil, err
	}
	return stores, errors.Join(directory.Rename(incompleteName, storageName), directory.Sync())
}

// markSummaries records in each summary of the copy at path whether versions can be missing after it.
func (b *Backup) markSummaries(path string, catalog *chain.Catalog) error {
	return storage.EditImageSummaries(path,
		func(code chain.StoreCode, summary *wire.Summary, promisedEpoch uint64) *wire.Summary {
			store := &catalog.Stores[code]
			summary.FinalRetirement = 0
			if !b.isRetired(store, summary) {
				// An aggregator of an earlier release ignores the promise, and answers from the summary alone.
				return clearing.AddRestoreGap(summary, store)
			}
			if !crdt.IsRestored(max(summary.Epoch, store.AcceptedEpoch), promisedEpoch) {
				summary.FinalRetirement = store.Retirement.Revision
			}
			return summary
		})
}

// isRetired reports whether store can have no version after the backup: it has been retired ever since, or has never
// traded. A closed or removed store's gateway can still send late sales, and revoked certificates prove nothing, since
// the record of a later one may be lost.
//
// summary is the store's state in the backup. If its gateway had the retiring edit, a certificate that no edit records
// has readmitted it.
func (b *Backup) isRetired(store *chain.Store, summary *wire.Summary) bool {
	saved := b.Catalog.GetStore(store.Code)
	isUnbroken := store.IsRetired() && saved != nil && saved.Retirement == store.Retirement
	return store.Retirement.IsPurged || isUnbroken && summary.GetChainRevision() <= store.Retirement.Revision
}

// checkCatalog requires that catalog descends from the backup's and the bundle's, and has the bundle's aggregator.
func (b *Backup) checkCatalog(bundle *bundle.Bundle, content catalogfile.Content) error {
	if !bundle.IsAggregator {
		return fmt.Errorf("the bundle belongs to store %s and not to an aggregator", bundle.ID)
	}
	if err := b.CheckSuccessor(content); err != nil {
		return fmt.Errorf("--catalog does not continue the catalog of backup %s: %w", b.Path, err)
	}
	if err := bundle.CheckSuccessor(content); err != nil {
		return fmt.Errorf("--catalog does not continue the catalog in the bundle of %s: %w", bundle.ID, err)
	}
	if aggregator := content.Catalog.GetAggregator(bundle.ID); aggregator == nil || aggregator.Lost {
		return fmt.Errorf("aggregator %s has been removed from the chain", bundle.ID)
	}
	return nil
}

// prepareStorage checks the copy at path against the manifest, and adds the promises and conflicts of stores.
func (b *Backup) prepareStorage(
	path string, catalog *chain.Catalog, stores []chain.StoreCode, minEpoch uint64,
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
		if !b.isRetired(entry, record.Summary) {
			promise.Epoch = max(promise.Epoch+crdt.RestoreMargin, minEpoch)
		}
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
