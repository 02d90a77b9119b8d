package cellstore

import (
	"maps"
	"slices"

	"github.com/storesum/storesum/internal/cell"
)

// UndoLog has, for each day that ApplyWithUndo has changed, the encoded entries that the changed keys had before their
// first change. A day that the store lacked has nil, so the log does not grow with the cells of new days.
type UndoLog map[cell.Day][]byte

// recordEntries adds previous, which is ascending, to the log of day. A key that the log has keeps its entry.
func (u UndoLog) recordEntries(day cell.Day, isNewDay bool, previous []entry) error {
	encoded, isRecorded := u[day]
	switch {
	case u == nil || isRecorded && encoded == nil:
	case isNewDay:
		u[day] = nil
	case !isRecorded:
		u[day] = encodeEntries(previous)
	default:
		recorded, err := decodeEntries(day, encoded)
		u[day] = encodeEntries(mergeEntries(previous, recorded))
		return err
	}
	return nil
}

// Revert undoes the changes in undo, and gives their days version. Each cell gets its earlier version, which is 0 for
// an added one, so that no patch has the key of a reverted cell. undo stays valid for further changes.
func (s *Store) Revert(undo UndoLog, version uint64) error {
	for _, day := range slices.Sorted(maps.Keys(undo)) {
		previous, err := s.listPreviousEntries(day, undo[day])
		if err != nil {
			return err
		}
		if _, err := s.Apply(selectCells(previous, func(*entry) bool { return true }), version); err != nil {
			return err
		}
		s.overlay[day] = mergeEntries(s.overlay[day], previous)
	}
	return nil
}

func (s *Store) listPreviousEntries(day cell.Day, encoded []byte) ([]entry, error) {
	if encoded != nil {
		return decodeEntries(day, encoded)
	}
	current, err := s.readEntries(day)
	previous := make([]entry, len(current))
	for index := range current {
		previous[index].Key = current[index].Key
	}
	return previous, err
}
