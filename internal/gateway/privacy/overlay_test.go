package privacy

import (
	"maps"
	"testing"

	"github.com/storesum/storesum/internal/cell"
)

type readCountingCells struct {
	MemoryCells
	readCounts map[cell.Day]int
}

func (c readCountingCells) GetDay(day cell.Day) ([]cell.Cell, error) {
	c.readCounts[day]++
	return c.MemoryCells.GetDay(day)
}

func TestOverlayRereadsOnlyTheDaysBeyondItsCacheLimit(t *testing.T) {
	released := readCountingCells{MemoryCells{}, map[cell.Day]int{}}
	for day := range cell.Day(4) {
		released.MemoryCells[day] = make([]cell.Cell, 10)
		released.MemoryCells[day][0].Day = day
	}
	cells := newOverlay(released)
	cells.cacheLimit = 30
	for range 2 {
		for day := range cell.Day(4) {
			if actual := cells.readDay(day)[0].Day; actual != day || cells.cachedCellCount > cells.cacheLimit {
				t.Fatalf("readDay(%d) returns day %d, with cachedCellCount=%d", day, actual, cells.cachedCellCount)
			}
		}
	}
	if expected := (map[cell.Day]int{0: 1, 1: 1, 2: 2, 3: 2}); !maps.Equal(released.readCounts, expected) {
		t.Errorf("readCounts = %v, expected %v", released.readCounts, expected)
	}
}
