package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"

	"github.com/storesum/storesum/internal/vfs"
)

// replayFiles calls apply for each frame from start. It reports whether the chain ends at an unreadable frame, or at a
// damaged frame that had been synced.
func (w *wal) replayFiles(
	directory vfs.Directory, start walPosition, apply func([]byte) error,
) (isDamaged bool, err error) {
	w.end = start
	isFirstDamaged, err := w.replayFile(directory, start, apply)
	if err != nil {
		return false, err
	}
	isDamaged, err = w.replayFile(directory, walPosition{FileIndex: 1 - start.FileIndex, Checksum: w.end.Checksum}, apply)
	if w.end.FileIndex != start.FileIndex {
		return isDamaged, err
	}
	return isFirstDamaged || isDamaged && !hasCheckpointedFrames(directory, start), err
}

// hasCheckpointedFrames reports whether the chain of the file that start is not in leads to start. A crash between a
// checkpoint and recycleFile leaves those frames, and they are not damage.
func hasCheckpointedFrames(directory vfs.Directory, start walPosition) bool {
	var reader frameReader
	for _, fileIndex := range [...]int{1 - start.FileIndex, start.FileIndex} {
		file, err := directory.Open(getWALName(fileIndex))
		if err != nil {
			return false
		}
		defer file.Close()
		reader.input, reader.offset, reader.size = file, 0, start.Offset
		if fileIndex != start.FileIndex {
			reader.size, _ = file.GetSize() // After an error, no frame is read.
			_, _ = reader.skipFrame()       // The checksum that the first frame continues is not stored.
		}
		for payload := []byte{}; payload != nil; {
			payload, _ = reader.readNext()
		}
	}
	return reader.checksum == start.Checksum
}

func (w *wal) replayFile(directory vfs.Directory, start walPosition, apply func([]byte) error) (bool, error) {
	isDamaged, err := w.replayFrames(directory, start, apply)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if !errors.Is(err, syscall.EIO) {
		return isDamaged, err
	}
	// A write to part of an unreadable page fails too, so the replayed frames move to a new file.
	name := getWALName(start.FileIndex)
	var content []byte
	if w.end.FileIndex == start.FileIndex && w.end.Offset > start.Offset {
		content = make([]byte, w.end.Offset)
		if err := vfs.ReadRange(directory, name, content[start.Offset:], start.Offset); err != nil {
			return true, err
		}
	}
	return true, vfs.Replace(directory, name, content)
}

func (w *wal) replayFrames(directory vfs.Directory, start walPosition, apply func([]byte) error) (bool, error) {
	name := getWALName(start.FileIndex)
	file, err := directory.Open(name)
	if err != nil {
		return false, err
	}
	defer file.Close()
	size, err := file.GetSize()
	if err != nil {
		return false, err
	}
	reader := frameReader{input: file, offset: start.Offset, size: size, checksum: start.Checksum}
	for {
		payload, err := reader.readNext()
		if err != nil {
			return false, err
		}
		if payload == nil {
			if err := reader.rewriteLastSync(file, start.Offset); err != nil {
				return false, err
			}
			// Behind an intact marker, a sync record can only be a remainder of damage that an earlier start has reported.
			if _, hasMarker := reader.readEndMarker(); !hasMarker && reader.hasLaterSyncRecord(start.getFileTag()) {
				return true, nil
			}
			return reader.wasSynced()
		}
		if err := apply(payload); err != nil {
			return false, fmt.Errorf("%s, frame ending at offset %d: %w", name, reader.offset, err)
		}
		w.end = walPosition{start.FileIndex, reader.offset, reader.checksum, start.getFileChecksum()}
		w.durableBytes.Store(w.appendedBytes.Add(frameHeaderSize + int64(len(payload))))
	}
}

// readEndMarker returns the synced offset of the end marker at r.offset, and whether an intact one is there.
func (r *frameReader) readEndMarker() (syncedOffset int64, hasMarker bool) {
	payload, marker, err := r.readFrame()
	syncedOffset = int64(marker ^ r.checksum)
	return syncedOffset, payload == nil && err == nil && 0 <= syncedOffset && syncedOffset < r.offset
}

