package backup

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/pki"
	"github.com/storesum/storesum/internal/vfs"
	"github.com/storesum/storesum/internal/wire"
)

// epochMargin exceeds the epochs, about one per gateway start, that a store can have claimed since a backup. A restore
// promises them all to no claimant. So each gateway claims again, which checks the restored state against its disk, and
// continues above every version that the lost replicas can have reported, even if that disk is lost too.
const epochMargin = 1000

// Restore writes and checks the shards of one aggregator in a data directory that has none, and returns their stores.
// After a failure or a crash, the directory still has none. It only reads the backup.
//
// catalog is the output directory's. The backup's and the bundle's can both predate a revocation, and nothing in them
// shows it.
func (b *Backup) Restore(
	bundle *pki.Bundle, catalog *chain.Catalog, dataDirectory string,
) (stores []chain.StoreCode, err error) {
	if err := b.checkCatalog(bundle, catalog); err != nil {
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
		err = storage.EditImageSummaries(incompletePath, func(code chain.StoreCode, summary *wire.Summary) {
			b.addRestoreGap(catalog, &catalog.Stores[code], summary)
		})
	}
	if err == nil {
		err = b.prepareStorage(incompletePath, catalog, stores)
	}
	if err != nil {
		return nil, fmt.Errorf("nothing was restored from %s: %w", b.Path, err)
	}
	if err := catalogfile.Save(dataDirectory, catalog); err != nil {
		return nil, err
	}
	return stores, errors.Join(directory.Rename(incompleteName, storageName), directory.Sync())
}

// addRestoreGap lists the days that the store's versions after the backup can have revised or listed as gaps. The
// gateway's next state replaces summary, and so ends the gap. A store that had closed has no later version.
func (b *Backup) addRestoreGap(catalog *chain.Catalog, store *chain.Store, summary *wire.Summary) {
	backupDay, _ := store.Calendar.GetSlot(b.StartTime)
	if backedUp := b.Catalog.GetStore(store.Code); backedUp != nil && backedUp.Closed != nil &&
		(backedUp.Removed || *backedUp.Closed < backupDay) {
		return
	}
	last, _ := store.Calendar.GetSlot(time.Unix(summary.ReleasedThrough, 0))
	first := max(last-cell.Day(catalog.CorrectionWindowDays), *cmp.Or(store.Opened, new(cell.Day)))
	gap := &wire.Gap{First: int32(first), Last: int32(last), Reason: wire.Gap_RESTORED_BACKUP}
	isListed := slices.ContainsFunc(summary.Gaps, func(listed *wire.Gap) bool { return listed.Reason == gap.Reason })
	if first <= last && !isListed {
		summary.Gaps = append(summary.Gaps, gap)
	}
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
func (b *Backup) prepareStorage(path string, catalog *chain.Catalog, stores []chain.StoreCode) (err error) {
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
		promise := crdt.Promise{Epoch: db.GetRecord(store).Summary.GetEpoch() + epochMargin}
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
