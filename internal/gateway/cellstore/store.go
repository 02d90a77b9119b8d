// Package cellstore keeps a store's released cells with the version that last changed each. Days live in one file each.
// Recent changes live in an overlay, which the gateway's checkpoint makes durable. See
// docs/internals/formats/gateway-cells.md.
package cellstore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/vfs"
	"github.com/storesum/storesum/internal/wire"
)

const (
	filePrefix                 = "cells-"
	dayFormat  encoding.Format = "SSGWDAY1"
	// maxOverlayCells is the overlay size above which Compact rewrites day files: about one busy day.
	maxOverlayCells = 2048
)

// entry is a cell with the version that last changed it. A retracted cell stays as an empty one.
type entry struct {
	cell.Cell
	version uint64
}

// Store is not safe for concurrent use.
type Store struct {
	directory vfs.Directory
	days      []crdt.DayInfo // Ascending.
	overlay   map[cell.Day][]entry
	// overlayBases has, for some days, a version after which every change of the day is in the overlay.
	overlayBases map[cell.Day]uint64
	totals       cell.Values
	// digestOffsets has the expired days: those adopted after the central tier summed their hours. The day's digest,
	// which is that of the original cells, is the digest of the summed cells plus the offset.
	digestOffsets map[cell.Day]uint64
}

// New returns an empty store.
func New(directory vfs.Directory) *Store {
	return &Store{
		directory: directory, overlay: map[cell.Day][]entry{},
		overlayBases: map[cell.Day]uint64{}, digestOffsets: map[cell.Day]uint64{},
	}
}

// IsDayFile reports whether name is a file of this package.
func IsDayFile(name string) bool { return strings.HasPrefix(name, filePrefix) }

func formatFileName(day cell.Day) string { return filePrefix + day.String() }

// ListDays returns every day that has or had cells, ascending. The caller must not modify the result.
func (s *Store) ListDays() []crdt.DayInfo { return s.days }

// GetTotals returns the sum of the cell.ViewPartition cells.
func (s *Store) GetTotals() cell.Values { return s.totals }

// GetDigest returns the digest of all cells.
func (s *Store) GetDigest() (digest uint64) {
	for _, info := range s.days {
		digest += info.Digest
	}
	return digest
}

// HasDay reports whether day has a cell.
func (s *Store) HasDay(day cell.Day) bool {
	index, found := s.findDay(day)
	return found && s.days[index].Digest != 0
}

func (s *Store) findDay(day cell.Day) (int, bool) {
	return slices.BinarySearchFunc(s.days, day, func(info crdt.DayInfo, day cell.Day) int {
		return cmp.Compare(info.Day, day)
	})
}

func (s *Store) readDayFile(day cell.Day) ([]entry, error) {
	payload, err := vfs.ReadChecksummed(s.directory, formatFileName(day), dayFormat)
	if err != nil {
		return nil, err
	}
	return decodeEntries(day, payload)
}

// readEntries returns the day's file merged with its overlay, after checking them against the day's digest.
func (s *Store) readEntries(day cell.Day) ([]entry, error) {
	index, found := s.findDay(day)
	if !found {
		return nil, nil
	}
	name := formatFileName(day)
	entries, err := s.readDayFile(day)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	entries = mergeEntries(entries, s.overlay[day])
	digest, cellCount := s.digestOffsets[day], 0
	for index := range entries {
		digest, cellCount = digest+entries[index].Hash(), cellCount+countCell(&entries[index].Cell)
	}
	if cellCount > cell.MaxCellsPerDay { // An earlier release could save such a day, which only a rebuild can fold again.
		return nil, fmt.Errorf("file %s is %w: it has more than %d cells", name, encoding.ErrDamaged, cell.MaxCellsPerDay)
	}
	if digest != s.days[index].Digest {
		return nil, fmt.Errorf("file %s is %w: it is missing or does not match the checkpoint", name, encoding.ErrDamaged)
	}
	return entries, nil
}

// mergeEntries returns the union of two ascending lists. For an equal key, newer wins.
func mergeEntries(older, newer []entry) []entry {
	if len(newer) == 0 {
		return older
	}
	merged := make([]entry, 0, len(older)+len(newer))
	for _, next := range newer {
		for key := next.Pack(); len(older) > 0 && older[0].Pack() <= key; older = older[1:] {
			if older[0].Key != next.Key {
				merged = append(merged, older[0])
			}
		}
		merged = append(merged, next)
	}
	return append(merged, older...)
}

func selectCells(entries []entry, isSelected func(*entry) bool) []cell.Cell {
	cells := make([]cell.Cell, 0, len(entries))
	for index := range entries {
		if isSelected(&entries[index]) {
			cells = append(cells, entries[index].Cell)
		}
	}
	return cells
}

// ReadDay returns the non-empty cells of day, ascending.
func (s *Store) ReadDay(day cell.Day) ([]cell.Cell, error) {
	entries, err := s.readEntries(day)
	return selectCells(entries, func(e *entry) bool { return !e.Values.IsEmpty() }), err
}

