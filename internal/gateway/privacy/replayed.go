package privacy

import (
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
)

// SetReplayedReserves sets the days whose pending adjustments are known to include the sales of k shoppers. It applies
// to the next run only.
func (b *Buffer) SetReplayedReserves(days []cell.Day) { b.replayedReserves = days }

// SumAdjustedCents returns the pending sales of day that have no transaction and no shopper.
func (b *Buffer) SumAdjustedCents(day cell.Day) (cents int64) {
	for _, e := range b.others {
		if e.day == day && !e.isReturn && e.sequence == 0 && e.shopper == basket.Anonymous {
			cents += e.lines[0].Cents
		}
	}
	return cents
}
