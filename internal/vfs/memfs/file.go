package memfs

import (
	"bytes"
	"syscall"
)

// byteRange is the offsets from start up to, and without, end.
type byteRange struct{ start, end int }

type file struct {
	disk            *disk
	content, synced []byte
	// unsynced covers every offset of content that may differ from synced.
	unsynced   []byteRange
	unreadable byteRange
	isRemoved  bool
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	readableCount := max(f.unreadable.start-int(offset), 0)
	count, err := bytes.NewReader(f.content).ReadAt(buffer, offset)
	if readableCount < count && int(offset) < f.unreadable.end {
		clear(buffer[readableCount:])
		return readableCount, syscall.EIO
	}
	return count, err
}

// WriteAt stores the first half of buffer if a fault is injected.
func (f *file) WriteAt(buffer []byte, offset int64) (int, error) {
	err := f.disk.runWriteHook()
	if err != nil {
		buffer = buffer[:len(buffer)/2]
	}
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	if growth := int(offset) + len(buffer) - len(f.content); growth > 0 {
		f.resizeContent(len(f.content) + min(growth, max(f.disk.capacity-f.disk.sumSizes(), 0)))
	}
	start := min(int(offset), len(f.content))
	count := copy(f.content[start:], buffer)
	f.unsynced = append(f.unsynced, byteRange{start, start + count})
	if count < len(buffer) {
		err = syscall.ENOSPC
	}
	return count, err
}

func resizeBytes(content []byte, size int) []byte {
	return append(content, make([]byte, max(size-len(content), 0))...)[:size]
}

func (f *file) resizeContent(size int) {
	f.unsynced = append(f.unsynced, byteRange{min(len(f.content), size), size})
	f.content = resizeBytes(f.content, size)
}

func (f *file) GetSize() (int64, error) {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	return int64(len(f.content)), nil
}

func (f *file) GetCreationTime() (int64, error) {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	return f.disk.creationTime, nil
}

func (*file) GetFileID() (uint64, error) { return 0, nil }

func (f *file) Truncate(size int64) error {
	return f.disk.runWrite(func() error {
		f.resizeContent(int(size))
		return nil
	})
}

func (f *file) Sync() error {
	err := f.disk.runWrite(func() error {
		size := len(f.content)
		f.synced = resizeBytes(f.synced, size)
		for _, changed := range f.unsynced {
			start := min(changed.start, size)
			copy(f.synced[start:], f.content[start:min(changed.end, size)])
		}
		f.unsynced = nil
		return nil
	})
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	if err != nil && f.disk.dropsFailedSyncs {
		f.unsynced = nil
	}
	return err
}

func (f *file) Map(size int) ([]byte, func(), error) {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	return f.content[:size:size], func() {}, nil
}

func (f *file) Close() error { return nil }
