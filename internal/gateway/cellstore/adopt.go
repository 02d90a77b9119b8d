package cellstore

import (
	"fmt"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// IsExpired reports whether day was adopted with its hours summed. Only its day cell can still change.
func (s *Store) IsExpired(day cell.Day) bool { return s.digestOffsets[day] != 0 }

// Adopt replaces whole days with the blocks of central, at version. It returns crdt.ErrDiverged or crdt.ErrInvalid,
// and changes nothing, unless the result has central's digest.
func (s *Store) Adopt(central *wire.Delta, version uint64) error {
	digest, dayCells := s.GetDigest(), make([][]cell.Cell, len(central.Blocks))
	offsets := make([]uint64, len(central.Blocks))
	for blockIndex, block := range central.Blocks {
		cells, err := cell.DecodeRows(nil, cell.Day(block.Day), block.Cells)
		isAscending := blockIndex == 0 || block.Day > central.Blocks[blockIndex-1].Day
		if err != nil || !block.Replace || block.Encoding != wire.Block_ROWS || !isAscending {
			return fmt.Errorf("%w: the block of %s is not a whole day of rows in ascending order",
				crdt.ErrInvalid, cell.Day(block.Day))
		}
		dayDigest := cell.SumHashes(cells)
		if block.Expired {
			offsets[blockIndex] = block.ExpiredDigest - dayDigest
		}
		dayCells[blockIndex] = cells
		digest += dayDigest + offsets[blockIndex]
		if index, found := s.findDay(cell.Day(block.Day)); found {
			digest -= s.days[index].Digest
		}
	}
	if digest != central.GetSummary().GetDigest() {
		return crdt.ErrDiverged
	}
	for blockIndex, block := range central.Blocks {
		if err := s.replaceDay(cell.Day(block.Day), dayCells[blockIndex], offsets[blockIndex], version); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) replaceDay(day cell.Day, cells []cell.Cell, digestOffset, version uint64) error {
	current, err := s.ReadDay(day)
	if err != nil {
		return err
	}
	changes := slices.Clone(cells)
	for _, existing := range current {
		if _, isKept := slices.BinarySearchFunc(cells, existing, cell.Compare); !isKept {
			changes = append(changes, cell.Cell{Key: existing.Key})
		}
	}
	slices.SortFunc(changes, cell.Compare)
	if _, err := s.Apply(changes, version); err != nil {
		return err
	}
	if index, found := s.findDay(day); found {
		s.days[index].Digest += digestOffset - s.digestOffsets[day]
		s.digestOffsets[day] = digestOffset
	}
	return nil
}

// MarkChanged gives every cell of day version, so that a patch from an adopted version that lacks the day has them.
func (s *Store) MarkChanged(day cell.Day, version uint64) error {
	entries, err := s.readEntries(day)
	index, found := s.findDay(day)
	if err != nil || !found {
		return err
	}
	for entryIndex := range entries {
		entries[entryIndex].version = version
	}
	s.overlay[day], s.overlayBases[day], s.days[index].Version = entries, 0, version
	return nil
}
