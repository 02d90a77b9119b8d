package stormbench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/internal/aggregator/query"
	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
	"github.com/storesum/storesum/internal/tools/measure"
	"github.com/storesum/storesum/internal/vfs"
	"github.com/storesum/storesum/internal/wire"
)

const (
	// storageDirectoryName is the directory of package storage, within an aggregator's data directory or a cached history.
	storageDirectoryName = "storage"
	historyDigestsName   = "digests.json"
)

// loadHistory bulk-loads the history of the stores in catalog into the new data directory.
func loadHistory(model *workload.Model, catalog *chain.Catalog, directory string) ([]storage.Record, error) {
	getSummary := func(store chain.StoreCode) *wire.Summary {
		summary := model.BuildSummary(store, model.GetVersion(), 0)
		summary.Epoch = 1
		return summary
	}
	return storage.BulkLoad(directory, catalog, model.GetFirstDay(), workload.StormDay, model.AppendHistory, getSummary)
}

// getHistoryName returns a directory name that identifies the model's history.
func getHistoryName(model *workload.Model) string {
	hasher := xxh3.New()
	fmt.Fprint(hasher, model.History, model.Catalog.ChainID)
	for _, store := range model.Catalog.Stores {
		fmt.Fprintln(hasher, store.Shard)
	}
	for _, template := range model.Templates {
		fmt.Fprintln(hasher, cell.SumHashes(template.Cells))
	}
	return fmt.Sprintf("history-%s-%dx%d-%08x", model.Cells, model.Stores, model.Days, uint32(hasher.Sum64()))
}

// openHistory returns a closed data directory under parent that holds all shards of the model's history, and each
// store's digest. It loads the history unless an earlier run has.
func openHistory(model *workload.Model, parent string) (dataDirectory string, digests []uint64, err error) {
	directory := filepath.Join(parent, getHistoryName(model))
	encoded, err := os.ReadFile(filepath.Join(directory, historyDigestsName))
	if errors.Is(err, fs.ErrNotExist) {
		encoded, err = writeHistory(model, directory)
	}
	if err == nil {
		err = json.Unmarshal(encoded, &digests)
	}
	if err != nil {
		return "", nil, fmt.Errorf("history %s: %w", directory, err)
	}
	return filepath.Join(directory, storageDirectoryName), digests, nil
}

// writeHistory creates directory atomically, and returns its encoded digests.
func writeHistory(model *workload.Model, directory string) ([]byte, error) {
	temporary, err := os.MkdirTemp(filepath.Dir(directory), "loading-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(temporary)
	records, err := loadHistory(model, model.Catalog, filepath.Join(temporary, storageDirectoryName))
	if err != nil {
		return nil, err
	}
	digests := make([]uint64, model.Stores)
	for _, record := range records {
		digests[record.Store] = record.Summary.GetDigest()
	}
	encoded, err := json.Marshal(digests)
	if err == nil {
		err = os.WriteFile(filepath.Join(temporary, historyDigestsName), encoded, 0o600)
	}
	if err != nil {
		return nil, err
	}
	return encoded, os.Rename(temporary, directory)
}

// openSums returns a directory beside the history in storageDirectory, with the sums of a node that has been running on
// it. It builds them unless an earlier run has. They differ between the mixes, whose stores have other attributes.
func openSums(ctx context.Context, model *workload.Model, storageDirectory string) (string, error) {
	directory := filepath.Join(filepath.Dir(storageDirectory), sums.DirectoryName+"-"+model.Mix)
	if _, err := os.Stat(directory); err == nil {
		return directory, nil
	}
	temporary, err := os.MkdirTemp(filepath.Dir(directory), "building-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(temporary)
	storageCopy, output := filepath.Join(temporary, storageDirectoryName), filepath.Join(temporary, sums.DirectoryName)
	if err := storage.LinkImage(storageDirectory, storageCopy, nil); err != nil {
		return "", err
	}
	db, err := storage.Open(storageCopy, storage.Options{Catalog: model.Catalog, DisableWorkers: true})
	if err != nil {
		return "", err
	}
	defer db.Close()
	files, err := vfs.Lock(output)
	if err != nil {
		return "", err
	}
	defer files.Close()
	now := time.Unix(model.BuildSummary(0, model.GetVersion(), 0).ReleasedThrough, 0)
	if err := query.BuildSums(ctx, model.Catalog, db, sums.NewDirectory(files, slog.Default(), nil), now); err != nil {
		return "", err
	}
	return directory, os.Rename(output, directory)
}

// linkFiles creates target with a hard link to each file under source. A node replaces a file of its history or sums,
// and never modifies it.
func linkFiles(source, target string) error {
	return fs.WalkDir(os.DirFS(source), ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(filepath.Join(target, path), 0o700)
		}
		return os.Link(filepath.Join(source, path), filepath.Join(target, path))
	})
}

// forEachStore calls visit for every store, in parallel.
func forEachStore(model *workload.Model, visit func(store chain.StoreCode) error) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for store := range chain.StoreCode(model.Stores) {
		group.Go(func() error { return visit(store) })
	}
	return group.Wait()
}

func holdsShard(catalog *chain.Catalog, aggregatorID string, shard chain.ShardCode) bool {
	return slices.Contains(catalog.Placement.Shards[shard].Replicas, aggregatorID)
}

// Prepare writes the history of the shards that one aggregator holds into its new data directory, and returns the
// directory's size in bytes.
func Prepare(history workload.History, bundleDirectory, dataDirectory string) (int64, error) {
	loaded, err := bundle.Load(bundleDirectory)
	if err != nil {
		return 0, err
	}
	if !loaded.IsAggregator {
		return 0, fmt.Errorf("%s is a store's bundle, expected an aggregator's", bundleDirectory)
	}
	model, err := workload.NewModel(workload.Shape{History: history}, loaded.Catalog)
	if err != nil {
		return 0, err
	}
	held := *loaded.Catalog
	held.Stores = slices.DeleteFunc(slices.Clone(held.Stores), func(store chain.Store) bool {
		return !holdsShard(&held, loaded.ID, store.Shard)
	})
	if _, err := loadHistory(model, &held, filepath.Join(dataDirectory, storageDirectoryName)); err != nil {
		return 0, err
	}
	return measure.SumFileSizes(dataDirectory)
}
