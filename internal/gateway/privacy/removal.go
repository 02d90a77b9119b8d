package privacy

// A removal takes released sales out of their day again. What it subtracts from a cell is a new sum for an observer,
// who may know that the removed sales are copies. See docs/internals/folding.md.

import (
	"cmp"
	"maps"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/wire"
)

// Removal has every sale of one closed day that the Buffer has received and not cancelled.
type Removal struct {
	Day           cell.Day
	Kept, Removed []*basket.Transaction
	// FollowsRemoval is set if an earlier removal from Day has released sums, which canSubtract does not model.
	FollowsRemoval bool
}

// releasedSale is the part of a sale that the cells hold.
type releasedSale struct {
	slot         cell.Slot
	shopper      basket.Shopper
	shopperIndex int32
	values       cell.Values
	// batch is equal for the sales that one run has released in one hour's cells, or in the day cell.
	batch     saleBatch
	isRemoved bool
	// original is the sale that a removed one repeats, or nil.
	original *releasedSale
}

type saleBatch struct {
	slot         cell.Slot
	lastSequence uint64
}

// removeSales subtracts the removed sales from each hour that can hide them, which then has one cell. The cells of the
// other hours with such a sale join the day cell. If not even their total may leave, it becomes a correction.
func (r *run) removeSales(removal Removal) {
	sales := r.listReleasedSales(removal)
	r.dropPendingSales(removal.Removed)
	hourlySlots, pooled := r.assignBatches(removal.Day, sales), listRemovedSlots(sales)
	if len(pooled) == 0 {
		return
	}
	matchOriginals(sales)
	r.retractBreakdown(removal.Day)
	r.caveats.addUnconditional(removal.Day, cell.RestOfStore,
		wire.Caveat_NEGATIVE_HOURLY_CATEGORY, wire.Caveat_NEGATIVE_DAILY_CATEGORY)
	var separate []cell.Slot
	dayKey, allSlots := getDayKey(removal.Day), slices.Sorted(maps.Keys(hourlySlots))
	maySubtract := !removal.FollowsRemoval && r.keepsThreshold(sales, allSlots...) && r.canSubtract(sales, nil)
	for _, slot := range pooled {
		if maySubtract && hourlySlots[slot] && r.keepsThreshold(sales, slot) && r.canSubtract(sales, append(separate, slot)) {
			separate = append(separate, slot)
		}
	}
	pooled = slices.DeleteFunc(pooled, func(slot cell.Slot) bool { return slices.Contains(separate, slot) })
	for _, slot := range separate {
		key := hour{removal.Day, slot}.toKey(cell.RestOfStore)
		r.mergeHour(slot, key)
		r.subtractValues(key, sumRemoved(sales, slot), r.countKeptShoppers(sales, slot))
		if !holdsSales(cell.Cell{Key: key, Values: r.cells.getValues(key)}) {
			r.mergeHour(slot, dayKey) // Only a day cell can have refunds without buyers.
		}
	}
	merged := append(slices.Clone(pooled), cell.NoSlot)
	for _, slot := range allSlots {
		if maySubtract && len(pooled) > 0 && !r.keepsThreshold(sales, merged...) {
			merged = append(merged, slot)
		}
	}
	for _, slot := range merged {
		r.mergeHour(slot, dayKey)
	}
	switch removed := sumRemoved(sales, pooled...); {
	case len(pooled) == 0:
	case maySubtract:
		r.subtractValues(dayKey, removed, r.countKeptShoppers(sales, merged...))
	default:
		r.addToCorrection(removal.Day, false, basket.Amount{}.Subtract(basket.GetSales(removed)), -removed[cell.Footfall])
	}
}

