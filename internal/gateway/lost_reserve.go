package gateway

// A correction has no shoppers, so it cannot leave alone. But a version that lists a reserved hour has k buyers of that
// hour in no cell, and the correction from a whole log has all of them.

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/balance"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/txlog"
	"github.com/storesum/storesum/internal/wire"
)

// lostReserve is a part of an open day that the adopted version held back.
type lostReserve struct {
	Slot cell.Slot `json:"slot"`
	// IsWholeHour is set if the adopted cells hold no sale of that hour. HasCancellation is set once one is cancelled.
	IsWholeHour     bool `json:"is_whole_hour,omitempty"`
	HasCancellation bool `json:"has_cancellation,omitempty"`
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
		releasedSlots, err := e.findReleasedSlots(info.Day)
		if err != nil {
			return err
		}
		if releasedSlots>>cell.NoSlot == 0 {
			current.UnreleasedSlots[info.Day] = ^releasedSlots
		}
	}
	return nil
}

// findReleasedSlots returns a bit for each slot of day whose cells can hold a sale.
func (e *engine) findReleasedSlots(day cell.Day) (releasedSlots uint64, err error) {
	cells, err := e.cells.ReadDay(day)
	for _, c := range cells {
		// A day cell usually has only refunds until the close.
		if c.View == cell.ViewPartition && (c.Slot != cell.NoSlot || toSalesAmounts(c.Values) != balance.Amounts{}) {
			releasedSlots |= 1 << c.Slot
		}
	}
	return releasedSlots, err
}

// findLostReserves returns, by day, the reserves of base whose whole hours belong in the balance.
func (e *engine) findLostReserves(base *wire.Summary) (map[cell.Day]lostReserve, error) {
	current, reserves := &e.state.Recovery, map[cell.Day]lostReserve{}
	for _, hourStart := range base.ReservedHours {
		day, slot := e.store.Calendar.GetSlot(time.Unix(hourStart, 0))
		_, hourEnd := e.store.Calendar.GetSlotBounds(day, slot)
		if current.SaleDays.contains(day) && !current.isUnreleased(day, slot) && hourEnd.Unix()-1 <= current.Horizon {
			releasedSlots, err := e.findReleasedSlots(day)
			if err != nil {
				return nil, err
			}
			isWholeHour := releasedSlots&(1<<slot|1<<cell.NoSlot) == 0 && len(current.ListGroupDays(day)) == 1
			reserves[day] = lostReserve{Slot: slot, IsWholeHour: isWholeHour}
		}
	}
	return reserves, nil
}

// discardReserve follows void, a cancellation in the balance, which may take a buyer out of a reserve. sale may be nil.
// Only the buyers of a whole hour can be counted again: the log does not show which lines of another were held back.
func (c *recovery) discardReserve(void, sale *link.Record) {
	switch reserve, found := c.Reserves[void.SaleDay]; {
	case !found || sale != nil && sale.Slot != reserve.Slot:
	case sale != nil && reserve.IsWholeHour:
		reserve.HasCancellation = true
		c.Reserves[void.SaleDay] = reserve
	default:
		delete(c.Reserves, void.SaleDay)
	}
}

// countHourBuyers returns the number of shoppers whose uncancelled sales of one hour do not net to zero.
func (e *engine) countHourBuyers(day cell.Day, slot cell.Slot) (int, error) {
	type purchase struct {
		buyer basket.Shopper
		cents int64
	}
	purchases := map[uint64]purchase{}
	err := e.scanRecords(txlog.Range{Start: e.state.Log.Start, End: math.MaxInt64}, func(r *link.Record) error {
		if r.Kind == link.KindCancellation {
			delete(purchases, r.SaleSequence)
		} else if r.Kind == link.KindSale && r.Day == day && r.Slot == slot {
			purchases[r.Sequence] = purchase{e.resolveBuyer(r), r.SumLines().Cents}
		}
		return nil
	})
	centsByBuyer := map[basket.Shopper]int64{}
	for _, p := range purchases {
		centsByBuyer[p.buyer] += p.cents
	}
	maps.DeleteFunc(centsByBuyer, func(buyer basket.Shopper, cents int64) bool {
		return buyer == basket.Anonymous || cents == 0
	})
	return len(centsByBuyer), err
}

// addToReserve precedes a correction of the sales of day. If an earlier one has left, it took a part of the reserve.
func (e *engine) addToReserve(day cell.Day) {
	reserves := e.state.Recovery.Reserves
	if reserve, found := reserves[day]; reserve.IsCorrected && !e.buffer.HasSalesCorrection(day) {
		delete(reserves, day)
	} else if found {
		reserve.IsCorrected = true
		reserves[day] = reserve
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
		if !e.state.Recovery.IsProven(day) || !e.buffer.HasSalesCorrection(day) {
			return true
		}
		reserve := e.state.Recovery.Reserves[day]
		if !reserve.HasCancellation {
			return false
		}
		buyerCount, err := e.countHourBuyers(day, reserve.Slot) // After an error, the correction waits for other shoppers.
		return err != nil || buyerCount < e.catalog.Privacy.MinShoppers
	})
}
