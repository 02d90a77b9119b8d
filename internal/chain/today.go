package chain

import (
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

// GetToday returns the chain's business date at now: that of its median store. Of two middle dates it is the earlier,
// so that yesterday has ended in most stores. Only the stores that pass isVisible count, unless it is nil. Without any
// store, it is the UTC date.
func (c *Catalog) GetToday(now time.Time, isVisible func(*Store) bool) cell.Day {
	days := make([]cell.Day, 0, len(c.Stores))
	for index := range c.Stores {
		if store := &c.Stores[index]; isVisible == nil || isVisible(store) {
			day, _ := store.Calendar.GetSlot(now)
			days = append(days, day)
		}
	}
	if len(days) == 0 {
		return cell.GetDay(now.UTC())
	}
	slices.Sort(days)
	return days[(len(days)-1)/2]
}
