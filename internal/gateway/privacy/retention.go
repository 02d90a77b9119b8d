package privacy

import (
	"maps"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
)

// Prune discards the detail of the days before day, the start of the correction window, which bounds the Buffer's
// size. It keeps the routes that a pending return needs.
func (b *Buffer) Prune(day cell.Day) {
	b.removeCancelledSales()
	isNeeded := map[hour]bool{}
	for _, refund := range b.linkedRefunds {
		isNeeded[refund.sold] = true
	}
	maps.DeleteFunc(b.routes, func(h hour, _ []route) bool { return h.day < day && !isNeeded[h] })
	b.sumExpiredEntries(day)
}

// sumExpiredEntries replaces the pending transactions that are dated, and arrived, before day with one sum per day and
// shopper. The few identified shoppers stay apart, because they still count toward k.
func (b *Buffer) sumExpiredEntries(day cell.Day) {
	type sumKey struct {
		day      cell.Day
		isReturn bool
		shopper  basket.Shopper
	}
	windowStart, _ := b.calendar.GetDayBounds(day)
	isExpired := func(e entry) bool { return e.sequence != 0 && e.day < day && e.receivedAt < windowStart.Unix() }
	var sums []entry
	indexes := map[sumKey]int{}
	for e := range b.iterateEntries {
		if !isExpired(*e) {
			continue
		}
		key := sumKey{e.day, e.isReturn, b.resolveShopper(e.shopper, e.sequence)}
		if _, found := indexes[key]; !found {
			indexes[key] = len(sums)
			sums = append(sums, entry{
				hour: hour{e.day, cell.NoSlot}, isReturn: e.isReturn, isWithheld: true, shopper: key.shopper,
				hidesSigns: true, lines: []line{{product: cell.RestOfStore}},
			})
		}
		sum := &sums[indexes[key]]
		sum.footfall += e.footfall
		sum.followsEarlyClose = sum.followsEarlyClose || e.followsEarlyClose
		for _, l := range e.lines {
			sum.lines[0].Amount = sum.lines[0].Add(l.Amount)
		}
	}
	b.sales = slices.DeleteFunc(b.sales, isExpired)
	b.others = append(slices.DeleteFunc(b.others, isExpired), sums...)
}

// maxAnonymousLineCount bounds the lines that closed days keep for anonymous sales: about three days of a large store.
const maxAnonymousLineCount = 400_000

// reduceAnonymousSales keeps only the totals of such sales, oldest day first, while they exceed that bound. Only late
// shoppers or privacy.anonymous_baskets=distinct can still release them, and then in their day cells.
func (r *run) reduceAnonymousSales() (hasReduced bool) {
	isReducible := func(sale *entry) bool {
		return sale.slot != cell.NoSlot && !sale.isPartlyReleased && r.closed.contains(sale.day) && !r.isArriving(sale.day) &&
			r.resolveShopper(sale.shopper, sale.sequence) == basket.Anonymous
	}
	lineCounts, excess := map[cell.Day]int{}, -maxAnonymousLineCount
	for index := range r.sales {
		if sale := &r.sales[index]; isReducible(sale) {
			lineCounts[sale.day], excess = lineCounts[sale.day]+len(sale.lines), excess+len(sale.lines)
		}
	}
	if excess <= 0 {
		return false
	}
	var lastDay cell.Day
	for days := slices.Sorted(maps.Keys(lineCounts)); excess > 0; days = days[1:] {
		lastDay, excess = days[0], excess-lineCounts[days[0]]
	}
	for index := range r.sales {
		if sale := &r.sales[index]; sale.day <= lastDay && isReducible(sale) {
			sale.reduceToTotal()
		}
	}
	return true
}

// GetEarliestPendingDay returns the first business date that a pending transaction, or the sale that it refunds, is
// dated on. Sums and adjustments have no raw data, and do not count. The result is past cell.MaxDay if there is none.
func (b *Buffer) GetEarliestPendingDay() cell.Day {
	earliest := cell.MaxDay + 1
	for e := range b.iterateEntries {
		if e.sequence != 0 {
			earliest = min(earliest, e.day)
		}
	}
	for _, refund := range b.linkedRefunds {
		earliest = min(earliest, refund.sold.day, refund.paid.day)
	}
	return earliest
}

// ListShoppers returns every shopper hash that the Buffer holds.
func (b *Buffer) ListShoppers() map[basket.Shopper]bool {
	shoppers := map[basket.Shopper]bool{}
	for e := range b.iterateEntries {
		shoppers[e.shopper] = true
	}
	for _, refund := range b.linkedRefunds {
		shoppers[refund.shopper] = true
	}
	for _, row := range slices.Concat(b.foldedRows, b.weeklyRows) {
		for _, l := range row.lines {
			shoppers[l.shopper] = true
		}
	}
	delete(shoppers, basket.Anonymous)
	return shoppers
}

// ReduceToTotals discards the hours and categories of the pending transactions of the days that isSelected accepts. It
// returns the days of the sales among them.
func (b *Buffer) ReduceToTotals(isSelected func(cell.Day) bool) (saleDays []cell.Day) {
	for e := range b.iterateEntries {
		if e.slot != cell.NoSlot && isSelected(e.day) {
			e.reduceToTotal()
			if !e.isReturn && !slices.Contains(saleDays, e.day) {
				saleDays = append(saleDays, e.day)
			}
		}
	}
	for index := range b.linkedRefunds {
		refund := &b.linkedRefunds[index]
		refund.isTotalOnly = refund.isTotalOnly || isSelected(refund.paid.day)
	}
	return saleDays
}
