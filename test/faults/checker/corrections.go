package checker

import (
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// unknownID is the original_id of receipts whose sale the store has never had.
	unknownID = "unknown-" + identifierMarker
	// maxCorrectionAge keeps a sale's raw data at the gateway until its last void or return has arrived.
	maxCorrectionAge = 4 * 24 * time.Hour
)

// corrector adds voids, other kinds of return and coupons to a workload. It has its own random source, so that a seed's
// plain sales and returns do not depend on it.
type corrector struct {
	workload
	// Both pools hold sales that arrived in their own hour with enough buyers, so the close of their day releases them.
	refundableSales, voidableSales []transaction
	voidedSales                    []transaction
	// lastBusyDay is the last day with a batch that had enough buyers.
	lastBusyDay int
}

// addCorrections returns the batch of a step whose plain transactions are given. The till sends the first earlyCount
// transactions in an earlier request, so that they arrive before the sales that they name.
func (c *corrector) addCorrections(step int, plain []transaction) (all []transaction, earlyCount int) {
	day, hour := getStepHour(step)
	now := c.store.getTime(day, hour, 0)
	c.addCoupons(day, plain)
	var early []transaction
	added := c.generateCancellations(step)
	if day%13 != 0 && step > c.firstStep { // The other days stay under the threshold.
		added = slices.Concat(added, c.generateBasketReturns(now), c.generateUnlinkedReturns(step))
		// After a restore, the record does not say whether a void cancels, refunds or is rejected.
		if !c.store.isUnreliable() {
			var sales []transaction
			early, sales = c.generateEarlyReceipts(step, plain)
			added = slices.Concat(added, sales, c.generateVoids(day, now), c.generateRepeatedHourSales(step))
		}
	}
	c.random.Shuffle(len(added), func(a, b int) { added[a], added[b] = added[b], added[a] })
	c.fillPools(now, plain)
	return slices.Concat(early, plain, added), len(early)
}

// addCoupons gives a third of the baskets of every fifth day a negative line. Its units are positive, so units and
// footfall never fall as lines are released.
func (c *corrector) addCoupons(day int, plain []transaction) {
	categories := c.catalog.listCategories()
	for index, entry := range plain {
		if day%5 == 2 && !entry.isReturn() && c.random.IntN(3) == 0 {
			category := c.catalog.Products[categories[len(categories)-1-c.random.IntN(2)]].ID
			coupon := transactionLine{category, 1 + c.random.Int64N(1<<26), -1 - c.random.Int64N(1<<27)}
			plain[index].Lines = append(slices.Clone(entry.Lines), coupon)
		}
	}
}

func (c *corrector) fillPools(now time.Time, plain []transaction) {
	isExpired := func(sale transaction) bool { return now.Sub(sale.Time) > maxCorrectionAge }
	for _, pool := range []*[]transaction{&c.refundableSales, &c.voidableSales, &c.voidedSales} {
		*pool = slices.DeleteFunc(*pool, isExpired)
	}
	var sales []transaction
	shoppers := map[string]bool{"": true}
	for _, entry := range plain {
		hasCoupon := entry.Lines[len(entry.Lines)-1].AmountCents < 0
		if !entry.isReturn() && !entry.Time.Before(now) && !hasCoupon {
			sales, shoppers[entry.Shopper] = append(sales, entry), true
		}
	}
	if len(shoppers) > minShoppers {
		c.lastBusyDay, _ = c.store.getDayHour(now)
		// The plain returns name only the last 4 sales, so they can precede or follow a void, but no basket return.
		c.refundableSales = append(c.refundableSales, sales[0])
		// The void of a sale of one line would have the same amounts as its return.
		if last := sales[len(sales)-1]; len(last.Lines) > 1 {
			c.voidableSales = append(c.voidableSales, last)
		}
	}
}

// takeSale removes a random sale from pool. It returns false if that sale is not dated before end.
func takeSale(random *rand.Rand, pool *[]transaction, end time.Time) (transaction, bool) {
	if len(*pool) == 0 {
		return transaction{}, false
	}
	index := random.IntN(len(*pool))
	sale := (*pool)[index]
	if !sale.Time.Before(end) {
		return transaction{}, false
	}
	*pool = slices.Delete(*pool, index, index+1)
	return sale, true
}

// newVoid has the lines of original in half of the cases.
func (c *corrector) newVoid(original transaction, instant time.Time) transaction {
	void := transaction{ID: c.generateID(), Type: typeVoid, OriginalID: original.ID, Time: instant}
	if c.random.IntN(2) == 0 {
		void.Lines = original.Lines
	}
	return void
}