// listReleasedSales leaves out the pending lines, and sets no batch's slot.
func (r *run) listReleasedSales(removal Removal) (sales []releasedSale) {
	for index, sale := range slices.Concat(removal.Removed, removal.Kept) {
		whole := newEntry(sale)
		amount, footfall := whole.sumLines(), int64(1)
		if pendingIndex, isPending := r.findSale(sale.Sequence); isPending {
			pending := &r.sales[pendingIndex]
			if !pending.isPartlyReleased {
				continue
			}
			amount, footfall = amount.Subtract(pending.sumLines()), footfall-pending.footfall
		}
		added := releasedSale{
			slot: sale.Slot, shopper: sale.Shopper, values: amount.ToSales(), isRemoved: index < len(removal.Removed),
			shopperIndex: r.shoppers.getIndex(r.resolveShopper(sale.Shopper, sale.Sequence)),
		}
		added.values[cell.Footfall] = footfall
		for _, saleRoute := range slices.Backward(r.routes[whole.hour]) {
			if saleRoute.lastSequence >= sale.Sequence {
				added.batch.lastSequence = saleRoute.lastSequence
			}
		}
		sales = append(sales, added)
	}
	return sales
}

// matchOriginals gives each removed sale a kept one with its shopper and amounts. An export is shifted as a whole, so
// the most frequent shift in time comes first.
func matchOriginals(sales []releasedSale) {
	type saleKey struct {
		shopper basket.Shopper
		values  cell.Values
		slot    int
	}
	kept, shiftCounts := map[saleKey][]*releasedSale{}, map[int]int{}
	var copies []*releasedSale
	for index := range sales {
		if sale := &sales[index]; sale.isRemoved {
			copies = append(copies, sale)
		} else {
			key := saleKey{sale.shopper, sale.values, int(sale.slot)}
			kept[key] = append(kept[key], sale)
		}
	}
	for _, sale := range copies {
		for slot := range int(cell.NoSlot) {
			if len(kept[saleKey{sale.shopper, sale.values, slot}]) > 0 {
				shiftCounts[slot-int(sale.slot)]++
			}
		}
	}
	compareShifts := func(a, b int) int { return cmp.Or(cmp.Compare(shiftCounts[b], shiftCounts[a]), cmp.Compare(a, b)) }
	for _, shift := range slices.SortedFunc(maps.Keys(shiftCounts), compareShifts) {
		for _, sale := range copies {
			if key := (saleKey{sale.shopper, sale.values, int(sale.slot) + shift}); sale.original == nil && len(kept[key]) > 0 {
				sale.original, kept[key] = kept[key][0], kept[key][1:]
			}
		}
	}
}

func (r *run) dropPendingSales(removed []*basket.Transaction) {
	isRemoved := map[uint64]bool{}
	for _, sale := range removed {
		isRemoved[sale.Sequence] = true
	}
	r.sales = slices.DeleteFunc(r.sales, func(sale entry) bool { return isRemoved[sale.sequence] })
}

// assignBatches sets the slot of each batch, and returns the slots whose cells hold exactly their sales. Any other
// hour has some in a day cell.
func (r *run) assignBatches(day cell.Day, sales []releasedSale) (hourlySlots map[cell.Slot]bool) {
	var saleSums, cellSums [cell.NoSlot + 1]cell.Values
	for index := range sales {
		saleSums[sales[index].slot].Add(&sales[index].values)
	}
	for c := range r.cells.iterateCells(day) {
		values := basket.GetSales(c.Values).ToSales()
		values[cell.Footfall] = c.Values[cell.Footfall]
		cellSums[c.Slot].Add(&values)
	}
	hourlySlots = map[cell.Slot]bool{}
	for index := range sales {
		sale := &sales[index]
		sale.batch.slot, hourlySlots[sale.slot] = cell.NoSlot, saleSums[sale.slot] == cellSums[sale.slot]
		if hourlySlots[sale.slot] {
			sale.batch.slot = sale.slot
		}
	}
	return hourlySlots
}

func listRemovedSlots(sales []releasedSale) []cell.Slot {
	slots := map[cell.Slot]bool{}
	for index := range sales {
		if sales[index].isRemoved {
			slots[sales[index].slot] = true
		}
	}
	return slices.Sorted(maps.Keys(slots))
}

func sumRemoved(sales []releasedSale, slots ...cell.Slot) (sum cell.Values) {
	for index := range sales {
		if sales[index].isRemoved && slices.Contains(slots, sales[index].slot) {
			sum.Add(&sales[index].values)
		}
	}
	return sum
}

// staysIn reports whether s is kept in one of slots. cell.NoSlot stands for the sales of the day cell.
func (s *releasedSale) staysIn(slots []cell.Slot) bool {
	return !s.isRemoved && (slices.Contains(slots, s.slot) || slices.Contains(slots, s.batch.slot))
}

