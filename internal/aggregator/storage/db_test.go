package storage

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

func newHourlyCell(day cell.Day, slot cell.Slot, salesCents int64) cell.Cell {
	return cell.Cell{Key: cell.Key{Day: day, Slot: slot, Product: 1}, Values: cell.Values{salesCents, 12, 11, 10}}
}

// applyCells stages and publishes a patch, and returns it.
func (h *harness) applyCells(store chain.StoreCode, changes ...cell.Cell) *wire.Delta {
	h.Helper()
	delta, next := h.buildDelta(store, changes)
	requireNoError(h, h.db.Stage(delta))
	h.staged[store] = next
	h.publish(store, next)
	return delta
}

func TestRefusedDeltaChangesNothing(t *testing.T) {
	h := newHarness(t, 1)
	first := h.applyCells(0, newHourlyCell(testFirstDay, 9, 100))
	build := func(edit func(*wire.Delta), changes ...cell.Cell) *wire.Delta {
		delta, _ := h.buildDelta(0, changes)
		edit(delta)
		return delta
	}
	keep, valid := func(*wire.Delta) {}, newHourlyCell(testFirstDay, 9, 200)
	for name, test := range map[string]struct {
		delta    *wire.Delta
		expected error
	}{
		"replayed":         {first, crdt.ErrStale},
		"gap":              {build(func(d *wire.Delta) { d.FromVersion, d.Summary.Version = 5, 6 }, valid), crdt.ErrGap},
		"wrong digest":     {build(func(d *wire.Delta) { d.Summary.Digest++ }, valid), crdt.ErrDiverged},
		"unknown store":    {build(func(d *wire.Delta) { d.Store = 99 }, valid), crdt.ErrInvalid},
		"unknown encoding": {build(func(d *wire.Delta) { d.Blocks[0].Encoding = 9 }, valid), crdt.ErrInvalid},
		"rows as columns": {
			build(func(d *wire.Delta) { d.Blocks[0].Encoding = wire.Block_COLUMNS }, valid), crdt.ErrInvalid,
		},
		"expired today": {
			build(func(d *wire.Delta) { d.Blocks[0].Replace, d.Blocks[0].Expired = true, true },
				newHourlyCell(cell.GetDay(time.Now()), 9, 5)),
			crdt.ErrInvalid,
		},
		"nine shoppers": {build(keep, cell.Cell{Key: valid.Key, Values: cell.Values{1, 1, 9, 9}}), crdt.ErrInvalid},
		"magnitude": {
			build(keep, newHourlyCell(testFirstDay, 1, cell.MaxStoreMagnitude/2),
				newHourlyCell(testLastDay, 1, -cell.MaxStoreMagnitude/2)), crdt.ErrInvalid,
		},
		"unbalanced in/out": {build(keep, cell.Cell{
			Key: cell.Key{Day: testFirstDay, Slot: cell.NoSlot, View: cell.ViewBreakdownIn}, Values: valid.Values,
		}), crdt.ErrInvalid},
	} {
		if err := h.db.Stage(test.delta); !errors.Is(err, test.expected) {
			t.Errorf("%s: Stage returned %v, expected %v", name, err, test.expected)
		}
	}
	h.reopen()
	h.publishAll()
	requireNoError(t, h.checkAllScans())
}

func TestOldDeltaReplayedAfterCompactionCountsOnce(t *testing.T) {
	h := newHarness(t, 1)
	old := h.applyCells(0, newHourlyCell(testFirstDay, 9, 100))
	for age := range cell.Day(30) {
		h.releasedThrough++
		h.applyCells(0, newHourlyCell(testFirstDay, 9, 101+int64(age)), newHourlyCell(testLastDay, cell.Slot(age), 5))
		requireNoError(t, h.db.Checkpoint())
	}
	requireNoError(t, h.db.Checkpoint())
	h.reopen()
	h.publishAll()
	if err := h.db.Stage(old); !errors.Is(err, crdt.ErrStale) {
		t.Errorf("Stage returned %v, expected ErrStale", err)
	}
	// A sender that never saw an ack resends everything since version 0.
	resent, next := h.buildDelta(0, h.staged[0].ListCells())
	resent.FromVersion = 0
	requireNoError(t, h.db.Stage(resent))
	h.publish(0, next)
	requireNoError(t, h.checkAllScans())
}

