// Package txlog is the append-only log of a gateway or an outbox: checksummed records in segment files, and an
// independent high-water mark that tells a torn tail from lost data. See docs/internals/formats/gateway-log.md.
package txlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"
	"sort"

	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/vfs"
)

const (
	// MaxRecordBytes bounds the payload of one record.
	MaxRecordBytes = 1 << 18
	// DefaultPaddingBytes is Log.PaddingBytes after Open.
	DefaultPaddingBytes = 32 << 10
)

const (
	segmentPrefix = "log1-" // The digit is the format version.
	headerBytes   = 8
	// continuedFlag is set in the length field of each record of a commit but the last.
	continuedFlag = 1 << 31
	// retainedBufferBytes is the largest append buffer that outlives its commit.
	retainedBufferBytes = 2 * DefaultPaddingBytes
)

// Position is a byte offset in the concatenation of all segments. It is never reused for a committed record.
type Position = int64

type segment struct {
	start Position
	file  vfs.File
}

func formatSegmentName(start Position) string { return fmt.Sprintf("%s%016x", segmentPrefix, start) }

// Log is not safe for concurrent use. After an error from Commit or Roll, other than vfs.IsFull, close it and open it
// again.
type Log struct {
	// PaddingBytes is the unit in which the last segment grows, so that most small commits overwrite allocated space.
	PaddingBytes int64

	directory vfs.Directory
	segments  []segment
	// unremoved has the names of deleted segments whose removal has failed.
	unremoved []string
	mark      *highWaterMark
	lost      []Range // Ascending.
	// unreadableEnd is the end of the last sector that gave a read error.
	unreadableEnd Position
	committed     Position
	allocated     Position // The end of the last segment's file.
	// needsSegment is set when the next commit must start a new segment.
	needsSegment bool
	// needsUndo is set if the file may keep records of a failed commit, which a shorter commit would not overwrite.
	needsUndo  bool
	buffer     []byte // Records after committed. Commit sets their checksums.
	readBuffer []byte
}

// computeChecksum covers the record's length, payload and position, so that a record is valid only where it was
// written.
func computeChecksum(position Position, lengthAndPayload []byte) uint32 {
	return crc32.Update(uint32(position), encoding.CRCTable, lengthAndPayload)
}

// getRecordBytes returns the size of the record that header starts, or 0 if the length field is out of range.
func getRecordBytes(header []byte) int {
	length := binary.LittleEndian.Uint32(header[4:]) &^ continuedFlag
	if length == 0 || length > MaxRecordBytes {
		return 0
	}
	return headerBytes + int(length)
}

func isContinued(header []byte) bool {
	return binary.LittleEndian.Uint32(header[4:])&continuedFlag != 0
}

func isIntact(position Position, record []byte) bool {
	return binary.LittleEndian.Uint32(record) == computeChecksum(position, record[4:])
}

// GetEnd returns the position of the next record.
func (l *Log) GetEnd() Position { return l.committed + Position(len(l.buffer)) }

// HasBuffered reports whether Commit has anything to write.
func (l *Log) HasBuffered() bool { return len(l.buffer) > 0 }

// ListSegmentStarts returns the position at which each segment starts.
func (l *Log) ListSegmentStarts() []Position {
	starts := make([]Position, len(l.segments))
	for index, segment := range l.segments {
		starts[index] = segment.start
	}
	return starts
}

// Append buffers a record of 1 to MaxRecordBytes bytes and returns its position.
func (l *Log) Append(payload []byte) Position {
	position, offset := l.GetEnd(), len(l.buffer)
	if cap(l.buffer)-offset < headerBytes+len(payload) {
		l.buffer = slices.Grow(l.buffer, offset) // append grows by a quarter, which copies a large batch four times.
	}
	l.buffer = binary.LittleEndian.AppendUint64(l.buffer, uint64(len(payload))<<32)
	l.buffer = append(l.buffer, payload...)
	return position
}

// ScanBuffered visits the records that the next commit writes, which Scan omits. The visitor must not call Append.
func (l *Log) ScanBuffered(visit Visitor) error {
	for offset := 0; offset < len(l.buffer); {
		record := l.buffer[offset:][:getRecordBytes(l.buffer[offset:])]
		if err := visit(l.committed+Position(offset), record[headerBytes:]); err != nil {
			return err
		}
		offset += len(record)
	}
	return nil
}

// sealBuffer marks the buffered records as one commit, and sets their checksums.
func (l *Log) sealBuffer() {
	for offset := 0; offset < len(l.buffer); {
		record := l.buffer[offset:][:getRecordBytes(l.buffer[offset:])]
		if offset+len(record) < len(l.buffer) {
			binary.LittleEndian.PutUint32(record[4:], uint32(len(record)-headerBytes)|continuedFlag)
		}
		binary.LittleEndian.PutUint32(record, computeChecksum(l.committed+Position(offset), record[4:]))
		offset += len(record)
	}
}

// GetSegmentBytes returns the size of the last segment.
func (l *Log) GetSegmentBytes() int64 {
	if len(l.segments) == 0 {
		return 0
	}
	return l.GetEnd() - l.segments[len(l.segments)-1].start
}