func (r *run) countKeptShoppers(sales []releasedSale, slots ...cell.Slot) int {
	r.shoppers.reset()
	for _, sale := range sales {
		if sale.staysIn(slots) {
			r.shoppers.addLine(sale.shopperIndex, sale.values[cell.SalesCents])
		}
	}
	return r.shoppers.count
}

// keepsThreshold reports whether one cell of slots would have k buyers, or no sale.
func (r *run) keepsThreshold(sales []releasedSale, slots ...cell.Slot) bool {
	return r.countKeptShoppers(sales, slots...) >= r.minShoppers ||
		!slices.ContainsFunc(sales, func(sale releasedSale) bool { return sale.staysIn(slots) })
}

// canSubtract reports whether the total of the removed sales of each of separate may leave, and that of the others.
func (r *run) canSubtract(sales []releasedSale, separate []cell.Slot) bool {
	// Each batch is an earlier sum. A copy adds its sums to those of its original.
	batchIndexes, sumIndexes := map[saleBatch]int{}, map[*releasedSale][]int{}
	for _, sale := range sales {
		if _, isKnown := batchIndexes[sale.batch]; !isKnown {
			batchIndexes[sale.batch] = len(batchIndexes)
		}
	}
	for index := range sales {
		sale := &sales[index]
		owner := cmp.Or(sale.original, sale)
		sumIndexes[owner] = append(sumIndexes[owner], batchIndexes[sale.batch])
		if sale.isRemoved {
			sumIndexes[owner] = append(sumIndexes[owner], len(batchIndexes)+1+slices.Index(separate, sale.slot))
		}
	}
	var classes []basketClass
	classIndexes := map[[3]int]int{}
	for index := range sales {
		sale, key := &sales[index], [3]int{-1, -1, -1}
		if copy(key[:], sumIndexes[sale]) == 0 {
			continue
		}
		if _, isKnown := classIndexes[key]; !isKnown {
			coefficients := make([]int64, len(batchIndexes)+1+len(separate))
			for _, sumIndex := range sumIndexes[sale] {
				coefficients[sumIndex]++
			}
			classIndexes[key], classes = len(classes), append(classes, basketClass{coefficients: coefficients})
		}
		if class := &classes[classIndexes[key]]; sale.shopperIndex != anonymousIndex && sale.values[cell.SalesCents] != 0 {
			class.shoppers = append(class.shoppers, sale.shopperIndex)
		}
	}
	return areNewSumsSafe(classes, len(batchIndexes), r.minShoppers)
}

// mergeHour moves the cells of slot into the cell of key, of the same day.
func (r *run) mergeHour(slot cell.Slot, key cell.Key) {
	var sum cell.Values
	for _, c := range r.cells.listCells(key.Day) {
		if c.Slot != slot || c.Slot == cell.NoSlot || c.Key == key {
			continue
		}
		if isNegative(basket.GetRefunds(c.Values)) {
			r.caveats.addUnconditional(key.Day, cell.RestOfStore, wire.Caveat_NEGATIVE_REFUND)
		}
		c.Values[cell.Baskets] = 0
		sum.Add(&c.Values)
		r.cells.setValues(c.Key, cell.Values{})
		r.cells.addValues(key, c.Values)
		r.redirectRoutes(c.Key)
	}
	if key.Slot == cell.NoSlot && isNegative(basket.GetSales(sum)) {
		r.caveats.addUnknownSigns(key.Day)
	}
}

// subtractValues takes removed out of the cell of key, which keeps the sales of shopperCount shoppers.
func (r *run) subtractValues(key cell.Key, removed cell.Values, shopperCount int) {
	values := r.cells.getValues(key)
	for _, measure := range []cell.Measure{cell.SalesCents, cell.Units, cell.Footfall} {
		values[measure] -= removed[measure]
	}
	values[cell.Baskets], values[cell.Shoppers] = 0, 0
	if !values.IsEmpty() { // Any part that stays has met the threshold of its time.
		values[cell.Shoppers] = max(int64(shopperCount), r.catalog.GetCellRules().MinShoppers)
	}
	r.cells.setValues(key, values)
}
