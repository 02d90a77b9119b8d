package privacy

import (
	"maps"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
)

// releaseUnlinkedReturns folds unlinked returns like sales. A final day's remainder needs no reserve: it shows neither
// a category nor an hour, so all of the day's shoppers cover it.
func (r *run) releaseUnlinkedReturns() {
	plans := r.planDays(true)
	for _, plan := range plans {
		r.poolRemainder(plan)
		for _, p := range plan.parts {
			r.releasePart(p)
		}
	}
	// The remainders come second, since a later day's part may be the only cell that covers them.
	for _, plan := range plans {
		if !r.isFinal(plan.day) { // A correction does not wait, since its counterpart on another day leaves now.
			plan.remainder = slices.DeleteFunc(plan.remainder, func(i item) bool { return !i.entry.isCorrection() })
		}
		if len(plan.remainder) == 0 {
			continue
		}
		if day, found := r.findRefundDay(plan.day); found {
			r.releasePart(&lineGroup{key: getDayKey(day), items: plan.remainder, shopperCount: r.countDayShoppers(day)})
		}
	}
	r.others = removeReleasedLines(r.others)
}

// addPaidRefund queues a refund that has just been released by sale date for the view by return date. That view
// never runs ahead of the partition, so the difference between the two holds no withheld amount.
func (r *run) addPaidRefund(day cell.Day, returner int32, refunded basket.Amount) {
	if r.returners[day] == nil {
		r.returners[day] = shopperSums{}
	}
	r.returners[day][returner] += refunded.Cents
	r.AddUnbookedRefund(day, refunded)
}

// AddUnbookedRefund queues, under day, refunds that released cells hold by sale date but not by return date.
// A restore needs it, because that queue is lost with the disk.
func (b *Buffer) AddUnbookedRefund(day cell.Day, refunded basket.Amount) {
	b.unbookedRefunds[day] = b.unbookedRefunds[day].Add(refunded)
}

// bookPaidRefunds releases the queued refunds in the view by return date.
func (r *run) bookPaidRefunds() {
	for _, paidDay := range slices.Sorted(maps.Keys(r.unbookedRefunds)) {
		day, shopperCount := paidDay, r.shoppers.countSums(r.returners[paidDay])
		if shopperCount < r.minShoppers {
			coveringDay, found := r.findRefundDay(paidDay)
			if !found {
				continue
			}
			day, shopperCount = coveringDay, r.countDayShoppers(coveringDay)
		}
		values := r.unbookedRefunds[paidDay].ToRefunds()
		values[cell.Shoppers] = int64(shopperCount)
		r.cells.addValues(cell.Key{Day: day, Slot: cell.NoSlot, View: cell.ViewRefundsPaid}, values)
		// They are few unless paidDay itself has few shoppers. An unlinked return is already counted, by its sale date.
		r.addPosting(paidDay, day, int(max(0, 1-r.postedCounts[paidDay])))
		r.copyPaidRefundCaveat(paidDay, day)
		delete(r.unbookedRefunds, paidDay)
	}
}

// findRefundDay returns the day that books refunds of under k returners paid on paidDay: that day if it has k
// shoppers, buyers included, and otherwise the day that would book its sales.
func (r *run) findRefundDay(paidDay cell.Day) (day cell.Day, found bool) {
	hasShoppers := func(day cell.Day) bool { return r.countDayShoppers(day) > 0 }
	index, _ := slices.BinarySearch(r.postingDays, paidDay)
	switch {
	case hasShoppers(paidDay):
		return paidDay, true
	case r.isFinal(paidDay) && index < len(r.postingDays):
		return r.postingDays[index], true
	case r.IsSettle:
		return findNearestDay(r.cells.listDays(), paidDay, hasShoppers)
	}
	return 0, false
}

// countDayShoppers returns the number of shoppers, up to k, that the released cells show day to have.
func (r *run) countDayShoppers(day cell.Day) (count int) {
	for c := range r.cells.iterateCells(day) {
		if c.Span == 0 && !c.View.IsWeekly() {
			count = max(count, int(c.Values[cell.Shoppers]))
		}
		if count >= r.minShoppers {
			return r.minShoppers
		}
	}
	return count
}
