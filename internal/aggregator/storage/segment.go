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

// A segment file is a header, a directory of fixed-size entries, and tables. See docs/formats/segment.md.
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
	// data is unmapped once the segment is unreachable. It is nil if the file is missing or has the wrong size or header.
	data []byte
	seed uint32 // The header's checksum.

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

// setData adopts data, the whole file, if it has the expected size and header is the expected header.
func (s *segment) setData(data, header []byte) {
	hasExpectedSize := len(data) == s.Size && len(data) >= getEntryOffset(firstStoreEntry+s.StoreCount)
	if hasExpectedSize && bytes.HasPrefix(header, s.encodeHeader()) {
		s.data, s.seed = data, block.ComputeChecksum(header[:segmentHeaderSize])
	}
}

// mapFile maps the segment's file. Damage is not an error: it leaves data nil.
func (s *segment) mapFile(directory vfs.Directory) error {
	file, err := directory.Open(s.getFileName())
	if vfs.IsDamage(err) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	if size, err := file.GetSize(); err != nil || size != int64(s.Size) {
		return err
	}
	// Reading the header through the mapping would make up to megabytes of each file resident.
	header := make([]byte, segmentHeaderSize)
	if _, err := file.ReadAt(header, 0); vfs.IsDamage(err) {
		return nil
	} else if err != nil {
		return err
	}
	data, unmap, err := file.Map(s.Size)
	if err != nil {
		return err
	}
	runtime.AddCleanup(s, func(unmap func()) { unmap() }, unmap)
	s.setData(data, header)
	return nil
}

// checkData returns an error unless setData has accepted the file.
func (s *segment) checkData() error {
	if s.data == nil {
		return fmt.Errorf("segment %s is missing, or has the wrong size or header", s.getFileName())
	}
	return nil
}

func getEntryOffset(index int) int { return segmentHeaderSize + index*segmentEntrySize }

func (s *segment) computeEntryChecksum(index int, entry []byte) uint32 {
	return block.ComputeChecksum(entry[:segmentEntrySize-4]) + s.seed + uint32(index)
}

// putEntry writes the directory entry of a part whose block is data[start:].
func (s *segment) putEntry(data []byte, index, start int, p part) {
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

// readEntry returns a directory entry's part, without its block, and the bytes of that block.
func (s *segment) readEntry(index int) (p part, blockData []byte, isPresent bool, err error) {
	if err := s.checkData(); err != nil || index >= firstStoreEntry+s.StoreCount {
		return part{}, nil, false, err
	}
	entry := s.data[getEntryOffset(index):][:segmentEntrySize]
	start, end := binary.LittleEndian.Uint32(entry), binary.LittleEndian.Uint32(entry[4:])
	flags, checksum := binary.LittleEndian.Uint32(entry[24:]), binary.LittleEndian.Uint32(entry[segmentEntrySize-4:])
	if s.computeEntryChecksum(index, entry) != checksum || start > end || int(end) > len(s.data) {
		return part{}, nil, false, fmt.Errorf("segment %s, directory entry %d: %w", s.getFileName(), index, block.ErrCorrupt)
	}
	p = part{
		version:   binary.LittleEndian.Uint64(entry[8:]),
		digest:    binary.LittleEndian.Uint64(entry[16:]),
		isExpired: flags&entryIsExpired != 0,
	}
	return p, s.data[start:end], flags&entryIsPresent != 0, nil
}

// readBlock returns the table of a directory entry, which is empty if the entry is absent.
func (s *segment) readBlock(index int) (block.Block, error) {
	_, data, _, err := s.readEntry(index)
	if err != nil {
		return block.Block{}, err
	}
	return block.Parse(data)
}

// verifyChecksums checks every checksum.
func (s *segment) verifyChecksums() error {
	for index := range firstStoreEntry + s.StoreCount {
		table, err := s.readBlock(index)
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
