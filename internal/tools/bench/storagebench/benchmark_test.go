package storagebench

import (
	"flag"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
	"github.com/storesum/storesum/internal/tools/measure"
	"github.com/storesum/storesum/internal/wire"
)

var (
	storeCount  = flag.Int("stores", 240, "number of stores in BenchmarkStorage")
	dayCount    = flag.Int("days", 30, "days of history in BenchmarkStorage")
	basketCount = flag.Int("baskets-per-store", 16700, "mean baskets per store-day, for folded cells")
	cellKind    = flag.String("cells", workload.DenseCells, "dense or folded")
)

// fixture is a bulk-loaded history, and the deltas of one storm.
type fixture struct {
	model          *workload.Model
	directory      string
	records        []storage.Record
	storm          []*wire.Delta
	stormCellCount int
}

func requireNoError(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func getCPUSeconds() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

// BenchmarkStorage measures each path of package storage. The reference size is -stores 2400.
func BenchmarkStorage(b *testing.B) {
	history := workload.History{
		Stores: *storeCount, Days: *dayCount, Cells: *cellKind, BasketsPerStore: *basketCount, CellMultiplier: 1, Seed: 1,
	}
	model, err := workload.NewStandaloneModel(workload.Shape{
		History: history, OfflineStores: *storeCount / 4, ReturnsPerRelease: 20,
	})
	requireNoError(b, err)
	f := &fixture{model: model, directory: filepath.Join(b.TempDir(), "history")}
	generate := func(buffer []cell.Cell, store chain.StoreCode, day cell.Day) []cell.Cell {
		return model.AppendHistory(buffer, store, day)
	}
	cpuSeconds := getCPUSeconds()
	buildSummary := func(chain.StoreCode) *wire.Summary {
		return &wire.Summary{Epoch: 1, Version: model.GetVersion()}
	}
	f.records, err = storage.BulkLoad(
		f.directory, model.Catalog, model.GetFirstDay(), workload.StormDay, generate, buildSummary)
	requireNoError(b, err)
	diskBytes, err := measure.SumFileSizes(f.directory)
	requireNoError(b, err)
	cellCount := float64(model.CountCells(model.GetFirstDay(), workload.StormDay))
	b.Logf("bulk load: %.0f cells, %.3f bytes/cell, %.1f CPU ns/cell",
		cellCount, float64(diskBytes)/cellCount, (getCPUSeconds()-cpuSeconds)*1e9/cellCount)
	for _, record := range f.records {
		hourCount := uint64(1)
		if model.IsOffline(record.Store) {
			hourCount = workload.OfflineHours
		}
		delta, count := model.BuildDelta(record.Store, record.Summary, record.Summary.Version+hourCount)
		delta.Summary.Epoch = 1
		f.storm, f.stormCellCount = append(f.storm, delta), f.stormCellCount+count
	}
	b.Run("Storm", f.benchmarkStorm)
	b.Run("CatchUp", f.benchmarkCatchUp)
	b.Run("Rebuild", func(b *testing.B) { f.benchmarkRebuild(b, diskBytes) })
}

func (f *fixture) openCopy(b *testing.B) *storage.DB {
	directory := filepath.Join(b.TempDir(), "copy")
	requireNoError(b, storage.LinkImage(f.directory, directory, nil))
	db, err := storage.Open(directory, storage.Options{Catalog: f.model.Catalog})
	requireNoError(b, err)
	b.Cleanup(func() { db.Close() })
	for _, record := range f.records {
		db.Publish([]crdt.StoreHead{{Store: record.Store, Head: crdt.GetHead(record.Summary)}})
	}
	return db
}

// applyStorm stages the storm on one goroutine, and commits it in groups of 16 deltas.
func (f *fixture) applyStorm(b *testing.B, db *storage.DB) {
	var heads []crdt.StoreHead
	for index, delta := range f.storm {
		requireNoError(b, db.Stage(delta))
		heads = append(heads, crdt.StoreHead{Store: delta.Store, Head: crdt.GetHead(delta.Summary)})
		if len(heads) == 16 || index == len(f.storm)-1 {
			requireNoError(b, db.Sync())
			db.Publish(heads)
			heads = heads[:0]
		}
	}
}

func (f *fixture) benchmarkStorm(b *testing.B) {
	var stormSeconds, checkpointSeconds, walBytes float64
	for b.Loop() {
		db := f.openCopy(b)
		start := getCPUSeconds()
		f.applyStorm(b, db)
		middle := getCPUSeconds()
		walBytes = float64(db.GetStatistics().WALBytes)
		requireNoError(b, db.Checkpoint())
		stormSeconds, checkpointSeconds = stormSeconds+middle-start, checkpointSeconds+getCPUSeconds()-middle
	}
	b.ReportMetric(float64(f.stormCellCount), "cells")
	b.ReportMetric(walBytes/1e6, "WAL-MB")
	b.ReportMetric(stormSeconds/float64(b.N), "storm-CPU-s")
	b.ReportMetric(checkpointSeconds/float64(b.N), "checkpoint-CPU-s")
}

// benchmarkCatchUp brings a replica that missed the storm up to date, on one goroutine.
func (f *fixture) benchmarkCatchUp(b *testing.B) {
	source := f.openCopy(b)
	f.applyStorm(b, source)
	var cpuSeconds float64
	for b.Loop() {
		target := f.openCopy(b)
		start := getCPUSeconds()
		for _, record := range f.records {
			requireNoError(b, copyStore(source, target, record.Store))
		}
		cpuSeconds += getCPUSeconds() - start
	}
	b.ReportMetric(cpuSeconds/float64(b.N), "catch-up-CPU-s")
}

// benchmarkRebuild copies every store to an empty DB, shard by shard. Sender and receiver share the cores.
func (f *fixture) benchmarkRebuild(b *testing.B, diskBytes int64) {
	source := f.openCopy(b)
	b.SetBytes(diskBytes)
	for b.Loop() {
		target, err := storage.Open(b.TempDir(), storage.Options{Catalog: f.model.Catalog})
		requireNoError(b, err)
		var group errgroup.Group
		group.SetLimit(runtime.GOMAXPROCS(0))
		for shard := range f.model.Catalog.Placement.Shards {
			for _, store := range source.GetSnapshot(chain.ShardCode(shard)).GetStoreCodes() {
				group.Go(func() error { return copyStore(source, target, store) })
			}
		}
		requireNoError(b, group.Wait())
		requireNoError(b, target.Close())
	}
}

func copyStore(source, target *storage.DB, store chain.StoreCode) error {
	delta, err := source.ReadDelta(store, target.GetRecord(store).Summary.GetVersion(), nil, wire.Block_COLUMNS)
	if err != nil {
		return err
	}
	if err := target.Stage(delta); err != nil {
		return err
	}
	if err := target.Sync(); err != nil {
		return err
	}
	target.Publish([]crdt.StoreHead{{Store: store, Head: crdt.GetHead(delta.Summary)}})
	return nil
}
