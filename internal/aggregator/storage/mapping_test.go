package storage

import (
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/vfs"
)

// countingDirectory counts the mappings of its files that have not been released.
type countingDirectory struct {
	vfs.Directory
	mappingCount *atomic.Int64
}

type countingFile struct {
	vfs.File
	mappingCount *atomic.Int64
}

func (d countingDirectory) OpenSubdirectory(name string) (vfs.Directory, error) {
	directory, err := d.Directory.OpenSubdirectory(name)
	return countingDirectory{directory, d.mappingCount}, err
}

func (d countingDirectory) Open(name string) (vfs.File, error) {
	file, err := d.Directory.Open(name)
	return countingFile{file, d.mappingCount}, err
}

func (f countingFile) Map(size int) ([]byte, func(), error) {
	data, unmap, err := f.File.Map(size)
	f.mappingCount.Add(1)
	return data, func() { unmap(); f.mappingCount.Add(-1) }, err
}

const testMappingLimit = 3

// reopenWithMappingLimit returns the count of the new DB's mappings.
func (h *harness) reopenWithMappingLimit() *atomic.Int64 {
	requireNoError(h, h.db.Close())
	options := Options{Catalog: h.catalog, DisableWorkers: true, Limits: testLimits}
	options.Limits.MaxMappedSegments = testMappingLimit
	directory := countingDirectory{h.disk, new(atomic.Int64)}
	db, err := OpenDirectory(directory, options)
	requireNoError(h, err)
	h.db = db
	h.publishAll()
	return directory.mappingCount
}

// waitUntilCollected runs the garbage collector until check succeeds.
func (h *harness) waitUntilCollected(check func() error) {
	h.Helper()
	for deadline := time.Now().Add(30 * time.Second); check() != nil; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			h.Fatal(check())
		}
		runtime.GC()
	}
}

func TestMappingsAreBounded(t *testing.T) {
	h := newHarness(t, 1)
	h.populate(3)
	requireNoError(t, h.db.Checkpoint())
	mappingCount := h.reopenWithMappingLimit()
	checkCount := func() error {
		if count := mappingCount.Load(); count != testMappingLimit {
			return fmt.Errorf("%d segments are mapped, expected %d", count, testMappingLimit)
		}
		return nil
	}
	requireNoError(t, checkCount())
	for range 5 {
		requireNoError(t, h.checkAllScans())
		h.populate(1)
		h.waitUntilCollected(func() error { return errors.Join(h.db.Checkpoint(), checkCount()) })
	}
}

func TestSnapshotKeepsMergedSegmentsReadable(t *testing.T) {
	h := newHarness(t, 1)
	h.reopenWithMappingLimit()
	for _, slot := range []cell.Slot{9, 10, 11} {
		before := h.db.GetSnapshot(0)
		for day := testFirstDay; day <= testLastDay; day++ {
			h.applyCells(0, newHourlyCell(day, slot, 100))
		}
		requireNoError(t, errors.Join(h.db.Checkpoint(), h.db.Checkpoint()))
		total, err := before.SumCells(0, testFirstDay, testLastDay)
		if expected := 100 * testDayCount * int64(slot-9); err != nil || total[cell.SalesCents] != expected {
			t.Fatalf("the earlier snapshot has sales_cents=%d and error %v, expected %d", total[cell.SalesCents], err, expected)
		}
	}
	h.waitUntilCollected(func() error {
		requireNoError(t, h.db.Checkpoint())
		names, err := h.db.directory.segments.List()
		requireNoError(t, err)
		if len(names) != h.db.GetStatistics().SegmentCount {
			return fmt.Errorf("the files are %v, expected only those in use", names)
		}
		return nil
	})
}

func TestSegmentThatChangesDuringReadGivesNoWrongSum(t *testing.T) {
	h := newHarnessAt(t, 1, t.TempDir())
	var cells []cell.Cell
	var expectedCents int64
	for slot := range cell.Slot(4) {
		cells = append(cells, newHourlyCell(testFirstDay, slot, 1000+77*int64(slot)))
		expectedCents += cells[slot].Values[cell.SalesCents]
	}
	h.applyCells(0, cells...)
	requireNoError(t, h.db.Checkpoint())
	snapshot := h.db.GetSnapshot(0)
	s := snapshot.days[0].segments[0]
	path := filepath.Join(h.path, segmentDirectoryName, s.getFileName())
	for offset := range int64(s.Size) {
		var salesCents int64
		isFlipped := false
		err := snapshot.VisitBlocks(0, testFirstDay, func(b *block.Block) error {
			return new(block.CellReader).VisitCells(b, block.AllSlots, func(_, _ int, values *block.Values) {
				salesCents += values[cell.SalesCents]
				if !isFlipped {
					isFlipped = true
					requireNoError(t, damageKinds["flipped bit"](path, offset))
				}
			})
		})
		if err == nil && salesCents != expectedCents || !isFlipped {
			t.Fatalf("offset %d: sales_cents=%d without an error, expected %d", offset, salesCents, expectedCents)
		}
		requireNoError(t, damageKinds["flipped bit"](path, offset))
	}
}
