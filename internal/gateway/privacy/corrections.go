package privacy

import (
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
)

// AddCorrection records signed amounts of day that belong to no known shopper, hour or category. values has the sales,
// the footfall and the refunds by sale date, which count as a remainder of day, and paid the refunds by return date.
func (b *Buffer) AddCorrection(day cell.Day, values cell.Values, paid basket.Amount) {
	b.addToCorrection(day, false, basket.GetSales(values), values[cell.Footfall])
	b.addToCorrection(day, true, basket.GetRefunds(values), 0)
	// The release of a refund by sale date adds it to the refunds paid.
	if difference := paid.Subtract(basket.GetRefunds(values)); !difference.IsZero() {
		b.AddUnbookedRefund(day, difference)
	}
}

// addToCorrection keeps one entry for each day and kind, so that corrections which cancel out post nothing.
func (b *Buffer) addToCorrection(day cell.Day, isReturn bool, added basket.Amount, footfall int64) {
	if added.IsZero() && footfall == 0 {
		return
	}
	if index := b.findCorrection(day, isReturn); index >= 0 {
		added, footfall = added.Add(b.others[index].lines[0].Amount), footfall+b.others[index].footfall
		b.others = slices.Delete(b.others, index, index+1)
	}
	if !added.IsZero() || footfall != 0 {
		b.others = append(b.others, entry{
			hour: hour{day, cell.NoSlot}, isReturn: isReturn, isWithheld: true, hidesSigns: true,
			receivedAt: max(b.lastReceivedAt, b.lastRunAt), footfall: footfall, lines: []line{{Amount: added}},
		})
	}
}

// isCorrection reports whether e has no transaction and no shopper.
func (e *entry) isCorrection() bool { return e.sequence == 0 && e.shopper == basket.Anonymous }

// findCorrection returns the index in b.others of the correction of day, or -1.
func (b *Buffer) findCorrection(day cell.Day, isReturn bool) int {
	return slices.IndexFunc(b.others, func(e entry) bool {
		return e.day == day && e.isReturn == isReturn && e.isCorrection()
	})
}

// HasSalesCorrection reports whether a correction of the sales of day is pending.
func (b *Buffer) HasSalesCorrection(day cell.Day) bool { return b.findCorrection(day, false) >= 0 }

// GetCorrectionFootfall returns the footfall of the pending correction of the sales of day, or 0.
func (b *Buffer) GetCorrectionFootfall(day cell.Day) int64 {
	if index := b.findCorrection(day, false); index >= 0 {
		return b.others[index].footfall
	}
	return 0
}

// SetReplayedReserves sets the days whose pending corrections are known to include the sales of k shoppers. It applies
// to the next run only.
func (b *Buffer) SetReplayedReserves(days []cell.Day) { b.replayedReserves = days }

// PlanFinalDays returns a function that reports whether a run with options would release all that it can of a day.
func (b *Buffer) PlanFinalDays(options RunOptions) func(cell.Day) bool {
	return b.newRun(options).isFinal
}
