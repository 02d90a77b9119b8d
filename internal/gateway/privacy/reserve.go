package privacy

// A run keeps no reserve if the sales of the open hour have the shoppers for it. Until the next run, no cancellation
// may take one of the last k away, or the day's close could not book the others.

import (
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
)

// reserveBuyers has, for each day whose reserve needs its open hour, the nonzero pending cents of each shopper.
type reserveBuyers map[cell.Day]map[basket.Shopper]int64

// trackOpenBuyers follows a reserve of plan that needs its open hour. held are the other lines that stay pending.
func (r *run) trackOpenBuyers(plan *dayPlan, held []item) {
	if len(plan.open) == 0 || r.shoppers.countItems(held) >= r.minShoppers ||
		len(plan.parts) == 0 && !r.hasSales(plan.day) {
		return
	}
	r.reserveBuyers[plan.day] = map[basket.Shopper]int64{}
	for _, items := range [][]item{held, plan.open} {
		for _, i := range items {
			r.addReserveCents(i.entry, i.line.Cents)
		}
	}
	if len(r.reserveBuyers[plan.day]) < r.minShoppers { // The day has no reserve to break.
		delete(r.reserveBuyers, plan.day)
	}
}

func (b *Buffer) addReserveCents(sale *entry, cents int64) {
	buyers, buyer := b.reserveBuyers[sale.day], b.resolveShopper(sale.shopper, sale.sequence)
	if buyers == nil || buyer == basket.Anonymous {
		return
	}
	buyers[buyer] += cents
	if buyers[buyer] == 0 {
		delete(buyers, buyer)
	}
}

// isNeededInReserve reports whether the cancellation of sale would leave its day with one shopper too few.
func (b *Buffer) isNeededInReserve(sale *entry) bool {
	buyers := b.reserveBuyers[sale.day]
	cents, isBuyer := buyers[b.resolveShopper(sale.shopper, sale.sequence)]
	return isBuyer && len(buyers) == b.catalog.Privacy.MinShoppers && cents == sale.sumCents()
}

func (e *entry) sumCents() (cents int64) {
	for _, l := range e.lines {
		cents += l.Cents
	}
	return cents
}