// newPartialReturn has its own random amounts, because the subset search cannot tell two equal returns apart.
func (c *corrector) newPartialReturn(sale transaction, instant time.Time) transaction {
	line := sale.Lines[0]
	line.Units, line.AmountCents = 1+c.random.Int64N(line.Units), 1+c.random.Int64N(line.AmountCents)
	return transaction{c.generateID(), typeReturn, sale.ID, instant, sale.Shopper, []transactionLine{line}}
}

// generateCancellations returns a sale or an unlinked return with one or two voids.
func (c *corrector) generateCancellations(step int) []transaction {
	if c.random.IntN(3) > 0 {
		return nil
	}
	original := c.generateSales(step, 1)[0]
	if c.random.IntN(4) == 0 {
		original.Type = typeReturn
	}
	receipts := []transaction{original}
	for index := range 1 + c.random.IntN(2) {
		receipts = append(receipts, c.newVoid(original, original.Time.Add(time.Duration(1+index)*time.Second)))
	}
	return receipts
}

// generateEarlyReceipts returns a return of a late sale in plain, and a void that must wait for the returned sale.
func (c *corrector) generateEarlyReceipts(step int, plain []transaction) (early, sales []transaction) {
	day, hour := getStepHour(step)
	now := c.store.getTime(day, hour, 0)
	if last := plain[len(plain)-1]; last.Time.Before(now) && c.random.IntN(2) == 0 {
		early = append(early, c.newPartialReturn(last, now))
	}
	if c.random.IntN(6) == 0 {
		sales = c.generateSales(step, 1)
		early = append(early, c.newVoid(sales[0], sales[0].Time.Add(time.Second)))
	}
	return early, sales
}

// generateVoids voids a released sale, sometimes twice with a return between, or repeats the void of an earlier batch.
func (c *corrector) generateVoids(day int, now time.Time) (receipts []transaction) {
	if c.random.IntN(8) == 0 {
		if sale, exists := takeSale(c.random, &c.voidedSales, now); exists {
			receipts = append(receipts, c.newVoid(sale, now.Add(time.Minute)))
		}
	}
	if c.random.IntN(2) == 0 {
		return receipts
	}
	sale, exists := takeSale(c.random, &c.voidableSales, c.store.getTime(day, 0, 0))
	if !exists {
		return receipts
	}
	c.voidedSales = append(c.voidedSales, sale)
	receipts = append(receipts, c.newVoid(sale, now.Add(5*time.Minute)))
	if c.random.IntN(4) == 0 {
		between := c.newPartialReturn(sale, now.Add(10*time.Minute))
		receipts = append(receipts, between, c.newVoid(sale, now.Add(20*time.Minute)))
	}
	return receipts
}

// generateBasketReturns returns all lines of a sale, or one line under a random category, with no shopper.
func (c *corrector) generateBasketReturns(now time.Time) []transaction {
	if c.random.IntN(2) == 0 {
		return nil
	}
	sale, exists := takeSale(c.random, &c.refundableSales, now)
	if !exists {
		return nil
	}
	lines := sale.Lines
	if c.random.IntN(4) == 0 {
		categories := c.catalog.listCategories()
		lines = []transactionLine{lines[0]}
		lines[0].Category = c.catalog.Products[categories[c.random.IntN(len(categories))]].ID
	}
	return []transaction{{ID: c.generateID(), Type: typeReturn, OriginalID: sale.ID, Time: now, Lines: lines}}
}

// generateUnlinkedReturns sometimes returns enough for an hourly cell. At a reliable store, some are returns or voids
// of unknownID.
func (c *corrector) generateUnlinkedReturns(step int) []transaction {
	count := map[int]int{0: 16, 1: 2, 2: 1, 3: 1, 4: 1}[c.random.IntN(20)]
	receipts := c.generateSales(step, count)
	for index := range receipts {
		receipts[index].Type = typeReturn
		if !c.store.isUnreliable() && c.random.IntN(2) == 0 {
			receipts[index].Type, receipts[index].OriginalID = []string{typeReturn, typeVoid}[c.random.IntN(2)], unknownID
		}
	}
	return receipts
}

// generateRepeatedHourSales returns sales in both occurrences of an hour that the night before step has repeated.
func (c *corrector) generateRepeatedHourSales(step int) (sales []transaction) {
	day, hour := getStepHour(step)
	if hour != openingHour || !c.store.hasRepeatedHour(day) {
		return nil
	}
	change, _ := c.store.getTime(day, hour, 0).ZoneBounds()
	sales = c.generateSales(step, 48)
	for index := range sales {
		sales[index].Time = change.Add(time.Duration(sales[index].Time.Minute()-index%2*60) * time.Minute)
	}
	return sales
}

func newCorrector(source workload, seed uint64, storeIndex int) *corrector {
	source.random = rand.New(rand.NewPCG(seed, 1<<40+uint64(storeIndex)))
	source.idPrefix = "correction"
	return &corrector{workload: source}
}
