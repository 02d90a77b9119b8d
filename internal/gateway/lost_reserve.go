package gateway

// A correction has no shoppers, so it cannot leave alone. But the correction from a whole log has each sale that is in
// no cell. Those have k buyers if the adopted version lists a reserved hour, or if the log shows it for the hours
// without a cell.

import (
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
	// HasCancellation is set once a cancellation may have taken a buyer out of it. The log does not show which lines of
	// the hour were held back.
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
			len(current.ListGroupDays(info.Day)) > 1 {
			continue
		}
		cells, err := e.cells.ReadDay(info.Day)
		if err != nil {
			return err
		}
		if releasedSlots := findReleasedSlots(cells); releasedSlots>>cell.NoSlot == 0 {
			current.UnreleasedSlots[info.Day] = ^releasedSlots
		}
	}
	return nil
}

// findReleasedSlots returns a bit for each slot in which cells, those of one day, can hold a sale.
func findReleasedSlots(cells []cell.Cell) (releasedSlots uint64) {
	for _, c := range cells {
		// A day cell usually has only refunds until the close.
		if c.View == cell.ViewPartition && (c.Slot != cell.NoSlot || toSalesAmounts(c.Values) != balance.Amounts{}) {
			releasedSlots |= 1 << c.Slot
		}
	}
	return releasedSlots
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
	if reserve, found := c.Reserves[void.SaleDay]; found && (sale == nil || sale.Slot == reserve.Slot) {
		reserve.HasCancellation = true
		c.Reserves[void.SaleDay] = reserve
	}
}

// countUnreleasedBuyers returns a lower bound on the buyers who have a basket of the group of day in the balance and in
// no cell. A basket of an hour without a cell has left only if a day cell has its footfall.
func (e *engine) countUnreleasedBuyers(day cell.Day) (int, error) {
	current, releasedSlots := &e.state.Recovery, map[cell.Day]uint64{}
	groupDays, outdatedDays := current.ListGroupDays(day), e.listPossiblyOutdatedDays()
	joinedDays := slices.Sorted(slices.Values(append(e.buffer.ListJoinedDays(day), groupDays...)))
	var dayCellFootfall int64
	for _, joined := range slices.Compact(joinedDays) {
		if e.isPartlyDeleted(joined) || e.cells.IsExpired(joined) || outdatedDays.contains(joined) {
			return 0, nil
		}
		cells, err := e.cells.ReadDay(joined)
		if err != nil {
			return 0, err
		}
		releasedSlots[joined] = findReleasedSlots(cells)
		dayCells := slices.DeleteFunc(cells, func(c cell.Cell) bool { return c.Slot != cell.NoSlot })
		dayCellFootfall += max(sumFootfall(dayCells), 0)
	}
	basketCents, err := e.listBasketCents(func(sale *link.Record) bool {
		return current.mayHold(sale) && slices.Contains(groupDays, sale.Day) && releasedSlots[sale.Day]>>sale.Slot&1 == 0
	})
	return countRemainingBuyers(basketCents, dayCellFootfall), err
}

// countRemainingBuyers returns the fewest buyers whose cents are not zero once any removedCount baskets are removed.
func countRemainingBuyers(basketCents map[basket.Shopper][]int64, removedCount int64) int {
	var removalCosts []int64
	for _, cents := range basketCents {
		var netCents int64
		for _, added := range cents {
			netCents += added
		}
		switch {
		case slices.Min(cents) > 0 || slices.Max(cents) < 0:
			removalCosts = append(removalCosts, int64(len(cents)))
		case netCents != 0: // The baskets that remain after one removal may net to zero.
			removalCosts = append(removalCosts, 1)
		}
	}
	slices.Sort(removalCosts)
	for len(removalCosts) > 0 && removalCosts[0] <= removedCount {
		removalCosts, removedCount = removalCosts[1:], removedCount-removalCosts[0]
	}
	return len(removalCosts)
}

// listBasketCents returns, by identified buyer, the cents of each uncancelled sale that isListed selects.
func (e *engine) listBasketCents(isListed func(sale *link.Record) bool) (map[basket.Shopper][]int64, error) {
	type purchase struct {
		buyer basket.Shopper
		cents int64
	}
	purchases := map[uint64]purchase{}
	err := e.scanRecords(txlog.Range{Start: e.state.Log.Start, End: math.MaxInt64}, func(r *link.Record) error {
		if r.Kind == link.KindCancellation {
			delete(purchases, r.SaleSequence)
		} else if r.Kind == link.KindSale && isListed(r) {
			purchases[r.Sequence] = purchase{e.resolveBuyer(r), r.SumLines().Cents}
		}
		return nil
	})
	basketCents := map[basket.Shopper][]int64{}
	for _, p := range purchases {
		basketCents[p.buyer] = append(basketCents[p.buyer], p.cents)
	}
	delete(basketCents, basket.Anonymous)
	return basketCents, err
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

// listReplayedReserves returns the final days whose pending correction has the sales of k buyers.
func (e *engine) listReplayedReserves(isFinal func(cell.Day) bool) (days []cell.Day) {
	for day := range e.state.Recovery.UnallocatedDays.iterateDays {
		if e.buffer.HasSalesCorrection(day) && e.state.Recovery.IsProven(day) && isFinal(day) && e.hasEnoughBuyers(day) {
			days = append(days, day)
		}
	}
	return days
}

// hasEnoughBuyers reports whether the pending correction of day, which is proven, has k buyers.
func (e *engine) hasEnoughBuyers(day cell.Day) bool {
	reserve, found := e.state.Recovery.Reserves[day]
	if found && !reserve.HasCancellation && e.catalog.Privacy.EarlierMinShoppers == 0 { // Its threshold was no lower.
		return true
	}
	// An earlier correction that cancelled a sale has lowered the footfall of a day cell, so the count alone can be high.
	minShoppers := e.catalog.Privacy.MinShoppers
	if e.buffer.GetCorrectionFootfall(day) < int64(minShoppers) {
		return false
	}
	buyerCount, err := e.countUnreleasedBuyers(day) // After an error, the correction waits for other shoppers.
	return err == nil && buyerCount >= minShoppers
}
