package storage

import (
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// shard is the mutable state of one shard. DB.mutex guards the fields that are not atomic.
type shard struct {
	db       *DB
	code     chain.ShardCode
	snapshot atomic.Pointer[ShardSnapshot]
	stores   []storeState // By store index.
	// dropCount rises whenever data is dropped, which invalidates the joins that are being computed.
	dropCount      int
	lastGeneration int64
}

// storeState describes the data that the snapshot's days hold for a store, and the states staged on top of it.
type storeState struct {
	summary *wire.Summary
	// magnitudes is an upper bound, since it still includes the days that were dropped.
	magnitudes magnitudes
	// promise is durable once wal.durableBytes reaches promiseSequence. Until then, previousPromise is.
	promise, previousPromise crdt.Promise
	promiseSequence          int64
	pending                  []*stateRecord // Oldest first. The elements are immutable.
	// publishedHead is the newest head that Publish was given. A read barrier may have passed on it, and its query takes
	// a snapshot later, so no older state becomes visible, as one from a lagging peer would after damage.
	publishedHead crdt.Head
}

// findStore returns the shard and index of a store. The caller holds db.mutex.
func (db *DB) findStore(code chain.StoreCode) (*shard, int, error) {
	store := db.catalog.GetStore(code)
	if store == nil {
		return nil, 0, fmt.Errorf("%w: store code %d is not in catalog revision %d",
			crdt.ErrInvalid, code, db.catalog.Revision)
	}
	s := db.listShards()[store.Shard]
	storeIndex, _ := slices.BinarySearch(s.snapshot.Load().storeCodes, code)
	return s, storeIndex, nil
}

func (db *DB) listShards() []*shard { return *db.shards.Load() }

// GetSnapshot returns the published state of a shard, or nil if the catalog has no such shard. It takes no lock.
func (db *DB) GetSnapshot(code chain.ShardCode) *ShardSnapshot {
	if shards := db.listShards(); int(code) < len(shards) {
		return shards[code].snapshot.Load()
	}
	return nil
}

// SetCatalog adopts a successor of the catalog, and adds its new shards and stores.
func (db *DB) SetCatalog(catalog *chain.Catalog) {
	db.mutex.Lock()
	defer db.mutex.Unlock()
	shards := slices.Clone(db.listShards())
	for code, storeCodes := range groupStoresByShard(catalog) {
		if code == len(shards) {
			shards = append(shards, &shard{db: db, code: chain.ShardCode(code)})
			shards[code].snapshot.Store(&ShardSnapshot{shard: shards[code]})
		}
		shards[code].setStoreCodes(storeCodes)
	}
	db.catalog = catalog
	db.shards.Store(&shards)
}

// groupStoresByShard returns the store codes of each shard, ascending.
func groupStoresByShard(catalog *chain.Catalog) [][]chain.StoreCode {
	shards := make([][]chain.StoreCode, len(catalog.Placement.Shards))
	for _, store := range catalog.Stores {
		if missingCount := int(store.Shard) + 1 - len(shards); missingCount > 0 {
			shards = append(shards, make([][]chain.StoreCode, missingCount)...)
		}
		shards[store.Shard] = append(shards[store.Shard], store.Code)
	}
	return shards
}

func (s *shard) setStoreCodes(storeCodes []chain.StoreCode) {
	addedCount := len(storeCodes) - len(s.stores)
	if addedCount <= 0 {
		return
	}
	s.stores = append(s.stores, make([]storeState, addedCount)...)
	editor := s.editSnapshot()
	editor.storeCodes = storeCodes
	editor.versions = append(editor.versions, make([]uint64, addedCount)...)
	editor.summaries = append(editor.summaries, make([]*wire.Summary, addedCount)...)
	editor.visibilities = append(editor.visibilities, make([]visibility, addedCount)...)
	editor.commitSnapshot()
}

// shardEditors holds the open editor of each shard that one operation changes.
type shardEditors map[*shard]snapshotEditor

func (editors shardEditors) getEditor(s *shard) snapshotEditor {
	if _, isOpen := editors[s]; !isOpen {
		editors[s] = s.editSnapshot()
	}
	return editors[s]
}

func (editors shardEditors) commitSnapshots() {
	for _, editor := range editors {
		editor.commitSnapshot()
	}
}

// Publish makes each store's newest durable state at or before Head visible in new snapshots. Cells and
// version change atomically. It does no I/O, and its cost does not depend on the number of cells.
func (db *DB) Publish(heads []crdt.StoreHead) {
	db.mutex.Lock()
	defer db.mutex.Unlock()
	editors, durableBytes := shardEditors{}, db.wal.durableBytes.Load()
	for _, target := range heads {
		s, storeIndex, err := db.findStore(target.Store)
		if err != nil {
			continue
		}
		state, count := &s.stores[storeIndex], 0
		if state.publishedHead.Less(target.Head) {
			state.publishedHead = target.Head
		}
		for count < len(state.pending) && state.pending[count].sequence <= durableBytes &&
			!target.Head.Less(crdt.GetHead(state.pending[count].summary)) {
			count++
		}
		// A store that lost its summary is shown again only at a new state.
		isHidden := s.snapshot.Load().visibilities[storeIndex] != visible
		if count > 0 || isHidden && state.summary != nil && !target.Head.Less(crdt.GetHead(state.summary)) {
			editor := editors.getEditor(s)
			editor.applyPending(storeIndex, count)
			if editor.visibilities[storeIndex] != damaged || !crdt.GetHead(state.summary).Less(state.publishedHead) {
				editor.setStore(storeIndex, state.summary, visible)
			}
		}
	}
	editors.commitSnapshots()
}

// applyPending moves the first count pending records of a store into the snapshot's days.
func (e snapshotEditor) applyPending(storeIndex, count int) {
	state := &e.shard.stores[storeIndex]
	for _, record := range state.pending[:count] {
		e.applyRecord(storeIndex, record)
		e.shard.db.pendingBytes -= len(record.payload)
	}
	state.pending = append([]*stateRecord(nil), state.pending[count:]...)
}

func (e snapshotEditor) applyRecord(storeIndex int, record *stateRecord) {
	for index := range record.layers {
		e.addLayer(storeIndex, &record.layers[index])
	}
	state := &e.shard.stores[storeIndex]
	state.summary, state.magnitudes = record.summary, record.magnitudes
}

// dropDay removes a day, and hides stores until they have a new state.
func (e snapshotEditor) dropDay(day cell.Day, stores []chain.StoreCode, state visibility) {
	for _, code := range stores {
		if storeIndex, found := slices.BinarySearch(e.storeCodes, code); found {
			e.applyPending(storeIndex, len(e.shard.stores[storeIndex].pending))
			e.shard.stores[storeIndex].summary = nil
			e.setStore(storeIndex, nil, state)
		}
	}
	e.days = slices.DeleteFunc(e.days, func(d *shardDay) bool { return d.day == day })
	e.shard.dropCount++
}

// dropAll empties the shard. Promises stay: they are small, and hold if the shard comes back.
func (e snapshotEditor) dropAll() {
	for storeIndex, state := range e.shard.stores {
		e.applyPending(storeIndex, len(state.pending))
		emptied := &e.shard.stores[storeIndex]
		emptied.summary, emptied.magnitudes, emptied.publishedHead = nil, magnitudes{}, crdt.Head{}
		e.setStore(storeIndex, nil, visible)
	}
	e.days = nil
	e.shard.dropCount++
}

// DropShard durably deletes the cells and summaries of a shard. Earlier snapshots stay readable.
func (db *DB) DropShard(code chain.ShardCode) error {
	db.maintenanceMutex.Lock()
	defer db.maintenanceMutex.Unlock()
	snapshot := db.GetSnapshot(code)
	if snapshot == nil || !db.dropShardInMemory(snapshot.shard) {
		return nil
	}
	db.isCheckpointRequested.Store(true)
	sendSignal(db.maintenanceSignal)
	return db.Sync()
}

func (db *DB) dropShardInMemory(s *shard) (hadData bool) {
	db.mutex.Lock()
	defer db.mutex.Unlock()
	editor := s.editSnapshot()
	hasState := func(state storeState) bool { return state.summary != nil || len(state.pending) > 0 }
	if len(editor.days) == 0 && !slices.ContainsFunc(s.stores, hasState) {
		return false
	}
	db.appendControlRecord(controlRecord{DropShard: &s.code})
	editor.dropAll()
	editor.commitSnapshot()
	return true
}
