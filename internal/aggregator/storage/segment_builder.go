package storage

import (
	"fmt"
	"math"
	"slices"

	"github.com/storesum/storesum/internal/aggregator/block"
)

// segmentBuilder assembles segment files in memory, one at a time, and reuses its buffers.
type segmentBuilder struct {
	workspace
	segment *segment
	data    []byte
}

// startSegment begins the file of s, whose identity and StoreCount are set.
func (b *segmentBuilder) startSegment(s *segment) {
	b.segment = s
	b.data = append(b.data[:0], make([]byte, getEntryOffset(firstStoreEntry+s.StoreCount))...)
}

// addRows adds the part of the next store, ascending, and encodes rows as its block.
func (b *segmentBuilder) addRows(storeIndex int, p blockReference, rows []block.Row) (err error) {
	b.blockData = slices.Grow(b.codec.Encode(b.blockData[:0], rows, block.ByProduct), block.Padding)
	p.block, err = block.Parse(b.blockData)
	if err != nil {
		return err
	}
	b.addPart(storeIndex, p)
	return nil
}

// addPart adds the part of the next store, ascending, and copies its block.
func (b *segmentBuilder) addPart(storeIndex int, p blockReference) {
	start := len(b.data)
	b.data = append(b.data, p.block.Bytes()...)
	b.segment.putEntry(b.data, firstStoreEntry+storeIndex, start, p)
}

// finishSegment adds the span cells of the whole day, completes the segment's info, and returns the contents of its
// file. They are valid until startSegment.
func (b *segmentBuilder) finishSegment(spans []SpanCell) ([]byte, error) {
	s := b.segment
	spanListStart := len(b.data)
	b.data = appendSpanList(b.data, spans)
	s.SpanListSize = len(b.data) - spanListStart
	b.data = append(slices.Grow(b.data, block.Padding), make([]byte, block.Padding)...)
	s.Size = len(b.data)
	if int64(s.Size) > math.MaxInt32 {
		return nil, fmt.Errorf("segment %s needs %d bytes, over the limit of 2 GiB; use more shards", s.getFileName(), s.Size)
	}
	s.sealDirectory(b.data)
	return b.data, nil
}