// rewriteLastSync writes the frames of the file's last sync again, or all from startOffset if no marker delimits
// them. If that sync failed, Linux has kept their pages readable but marked them clean, and no later sync would save
// them. The chain would then end before every later frame.
func (r *frameReader) rewriteLastSync(file vfs.File, startOffset int64) error {
	if syncedOffset, hasMarker := r.readEndMarker(); hasMarker {
		startOffset = max(startOffset, syncedOffset)
	}
	frames := io.NewSectionReader(file, startOffset, r.offset-startOffset)
	_, err := io.Copy(io.NewOffsetWriter(file, startOffset), frames)
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG) {
		return nil // A full disk must not prevent a start.
	}
	return err
}

// hasLaterSyncRecord reports whether the rest of the file has a record that it was synced past r.offset, which tells
// damage from a torn write. Intact frames prove nothing, since a disk writes the sectors of one sync in any order.
func (r *frameReader) hasLaterSyncRecord(fileTag uint64) bool {
	const chunkSize = 64 << 10
	pattern, buffer := binary.LittleEndian.AppendUint64(nil, fileTag), make([]byte, chunkSize+syncRecordSize)
	for chunkOffset := r.offset; chunkOffset < r.size; chunkOffset += chunkSize {
		// An unreadable page is no evidence: most of the rest has never held a frame.
		readCount, _ := r.input.ReadAt(buffer, chunkOffset)
		for rest := buffer[:readCount]; len(rest) > 0; {
			_, rest, _ = bytes.Cut(rest, pattern)
			if len(rest) < syncRecordSize-len(pattern) {
				break
			}
			syncedOffset := int64(binary.LittleEndian.Uint64(rest) ^ fileTag)
			if r.offset < syncedOffset && syncedOffset < chunkOffset+int64(readCount-len(rest)) {
				return true
			}
		}
	}
	return false
}

// wasSynced decides the same from the end marker, which it reaches only through intact lengths. It needs no tag, so it
// serves the second file after damage to the last write of the first, and the files of 0.6.0, which have no such tag.
func (r *frameReader) wasSynced() (bool, error) {
	refusedOffset := r.offset
	hasFrame, err := r.skipFrame()
	if !hasFrame {
		return false, err
	}
	for payload := []byte{}; payload != nil; {
		payload, _ = r.readNext() // readFrame repeats an error.
	}
	_, marker, err := r.readFrame()
	syncedOffset := int64(marker ^ r.checksum)
	return refusedOffset < syncedOffset && syncedOffset < r.offset, err
}

// skipFrame continues the chain from the stored checksum of the frame at offset, and reports whether there is one.
func (r *frameReader) skipFrame() (bool, error) {
	payload, checksum, err := r.readFrame()
	if payload == nil || err != nil {
		return false, err
	}
	r.offset, r.checksum = r.offset+frameHeaderSize+int64(len(payload)), checksum
	return true, nil
}

// openFiles prepares both files for writing. It syncs them, because replay may have read frames that a crashed process
// had written but not synced. It recycles a file that the chain from start has not reached.
func (w *wal) openFiles(directory vfs.Directory, start walPosition) error {
	for index := range w.files {
		file, err := directory.Open(getWALName(index))
		if errors.Is(err, fs.ErrNotExist) {
			file, err = directory.Create(getWALName(index))
		}
		if err != nil {
			return err
		}
		w.files[index] = file
		w.fileSizes[index], err = file.GetSize()
		if err != nil {
			return err
		}
		w.preallocateFile(index, w.preallocatedSize)
		if index != start.FileIndex && index != w.end.FileIndex {
			_ = w.recycleFile(index) // A full disk must not prevent a start, and old frames are never replayed.
		}
		if err := file.Sync(); err != nil {
			return err
		}
	}
	return directory.Sync()
}