func TestEmptiedDayKeepsItsVersion(t *testing.T) {
	h := newHarness(t, 1)
	sale := newHourlyCell(testFirstDay, 9, 100)
	h.applyCells(0, sale)
	requireNoError(t, h.db.Checkpoint())
	h.applyCells(0, cell.Cell{Key: sale.Key})
	h.releasedThrough += 60
	h.applyCells(0)
	requireNoError(t, errors.Join(h.db.Checkpoint(), h.db.Checkpoint()))
	h.reopen()
	delta, err := h.db.ReadDelta(0, 1, nil, wire.Block_COLUMNS)
	requireNoError(t, err)
	if len(delta.Blocks) != 1 || delta.Blocks[0].Version != 2 ||
		!delta.Blocks[0].Replace || len(delta.Blocks[0].Cells) != 0 {
		t.Errorf("blocks are %v, expected one empty replacement at version 2", delta.Blocks)
	}
}

func TestRetention(t *testing.T) {
	h := newHarness(t, 1)
	isExpired := func() bool {
		requireNoError(t, h.db.Checkpoint())
		_, isExpired := h.db.GetSnapshot(0).FindExpiredDay(testFirstDay, testFirstDay)
		return isExpired
	}
	for store := range chain.StoreCode(3) {
		h.applyCells(store, newHourlyCell(testFirstDay, 9, 100), newHourlyCell(testFirstDay, 10, 50))
	}
	h.releasedThrough = testFirstDay + 402
	h.applyCells(0)
	if isExpired() {
		t.Fatal("one store's clock expired a day")
	}
	h.applyCells(1)
	if !isExpired() {
		t.Fatal("the day did not expire although most stores are 402 days past it")
	}
	late, next := h.buildDelta(2, []cell.Cell{newHourlyCell(testFirstDay, 9, 70)})
	if err := h.db.Stage(late); !errors.Is(err, crdt.ErrDiverged) {
		t.Fatalf("a patch of an expired day returned %v, expected ErrDiverged", err)
	}
	requireNoError(t, h.stageManifestDelta(2, next))
	h.publish(2, next)
	requireNoError(t, h.checkAllScans())
	delta, err := h.db.ReadDelta(2, 0, nil, wire.Block_ROWS)
	requireNoError(t, err)
	cells, err := cell.DecodeRows(nil, testFirstDay, delta.Blocks[0].Cells)
	expected := cell.Cell{
		Key: cell.Key{Day: testFirstDay, Slot: cell.NoSlot, Product: 1}, Values: cell.Values{120, 24, 22, 20},
	}
	if err != nil || !slices.Equal(cells, []cell.Cell{expected}) || delta.Blocks[0].ExpiredDigest != next.Summary.Digest {
		t.Errorf("the replaced day has cells %v and error %v, expected only %v with the original digest",
			cells, err, expected)
	}
}

func TestDropShardDeletesItsFilesAndKeepsPromises(t *testing.T) {
	h := newHarnessAt(t, 1, t.TempDir())
	h.populate(2)
	requireNoError(t, errors.Join(h.db.StagePromise(0, crdt.Promise{Epoch: 3}), h.db.Checkpoint()))
	h.stageRandomDelta(0)
	before, beforeStates := h.db.GetSnapshot(0), slices.Clone(h.published)
	requireNoError(t, h.db.DropShard(0))
	for _, store := range before.GetStoreCodes() {
		h.staged[store] = crdt.State{}
	}
	h.reopen()
	h.publishAll()
	requireNoError(t, errors.Join(h.db.Checkpoint(), h.checkAllScans()))
	paths, _ := filepath.Glob(filepath.Join(h.path, segmentDirectoryName, "0-*"))
	if len(paths) > 0 || h.db.GetRecord(0) != (Record{Promise: crdt.Promise{Epoch: 3}}) {
		t.Errorf("shard 0 has the files %v and store 0 the record %v, expected only its promise", paths, h.db.GetRecord(0))
	}
	requireNoError(t, h.checkScans(before, beforeStates, AllStores, testFirstDay, testLastDay))
	h.populate(1)
	requireNoError(t, h.checkAllScans())
}

func TestCatalogGainsStores(t *testing.T) {
	h := newHarness(t, 1)
	h.populate(2)
	requireNoError(t, h.db.Checkpoint())
	h.catalog = newTestCatalog(40)
	h.catalog.Revision = 2
	h.db.SetCatalog(h.catalog)
	h.staged, h.published = append(h.staged, make([]crdt.State, 31)...), append(h.published, make([]crdt.State, 31)...)
	requireNoError(t, h.checkAllScans())
	h.populate(1)
	requireNoError(t, errors.Join(h.db.Checkpoint(), h.checkAllScans()))
}

