package gateway

// The quarantine's excess has no shoppers, so it cannot leave alone. But a version that lists a reserved hour has k
// buyers of that hour in no cell, and the excess of a whole replay has all of them.

import (
	"maps"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/wire"
)

// lostReserve is a part of an open day that the adopted version held back.
type lostReserve struct {
	Slot cell.Slot `json:"slot"`
	// AdoptedCents is the day's sales in the adopted cells.
	AdoptedCents int64 `json:"adopted_cents"`
}

// findLostReserves returns, by day, the reserves of base whose whole hour held quarantines.
func (e *engine) findLostReserves(held *quarantine, base *wire.Summary) map[cell.Day]lostReserve {
	reserves := map[cell.Day]lostReserve{}
	for _, hourStart := range base.ReservedHours {
		day, slot := e.store.Calendar.GetSlot(time.Unix(hourStart, 0))
		_, hourEnd := e.store.Calendar.GetSlotBounds(day, slot)
		if held.Slots[day]&(1<<slot) != 0 && hourEnd.Unix()-1 <= held.Horizon {
			reserves[day] = lostReserve{slot, held.Counted[day].Sales[cell.SalesCents]}
		}
	}
	return reserves
}

// discardReserve follows void, a quarantined cancellation, which may take a buyer out of a reserve. sale may be nil.
func (q *quarantine) discardReserve(void, sale *record) {
	if sale == nil || sale.Slot == q.Reserves[void.saleDay].Slot {
		delete(q.Reserves, void.saleDay)
	}
}

// listReplayedReserves returns the days whose pending excess includes their whole reserve: control totals show a whole
// replay, and nothing of the excess has left yet.
func (e *engine) listReplayedReserves(held *quarantine) []cell.Day {
	if e.catalog.Privacy.EarlierMinShoppers != 0 { // The reserve may be of a lower threshold.
		return nil
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(held.Reserves)), func(day cell.Day) bool {
		days, totals := held.getJoinedDays(day), e.state.ControlTotals[day]
		if days.First < days.Last || !totals.canVerify() || totals.findDifferences(e.state.Received[day]) != nil {
			return true
		}
		excessCents := held.Held[day].Sales[cell.SalesCents] - held.Reserves[day].AdoptedCents
		return excessCents <= 0 || excessCents != e.buffer.SumAdjustedCents(day)
	})
}
