package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/vfs"
)

const (
	frameHeaderSize = 12
	syncRecordSize  = 16
	walWriteSize    = 1 << 20
	walGrowthSize   = 4 << 20
)

// appendEndMarker appends the header of no frame, which follows the last one so that frames from a file's previous use
// are not reported as damage. The file was durable up to syncedOffset before the marker was written. The last frame's
// checksum masks that offset, so that other bytes do not pass for one.
func appendEndMarker(output []byte, lastChecksum uint64, syncedOffset int64) []byte {
	return appendFrame(output, lastChecksum^uint64(syncedOffset), nil)
}

// appendSyncRecord appends what follows an end marker: the file was durable up to syncedOffset. Replay finds the record
// by fileTag, so it needs no intact frame before it.
func appendSyncRecord(output []byte, fileTag uint64, syncedOffset int64) []byte {
	output = binary.LittleEndian.AppendUint64(output, fileTag)
	return binary.LittleEndian.AppendUint64(output, fileTag^uint64(syncedOffset))
}

// chainChecksum returns the checksum of a frame. It depends on all earlier frames, so that replay never skips a
// frame and never accepts one that a reused file held before.
func chainChecksum(previous, payloadHash uint64) uint64 {
	return xxh3.HashSeed(binary.LittleEndian.AppendUint64(make([]byte, 0, 8), payloadHash), previous)
}

func appendFrame(output []byte, checksum uint64, payload []byte) []byte {
	output = binary.LittleEndian.AppendUint32(output, uint32(len(payload)))
	return append(binary.LittleEndian.AppendUint64(output, checksum), payload...)
}

// frameReader reads consecutive frames from input[offset:size].
type frameReader struct {
	input        io.ReaderAt
	offset, size int64
	checksum     uint64
}

// readFrame returns the payload and stored checksum of the frame at offset, or a nil payload if none fits there.
// At an end marker, it returns the marker's checksum field.
func (r *frameReader) readFrame() (payload []byte, checksum uint64, err error) {
	var header [frameHeaderSize]byte
	if r.offset+frameHeaderSize > r.size {
		return nil, 0, nil
	}
	if _, err := r.input.ReadAt(header[:], r.offset); err != nil {
		return nil, 0, err
	}
	length := int64(binary.LittleEndian.Uint32(header[:]))
	if length == 0 || r.offset+frameHeaderSize+length > r.size {
		return nil, binary.LittleEndian.Uint64(header[4:]), nil
	}
	payload = make([]byte, length, length+block.Padding)
	_, err = r.input.ReadAt(payload, r.offset+frameHeaderSize)
	return payload, binary.LittleEndian.Uint64(header[4:]), err
}

// readNext returns the next payload, or nil at the end of the chain.
func (r *frameReader) readNext() ([]byte, error) {
	payload, checksum, err := r.readFrame()
	if err != nil || payload == nil || checksum != chainChecksum(r.checksum, xxh3.Hash(payload)) {
		return nil, err
	}
	r.offset, r.checksum = r.offset+frameHeaderSize+int64(len(payload)), checksum
	return payload, nil
}

// walPosition is the end of a frame: where the next one starts, and the checksum that it continues.
type walPosition struct {
	FileIndex int    `json:"file_index"`
	Offset    int64  `json:"offset"`
	Checksum  uint64 `json:"checksum"`
	// FileChecksum is the checksum that the file's first frame continues. It is not set at Offset 0.
	FileChecksum uint64 `json:"file_checksum,omitempty"`
}

func (p walPosition) getFileChecksum() uint64 {
	if p.Offset == 0 {
		return p.Checksum
	}
	return p.FileChecksum
}

// getFileTag identifies the present use of the file. Its earlier uses began at other checksums.
func (p walPosition) getFileTag() uint64 { return chainChecksum(p.getFileChecksum(), 0) }

type queuedFrame struct {
	fileIndex int
	fileTag   uint64
	offset    int64
	checksum  uint64
	payload   []byte
}

// wal is the write-ahead log: one chain of frames in two preallocated files, which take turns between checkpoints.
type wal struct {
	files            [2]vfs.File
	preallocatedSize int64
	// appendedBytes and durableBytes count from the checkpoint that Open read. They serve as sequence numbers.
	appendedBytes, durableBytes atomic.Int64
	hasFailed                   atomic.Bool

	queueMutex sync.Mutex
	end        walPosition
	queue      []queuedFrame

	syncMutex sync.Mutex
	fileSizes [2]int64
	buffer    []byte
}

func getWALName(fileIndex int) string { return fmt.Sprintf("wal-%d", fileIndex) }

