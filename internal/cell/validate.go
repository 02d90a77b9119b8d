package cell

import "fmt"

// MaxStoreMagnitude bounds the sum of the absolute values of one measure over all cells of one store.
// It allows decades of a currency with large amounts. A query whose sum over stores could overflow int64 is refused.
const MaxStoreMagnitude = 1 << 55

// Rules are the limits that an aggregator enforces on incoming cells.
type Rules struct {
	MinShoppers int64
	// ProductLimit is an exclusive upper bound on Key.Product.
	ProductLimit int
}

// Validate checks the key shapes, magnitudes and shopper threshold of cells, and that the breakdown
// views carry no footfall and never mark the rest of store, which would describe a few shoppers' baskets.
// Errors name no measure value.
func (r Rules) Validate(cells []Cell) error {
	for index := range cells {
		c := &cells[index]
		if int(c.Product) >= r.ProductLimit || !c.isWellFormed() {
			return fmt.Errorf("cell key %+v is invalid", c.Key)
		}
		if c.Values[Shoppers] < r.MinShoppers && !c.Values.IsEmpty() {
			return fmt.Errorf("cell %+v has fewer than min_shoppers=%d shoppers", c.Key, r.MinShoppers)
		}
		const limit = MaxStoreMagnitude
		v := &c.Values
		shifted := uint64((v[0] + limit) | (v[1] + limit) | (v[2] + limit) | (v[3] + limit) |
			(v[4] + limit) | (v[5] + limit) | (v[6] + limit))
		if shifted >= 2*MaxStoreMagnitude {
			return fmt.Errorf("cell %+v has a measure outside ±%d", c.Key, int64(MaxStoreMagnitude))
		}
		isBreakdown := c.View == ViewBreakdownIn || c.View == ViewBreakdownOut || c.View.IsWeekly()
		if isBreakdown && c.Values[Footfall] != 0 {
			return fmt.Errorf("breakdown cell %+v has footfall", c.Key)
		}
		if c.View.IsWeekly() && c.Values[RefundCents]|c.Values[RefundUnits] != 0 {
			return fmt.Errorf("weekly cell %+v has refunds", c.Key)
		}
		if isBreakdown && c.Product == RestOfStore && c.Values[ExclusiveSales] != 0 {
			return fmt.Errorf("breakdown cell %+v of the rest of store has exclusive sales", c.Key)
		}
	}
	return nil
}

func (k *Key) isWellFormed() bool {
	if k.Day < 0 || k.Day+Day(k.Span) > MaxDay {
		return false
	}
	isSpan := k.Slot == NoSlot && k.Product == RestOfStore
	switch k.View {
	case ViewPartition:
		return isSpan || k.Slot < NoSlot && k.Span == 0
	case ViewBreakdownIn, ViewBreakdownOut:
		return k.Slot == NoSlot && k.Span == 0
	case ViewRefundsPaid:
		return isSpan
	case ViewWeeklyIn, ViewWeeklyOut:
		return k.Slot == NoSlot && k.Span == 0 && k.Product != RestOfStore
	}
	return false
}
