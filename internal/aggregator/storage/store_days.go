package storage

import (
	"slices"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
)

// ListStoreDays returns every day on which a store has or had cells, ascending. It reads only directory entries. A cell
// with Span > 0 is part of its first day.
func (s *ShardSnapshot) ListStoreDays(storeIndex int) ([]crdt.DayInfo, error) {
	w := acquireWorkspace()
	defer w.release()
	return (&storeSnapshot{snapshot: s, storeIndex: storeIndex}).listDays(w)
}

// HashSpanCells returns the digest of a store's cells with Span > 0.
func (s *ShardSnapshot) HashSpanCells(storeIndex int) (digest uint64, err error) {
	if s.maxSpan == 0 {
		return 0, nil
	}
	err = s.readDays(0, cell.MaxDay, func(d *shardDay) error {
		if len(d.spanTotals)+len(d.spanChanges) == 0 {
			return nil
		}
		flushed, err := d.listFlushedSpans(storeIndex)
		isOtherStore := func(span SpanCell) bool { return span.StoreIndex != storeIndex }
		for _, span := range combineSpans(slices.DeleteFunc(slices.Concat(flushed, d.spanChanges), isOtherStore)) {
			digest += span.Hash()
		}
		return err
	})
	return digest, err
}

// ReadBookedRows returns the sum of the blocks of VisitBlocks, ascending by key, in the memory of buffer.
func (s *ShardSnapshot) ReadBookedRows(buffer []block.Row, storeIndex int, day cell.Day) (rows []block.Row, err error) {
	w := acquireWorkspace()
	defer w.release()
	store := storeSnapshot{snapshot: s, storeIndex: storeIndex}
	err = store.readParts(w, day, wholeBlockAccess, func(parts []blockReference) (err error) {
		rows, err = w.readRows(buffer, parts)
		return err
	})
	if err != nil {
		return nil, err
	}
	err = s.visitBookedSpans(storeIndex, day, day, func(span *block.Block) error {
		rows = block.AppendSum(nil, rows, span.GetRows(), 1)
		return nil
	})
	return rows, err
}
