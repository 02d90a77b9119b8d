package storage

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/vfs/memfs"
	"github.com/storesum/storesum/internal/wire"
)

const (
	testFirstDay     cell.Day = 19000
	testDayCount              = 5
	testLastDay               = testFirstDay + testDayCount - 1
	testProductCount          = 40
	testStoreCount            = 9
)

var testLimits = Limits{WALFileBytes: 64 << 10, CheckpointWALBytes: 1 << 30, MaxWALBytes: 1 << 31, MinSegmentBytes: 600}

// newTestCatalog puts every fourth store in shard 1, which is too small for rollups, and the others in shard 0.
func newTestCatalog(storeCount int) *chain.Catalog {
	catalog := &chain.Catalog{
		ChainID: "test", Revision: 1, Products: make([]chain.Product, testProductCount),
		CorrectionWindowDays: 30, HourlyRetentionDays: 400,
		Privacy: chain.Privacy{MinShoppers: 10}, Placement: chain.Placement{Shards: make([]chain.Shard, 2)},
	}
	for code := range chain.StoreCode(storeCount) {
		catalog.Stores = append(catalog.Stores, chain.Store{Code: code, Shard: code % 4 / 3})
	}
	return catalog
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// harness applies the same changes to a DB without background workers and to crdt.State, the reference join.
type harness struct {
	testing.TB
	random            *rand.Rand
	path              string // The directory of the DB, or empty if that is disk.
	disk              *memfs.Directory
	catalog           *chain.Catalog
	db                *DB
	staged, published []crdt.State // By store code.
	releasedThrough   cell.Day
	damagedStores     []chain.StoreCode
}

// newHarness returns a harness on an in-memory disk.
func newHarness(t testing.TB, seed uint64) *harness { return newHarnessAt(t, seed, "") }

func newHarnessAt(t testing.TB, seed uint64, path string) *harness {
	h := &harness{
		TB: t, random: rand.New(rand.NewPCG(seed, 1)), path: path, disk: memfs.New(nil),
		catalog: newTestCatalog(testStoreCount), releasedThrough: testLastDay,
		staged: make([]crdt.State, testStoreCount), published: make([]crdt.State, testStoreCount),
	}
	h.open()
	t.Cleanup(func() { h.db.Close() })
	return h
}

func (h *harness) open() {
	h.Helper()
	options := Options{Catalog: h.catalog, DisableWorkers: true, Limits: testLimits}
	options.OnDamage = func(stores []chain.StoreCode) { h.damagedStores = append(h.damagedStores, stores...) }
	var err error
	if h.path == "" {
		h.db, err = OpenDirectory(h.disk, options)
	} else {
		h.db, err = Open(h.path, options)
	}
	requireNoError(h, err)
	clear(h.published)
}

func (h *harness) reopen() {
	h.Helper()
	requireNoError(h, h.db.Close())
	h.open()
}

func (h *harness) generateValues() (values cell.Values) {
	scale := int64(1) << []int{3, 8, 12, 12, 20, 33}[h.random.IntN(6)]
	for measure := range values {
		if h.random.IntN(4) > 0 {
			values[measure] = h.random.Int64N(scale) - scale/8
		}
	}
	values[cell.Shoppers] = 10 + h.random.Int64N(50)
	return values
}

// generateChanges returns changed cells of every view for one day, with the retracted ones empty.
func (h *harness) generateChanges(state crdt.State, day cell.Day) []cell.Cell {
	changes := map[cell.Key]cell.Values{}
	current := slices.DeleteFunc(state.ListCells(), func(c cell.Cell) bool { return c.Day != day })
	isEmptied, replacesBreakdown := h.random.IntN(25) == 0, h.random.IntN(5) == 0
	for _, c := range current {
		switch isBreakdown := block.GetKey(&c.Key).IsBreakdown(); {
		case isEmptied, isBreakdown && replacesBreakdown, !isBreakdown && h.random.IntN(len(current)+1) == 0:
			changes[c.Key] = cell.Values{}
		case !isBreakdown && h.random.IntN(len(current)+1) == 0:
			changes[c.Key] = h.generateValues()
		}
	}
	slotCount := []int{3, 24, 48}[h.random.IntN(3)]
	for range []int{0, 1, 1, 5, 30, 150}[h.random.IntN(6)] {
		key := cell.Key{Day: day, Slot: cell.Slot(h.random.IntN(slotCount))}
		key.Product = cell.Product(h.random.IntN(testProductCount))
		if h.random.IntN(15) == 0 {
			key = cell.Key{Day: day, Slot: cell.NoSlot, Span: uint16(h.random.IntN(3))}
			key.View = cell.ViewRefundsPaid * cell.View(h.random.IntN(2))
		}
		if !isEmptied {
			changes[key] = h.generateValues()
		}
	}
	if replacesBreakdown && !isEmptied {
		in := cell.Values{h.random.Int64N(9000), h.random.Int64N(30), 3, 12}
		product := cell.Product(h.random.IntN(testProductCount))
		if product == cell.RestOfStore {
			in[cell.ExclusiveSales] = 0
		}
		changes[cell.Key{Day: day, Slot: cell.NoSlot, View: cell.ViewBreakdownIn, Product: product}] = in
		changes[cell.Key{Day: day, Slot: cell.NoSlot, View: cell.ViewBreakdownOut}] = cell.Values{-in[0], -in[1], 0, 12}
	}
	var cells []cell.Cell
	for key, values := range changes {
		cells = append(cells, cell.Cell{Key: key, Values: values})
	}
	slices.SortFunc(cells, cell.Compare)
	return cells
}

// buildDelta returns the patch that applies changes to a store's staged state, and the resulting state.
func (h *harness) buildDelta(store chain.StoreCode, changes []cell.Cell) (*wire.Delta, crdt.State) {
	version := h.staged[store].Summary.GetVersion() + 1
	delta := &wire.Delta{Store: store, FromVersion: version - 1, Blocks: crdt.EncodeBlocks(changes, version)}
	next, err := h.staged[store].ApplyBlocks(delta.Blocks)
	requireNoError(h, err)
	next.Summary = &wire.Summary{
		Epoch: 1, Version: version, Digest: next.ComputeDigest(), ReleasedThrough: h.releasedThrough.Time().Unix(),
	}
	delta.Summary = next.Summary
	return delta, next
}

func (h *harness) generateDelta(store chain.StoreCode) (*wire.Delta, crdt.State) {
	var changes []cell.Cell
	for day := testFirstDay; day <= testLastDay; day++ {
		if h.random.IntN(2) == 0 {
			changes = append(changes, h.generateChanges(h.staged[store], day)...)
		}
	}
	return h.buildDelta(store, changes)
}

// stageRandomDelta stages a patch or whole days, and falls back to a manifest delta as a sender does.
func (h *harness) stageRandomDelta(store chain.StoreCode) {
	h.Helper()
	delta, next := h.generateDelta(store)
	if h.random.IntN(4) == 0 {
		delta = next.ReadDelta(delta.FromVersion, nil)
		delta.Store = store
	}
	err := h.db.Stage(delta)
	if errors.Is(err, crdt.ErrDiverged) && h.releasedThrough > testLastDay {
		err = h.stageManifestDelta(store, next)
	}
	requireNoError(h, err)
	h.staged[store] = next
}

func (h *harness) stageManifestDelta(store chain.StoreCode, state crdt.State) error {
	requireNoError(h, h.db.Sync())
	manifest, err := h.db.GetManifest(store)
	if err != nil {
		return err
	}
	delta := state.ReadDelta(0, manifest)
	delta.Store = store
	return h.db.Stage(delta)
}

func (h *harness) publish(store chain.StoreCode, state crdt.State) {
	requireNoError(h, h.db.Sync())
	h.db.Publish([]crdt.StoreHead{{Store: store, Head: crdt.GetHead(state.Summary)}})
	h.published[store] = state
}

func (h *harness) publishAll() {
	for store, state := range h.staged {
		h.publish(chain.StoreCode(store), state)
	}
}

// populate stages and publishes roundCount deltas for each store.
func (h *harness) populate(roundCount int) {
	for range roundCount {
		for store := range h.staged {
			h.stageRandomDelta(chain.StoreCode(store))
		}
	}
	h.publishAll()
}
