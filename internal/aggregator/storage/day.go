package storage

import (
	"cmp"
	"slices"
	"sync"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
)

// shardDay is everything that one shard has published for one day: the sum of its segments and its layers.
// It is immutable once a snapshot holds it, but a successor may append to the arrays behind layers, layerStores and
// spanChanges.
type shardDay struct {
	day cell.Day
	// generation is shared by all successors of a day, and differs after the day was dropped.
	generation int64
	isExpired  bool       // Some store's day is expired.
	segments   []*segment // Oldest first.
	layers     []storeLayer
	// layerStores repeats each layer's store index, so that finding one store's layers reads few cache lines.
	layerStores []uint16
	// flushedCount is the number of layers that have moved to segments.
	flushedCount int
	// flush is shared with the successors until the next checkpoint of the day fills it in.
	flush *flushRecord
	// spanChanges holds the layers' rows with Span > 0. The newest segment lists the span cells that they add to.
	spanChanges []SpanCell
	// spanTotals holds the sum of the day's span cells for each key, with the store index AllStores.
	spanTotals []SpanCell
}

// storeLayer is a published layer.
type storeLayer struct {
	storeIndex int32
	blockReference
}

func compareDay(d *shardDay, day cell.Day) int { return cmp.Compare(d.day, day) }

// addLayer changes a day that no snapshot holds yet.
func (d *shardDay) addLayer(storeIndex int, l *layer) {
	d.layers = append(d.layers, storeLayer{int32(storeIndex), l.blockReference})
	d.layerStores = append(d.layerStores, uint16(storeIndex))
	d.isExpired = d.isExpired || l.isExpired
}

// appendParts appends the parts of one store, oldest first. Without withBlocks, it reads only directory entries.
func (d *shardDay) appendParts(parts []blockReference, storeIndex int, withBlocks bool) ([]blockReference, error) {
	if withBlocks {
		return d.appendPartsFor(parts, storeIndex, wholeBlockAccess, new(readBuffer))
	}
	return d.appendPartsFor(parts, storeIndex, entryAccess, nil)
}

// access is how much of each part a reader uses.
type access int

const (
	entryAccess access = iota
	// cellAccess reads a few pages, so a late return does not bring its day's whole segment into the page cache.
	cellAccess
	wholeBlockAccess
)

// appendPartsFor returns blocks that are valid until the next use of buffer, which entryAccess does not need.
func (d *shardDay) appendPartsFor(
	parts []blockReference,
	storeIndex int,
	use access,
	buffer *readBuffer,
) ([]blockReference, error) {
	if use != entryAccess {
		buffer.reset()
	}
	for _, s := range d.segments {
		p, extent, isPresent, err := s.readEntry(firstStoreEntry + storeIndex)
		if use == wholeBlockAccess && isPresent {
			s.prefetchFile()
		}
		if use != entryAccess && isPresent {
			p.block, err = s.readBlock(extent, buffer)
		}
		if err != nil {
			return nil, err
		}
		if isPresent {
			parts = append(parts, p)
		}
	}
	for index, layerStore := range d.layerStores {
		if int(layerStore) == storeIndex {
			parts = append(parts, d.layers[index].blockReference)
		}
	}
	return parts, nil
}

// describeParts returns the version, digest and expiry of the store-day that parts sum to.
func describeParts(parts []blockReference) (description blockReference) {
	for _, p := range parts {
		description = blockReference{version: p.version, digest: p.digest, isExpired: description.isExpired || p.isExpired}
	}
	return description
}

// workspace holds the buffers of one goroutine's operation.
type workspace struct {
	codec                              block.Codec
	parts                              []blockReference
	buffer                             readBuffer
	cells                              []cell.Cell
	rows, oldRows, dayRows, mergedRows []block.Row
	blockData, layerData               []byte
	smallRows                          []block.Row
	extents                            []layerExtent
	slots                              block.Sums
}

var workspacePool = sync.Pool{New: func() any { return new(workspace) }}

func acquireWorkspace() *workspace { return workspacePool.Get().(*workspace) }

func (w *workspace) release() {
	// A pooled workspace must not keep WAL payloads alive.
	clear(w.parts[:cap(w.parts)])
	w.parts = w.parts[:0]
	w.buffer.reset()
	workspacePool.Put(w)
}

func resetSums(sums *block.Sums, measures block.MeasureSet) *block.Sums {
	sums.Reset()
	sums.Measures = measures
	return sums
}

// readRows returns the rows of the store-day that parts sum to, in the memory of buffer.
func (w *workspace) readRows(buffer []block.Row, parts []blockReference) ([]block.Row, error) {
	rows, err := w.appendSum(buffer[:0], parts)
	if err == nil && describeParts(parts).isExpired {
		rows = block.SumHours(rows)
	}
	return rows, err
}

// appendSum appends the sum of parts as a merge sort would. Parts with successive hours need no merging.
func (w *workspace) appendSum(rows []block.Row, parts []blockReference) (_ []block.Row, err error) {
	switch len(parts) {
	case 0:
		return rows, nil
	case 1:
		return w.codec.Decode(rows, &parts[0].block)
	}
	start := len(rows)
	rows, err = w.appendSum(rows, parts[:len(parts)/2])
	if err != nil {
		return nil, err
	}
	middle := len(rows)
	rows, err = w.appendSum(rows, parts[len(parts)/2:])
	if err != nil || len(rows) == middle {
		return rows, err
	}
	firstKey := rows[middle].Key
	unchangedCount, _ := slices.BinarySearchFunc(rows[start:middle], firstKey, func(row block.Row, key block.Key) int {
		return cmp.Compare(row.Key, key)
	})
	start += unchangedCount
	if start == middle {
		return rows, nil
	}
	w.mergedRows = block.AppendSum(w.mergedRows[:0], rows[start:middle], rows[middle:], 1)
	return append(rows[:start], w.mergedRows...), nil
}

// cellBatchSize is the number of rows that are converted to cells at a time. It keeps them in the L1 cache.
const cellBatchSize = 128

// computeDigest returns the digest of the cells that rows stand for.
func (w *workspace) computeDigest(day cell.Day, rows []block.Row) (digest uint64) {
	for batch := range slices.Chunk(rows, cellBatchSize) {
		w.cells = block.AppendCells(w.cells[:0], day, batch)
		digest += cell.SumHashes(w.cells)
	}
	return digest
}
