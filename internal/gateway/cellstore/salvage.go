package cellstore

import (
	"errors"
	"slices"
	"strings"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/vfs"
)

// salvagedDigestOffset marks a salvaged day as expired. Its original digest was in the lost list of days.
const salvagedDigestOffset = 1

// Salvage returns a store of the intact day files before end, whose list of days and overlay are lost, and removes the
// other day files. Each day is as of some earlier version, and not all days as of the same.
func Salvage(directory vfs.Directory, end cell.Day) (*Store, error) {
	names, err := directory.List()
	if err != nil {
		return nil, err
	}
	store := New(directory)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if !IsDayFile(name) {
			continue
		}
		isSalvaged := false
		if day, parseErr := cell.ParseDay(strings.TrimPrefix(name, filePrefix)); parseErr == nil && day < end {
			err = store.addDayFile(day)
			isSalvaged = err == nil
		}
		if !isSalvaged && (err == nil || errors.Is(err, encoding.ErrDamaged)) {
			err = directory.Remove(name)
		}
		if err != nil {
			return nil, err
		}
	}
	return store, nil
}

// addDayFile appends day, which follows the store's days, with the content of its file.
func (s *Store) addDayFile(day cell.Day) error {
	entries, err := s.readDayFile(day)
	if err != nil {
		return err
	}
	info := crdt.DayInfo{Day: day}
	for index := range entries {
		c := &entries[index]
		info.Version, info.Digest = max(info.Version, c.version), info.Digest+c.Hash()
		if c.View != cell.ViewPartition {
			continue
		}
		for measure := range s.totals {
			s.totals[measure] += c.Values[measure]
		}
		if c.Slot == cell.NoSlot && c.Product != cell.RestOfStore { // Only the sum of a category's hours has this key.
			s.digestOffsets[day] = salvagedDigestOffset
		}
	}
	info.Digest += s.digestOffsets[day]
	s.days = append(s.days, info)
	return nil
}
