// Package storagebench measures package storage on its own, with the cells of the storm-hour workload.
package storagebench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
	"github.com/storesum/storesum/internal/tools/measure"
	"github.com/storesum/storesum/internal/wire"
)

const (
	releasesPerDay  = 4
	hoursPerRelease = 24 / releasesPerDay
	correctionDays  = 30
	returnCents     = 349
)

// GrowthSample is the state of one replica after some days.
type GrowthSample struct {
	Day              int
	CellCount        int64
	CorrectionCount  int64
	DiskBytes        int64 // The whole directory, with the preallocated WAL.
	DiskBytesPerCell float64
	SegmentCount     int
	HeapMB           float64 // Live Go heap after the day's checkpoint.
	ResidentMB       float64 // Resident set, with mapped file pages; 0 where /proc is absent.
	OpenMS           float64 // With the whole last day in the WAL, and a warm page cache.
}

type growthRun struct {
	model     *workload.Model
	directory string
	db        *storage.DB
	summaries []*wire.Summary // By store code.

	cellCount, correctionCount, salesCents, refundCents atomic.Int64
}

// MeasureGrowth writes history.Days days to the empty directory through Stage, Sync and Publish, with corrections that
// reach 30 days back, a multi-day cell per store-day, and one checkpoint a day.
// After each of sampleDays it restarts the DB, checks its totals, and calls report.
func MeasureGrowth(
	ctx context.Context, history workload.History, directory string, sampleDays []int, report func(GrowthSample),
) (err error) {
	history.IsUniform = true
	model, err := workload.NewStandaloneModel(workload.Shape{History: history})
	if err != nil {
		return err
	}
	run := &growthRun{model: model, directory: directory, summaries: make([]*wire.Summary, history.Stores)}
	run.db, err = storage.Open(directory, storage.Options{Catalog: model.Catalog})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, run.db.Close()) }()
	for dayCount := 1; dayCount <= history.Days; dayCount++ {
		for release := range releasesPerDay {
			if err := run.writeRelease(ctx, model.GetFirstDay()+cell.Day(dayCount-1), release); err != nil {
				return err
			}
		}
		if !slices.Contains(sampleDays, dayCount) && dayCount < history.Days {
			if err := run.db.Checkpoint(); err != nil {
				return err
			}
			continue
		}
		sample, err := run.takeSample(dayCount)
		if err != nil {
			return err
		}
		report(sample)
	}
	return nil
}

func (r *growthRun) writeRelease(ctx context.Context, day cell.Day, release int) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for store := range chain.StoreCode(len(r.summaries)) {
		group.Go(func() error { return r.db.Stage(r.buildDelta(store, day, release)) })
	}
	if err := errors.Join(group.Wait(), r.db.Sync(), ctx.Err()); err != nil {
		return err
	}
	r.publishAll()
	return nil
}

func (r *growthRun) publishAll() {
	heads := make([]crdt.StoreHead, len(r.summaries))
	for store, summary := range r.summaries {
		heads[store] = crdt.StoreHead{Store: chain.StoreCode(store), Head: crdt.GetHead(summary)}
	}
	r.db.Publish(heads)
}

