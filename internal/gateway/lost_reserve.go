package gateway

// A correction has no shoppers, so it cannot leave alone. But a version that lists a reserved hour has k buyers of that
// hour in no cell, and the correction from a whole log has all of them.

import (
	"maps"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/balance"
	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/wire"
)

// lostReserve is a part of an open day that the adopted version held back.
type lostReserve struct {
	Slot cell.Slot `json:"slot"`
	// IsCorrected is set once a correction of the day's sales has become pending.
	IsCorrected bool `json:"is_corrected,omitempty"`
}

// findUnreleasedSlots finds the hours without a cell, of each day whose sales can only be in its own hourly cells.
// Their sales need no correction, so they keep their shoppers.
func (e *engine) findUnreleasedSlots() error {
	current := &e.state.Recovery
	current.UnreleasedSlots = map[cell.Day]uint64{}
	var excludedDays daySet
	excludedDays.addAll(slices.Concat(e.listPossiblyOutdatedDays(), e.buffer.ListPostedRanges()))
	for _, info := range e.cells.ListDays() {
		_, isDeleted := e.state.Deleted[info.Day]
		_, isArchived := current.Archived[info.Day]
		if isDeleted || isArchived || !e.hasLanes(info.Day) || excludedDays.contains(info.Day) ||
			e.state.Lanes.SettledDays.contains(info.Day) || len(current.ListGroupDays(info.Day)) > 1 {
			continue
		}
		cells, err := e.cells.ReadDay(info.Day)
		if err != nil {
			return err
		}
		var releasedSlots uint64
		for _, c := range cells {
			// A day cell usually has only refunds until the close.
			if c.View == cell.ViewPartition && (c.Slot != cell.NoSlot || toSalesAmounts(c.Values) != balance.Amounts{}) {
				releasedSlots |= 1 << c.Slot
			}
		}
		if releasedSlots>>cell.NoSlot == 0 {
			current.UnreleasedSlots[info.Day] = ^releasedSlots
		}
	}
	return nil
}

// findLostReserves returns, by day, the reserves of base whose whole hours belong in the balance.
func (e *engine) findLostReserves(base *wire.Summary) map[cell.Day]lostReserve {
	current, reserves := &e.state.Recovery, map[cell.Day]lostReserve{}
	for _, hourStart := range base.ReservedHours {
		day, slot := e.store.Calendar.GetSlot(time.Unix(hourStart, 0))
		_, hourEnd := e.store.Calendar.GetSlotBounds(day, slot)
		if current.SaleDays.contains(day) && !current.isUnreleased(day, slot) && hourEnd.Unix()-1 <= current.Horizon {
			reserves[day] = lostReserve{Slot: slot}
		}
	}
	return reserves
}

// discardReserve follows void, a cancellation in the balance, which may take a buyer out of a reserve. sale may be nil.
func (c *recovery) discardReserve(void, sale *link.Record) {
	if sale == nil || sale.Slot == c.Reserves[void.SaleDay].Slot {
		delete(c.Reserves, void.SaleDay)
	}
}

// addToReserve precedes a correction of the sales of day. If an earlier one has left, it took a part of the reserve.
func (e *engine) addToReserve(day cell.Day) {
	reserves := e.state.Recovery.Reserves
	if reserve, found := reserves[day]; reserve.IsCorrected && !e.buffer.HasSalesCorrection(day) {
		delete(reserves, day)
	} else if found {
		reserves[day] = lostReserve{Slot: reserve.Slot, IsCorrected: true}
	}
}

// listLostReserveHours returns the start of each lost reserve that is still in no cell, for this gateway's successor.
func (e *engine) listLostReserveHours() (hourStarts []int64) {
	for day, reserve := range e.state.Recovery.Reserves {
		if !reserve.IsCorrected && !e.state.Recovery.IsProven(day) || e.buffer.HasSalesCorrection(day) {
			start, _ := e.store.Calendar.GetSlotBounds(day, reserve.Slot)
			hourStarts = append(hourStarts, start.Unix())
		}
	}
	return hourStarts
}

// listReplayedReserves returns the days whose pending correction includes their whole reserve.
func (e *engine) listReplayedReserves() []cell.Day {
	if e.catalog.Privacy.EarlierMinShoppers != 0 { // The reserve may be of a lower threshold.
		return nil
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(e.state.Recovery.Reserves)), func(day cell.Day) bool {
		return !e.state.Recovery.IsProven(day) || !e.buffer.HasSalesCorrection(day)
	})
}
