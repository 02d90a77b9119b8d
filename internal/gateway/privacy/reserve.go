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
	return isBuyer && len(buyers) == b.catalog.Privacy.MinShoppers && cents == sale.sumLines().Cents
}

// deferredReserve stands for reserveBuyers during DeferArrivals. It counts each cancellation as the loss of a buyer.
type deferredReserve struct {
	// saleDays has the day of each sale, by sequence, that a reserve may need.
	saleDays map[uint64]cell.Day
	// spareCounts has the buyers of each day above k.
	spareCounts map[cell.Day]int
}

// newDeferredReserve precedes planned, which may be nil. A run can leave the open hour of a day as its only reserve.
func (b *Buffer) newDeferredReserve(planned *run) deferredReserve {
	reserve := deferredReserve{map[uint64]cell.Day{}, map[cell.Day]int{}}
	isOpen := func(sale *entry) bool { return planned == nil || !planned.isHourClosed(sale.hour) }
	buyers := map[cell.Day]map[basket.Shopper]bool{}
	for day := range b.reserveBuyers {
		buyers[day] = map[basket.Shopper]bool{}
	}
	for index := range b.sales {
		if sale := &b.sales[index]; buyers[sale.day] == nil && !isOpen(sale) {
			buyers[sale.day] = map[basket.Shopper]bool{}
		}
	}
	for index := range b.sales {
		sale := &b.sales[index]
		buyer := b.resolveShopper(sale.shopper, sale.sequence)
		if buyers[sale.day] != nil && isOpen(sale) && buyer != basket.Anonymous && sale.sumLines().Cents != 0 {
			buyers[sale.day][buyer], reserve.saleDays[sale.sequence] = true, sale.day
		}
	}
	for day, dayBuyers := range buyers {
		reserve.spareCounts[day] = len(dayBuyers) - b.catalog.Privacy.MinShoppers
	}
	return reserve
}

func (r deferredReserve) needsSale(sequence uint64) bool {
	day, found := r.saleDays[sequence]
	return found && r.spareCounts[day] <= 0
}

func (r deferredReserve) removeSale(sequence uint64) {
	if day, found := r.saleDays[sequence]; found {
		r.spareCounts[day]--
	}
}
