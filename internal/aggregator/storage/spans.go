package storage

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/encoding"
)

// SpanCell is a cell that covers several days.
type SpanCell struct {
	StoreIndex int
	cell.Cell
}

// VisitSpanCells calls visit for the cells with Span > 0 (ViewPartition and ViewRefundsPaid) that overlap the range, by
// day. With allowTotals, it may pass one sum with the store index AllStores in place of all cells that share a key.
// visit must not modify or keep its argument.
func (s *ShardSnapshot) VisitSpanCells(first, last cell.Day, allowTotals bool, visit func(*SpanCell)) error {
	if s.maxSpan == 0 {
		return nil
	}
	var buffer []SpanCell
	for _, d := range s.listDays(first-s.maxSpan, last) {
		spans := d.spanTotals
		if !slices.ContainsFunc(spans, func(total SpanCell) bool { return total.LastDay() >= first }) {
			continue
		}
		if !allowTotals || s.hiddenCount > 0 {
			if err := s.readDay(d, func() (err error) { buffer, err = d.appendSpans(buffer[:0]); return err }); err != nil {
				return err
			}
			spans = buffer
		}
		for index := range spans {
			span := &spans[index]
			if span.LastDay() >= first && (s.hiddenCount == 0 || s.visibilities[span.StoreIndex] == visible) {
				visit(span)
			}
		}
	}
	return nil
}

// visitBookedSpans visits each of a store's cells with Span > 0 whose last day is in the range, as a cell of one whole
// day. It includes hidden stores.
func (s *ShardSnapshot) visitBookedSpans(storeIndex int, first, last cell.Day, visit func(*block.Block) error) error {
	if s.maxSpan == 0 {
		return nil
	}
	isBooked := func(span SpanCell) bool { return first <= span.LastDay() && span.LastDay() <= last }
	rows := make([]block.Row, 1)
	booked := new(block.Block).WithRows(rows)
	visitSpans := func(spans []SpanCell) (err error) {
		for _, span := range spans {
			if err == nil && isBooked(span) && storeIndex == span.StoreIndex {
				span.Span = 0
				rows[0].Key, *rows[0].Values.GetCellValues() = block.GetKey(&span.Key), span.Values
				err = visit(&booked)
			}
		}
		return err
	}
	return s.readDays(first-s.maxSpan, last, func(d *shardDay) error {
		if !slices.ContainsFunc(d.spanTotals, isBooked) {
			return nil
		}
		spans, err := d.listFlushedSpans(storeIndex)
		return errors.Join(err, visitSpans(spans), visitSpans(d.spanChanges))
	})
}

// listFlushedSpans returns the span cells that the day's segments hold for one store.
func (d *shardDay) listFlushedSpans(storeIndex int) ([]SpanCell, error) {
	if len(d.segments) == 0 {
		return nil, nil
	}
	newest := d.segments[len(d.segments)-1]
	if newest.spans.Load() == nil {
		spans, err := newest.appendSpans(nil)
		if err != nil {
			return nil, err
		}
		newest.spans.Store(&spans)
	}
	spans := *newest.spans.Load()
	compareStore := func(span SpanCell, storeIndex int) int { return span.StoreIndex - storeIndex }
	start, _ := slices.BinarySearchFunc(spans, storeIndex, compareStore)
	end, _ := slices.BinarySearchFunc(spans, storeIndex+1, compareStore)
	return spans[start:end], nil
}

// appendSpans appends the day's current span cells to an empty buffer, ascending by store index and key.
func (d *shardDay) appendSpans(buffer []SpanCell) (spans []SpanCell, err error) {
	spans = buffer
	if len(d.segments) > 0 {
		spans, err = d.segments[len(d.segments)-1].appendSpans(spans)
		if err != nil {
			return nil, err
		}
	}
	if len(d.spanChanges) == 0 {
		return spans, nil
	}
	return combineSpans(append(spans, d.spanChanges...)), nil
}

// combineSpans sorts spans in place, sums those with the same store index and key, and drops the empty sums.
func combineSpans(spans []SpanCell) []SpanCell {
	compare := func(a, b SpanCell) int { return cmp.Or(a.StoreIndex-b.StoreIndex, cell.Compare(a.Cell, b.Cell)) }
	slices.SortFunc(spans, compare)
	combined := spans[:0]
	for _, span := range spans {
		if last := len(combined) - 1; last >= 0 && compare(combined[last], span) == 0 {
			combined[last].Values.Add(&span.Values)
		} else {
			combined = append(combined, span)
		}
	}
	return slices.DeleteFunc(combined, func(span SpanCell) bool { return span.Values.IsEmpty() })
}

// addSpanTotals returns totals plus spans, by key, in a new array.
func addSpanTotals(totals, spans []SpanCell) []SpanCell {
	sums := slices.Concat(totals, spans)
	for index := range sums {
		sums[index].StoreIndex = AllStores
	}
	return slices.Clone(combineSpans(sums))
}

// addSpanRows changes a day that no snapshot holds yet.
func (d *shardDay) addSpanRows(storeIndex int, rows []block.Row) {
	start := len(d.spanChanges)
	for index := range rows {
		change := cell.Cell{Key: rows[index].Key.ToCellKey(d.day), Values: *rows[index].Values.GetCellValues()}
		d.spanChanges = append(d.spanChanges, SpanCell{storeIndex, change})
	}
	d.spanTotals = addSpanTotals(d.spanTotals, d.spanChanges[start:])
}

func (e snapshotEditor) extendMaxSpan(d *shardDay) {
	for _, total := range d.spanTotals {
		e.maxSpan = max(e.maxSpan, cell.Day(total.Span))
	}
}

// appendSpanList appends a segment's span list, which is empty or ends with a checksum.
func appendSpanList(output []byte, spans []SpanCell) []byte {
	if len(spans) == 0 {
		return output
	}
	start := len(output)
	for _, span := range spans {
		for _, field := range [...]int{span.StoreIndex, int(span.View), int(span.Span)} {
			output = binary.AppendUvarint(output, uint64(field))
		}
		for _, value := range span.Values {
			output = binary.AppendVarint(output, value)
		}
	}
	return binary.LittleEndian.AppendUint32(output, block.ComputeChecksum(output[start:]))
}

// appendSpans appends the segment's span list.
func (s *segment) appendSpans(spans []SpanCell) ([]SpanCell, error) {
	if err := s.checkData(); err != nil || s.SpanListSize == 0 {
		return spans, err
	}
	end := s.Size - block.Padding
	data, m, err := s.readRange(end-s.SpanListSize, end)
	if err != nil {
		return nil, err
	}
	data = slices.Clone(data)
	runtime.KeepAlive(m)
	list := data[:len(data)-4]
	if block.ComputeChecksum(list) != binary.LittleEndian.Uint32(data[len(list):]) {
		return nil, fmt.Errorf("segment %s, span list: %w", s.getFileName(), block.ErrCorrupt)
	}
	decoder := encoding.NewDecoder(list)
	for decoder.HasMore() {
		span := SpanCell{StoreIndex: int(decoder.ReadUvarint())}
		span.Key = cell.Key{Day: s.day, Slot: cell.NoSlot}
		span.View = cell.View(decoder.ReadUvarint())
		span.Span = uint16(decoder.ReadUvarint())
		for measure := range span.Values {
			span.Values[measure] = decoder.ReadVarint()
		}
		spans = append(spans, span)
	}
	return spans, decoder.Err()
}
