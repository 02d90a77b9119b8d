package storage

import (
	"bytes"
	"math"
	"slices"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// GetManifest returns the manifest of a store's newest durable state, or of the days that damage has left.
func (db *DB) GetManifest(store chain.StoreCode) (*wire.Manifest, error) {
	stored, err := db.getStoreSnapshot(store, db.wal.durableBytes.Load())
	if err != nil {
		return nil, err
	}
	w := acquireWorkspace()
	defer w.release()
	days, err := stored.listDays(w)
	if err != nil {
		return nil, err
	}
	return crdt.BuildManifest(days), nil
}

// ReadDelta returns the days that crdt.SelectDays picks from a store's newest durable state. For a store without
// a summary, the delta has no summary and no blocks. Days are whole, except that for a peer (COLUMNS) without a
// manifest, a day whose changes since fromVersion are still stored apart is a patch of ROWS.
func (db *DB) ReadDelta(
	store chain.StoreCode, fromVersion uint64, manifest *wire.Manifest, encoding wire.Block_Encoding,
) (*wire.Delta, error) {
	return db.ReadDeltaPrefix(store, fromVersion, manifest, encoding, math.MaxInt)
}

// ReadDeltaPrefix is ReadDelta, but omits the days after the one with which the blocks reach maxBytes.
func (db *DB) ReadDeltaPrefix(
	store chain.StoreCode, fromVersion uint64, manifest *wire.Manifest, encoding wire.Block_Encoding, maxBytes int,
) (*wire.Delta, error) {
	stored, err := db.getStoreSnapshot(store, db.wal.durableBytes.Load())
	if err != nil {
		return nil, err
	}
	return stored.readDelta(store, fromVersion, manifest, encoding, maxBytes)
}

// ReadPublishedDelta is ReadDelta for a peer, from the state that Publish has shown. Unlike a later one, that state
// cannot be lost. A store that is not visible has no summary.
func (db *DB) ReadPublishedDelta(
	store chain.StoreCode, fromVersion uint64, manifest *wire.Manifest,
) (*wire.Delta, error) {
	stored, err := db.getStoreSnapshot(store, math.MinInt64)
	if err != nil {
		return nil, err
	}
	stored.summary = stored.snapshot.GetSummary(stored.storeIndex)
	return stored.readDelta(store, fromVersion, manifest, wire.Block_COLUMNS, math.MaxInt)
}

func (v *storeSnapshot) readDelta(
	store chain.StoreCode, fromVersion uint64, manifest *wire.Manifest, encoding wire.Block_Encoding, maxBytes int,
) (*wire.Delta, error) {
	delta := &wire.Delta{Store: store, Summary: v.summary}
	if manifest == nil {
		delta.FromVersion = fromVersion
	}
	if v.summary == nil {
		return delta, nil
	}
	w := acquireWorkspace()
	defer w.release()
	days, err := v.listDays(w)
	if err != nil {
		return nil, err
	}
	for _, info := range crdt.SelectDays(days, v.summary.Version, fromVersion, manifest) {
		output := &wire.Block{Day: int32(info.Day), Version: info.Version, Replace: true, Encoding: encoding}
		err := v.readParts(w, info.Day, wholeBlockAccess, func(parts []blockReference) error {
			oldCount := slices.IndexFunc(parts, func(p blockReference) bool { return p.version > fromVersion })
			if manifest == nil && encoding == wire.Block_COLUMNS && oldCount > 0 && !describeParts(parts).isExpired {
				return w.fillPatch(output, parts[:oldCount], parts[oldCount:])
			}
			return w.fillBlock(output, parts)
		})
		if err != nil {
			return nil, err
		}
		delta.Blocks = append(delta.Blocks, output)
		maxBytes -= len(output.Cells)
		if maxBytes <= 0 {
			break
		}
	}
	return delta, nil
}

// fillBlock sets the cells and expiry of output to the sum of parts.
func (w *workspace) fillBlock(output *wire.Block, parts []blockReference) (err error) {
	description := describeParts(parts)
	if description.isExpired {
		output.Expired, output.ExpiredDigest = true, description.digest
	}
	if output.Encoding == wire.Block_COLUMNS && len(parts) == 1 && parts[0].block.IsByProduct() && !description.isExpired {
		output.Cells = bytes.Clone(parts[0].block.Bytes())
		return verifyBlock(output.Cells)
	}
	w.rows, err = w.readRows(w.rows, parts)
	if err != nil {
		return err
	}
	if output.Encoding == wire.Block_COLUMNS {
		w.blockData = w.codec.Encode(w.blockData[:0], w.rows, block.ByProduct)
		output.Cells = bytes.Clone(w.blockData)
	} else {
		w.fillRows(output)
	}
	return nil
}

// verifyBlock checks every checksum of an encoded block.
func verifyBlock(data []byte) error {
	parsed, err := block.Parse(data)
	if err != nil {
		return err
	}
	return parsed.Verify()
}

// fillPatch sets output to the current values of the cells that newParts change. A cell that changed and changed
// back within newParts is missing; a receiver that saw only the first change finds that by the digest.
func (w *workspace) fillPatch(output *wire.Block, oldParts, newParts []blockReference) (err error) {
	w.rows, err = w.readRows(w.rows, newParts)
	if err != nil {
		return err
	}
	if err := w.readPatchedRows(oldParts); err != nil {
		return err
	}
	oldRows := w.oldRows
	for index := 0; len(oldRows) > 0; index++ {
		if w.rows[index].Key == oldRows[0].Key {
			w.rows[index].Values.Add(&oldRows[0].Values)
			oldRows = oldRows[1:]
		}
	}
	output.Replace, output.Encoding = false, wire.Block_ROWS
	w.fillRows(output)
	return nil
}

func (w *workspace) fillRows(output *wire.Block) {
	w.cells = block.AppendCells(w.cells[:0], cell.Day(output.Day), w.rows)
	w.blockData = cell.AppendRows(w.blockData[:0], w.cells)
	output.Cells = bytes.Clone(w.blockData)
}
