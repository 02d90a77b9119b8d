package storage

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

const (
	quarantineDirectoryName = "quarantine"
	// fileConcurrency is the number of files that are opened or synced at a time.
	fileConcurrency = 16
)

// recoverState loads the checkpoint, replays the WAL, and drops the days whose files are missing or truncated.
func (db *DB) recoverState() error {
	c, err := db.loadCheckpoint()
	if err != nil {
		return err
	}
	db.checkpointFileIndex = c.WALStart.FileIndex
	db.lastSegmentID.Store(c.LastSegmentID)
	editors := shardEditors{}
	if err := db.restoreStores(editors, c.Stores); err != nil {
		return err
	}
	if err := db.restoreDays(editors, c.Days); err != nil {
		return err
	}
	w := new(workspace)
	replay := func(payload []byte) error { return db.replayRecord(w, editors, payload) }
	for _, payload := range c.pendingPayloads {
		if err := replay(payload); err != nil {
			return err
		}
	}
	isDamaged, err := db.wal.replayFiles(db.directory, c.WALStart, replay)
	if err != nil {
		return err
	}
	if isDamaged {
		db.metrics.damageCount.Inc()
		db.logger.Error("WAL has a damaged record; it and all later records will be fetched from peers and gateways",
			"file", getWALName(db.wal.end.FileIndex), "offset", db.wal.end.Offset)
		db.recordLostRecords()
	}
	editors.commitSnapshots()
	if err := db.wal.openFiles(db.directory, c.WALStart); err != nil {
		return err
	}
	for _, s := range db.listShards() {
		snapshot := s.snapshot.Load()
		for _, d := range snapshot.days {
			for _, segment := range d.segments {
				_ = snapshot.readDay(d, segment.checkData) // It reports the damage.
			}
		}
	}
	db.dropDamagedDays(unpublished)
	db.mapper.updateMappings(db.listShards())
	return db.wal.sync()
}

// loadCheckpoint returns the directory's checkpoint, after making sure that both copies hold it.
func (db *DB) loadCheckpoint() (*checkpoint, error) {
	c, areCopiesEqual, err := readCheckpoint(db.directory)
	if err != nil {
		return nil, err
	}
	if c == nil {
		if err := db.quarantineFiles(); err != nil {
			return nil, err
		}
		c = newCheckpoint(db.catalog.ChainID)
	}
	if c.ChainID != db.catalog.ChainID {
		return nil, fmt.Errorf("it belongs to chain %s, not to chain %s; use that chain's bundle or an empty directory",
			c.ChainID, db.catalog.ChainID)
	}
	if c.WALStart.FileIndex&^1 != 0 || c.WALStart.Offset < 0 {
		return nil, fmt.Errorf("checkpoint has the invalid WAL position %+v", c.WALStart)
	}
	if !areCopiesEqual {
		err = c.writeFile(db.directory)
	}
	return c, err
}

// quarantineFiles moves aside the files of a directory that has no intact checkpoint.
func (db *DB) quarantineFiles() error {
	names, err := db.directory.List()
	if err != nil || !slices.Contains(names, getWALName(0)) {
		return err
	}
	db.metrics.damageCount.Inc()
	db.logger.Error("both copies of the checkpoint are damaged; starting empty, to be rebuilt from peers and gateways",
		"quarantine_directory", quarantineDirectoryName)
	root, err := db.directory.OpenSubdirectory(quarantineDirectoryName)
	if err != nil {
		return err
	}
	quarantine, err := openDataDirectory(root)
	if err != nil {
		return err
	}
	if err := quarantine.removeOtherSegments(nil); err != nil {
		return err
	}
	names, err = db.directory.segments.List()
	if err != nil {
		return err
	}
	for index, name := range names {
		names[index] = path.Join(segmentDirectoryName, name)
	}
	// wal-0 moves last, so that the next start completes an interrupted quarantine.
	for _, name := range append(names, checkpointFileNames[0], checkpointFileNames[1], getWALName(1), getWALName(0)) {
		err := db.directory.Rename(name, path.Join(quarantineDirectoryName, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (db *DB) findShard(code chain.ShardCode) (*shard, error) {
	if snapshot := db.GetSnapshot(code); snapshot != nil {
		return snapshot.shard, nil
	}
	return nil, fmt.Errorf("shard %d is not in catalog revision %d", code, db.catalog.Revision)
}

func (db *DB) restoreStores(editors shardEditors, stores []checkpointStore) error {
	for _, store := range stores {
		s, storeIndex, err := db.findStore(store.Store)
		if err != nil {
			return err
		}
		state := storeState{magnitudes: store.Magnitudes, promise: crdt.Promise{Epoch: store.Epoch, Claimant: store.Claimant}}
		if len(store.Summary) > 0 {
			state.summary = &wire.Summary{}
			if err := proto.Unmarshal(store.Summary, state.summary); err != nil {
				return fmt.Errorf("summary of store code %d: %w", store.Store, err)
			}
		}
		// A store that lost its summary still has magnitudes, and cells.
		s.stores[storeIndex] = state
		if state.summary != nil || !state.magnitudes.IsEmpty() {
			editors.getEditor(s).setStore(storeIndex, nil, unpublished)
		}
	}
	return nil
}

func (db *DB) restoreDays(editors shardEditors, days []checkpointDay) error {
	var segments []*segment
	for index := range days {
		s, err := db.findShard(days[index].Shard)
		if err != nil {
			return err
		}
		editor := editors.getEditor(s)
		d, restored := editor.editDay(days[index].Day), days[index].toShardDay()
		d.isExpired, d.segments, d.spanTotals = restored.isExpired, restored.segments, restored.spanTotals
		editor.extendMaxSpan(d)
		segments = append(segments, d.segments...)
	}
	sortNewestFirst(segments)
	var group errgroup.Group
	group.SetLimit(fileConcurrency)
	for index, s := range segments {
		group.Go(func() error { return db.mapper.openSegment(s, db.directory.segments, index < db.mapper.limit) })
	}
	return group.Wait()
}

func (db *DB) replayRecord(w *workspace, editors shardEditors, payload []byte) error {
	switch payload[0] {
	case stateRecordKind:
		record, err := decodeStateRecord(payload, &w.codec)
		if err != nil {
			return err
		}
		s, storeIndex, err := db.findStore(record.store)
		if err != nil {
			return err
		}
		editor := editors.getEditor(s)
		editor.applyRecord(storeIndex, record)
		editor.setStore(storeIndex, nil, unpublished)
		return nil
	case controlRecordKind:
		var record controlRecord
		if err := json.Unmarshal(payload[1:], &record); err != nil {
			return err
		}
		return db.replayControlRecord(editors, record)
	}
	return errMalformedRecord
}

func (db *DB) replayControlRecord(editors shardEditors, record controlRecord) error {
	switch {
	case record.Promise != nil:
		s, storeIndex, err := db.findStore(record.Promise.Store)
		if err == nil {
			s.stores[storeIndex].promise = crdt.Promise{Epoch: record.Promise.Epoch, Claimant: record.Promise.Claimant}
		}
		return err
	case record.DropDay != nil:
		s, err := db.findShard(record.DropDay.Shard)
		if err == nil {
			editors.getEditor(s).dropDay(record.DropDay.Day, record.DropDay.Stores, unpublished)
		}
		return err
	case record.DropShard != nil:
		s, err := db.findShard(*record.DropShard)
		if err == nil {
			editors.getEditor(s).dropAll()
		}
		return err
	}
	return errMalformedRecord
}