// buildDelta returns a store's next hours, and returns for each of the 30 previous days. Each pair of age and release
// revises its own cells, so that no cell is revised twice and the generator needs no memory.
func (r *growthRun) buildDelta(store chain.StoreCode, day cell.Day, release int) *wire.Delta {
	previous := r.summaries[store]
	digest := previous.GetDigest()
	var changes, hourCells []cell.Cell
	for age := min(correctionDays, int(day-r.model.GetFirstDay())); age > 0; age-- {
		turn := (age-1)*releasesPerDay + release
		hour := (turn + int(store)) % 23 // The last hour also has the daily views, which take no returns.
		hourCells = r.model.AppendHours(hourCells[:0], store, day-cell.Day(age), hour, hour+1)
		for index := turn; index < len(hourCells); index += correctionDays * releasesPerDay {
			revised := hourCells[index]
			revised.Values[cell.RefundCents] += returnCents
			revised.Values[cell.RefundUnits]++
			digest += revised.Hash() - hourCells[index].Hash()
			changes = append(changes, revised)
		}
	}
	correctionCount := len(changes)
	changes = r.model.AppendHours(changes, store, day, release*hoursPerRelease, (release+1)*hoursPerRelease)
	if release == releasesPerDay-1 {
		changes = addSpanCell(changes, day)
	}
	var added cell.Values
	for _, c := range changes[correctionCount:] {
		digest += c.Hash()
		if c.View == cell.ViewPartition {
			added.Add(&c.Values)
		}
	}
	r.cellCount.Add(int64(len(changes) - correctionCount))
	r.correctionCount.Add(int64(correctionCount))
	r.salesCents.Add(added[cell.SalesCents])
	r.refundCents.Add(added[cell.RefundCents] + int64(correctionCount)*returnCents)

	summary := r.model.BuildSummary(store, previous.GetVersion()+hoursPerRelease, digest)
	summary.Epoch = 1
	r.summaries[store] = summary
	return &wire.Delta{
		Store: store, FromVersion: previous.GetVersion(), Summary: summary,
		Blocks: crdt.EncodeBlocks(changes, summary.Version),
	}
}

// addSpanCell inserts the two-day cell that a real store's remainders form on most days, unless cells has it.
func addSpanCell(cells []cell.Cell, day cell.Day) []cell.Cell {
	span := cell.Cell{
		Key:    cell.Key{Day: day, Span: 1, Slot: cell.NoSlot},
		Values: cell.Values{cell.SalesCents: 61_250, cell.Units: 140, cell.Shoppers: 12, cell.Footfall: 14},
	}
	index, found := slices.BinarySearchFunc(cells, span, cell.Compare)
	if found {
		return cells
	}
	return slices.Insert(cells, index, span)
}

func (r *growthRun) takeSample(dayCount int) (sample GrowthSample, err error) {
	if err := r.db.Close(); err != nil {
		return sample, err
	}
	start := time.Now()
	reopened, err := storage.Open(r.directory, storage.Options{Catalog: r.model.Catalog})
	if err != nil {
		return sample, err
	}
	r.db = reopened
	r.publishAll()
	sample = GrowthSample{
		Day:             dayCount,
		CellCount:       r.cellCount.Load(),
		CorrectionCount: r.correctionCount.Load(),
		OpenMS:          time.Since(start).Seconds() * 1000,
	}
	if err := r.db.Checkpoint(); err != nil {
		return sample, err
	}
	sample.HeapMB, sample.ResidentMB = measureMemory()
	sample.SegmentCount = r.db.GetStatistics().SegmentCount
	sample.DiskBytes, err = measure.SumFileSizes(r.directory)
	if err != nil {
		return sample, err
	}
	sample.DiskBytesPerCell = float64(sample.DiskBytes) / float64(max(sample.CellCount, 1))
	return sample, r.checkTotals()
}

func (r *growthRun) checkTotals() error {
	var total block.Values
	for shard := range r.model.Catalog.Placement.Shards {
		snapshot := r.db.GetSnapshot(chain.ShardCode(shard))
		values, err := snapshot.SumCells(storage.AllStores, 0, cell.MaxDay)
		if err != nil {
			return err
		}
		total.Add(&values)
	}
	if total[cell.SalesCents] != r.salesCents.Load() || total[cell.RefundCents] != r.refundCents.Load() {
		return fmt.Errorf("storage has sales_cents=%d and refund_cents=%d, expected %d and %d",
			total[cell.SalesCents], total[cell.RefundCents], r.salesCents.Load(), r.refundCents.Load())
	}
	return nil
}

func measureMemory() (heapMB, residentMB float64) {
	// Pooled buffers survive one collection, and replaced segments are unmapped after another.
	runtime.GC()
	runtime.GC()
	debug.FreeOSMemory()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	process, _ := measure.ReadProcess(os.Getpid())
	return measure.ToMegabytes(statistics.HeapAlloc), measure.ToMegabytes(process.VmRSS)
}
