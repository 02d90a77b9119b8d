package storage

import "github.com/storesum/storesum/internal/cell"

// FindFirstDay returns the first readable day on which a store has cells.
func (s *ShardSnapshot) FindFirstDay(storeIndex int) (cell.Day, bool) {
	var parts []blockReference
	for _, d := range s.days {
		err := s.readDay(d, func() (err error) {
			parts, err = d.appendParts(parts[:0], storeIndex, false)
			return err
		})
		if err == nil && describeParts(parts).digest != 0 {
			return d.day, true
		}
	}
	return 0, false
}
