package txlog

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/vfs"
)

// Range is the half-open interval of positions from Start to End.
type Range struct {
	Start Position `json:"start"`
	End   Position `json:"end"`
}

// Visitor receives each intact record in order. The payload is valid only during the call.
type Visitor func(position Position, payload []byte) error

// ParseSegmentName returns the position at which the segment file name starts, and whether name is a segment.
func ParseSegmentName(name string) (start Position, isSegment bool) {
	start, err := strconv.ParseInt(strings.TrimPrefix(name, segmentPrefix), 16, 64)
	return start, err == nil && formatSegmentName(start) == name
}

// Open reads the log and returns the ranges in which committed records are lost. It removes the segments that start
// before expected.Start, and an unfinished commit. The caller knows that the log was committed up to
// expected.End. The ranges knownLost stay lost even if they can be read again, since the caller has recovered without
// them. Open needs no free disk space.
func Open(directory vfs.Directory, expected Range, knownLost []Range, visit Visitor) (*Log, []Range, error) {
	mark, markPosition, err := openMark(directory)
	if err != nil {
		return nil, nil, err
	}
	log := &Log{PaddingBytes: DefaultPaddingBytes, directory: directory, mark: mark, lost: knownLost}
	lost, err := log.recoverSegments(expected, markPosition, visit)
	if err != nil {
		return nil, nil, errors.Join(err, log.Close())
	}
	log.lost = slices.Clone(lost)
	return log, lost, nil
}

func (l *Log) recoverSegments(expected Range, markPosition Position, visit Visitor) ([]Range, error) {
	if err := l.openSegments(expected.Start); err != nil {
		return nil, err
	}
	// A segment starts only after the earlier ones are durable.
	syncedEnd := max(expected.Start, expected.End, markPosition)
	var last segment
	if len(l.segments) > 0 {
		last = l.segments[len(l.segments)-1]
		syncedEnd = max(syncedEnd, last.start)
	}
	end, writtenEnd, err := l.scanTail(syncedEnd)
	if err != nil {
		return nil, err
	}
	if markPosition < 0 { // Without a mark, an unfinished tail may have been committed.
		end = max(end, writtenEnd)
	}
	var lost []Range
	l.committed = expected.Start
	skipTo := func(position Position) {
		if position > l.committed {
			lost, l.committed = append(lost, Range{Start: l.committed, End: position}), position
		}
	}
	lacksLastRecord := false
	_, err = l.scanRecords(Range{End: end}, func(position Position, record []byte) error {
		skipTo(position)
		l.committed, lacksLastRecord = position+Position(len(record)), isContinued(record)
		if position >= syncedEnd {
			// After a kill the record may be only in the page cache. After a failed fsync its page is also marked clean,
			// so only another write makes the next fsync save it.
			if _, err := last.file.WriteAt(record, position-last.start); err != nil {
				return err
			}
		}
		return visit(position, record[headerBytes:])
	})
	if err != nil {
		return nil, err
	}
	intactEnd := l.committed
	if lacksLastRecord {
		end = max(end, intactEnd+1)
	}
	skipTo(end)
	l.needsSegment, l.allocated = len(l.segments) == 0 || l.committed > intactEnd || markPosition < 0, l.committed
	if len(l.segments) == 0 {
		return lost, l.directory.Sync()
	}
	if writtenEnd > l.committed {
		if err := last.file.Truncate(l.committed - last.start); err != nil {
			return nil, err
		}
	}
	if err := errors.Join(last.file.Sync(), l.directory.Sync()); err != nil || markPosition < 0 || intactEnd <= syncedEnd {
		return lost, err
	}
	return lost, l.mark.writePosition(intactEnd) // A retry is about to be told that these records are saved.
}

// scanTail reads the log from start on, where a power loss can have left the mark. It returns the end of the last
// finished commit, and that of the last byte that is not padding. No torn write causes a read error, so an unreadable
// sector counts as committed.
func (l *Log) scanTail(start Position) (committedEnd, writtenEnd Position, err error) {
	committedEnd = start
	tail := Range{Start: start, End: math.MaxInt64}
	garbageEnd, err := l.scanRecords(tail, func(position Position, record []byte) error {
		writtenEnd = position + Position(len(record))
		if !isContinued(record) {
			committedEnd = writtenEnd
		}
		return nil
	})
	return max(committedEnd, l.unreadableEnd), max(writtenEnd, garbageEnd), err
}