// ReadBlocks returns the blocks of crdt.Source.ReadDelta: without a manifest, exactly the cells changed after
// fromVersion.
func (s *Store) ReadBlocks(currentVersion, fromVersion uint64, manifest *wire.Manifest) ([]*wire.Block, error) {
	var blocks []*wire.Block
	for _, info := range crdt.SelectDays(s.days, currentVersion, fromVersion, manifest) {
		block := &wire.Block{Day: int32(info.Day), Version: info.Version, Expired: s.IsExpired(info.Day)}
		block.Replace = manifest != nil || block.Expired
		if block.Expired {
			block.ExpiredDigest = info.Digest
		}
		entries := s.overlay[info.Day]
		if base, found := s.overlayBases[info.Day]; block.Replace || !found || fromVersion < base ||
			len(entries) > cell.MaxCellsPerDay {
			var err error
			entries, err = s.readEntries(info.Day)
			if err != nil {
				return nil, err
			}
		}
		// With its retracted cells, a patch could exceed what an aggregator decodes.
		block.Replace = block.Replace || len(entries) > cell.MaxCellsPerDay
		cells := selectCells(entries, func(e *entry) bool {
			if block.Replace {
				return !e.Values.IsEmpty()
			}
			return e.version > fromVersion
		})
		block.Cells = cell.AppendRows(nil, cells)
		blocks = append(blocks, block)
	}
	return blocks, nil
}

// countCell returns 0 for a retracted cell, and otherwise 1.
func countCell(c *cell.Cell) int {
	if c.Values.IsEmpty() {
		return 0
	}
	return 1
}

// Apply sets cells, which are absolute and strictly ascending, at version. An empty cell retracts.
// It reports whether any value changed.
func (s *Store) Apply(cells []cell.Cell, version uint64) (hasChanged bool, err error) {
	return s.ApplyWithUndo(cells, version, nil)
}

// ApplyWithUndo is Apply, and adds its changes to undo unless that is nil.
func (s *Store) ApplyWithUndo(cells []cell.Cell, version uint64, undo UndoLog) (hasChanged bool, err error) {
	for len(cells) > 0 {
		day := cells[0].Day
		current, err := s.readEntries(day)
		if err != nil {
			return false, err
		}
		var changes, replaced []entry
		cellCount := 0
		for index := range current {
			cellCount += countCell(&current[index].Cell)
		}
		var digestChange uint64
		for ; len(cells) > 0 && cells[0].Day == day; cells = cells[1:] {
			next, previous := cells[0], entry{Cell: cell.Cell{Key: cells[0].Key}}
			for ; len(current) > 0 && current[0].Pack() <= next.Pack(); current = current[1:] {
				if current[0].Key == next.Key {
					previous = current[0]
				}
			}
			if previous.Cell == next {
				continue
			}
			changes, replaced = append(changes, entry{next, version}), append(replaced, previous)
			cellCount += countCell(&next) - countCell(&previous.Cell)
			digestChange += next.Hash() - previous.Hash()
			if next.View == cell.ViewPartition {
				for measure := range s.totals {
					s.totals[measure] += next.Values[measure] - previous.Values[measure]
				}
			}
		}
		if cellCount > cell.MaxCellsPerDay { // No aggregator would accept the day.
			return false, fmt.Errorf("day %s would have %d cells; the limit is %d", day, cellCount, cell.MaxCellsPerDay)
		}
		if len(changes) == 0 {
			continue
		}
		index, found := s.findDay(day)
		if err := undo.recordEntries(day, !found, replaced); err != nil {
			return false, err
		}
		if !found {
			s.days = slices.Insert(s.days, index, crdt.DayInfo{Day: day})
		}
		if _, hasBase := s.overlayBases[day]; !hasBase {
			s.overlayBases[day] = s.days[index].Version
		}
		s.days[index].Version = version
		s.days[index].Digest += digestChange
		s.overlay[day], hasChanged = mergeEntries(s.overlay[day], changes), true
	}
	return hasChanged, nil
}

// Compact moves most of a large overlay into the day files. Call it only when the overlay is durable: a crash then
// leaves files that the saved overlay overrides with equal values. After an error the store is still usable.
func (s *Store) Compact() error {
	cellCount := 0
	for _, entries := range s.overlay {
		cellCount += len(entries)
	}
	if cellCount <= maxOverlayCells {
		return nil
	}
	// Late returns change a few cells on each of 30 days, so the largest days go first and the others can wait.
	days := slices.SortedFunc(maps.Keys(s.overlay), func(a, b cell.Day) int {
		return cmp.Or(len(s.overlay[b])-len(s.overlay[a]), cmp.Compare(a, b))
	})
	writtenCount := 0
	for ; cellCount > maxOverlayCells/2; writtenCount++ {
		day := days[writtenCount]
		entries, err := s.readEntries(day)
		if err == nil {
			err = vfs.WriteChecksummed(s.directory, formatFileName(day), dayFormat, encodeEntries(entries))
		}
		if err != nil {
			return err
		}
		cellCount -= len(s.overlay[day])
	}
	if err := s.directory.Sync(); err != nil {
		return err
	}
	for _, day := range days[:writtenCount] {
		delete(s.overlay, day)
		delete(s.overlayBases, day)
	}
	return nil
}
