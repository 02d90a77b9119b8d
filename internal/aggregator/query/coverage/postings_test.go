package coverage

import (
	"testing"

	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/wire"
)

func TestPostingIndexFindsTheStoresThatMarkARange(t *testing.T) {
	const firstDay, storeCount = 100, 70
	summaries, selected := make([]*wire.Summary, storeCount+1), sums.Bitmap{}
	for store := range storeCount { // Store s marks only the day firstDay + s. The last store has no summary.
		days := make([]byte, 10)
		days[(store+3)/8] = 1 << ((store + 3) % 8)
		summaries[store] = &wire.Summary{PostedLate: &wire.PostedLate{FirstDay: firstDay - 3, Days: days}}
		if store%5 != 0 {
			selected.Add(store)
		}
	}
	index := newPostingIndex(summaries).marks
	for first := -2; first < storeCount+2; first++ {
		for last := first; last < storeCount+2; last++ {
			days := cell.DayRange{First: cell.Day(firstDay + first), Last: cell.Day(firstDay + last)}
			found := index.findStores(nil, selected, days)
			for store := range summaries {
				expected := selected.Contains(store) && first <= store && store <= last
				if found.Contains(store) != expected {
					t.Errorf("findStores(%v) contains store %d: %t; expected %t", days, store, !expected, expected)
				}
			}
		}
	}
}
