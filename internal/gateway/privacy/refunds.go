package privacy

import (
	"cmp"
	"maps"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
)

// linkedRefund is one pending line of a return or void whose sale is known.
type linkedRefund struct {
	line
	paid, sold             hour
	sequence, saleSequence uint64
	shopper                basket.Shopper
	receivedAt             int64
	isTotalOnly            bool
	// key is the cell that the refund revises. It is valid during a run only.
	key cell.Key
}

func (l *linkedRefund) toUnlinked() entry {
	unlinked := entry{
		hour: l.paid, isReturn: true, sequence: l.sequence, shopper: l.shopper, receivedAt: l.receivedAt,
		lines: []line{l.line},
	}
	if l.isTotalOnly {
		unlinked.reduceToTotal()
	}
	return unlinked
}

// unlinkRefunds turns the pending refunds of the cancelled sales into unlinked returns.
func (b *Buffer) unlinkRefunds() {
	b.linkedRefunds = slices.DeleteFunc(b.linkedRefunds, func(refund linkedRefund) bool {
		if b.cancelledSales[refund.saleSequence] {
			b.others = append(b.others, refund.toUnlinked())
		}
		return b.cancelledSales[refund.saleSequence]
	})
}

// isSalePending reports whether refund must wait for its sale. A total waits for all lines of the sale.
func (b *Buffer) isSalePending(refund *linkedRefund) bool {
	index, isPending := b.findSale(refund.saleSequence)
	if !isPending {
		return false
	}
	sale := &b.sales[index]
	return refund.isTotalOnly || sale.slot == cell.NoSlot || containsProduct(sale.lines, refund.product)
}

// releaseLinkedRefunds releases refunds in batches of one day of payment. The view by return day shows each day's
// share of a release, so returners of different days would not hide each other.
func (r *run) releaseLinkedRefunds() {
	// This order reads each released day once, and keeps a refund next to its reversal.
	slices.SortStableFunc(r.linkedRefunds, func(a, b linkedRefund) int {
		return cmp.Or(cmp.Compare(a.sold.day, b.sold.day), cmp.Compare(a.saleSequence, b.saleSequence))
	})
	hideReturnedBaskets(r.linkedRefunds)
	byPaidDay := map[cell.Day][]linkedRefund{}
	for _, refund := range r.linkedRefunds {
		byPaidDay[refund.paid.day] = append(byPaidDay[refund.paid.day], refund)
	}
	r.linkedRefunds = nil
	for _, day := range slices.Sorted(maps.Keys(byPaidDay)) {
		refunds := byPaidDay[day]
		switch {
		case r.isFinal(day):
			r.releaseLastBatch(refunds)
		case r.isArriving(day) || r.countReturners(refunds) < r.minShoppers:
			r.holdRefunds(refunds...)
		default:
			r.releaseInterimBatch(refunds)
		}
	}
}

// hideReturnedBaskets makes the refunds of a sale totals, as those of a void are, if they span several categories.
// They would revise cells of one hour in one version, which lists the basket. The grouping is by sale, because a till
// may send one return per line. The refunds of each sale must be adjacent.
func hideReturnedBaskets(refunds []linkedRefund) {
	for len(refunds) > 0 {
		count, hasSeveralCategories := 1, false
		for ; count < len(refunds) && refunds[count].saleSequence == refunds[0].saleSequence; count++ {
			hasSeveralCategories = hasSeveralCategories || refunds[count].product != refunds[0].product
		}
		for index := range refunds[:count] {
			refunds[index].isTotalOnly = refunds[index].isTotalOnly || hasSeveralCategories
		}
		refunds = refunds[count:]
	}
}

func (r *run) holdRefunds(refunds ...linkedRefund) {
	r.linkedRefunds = append(r.linkedRefunds, refunds...)
}

// releaseLastBatch releases the refunds of a final day. Under k returners, none keeps its category or hour.
func (r *run) releaseLastBatch(refunds []linkedRefund) {
	detailed, totals := r.routeRefunds(refunds)
	if r.countReturners(detailed) < r.minShoppers {
		for index := range detailed {
			detailed[index].key = getDayKey(detailed[index].key.Day)
		}
	}
	r.releaseRefunds(append(detailed, totals...))
}

