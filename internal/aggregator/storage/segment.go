package storage

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"runtime"
	"sync/atomic"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/vfs"
)

// A segment file is a header, a directory of fixed-size entries, and tables. See docs/internals/formats/segment.md.
const (
	segmentDirectoryName = "segments"
	segmentMagic         = "storesum-segment\x01"
	segmentHeaderSize    = len(segmentMagic) + 20
	segmentEntrySize     = 32

	// The entries before firstStoreEntry are absent, or hold sums from an earlier release that nothing reads.
	firstStoreEntry = 2

	entryIsPresent = 1
	entryIsExpired = 2
)

// segmentInfo is what the checkpoint records about a segment file.
type segmentInfo struct {
	ID           uint64 `json:"id"`
	Size         int    `json:"size"`
	StoreCount   int    `json:"store_count"`
	SpanListSize int    `json:"span_list_size,omitempty"`
	// IsFullyExpired means that retention has summed every store's part.
	IsFullyExpired bool `json:"is_fully_expired,omitempty"`
}

// segment is an immutable file with at most one part for each store of one shard-day.
type segment struct {
	segmentInfo
	shard chain.ShardCode
	day   cell.Day
	// isIntact is false if the file is missing or has the wrong size or header.
	isIntact  bool
	seed      uint32 // The header's checksum.
	directory vfs.Directory
	mapping   atomic.Pointer[mapping] // Nil while the file is read by name.

	// nextPrefetchTime is a time.Duration since processStart.
	nextPrefetchTime atomic.Int64
	// spans caches the decoded span list.
	spans atomic.Pointer[[]SpanCell]
}

func (s *segment) getFileName() string { return fmt.Sprintf("%d-%s-%d.seg", s.shard, s.day, s.ID) }

func (s *segment) encodeHeader() []byte {
	header := binary.LittleEndian.AppendUint64([]byte(segmentMagic), s.ID)
	for _, field := range [...]uint32{s.shard, uint32(s.day), uint32(s.StoreCount)} {
		header = binary.LittleEndian.AppendUint32(header, field)
	}
	return header
}

// checkHeader accepts the file if it has the expected size and starts with the expected header.
func (s *segment) checkHeader(size int64, header []byte) {
	hasExpectedSize := size == int64(s.Size) && s.Size >= getEntryOffset(firstStoreEntry+s.StoreCount)
	if hasExpectedSize && bytes.HasPrefix(header, s.encodeHeader()) {
		s.isIntact, s.seed = true, block.ComputeChecksum(header[:segmentHeaderSize])
	}
}

// setData makes the segment read data, the whole file, from memory.
func (s *segment) setData(data []byte) {
	s.checkHeader(int64(len(data)), data)
	s.mapping.Store(&mapping{data})
}

// checkData returns an error unless checkHeader has accepted the file.
func (s *segment) checkData() error {
	if !s.isIntact {
		return fmt.Errorf("segment %s is missing, or has the wrong size or header", s.getFileName())
	}
	return nil
}

func getEntryOffset(index int) int { return segmentHeaderSize + index*segmentEntrySize }

func (s *segment) computeEntryChecksum(index int, entry []byte) uint32 {
	return block.ComputeChecksum(entry[:segmentEntrySize-4]) + s.seed + uint32(index)
}

// putEntry writes the directory entry of a part whose block is data[start:].
func (s *segment) putEntry(data []byte, index, start int, p blockReference) {
	flags := uint32(entryIsPresent)
	if p.isExpired {
		flags |= entryIsExpired
	}
	entry := data[getEntryOffset(index):]
	binary.LittleEndian.PutUint32(entry, uint32(start))
	binary.LittleEndian.PutUint32(entry[4:], uint32(len(data)))
	binary.LittleEndian.PutUint64(entry[8:], p.version)
	binary.LittleEndian.PutUint64(entry[16:], p.digest)
	binary.LittleEndian.PutUint32(entry[24:], flags)
}

// sealDirectory writes the header and the checksum of every entry.
func (s *segment) sealDirectory(data []byte) {
	header := s.encodeHeader()
	copy(data, header)
	s.seed = block.ComputeChecksum(header)
	for index := range firstStoreEntry + s.StoreCount {
		entry := data[getEntryOffset(index):]
		binary.LittleEndian.PutUint32(entry[segmentEntrySize-4:], s.computeEntryChecksum(index, entry))
	}
}

// fileExtent is a range of a segment's bytes.
type fileExtent struct{ start, end int }

// readEntry returns a directory entry's part, without its block, and the extent of that block.
func (s *segment) readEntry(index int) (p blockReference, extent fileExtent, isPresent bool, err error) {
	if err := s.checkData(); err != nil || index >= firstStoreEntry+s.StoreCount {
		return blockReference{}, extent, false, err
	}
	data, m, err := s.readRange(getEntryOffset(index), getEntryOffset(index+1))
	if err != nil {
		return blockReference{}, extent, false, err
	}
	entry := append(make([]byte, 0, segmentEntrySize), data...)
	runtime.KeepAlive(m)
	start, end := binary.LittleEndian.Uint32(entry), binary.LittleEndian.Uint32(entry[4:])
	flags, checksum := binary.LittleEndian.Uint32(entry[24:]), binary.LittleEndian.Uint32(entry[segmentEntrySize-4:])
	if s.computeEntryChecksum(index, entry) != checksum || start > end || int(end) > s.Size {
		err = fmt.Errorf("segment %s, directory entry %d: %w", s.getFileName(), index, block.ErrCorrupt)
		return blockReference{}, extent, false, err
	}
	p = blockReference{
		version:   binary.LittleEndian.Uint64(entry[8:]),
		digest:    binary.LittleEndian.Uint64(entry[16:]),
		isExpired: flags&entryIsExpired != 0,
	}
	return p, fileExtent{int(start), int(end)}, flags&entryIsPresent != 0, nil
}

// readBuffer holds what the blocks of one store-day need while they are read.
type readBuffer struct {
	block.CopyBuffer
	mappings []*mapping
}

// reset ends the use of the blocks that were read with b.
func (b *readBuffer) reset() {
	b.Reset()
	clear(b.mappings)
	b.mappings = b.mappings[:0]
}

// readBlock returns the table at extent.
func (s *segment) readBlock(extent fileExtent, buffer *readBuffer) (block.Block, error) {
	if extent.start == extent.end {
		return block.Block{}, nil
	}
	data, m, err := s.readRange(extent.start, extent.end)
	if err != nil {
		return block.Block{}, err
	}
	buffer.mappings = append(buffer.mappings, m)
	return block.ParseVolatile(data, &buffer.CopyBuffer)
}

// verifyChecksums checks every checksum.
func (s *segment) verifyChecksums() error {
	var buffer readBuffer
	for index := range firstStoreEntry + s.StoreCount {
		_, extent, _, err := s.readEntry(index)
		if err != nil {
			return err
		}
		buffer.reset()
		table, err := s.readBlock(extent, &buffer)
		if err != nil {
			return err
		}
		if err := table.Verify(); err != nil {
			return fmt.Errorf("segment %s, table %d: %w", s.getFileName(), index, err)
		}
	}
	_, err := s.appendSpans(nil)
	return err
}
