package cellstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/vfs"
)

// encodeEntries returns the cells as rows, then each version as a difference from the previous one.
func encodeEntries(entries []entry) []byte {
	cells := make([]cell.Cell, len(entries))
	for index := range entries {
		cells[index] = entries[index].Cell
	}
	output := encoding.AppendBytes(nil, cell.AppendRows(nil, cells))
	var previous uint64
	for index := range entries {
		output = binary.AppendVarint(output, int64(entries[index].version-previous))
		previous = entries[index].version
	}
	return output
}

func decodeEntries(day cell.Day, input []byte) ([]entry, error) {
	decoder := encoding.NewDecoder(input)
	rows := decoder.ReadBytes()
	// Each cell has a version of at least one byte after the rows. Retracted cells can take a day past
	// cell.MaxCellsPerDay.
	maxCount := len(input) - len(rows)
	cells, err := cell.DecodeRowsUpTo(make([]cell.Cell, 0, min(maxCount, cell.MaxCellsPerDay)), day, rows, maxCount)
	entries := make([]entry, len(cells))
	var version uint64
	for index := range cells {
		version += uint64(decoder.ReadVarint())
		entries[index] = entry{cells[index], version}
	}
	if err != nil || !decoder.IsComplete() {
		return nil, fmt.Errorf("the cell list of %s is %w", day, encoding.ErrDamaged)
	}
	return entries, nil
}

// Encode returns the totals, the day list and the overlay: everything but the day files.
func (s *Store) Encode() []byte {
	var output []byte
	for _, total := range s.totals {
		output = binary.AppendVarint(output, total)
	}
	for _, info := range s.days {
		output = binary.AppendUvarint(output, uint64(info.Day))
		output = binary.AppendUvarint(output, info.Version)
		output = binary.LittleEndian.AppendUint64(output, info.Digest)
		output = binary.AppendUvarint(output, s.digestOffsets[info.Day])
		output = encoding.AppendBytes(output, encodeEntries(s.overlay[info.Day]))
	}
	return output
}

// Open returns the store that Encode saved as encoded, after checking every day file against it. If only day
// files are damaged, it returns the store with the error, and the caller may continue after DropDamagedDays.
func Open(directory vfs.Directory, encoded []byte) (*Store, error) {
	store, decoder := New(directory), encoding.NewDecoder(encoded)
	var damage error
	for measure := range store.totals {
		store.totals[measure] = decoder.ReadVarint()
	}
	for decoder.HasMore() {
		info := crdt.DayInfo{
			Day: cell.Day(decoder.ReadUvarint()), Version: decoder.ReadUvarint(), Digest: decoder.ReadUint64(),
		}
		if offset := decoder.ReadUvarint(); offset != 0 {
			store.digestOffsets[info.Day] = offset
		}
		overlay, err := decodeEntries(info.Day, decoder.ReadBytes())
		if err != nil {
			return nil, err
		}
		store.days = append(store.days, info)
		if len(overlay) > 0 {
			store.overlay[info.Day] = overlay
		}
		if _, err := store.readEntries(info.Day); errors.Is(err, encoding.ErrDamaged) {
			damage = errors.Join(damage, err)
		} else if err != nil {
			return nil, err
		}
	}
	if !decoder.IsComplete() {
		return nil, fmt.Errorf("the list of days is %w", encoding.ErrDamaged)
	}
	return store, damage
}

// DropDamagedDays removes the days whose files are damaged, and returns them.
func (s *Store) DropDamagedDays() (dropped []cell.Day, err error) {
	s.totals = cell.Values{}
	for _, info := range s.days {
		cells, err := s.ReadDay(info.Day)
		if errors.Is(err, encoding.ErrDamaged) {
			dropped, err = append(dropped, info.Day), s.directory.Remove(formatFileName(info.Day))
			delete(s.overlay, info.Day)
			delete(s.digestOffsets, info.Day)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, c := range cells {
			if c.View == cell.ViewPartition {
				for measure := range s.totals {
					s.totals[measure] += c.Values[measure]
				}
			}
		}
	}
	s.days = slices.DeleteFunc(s.days, func(info crdt.DayInfo) bool { return slices.Contains(dropped, info.Day) })
	return dropped, nil
}