// Commit makes the buffered records durable. After an error or a crash, Open finds all of them or none.
func (l *Log) Commit() error {
	if len(l.buffer) == 0 {
		return nil
	}
	if err := l.undoFailedCommit(); err != nil {
		l.buffer = nil
		return err
	}
	if l.needsSegment {
		if err := l.Roll(); err != nil {
			return err
		}
	}
	l.sealBuffer()
	last, end := l.segments[len(l.segments)-1], l.GetEnd()
	if end > l.allocated {
		padding := l.PaddingBytes - (end-last.start)%l.PaddingBytes
		l.buffer, l.allocated = append(l.buffer, make([]byte, padding)...), end+padding
	}
	_, err := last.file.WriteAt(l.buffer, l.committed-last.start)
	if err == nil {
		err = last.file.Sync()
	}
	if err == nil {
		err = l.mark.writePosition(end)
	}
	if err != nil {
		l.buffer, l.allocated, l.needsUndo = nil, l.committed, true
		return errors.Join(err, l.undoFailedCommit())
	}
	l.committed, l.buffer = end, l.buffer[:0]
	if cap(l.buffer) > retainedBufferBytes {
		l.buffer = nil
	}
	return nil
}

// undoFailedCommit precedes each write. A full copy-on-write file system can refuse the undo until it has space again.
func (l *Log) undoFailedCommit() error {
	if !l.needsUndo {
		return nil
	}
	last := l.segments[len(l.segments)-1]
	err := errors.Join(last.file.Truncate(l.committed-last.start), last.file.Sync())
	l.needsUndo = err != nil
	return err
}

// GetAllocatedEnd returns the position up to which a commit overwrites allocated space.
func (l *Log) GetAllocatedEnd() Position { return l.allocated }

// Allocate extends the padding of the last segment, which must exist, to end. After an error, its size is unchanged.
func (l *Log) Allocate(end Position) error {
	if end <= l.allocated {
		return nil
	}
	if err := l.undoFailedCommit(); err != nil {
		return err
	}
	last := l.segments[len(l.segments)-1]
	size, err := last.file.GetSize()
	if err != nil {
		return err
	}
	end += l.PaddingBytes - (end-last.start)%l.PaddingBytes
	if _, err := last.file.WriteAt(make([]byte, end-l.allocated), l.allocated-last.start); err != nil {
		return errors.Join(err, last.file.Truncate(size))
	}
	l.allocated = end
	return nil
}

// Roll starts a new segment, which receives the buffered records.
func (l *Log) Roll() error {
	if err := l.undoFailedCommit(); err != nil {
		return err
	}
	l.needsSegment = true
	if err := l.mark.allocateFile(l.committed); err != nil {
		return err
	}
	if count := len(l.segments); count > 0 { // Only the last segment has padding.
		last := l.segments[count-1]
		if size, err := last.file.GetSize(); err == nil && size > l.committed-last.start {
			if err := last.file.Truncate(l.committed - last.start); err != nil {
				return err
			}
		}
	}
	// An empty last segment has the new one's name.
	if count := len(l.segments); count == 0 || l.segments[count-1].start < l.committed {
		file, err := l.directory.Create(formatSegmentName(l.committed))
		if err != nil {
			return err
		}
		l.segments = append(l.segments, segment{start: l.committed, file: file})
	}
	err := l.directory.Sync()
	l.allocated, l.needsSegment = l.committed, err != nil
	return err
}

// NeedsSegment reports whether the next commit starts a new segment.
func (l *Log) NeedsSegment() bool { return l.needsSegment }

// Read returns the payload of the buffered or committed record at position. It is valid until the next call on l.
func (l *Log) Read(position Position) ([]byte, error) {
	if position >= l.committed {
		record := l.buffer[position-l.committed:]
		return record[headerBytes:getRecordBytes(record)], nil
	}
	nextIndex := sort.Search(len(l.segments), func(index int) bool { return l.segments[index].start > position })
	segment := l.segments[nextIndex-1]
	// One read covers a typical record. A longer one takes a second.
	for size := 256; ; {
		l.readBuffer = slices.Grow(l.readBuffer[:0], size)[:size]
		count, err := segment.file.ReadAt(l.readBuffer, position-segment.start)
		if count >= headerBytes {
			recordBytes := getRecordBytes(l.readBuffer)
			if recordBytes > size {
				size = recordBytes
				continue
			}
			if recordBytes > 0 && recordBytes <= count && isIntact(position, l.readBuffer[:recordBytes]) {
				return l.readBuffer[headerBytes:recordBytes], nil
			}
		}
		return nil, errors.Join(fmt.Errorf("file %s is %w at offset %d",
			formatSegmentName(segment.start), encoding.ErrDamaged, position-segment.start), err)
	}
}

// HasRecord reports whether a readable, committed record starts at position, which may be any number.
func (l *Log) HasRecord(position Position) bool {
	if len(l.segments) == 0 || position < l.segments[0].start || position >= l.committed {
		return false
	}
	_, err := l.Read(position)
	return err == nil
}

// CopyForScan returns a Log that serves only Scan, of the records committed so far, while l appends more.
// It is valid until l deletes a segment or closes.
func (l *Log) CopyForScan() *Log {
	return &Log{segments: l.segments, lost: l.lost, committed: l.committed}
}

// DeleteBefore removes the segments before the one that starts at start. After an error, the next call retries.
func (l *Log) DeleteBefore(start Position) (err error) {
	for ; len(l.segments) > 1 && l.segments[0].start < start; l.segments = l.segments[1:] {
		err = errors.Join(err, l.segments[0].file.Close())
		l.unremoved = append(l.unremoved, formatSegmentName(l.segments[0].start))
	}
	l.unremoved = slices.DeleteFunc(l.unremoved, func(name string) bool {
		removalError := l.directory.Remove(name)
		err = errors.Join(err, removalError)
		return removalError == nil || errors.Is(removalError, fs.ErrNotExist)
	})
	return err
}

// Close discards buffered records and closes the files.
func (l *Log) Close() error {
	err := l.mark.close()
	for _, segment := range l.segments {
		err = errors.Join(err, segment.file.Close())
	}
	return err
}
