package privacy

import (
	"cmp"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

// carryover holds the sales that their own closed days could not release, on their way to a later day.
type carryover struct {
	// remainders has those of the days that passed them on. A store without shopper ids passes on every sale.
	remainders [][]item
	// sums keeps the count linear in the lines, however many days they pass.
	sums shopperSums
}

func (c *carryover) addItems(items []item) {
	if c.sums == nil {
		c.sums = shopperSums{}
	}
	if len(items) > 0 {
		c.remainders = append(c.remainders, items)
	}
	for _, i := range items {
		c.sums[i.entry.shopperIndex] += i.line.Cents
	}
}

func (c *carryover) listItems() []item { return slices.Concat(c.remainders...) }

// releaseSales releases each day's sales, oldest first. An open day keeps a reserve. A final day books its remainder in
// its day cell, or else passes it on to the next day that closes with k shoppers.
func (r *run) releaseSales() {
	plans := r.planDays(false)
	r.unfoldFinalDays(plans)
	var carried carryover
	r.postingDays, r.reservedHours, r.reserveBuyers = nil, nil, reserveBuyers{}
	for _, plan := range plans {
		switch {
		case !r.isFinal(plan.day):
			r.poolRemainder(plan)
			r.holdReserve(plan)
		case !r.isForced && r.previouslyClosed.contains(plan.day) && r.hasSales(plan.day):
			// A day that has closed before takes no other day's sales.
			if !r.bookRemainder(plan, carryover{}) {
				carried.addItems(plan.remainder)
			}
		case r.bookRemainder(plan, carried):
			carried = carryover{}
			r.postingDays = append(r.postingDays, plan.day)
		default:
			carried.addItems(plan.remainder)
		}
	}
	if r.IsSettle && len(carried.remainders) > 0 {
		plans = r.bookOnNearestDay(plans, carried)
	}
	for _, plan := range plans {
		r.releaseSalesParts(plan)
		if len(plan.forced) > 0 {
			r.forceRemainder(plan.day, plan.forced)
		}
	}
	r.sales, r.others, r.replayedReserves = removeReleasedLines(r.sales), removeReleasedLines(r.others), nil
}

// holdReserve keeps the sales of k shoppers of an open day pending, so that the day's last shoppers, however few, can
// join them in the day cell at the close. It takes the smallest part of the latest hour, because comparisons stop
// before an hour that lacks a part.
func (r *run) holdReserve(plan *dayPlan) {
	r.shoppers.countItems(plan.remainder)
	r.shoppers.addItems(plan.open)
	reserve, others := r.takeParts(plan.parts, func(a, b *lineGroup) int {
		return cmp.Or(r.getHourStart(b.key).Compare(r.getHourStart(a.key)), r.compareSizes(a, b))
	})
	plan.parts = others
	r.trackOpenBuyers(plan, slices.Concat(plan.remainder, listPartItems(reserve)))
	for _, p := range slices.Backward(reserve) {
		if p.key.Slot != cell.NoSlot {
			r.reservedHours = append(r.reservedHours, r.getHourStart(p.key).Unix())
		}
	}
}

// getHourStart returns the start of a cell's hour or, for a day cell, the end of its day.
func (r *run) getHourStart(key cell.Key) time.Time {
	if key.Slot == cell.NoSlot {
		_, end := r.calendar.GetDayBounds(key.Day)
		return end
	}
	start, _ := r.calendar.GetSlotBounds(key.Day, key.Slot)
	return start
}

// bookRemainder plans the day's remainder and posted for the day cell, with the day's smallest part if they have under
// k shoppers. If they cannot reach k, and no forced release lets the day's cells cover them, it reports false and
// changes nothing.
func (r *run) bookRemainder(plan *dayPlan, posted carryover) bool {
	if len(plan.remainder)+len(posted.remainders) == 0 {
		return true
	}
	r.shoppers.countSums(posted.sums)
	r.shoppers.addItems(plan.remainder)
	if r.shoppers.count < r.minShoppers && slices.Contains(r.replayedReserves, plan.day) {
		reserve := &lineGroup{getDayKey(plan.day), slices.Concat(posted.listItems(), plan.remainder), r.minShoppers, true}
		plan.parts, plan.remainder = append(plan.parts, reserve), nil
		return true
	}
	absorbed, others := r.takeParts(plan.parts, r.compareSizes)
	switch {
	case r.shoppers.count >= r.minShoppers:
		items := slices.Concat(posted.listItems(), plan.remainder, listPartItems(absorbed))
		plan.parts = append(others, r.newPart(getDayKey(plan.day), items))
	case r.isForced && (len(plan.parts) > 0 || r.hasSales(plan.day)):
		plan.forced = slices.DeleteFunc(slices.Concat(plan.forced, posted.listItems(), plan.remainder),
			func(i item) bool { return !r.IsSettle && r.mayFollowEarlyClose(i.entry) })
	default:
		return false
	}
	plan.remainder = nil
	return true
}

func (r *run) mayFollowEarlyClose(e *entry) bool {
	return e.followsEarlyClose ||
		slices.ContainsFunc(r.UnforcedDays, func(days cell.DayRange) bool { return days.Contains(e.day) })
}

func (r *run) releaseSalesParts(plan *dayPlan) {
	r.creditHourlyFootfall(plan)
	for _, p := range plan.parts {
		r.releasePart(p)
		if p.hasUnknownShoppers {
			r.caveats.addRows(r.newFoldedRow(p))
		} else {
			r.recordFoldedRow(p)
		}
	}
	r.recordRoutes(plan.parts)
}

// creditHourlyFootfall credits all of an hour's pending baskets to its largest hourly part, which a forced release is
// least likely to retract. The baskets of an hour without such a part keep their footfall for a day cell.
func (r *run) creditHourlyFootfall(plan *dayPlan) {
	var largestParts [cell.NoSlot + 1]*lineGroup
	for _, p := range plan.parts {
		largest := largestParts[p.key.Slot]
		if p.key.Slot != cell.NoSlot && (largest == nil || p.shopperCount > largest.shopperCount) {
			largestParts[p.key.Slot] = p
		}
	}
	var footfalls [cell.NoSlot]int64
	for _, e := range plan.entries {
		if largestParts[e.slot] != nil {
			footfalls[e.slot] += e.takeFootfall()
		}
	}
	for slot, footfall := range footfalls {
		if footfall != 0 {
			r.cells.addValues(largestParts[slot].key, cell.Values{cell.Footfall: footfall})
		}
	}
}

// holdsSales reports whether c is a partition cell with sales, and so with k buyers. A cell can hold refunds alone.
func holdsSales(c cell.Cell) bool {
	return c.View == cell.ViewPartition && c.Span == 0 && (c.Values[cell.SalesCents] != 0 || c.Values[cell.Footfall] != 0)
}

// hasSales reports whether day has released sales.
func (r *run) hasSales(day cell.Day) bool {
	for c := range r.cells.iterateCells(day) {
		if holdsSales(c) {
			return true
		}
	}
	return false
}