func (l *Log) openSegments(firstStart Position) error {
	names, err := l.directory.List()
	if err != nil {
		return err
	}
	for _, name := range names {
		start, isSegment := ParseSegmentName(name)
		if !isSegment {
			continue
		}
		if start < firstStart {
			if err := l.directory.Remove(name); err != nil {
				return err
			}
			continue
		}
		file, err := l.directory.Open(name)
		if err == nil {
			l.segments = append(l.segments, segment{start: start, file: file})
		} else if !vfs.IsDamage(err) {
			return err
		}
	}
	return nil
}

// GetNextPosition returns the position that follows the record at position.
func GetNextPosition(position Position, payload []byte) Position {
	return position + headerBytes + Position(len(payload))
}

// IsLost reports whether position is in a range that Open returned.
func (l *Log) IsLost(position Position) bool { return l.skipLost(position) != position }

// skipLost returns the first position from position on that is not lost.
func (l *Log) skipLost(position Position) Position {
	for _, lost := range l.lost {
		if lost.Start <= position && position < lost.End {
			position = lost.End
		}
	}
	return position
}

// Scan visits the committed records in positions, which starts at a record. It fails on damage that Open did not
// report. The visitor may call Read.
func (l *Log) Scan(positions Range, visit Visitor) error {
	next, end := positions.Start, min(positions.End, l.committed)
	checkReached := func(position Position) error {
		if missing := l.skipLost(next); missing < position {
			return fmt.Errorf("the log is %w at position %d", encoding.ErrDamaged, missing)
		}
		return nil
	}
	_, err := l.scanRecords(Range{Start: next, End: end}, func(position Position, record []byte) error {
		if err := checkReached(position); err != nil {
			return err
		}
		next = position + Position(len(record))
		return visit(position, record[headerBytes:])
	})
	return cmp.Or(err, checkReached(end))
}

// salvageReader reads a file with each unreadable sector replaced by bytes that are in no record.
type salvageReader struct {
	segment
	unreadableEnd *Position
}

func (r salvageReader) ReadAt(buffer []byte, offset int64) (int, error) {
	const sectorBytes = 512
	count, err := r.file.ReadAt(buffer, offset)
	if !vfs.IsUnreadable(err) {
		return count, err
	}
	size, err := r.file.GetSize()
	if err != nil {
		return 0, err
	}
	end := min(offset+int64(len(buffer)), max(size, offset))
	for start := offset; start < end; {
		sectorEnd := min(start-start%sectorBytes+sectorBytes, end)
		sector := buffer[start-offset : sectorEnd-offset]
		_, err := r.file.ReadAt(sector, start)
		if vfs.IsUnreadable(err) {
			*r.unreadableEnd = max(*r.unreadableEnd, r.start+sectorEnd)
			copy(sector, bytes.Repeat([]byte{0xff}, sectorBytes))
		} else if err != nil && !errors.Is(err, io.EOF) {
			return 0, err
		}
		start = sectorEnd
	}
	if count := int(end - offset); count < len(buffer) {
		return count, io.EOF
	}
	return len(buffer), nil
}

// scanRecords visits the intact records in positions, with their headers, resynchronizing byte by byte after damage.
// It returns the position after the last non-zero byte that is in no intact record.
func (l *Log) scanRecords(positions Range, visit Visitor) (garbageEnd Position, err error) {
	reader := bufio.NewReaderSize(nil, 2*MaxRecordBytes)
	for index, segment := range l.segments {
		position, end := max(positions.Start, segment.start), positions.End
		if index+1 < len(l.segments) {
			end = min(end, l.segments[index+1].start)
		}
		reader.Reset(io.NewSectionReader(salvageReader{segment, &l.unreadableEnd}, position-segment.start, end-position))
		for position < end {
			record, err := reader.Peek(headerBytes)
			size := 0
			if err == nil {
				size = getRecordBytes(record)
			}
			if size > 0 {
				record, err = reader.Peek(size)
			}
			if err != nil && !errors.Is(err, io.EOF) {
				return 0, fmt.Errorf("read %s: %w", formatSegmentName(segment.start), err)
			}
			if len(record) == 0 {
				break
			}
			if size > 0 && len(record) == size && isIntact(position, record) && !l.IsLost(position) {
				if err := visit(position, record); err != nil {
					return 0, err
				}
			} else {
				size = 1
				if record[0] != 0 {
					garbageEnd = position + 1
				}
			}
			_, _ = reader.Discard(size) // The bytes are buffered.
			position += Position(size)
		}
	}
	return garbageEnd, nil
}