func TestOpenRefusesWrongDirectory(t *testing.T) {
	h := newHarnessAt(t, 1, t.TempDir())
	h.populate(1)
	checkRefusal := func(catalog *chain.Catalog, expected string) {
		t.Helper()
		if _, err := Open(h.path, Options{Catalog: catalog}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Open returned %v, expected %q", err, expected)
		}
	}
	checkRefusal(h.catalog, "locked by another process")
	requireNoError(t, h.db.Close())
	otherChain := newTestCatalog(testStoreCount)
	otherChain.ChainID = "other"
	checkRefusal(otherChain, "belongs to chain test")
	checkRefusal(newTestCatalog(2), "store code 2 is not in catalog")
	data, err := (&checkpoint{Format: 2}).encode()
	requireNoError(t, errors.Join(err, os.WriteFile(filepath.Join(h.path, checkpointFileNames[0]), data, 0o600)))
	checkRefusal(h.catalog, "has format 2")
}

func TestBulkLoadEqualsStagedStates(t *testing.T) {
	h := newHarnessAt(t, 1, t.TempDir())
	h.populate(3)
	requireNoError(t, h.db.Close())
	source := filepath.Join(t.TempDir(), "source")
	generate := func(buffer []cell.Cell, store chain.StoreCode, day cell.Day) []cell.Cell {
		isOtherDay := func(c cell.Cell) bool { return c.Day != day }
		return append(buffer, slices.DeleteFunc(h.staged[store].ListCells(), isOtherDay)...)
	}
	getSummary := func(store chain.StoreCode) *wire.Summary { return h.staged[store].Summary }
	_, err := BulkLoad(source, h.catalog, testFirstDay, testLastDay, generate, getSummary)
	h.path = filepath.Join(t.TempDir(), "linked")
	requireNoError(t, err)
	requireNoError(t, LinkImage(source, h.path, func(shard chain.ShardCode) bool { return shard == 0 }))
	h.open()
	h.staged[3], h.staged[7] = crdt.State{}, crdt.State{}
	h.populate(1)
	requireNoError(t, h.checkAllScans())
}

// TestSnapshotsAreAtomicUnderLoad runs writers, readers and all background work at once. Each version adds one cent.
func TestSnapshotsAreAtomicUnderLoad(t *testing.T) {
	const versionCount = 150
	h := newHarness(t, 1)
	requireNoError(t, h.db.Close())
	registry := prometheus.NewRegistry()
	limits := Limits{CheckpointWALBytes: 8 << 10, MaxWALBytes: 32 << 10, MinSegmentBytes: 1}
	db, err := OpenDirectory(h.disk, Options{Catalog: h.catalog, Registerer: registry, Limits: limits})
	requireNoError(t, err)
	h.db = db
	var writers sync.WaitGroup
	for store := range chain.StoreCode(testStoreCount) {
		writers.Go(func() {
			for version := range cell.Day(versionCount) {
				h.applyCells(store, newHourlyCell(testFirstDay+version%3, cell.Slot(version/3%5), int64(version/15+1)))
				time.Sleep(time.Millisecond)
			}
		})
	}
	defer writers.Wait()
	for isComplete := false; !isComplete && !t.Failed(); {
		snapshot := db.GetSnapshot(0)
		total, err := snapshot.SumCells(AllStores, testFirstDay, testLastDay)
		requireNoError(t, err)
		var versionSum int64
		for storeIndex, version := range snapshot.GetVersions() {
			versionSum += int64(version)
			values, err := snapshot.SumCells(storeIndex, testFirstDay, testLastDay)
			if err != nil || values[cell.SalesCents] != int64(version) {
				t.Fatalf("store index %d has %v at version %d (error %v)", storeIndex, values, version, err)
			}
		}
		if total[cell.SalesCents] != versionSum {
			t.Fatalf("shard has %d cents at versions that sum to %d", total[cell.SalesCents], versionSum)
		}
		isComplete = slices.Min(snapshot.GetVersions()) == versionCount
	}
	if families, err := registry.Gather(); err != nil || len(families) == 0 || db.GetStatistics().SegmentCount == 0 {
		t.Errorf("found %d metrics (error %v) and %+v, expected metrics and segments", len(families), err, db.GetStatistics())
	}
}

func TestCorrectionCacheTakesTheNewestDaysThatFit(t *testing.T) {
	h := newHarness(t, 1)
	h.populate(2)
	requireNoError(t, h.db.Checkpoint())
	firstOpenDay := testLastDay - 1 - cell.Day(h.catalog.CorrectionWindowDays)
	for maxBytes, expected := range map[int64]cell.Day{1: testLastDay, 1 << 30: firstOpenDay} {
		h.db.cacheOpenDays(maxBytes)
		if first := cell.Day(h.db.firstCachedDay.Load()); first != expected {
			t.Errorf("%d bytes cache the days from %s, expected %s", maxBytes, first, expected)
		}
	}
}
