package txlog

import (
	"encoding/binary"
	"errors"
	"io/fs"

	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/vfs"
)

const (
	markName                   = "high-water-mark"
	markFormat encoding.Format = "SSGWHWM1"
)

// highWaterMark is a position up to which the log is known to be durable. It is written after each commit's fsync and
// is itself synced only when a segment starts and at close, so a power loss can leave it low but never high.
type highWaterMark struct {
	directory vfs.Directory
	file      vfs.File // Nil until the file exists.
}

// openMark returns the mark and its position, which is -1 if the file is absent, unreadable or damaged. allocate
// replaces such a file.
func openMark(directory vfs.Directory) (*highWaterMark, Position, error) {
	mark := &highWaterMark{directory: directory}
	payload, err := vfs.ReadChecksummed(directory, markName, markFormat)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, encoding.ErrDamaged) {
		return mark, -1, nil
	} else if err != nil {
		return nil, 0, err
	}
	mark.file, err = directory.Open(markName)
	return mark, Position(binary.LittleEndian.Uint64(payload)), err
}

// allocateFile makes the file durable with position, so that later writes need no disk space.
func (m *highWaterMark) allocateFile(position Position) (err error) {
	if m.file == nil {
		m.file, err = m.directory.Create(markName)
		if err != nil {
			return err
		}
	}
	if err := m.writePosition(position); err != nil {
		return err
	}
	return m.file.Sync()
}

// GetCreationTime returns vfs.File.GetCreationTime of the high-water mark, which every commit changes and none
// replaces. It creates the file if needed, so that the result is final.
func (l *Log) GetCreationTime() (int64, error) {
	if l.mark.file == nil {
		if err := l.mark.allocateFile(l.committed); err != nil {
			return 0, err
		}
	}
	return l.mark.file.GetCreationTime()
}

func (m *highWaterMark) writePosition(position Position) error {
	_, err := m.file.WriteAt(markFormat.Encode(binary.LittleEndian.AppendUint64(nil, uint64(position))), 0)
	return err
}

func (m *highWaterMark) close() error {
	if m.file == nil {
		return nil
	}
	return errors.Join(m.file.Sync(), m.file.Close())
}