// releaseInterimBatch releases refunds of an open day, and keeps those of k returners for the day's last batch.
func (r *run) releaseInterimBatch(refunds []linkedRefund) {
	detailed, totals := r.routeRefunds(refunds)
	split := len(detailed)
	r.shoppers.reset()
	for split > 0 {
		next := &detailed[split-1]
		if r.shoppers.count >= r.minShoppers && next.saleSequence != detailed[split].saleSequence {
			break
		}
		r.shoppers.addLine(r.getReturnerIndex(next), next.Cents)
		split--
	}
	r.holdRefunds(detailed[split:]...)
	for _, batch := range [][]linkedRefund{detailed[:split], totals} {
		if r.countReturners(batch) >= r.minShoppers {
			r.releaseRefunds(batch)
		} else {
			r.holdRefunds(batch...)
		}
	}
}

// routeRefunds sets the keys of the refunds that are ready, and returns apart those that would show a category or an
// hour. The others stay pending. One whose sale no cell holds is posted to the day of its payment.
func (r *run) routeRefunds(refunds []linkedRefund) (detailed, totals []linkedRefund) {
	for _, refund := range refunds {
		if r.isSalePending(&refund) {
			r.holdRefunds(refund)
			continue
		}
		key, found := r.findSaleCell(&refund)
		allowsDetail := !refund.isTotalOnly && !r.catalog.Privacy.RefundsByDay
		if !allowsDetail {
			key = getDayKey(key.Day)
		}
		refund.key = key
		switch {
		case !found && r.HasSalesCorrection(refund.sold.day):
			r.holdRefunds(refund)
		case !found:
			r.addPosting(refund.sold.day, refund.paid.day, 1)
			r.others = append(r.others, refund.toUnlinked())
		case allowsDetail && !r.isCategory(key.Product) && !r.isFinal(key.Day) && !r.isFinal(refund.paid.day):
			r.holdRefunds(refund) // The breakdown of the sale's day may still give it a category.
		case key == getDayKey(key.Day):
			totals = append(totals, refund)
		default:
			detailed = append(detailed, refund)
		}
	}
	return detailed, totals
}

func (r *run) getReturnerIndex(refund *linkedRefund) int32 {
	return r.shoppers.getIndex(r.resolveShopper(refund.shopper, refund.sequence))
}

func (r *run) countReturners(refunds []linkedRefund) int {
	r.shoppers.reset()
	for index := range refunds {
		r.shoppers.addLine(r.getReturnerIndex(&refunds[index]), refunds[index].Cents)
	}
	return r.shoppers.count
}

// releaseRefunds adds each refund to the cell of its key. One in a column of the daily breakdown enters the partition
// in the day cell: its hourly folded cell and its column together would locate a hidden cell.
func (r *run) releaseRefunds(batch []linkedRefund) {
	sums := map[cell.Key]basket.Amount{}
	for _, refund := range batch {
		sums[refund.key] = sums[refund.key].Add(refund.Amount)
		if refund.key.View == cell.ViewBreakdownIn {
			dayKey := getDayKey(refund.key.Day)
			outKey := getBreakdownKey(refund.key.Day, cell.ViewBreakdownOut, cell.RestOfStore)
			sums[dayKey] = sums[dayKey].Add(refund.Amount)
			sums[outKey] = sums[outKey].Subtract(refund.Amount)
		}
		r.addPaidRefund(refund.paid.day, r.getReturnerIndex(&refund), refund.Amount)
	}
	r.addBatchCaveats(batch)
	for _, key := range sortKeys(sums) {
		values := sums[key].ToRefunds()
		if !r.cells.hasCell(key) {
			// The cell stands for all of the day's buyers. A multi-day cell, which has the lowest k, may hold them.
			values[cell.Shoppers] = max(int64(r.countDayShoppers(key.Day)), r.catalog.GetCellRules().MinShoppers)
		}
		r.cells.addValues(key, values)
	}
}

// findSaleCell returns the finest released cell that holds the sale of refund. A sale that was adopted in a restore,
// or released as a total, has no route. The result is then a cell of its category, or else its day cell.
// If that day has no sales, they were posted to another, whose day cell takes the refund.
func (r *run) findSaleCell(refund *linkedRefund) (key cell.Key, found bool) {
	day := refund.sold.day
	candidates := []cell.Key{
		refund.sold.toKey(refund.product), getBreakdownKey(day, cell.ViewBreakdownIn, refund.product),
	}
	saleRoute, target := r.findRoute(refund.sold, refund.saleSequence, refund.product)
	if saleRoute != nil {
		key = saleRoute.getKey(refund.sold, *target)
		day, candidates = key.Day, []cell.Key{key}
	}
	if index := slices.IndexFunc(candidates, r.cells.hasCell); index >= 0 {
		return candidates[index], true
	}
	if saleRoute != nil || r.hasSales(day) {
		return getDayKey(day), true
	}
	day, found = findNearestDay(r.postings.listJoinedDays(day), day, r.hasSales)
	return getDayKey(day), found
}