// preallocateFile extends a file with zeros, so that later syncs change no file metadata. It is an optimization, and
// stops at the first error.
func (w *wal) preallocateFile(fileIndex int, size int64) {
	if w.fileSizes[fileIndex] >= size {
		return
	}
	zeros := make([]byte, min(walWriteSize, w.preallocatedSize))
	for w.fileSizes[fileIndex] < size {
		if _, err := w.files[fileIndex].WriteAt(zeros, w.fileSizes[fileIndex]); err != nil {
			return
		}
		w.fileSizes[fileIndex] += int64(len(zeros))
	}
}

// appendFrame queues a frame and returns its sequence number. payloadHash is xxh3.Hash(payload).
func (w *wal) appendFrame(payload []byte, payloadHash uint64) int64 {
	w.queueMutex.Lock()
	defer w.queueMutex.Unlock()
	fileTag := w.end.getFileTag()
	w.end.FileChecksum, w.end.Checksum = w.end.getFileChecksum(), chainChecksum(w.end.Checksum, payloadHash)
	w.queue = append(w.queue, queuedFrame{w.end.FileIndex, fileTag, w.end.Offset, w.end.Checksum, payload})
	size := frameHeaderSize + int64(len(payload))
	w.end.Offset += size
	return w.appendedBytes.Add(size)
}

// rotateFiles returns the position for a new checkpoint. It switches files unless the other file is the one that the
// last checkpoint starts in.
func (w *wal) rotateFiles(checkpointFileIndex int) walPosition {
	w.queueMutex.Lock()
	defer w.queueMutex.Unlock()
	if w.end.FileIndex == checkpointFileIndex {
		w.end = walPosition{FileIndex: 1 - checkpointFileIndex, Checksum: w.end.Checksum}
	}
	return w.end
}

// recycleFile marks an unused file as empty, and returns it to its preallocated size.
func (w *wal) recycleFile(fileIndex int) error {
	if _, err := w.files[fileIndex].WriteAt(appendEndMarker(nil, 0, 0), 0); err != nil {
		return err
	}
	if err := w.files[fileIndex].Sync(); err != nil { // Otherwise a power loss makes its old frames look like damage.
		return err
	}
	w.syncMutex.Lock()
	isOversized := w.fileSizes[fileIndex] > w.preallocatedSize
	w.fileSizes[fileIndex] = min(w.fileSizes[fileIndex], w.preallocatedSize)
	w.syncMutex.Unlock()
	if !isOversized {
		return nil
	}
	return w.files[fileIndex].Truncate(w.preallocatedSize)
}

// sync makes every frame appended before the call durable. Concurrent calls share one write. After a failure the
// frames stay queued, and the next call writes all of them again.
func (w *wal) sync() error {
	target := w.appendedBytes.Load()
	w.syncMutex.Lock()
	defer w.syncMutex.Unlock()
	if w.durableBytes.Load() >= target {
		return nil
	}
	w.queueMutex.Lock()
	frames, appendedBytes := w.queue, w.appendedBytes.Load()
	w.queueMutex.Unlock()
	err := w.writeFrames(frames)
	w.hasFailed.Store(err != nil)
	if err != nil {
		return fmt.Errorf("cannot write the WAL; writes resume once the disk accepts them: %w", err)
	}
	w.queueMutex.Lock()
	w.queue = append([]queuedFrame(nil), w.queue[len(frames):]...)
	w.queueMutex.Unlock()
	w.durableBytes.Store(appendedBytes)
	return nil
}

func (w *wal) writeFrames(frames []queuedFrame) error {
	for unsynced := frames; len(frames) > 0; {
		fileIndex, offset, lastChecksum := frames[0].fileIndex, frames[0].offset, uint64(0)
		w.buffer = w.buffer[:0]
		for ; len(frames) > 0 && frames[0].fileIndex == fileIndex && len(w.buffer) < walWriteSize; frames = frames[1:] {
			w.buffer, lastChecksum = appendFrame(w.buffer, frames[0].checksum, frames[0].payload), frames[0].checksum
		}
		w.buffer = appendEndMarker(w.buffer, lastChecksum, unsynced[0].offset)
		w.buffer = appendSyncRecord(w.buffer, unsynced[0].fileTag, unsynced[0].offset)
		if _, err := w.files[fileIndex].WriteAt(w.buffer, offset); err != nil {
			return err
		}
		if len(frames) > 0 && frames[0].fileIndex == fileIndex {
			continue
		}
		if end := offset + int64(len(w.buffer)); end > w.fileSizes[fileIndex] {
			w.fileSizes[fileIndex] = end
			w.preallocateFile(fileIndex, end+min(walGrowthSize, w.preallocatedSize))
		}
		if err := w.files[fileIndex].Sync(); err != nil {
			return err
		}
		unsynced = frames
	}
	return nil
}

func (w *wal) close() (err error) {
	for _, file := range w.files {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}
