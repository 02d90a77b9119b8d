package simulate

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

// This file has the Grocery profile. Its curves are fitted to the sample that curves.go credits, with the most frequent
// product types split off until there are 500 categories. The variation by store and time of day is assumed.

// groceryKnots samples the line counts of the 500 categories by rank.
var groceryKnots = []knot{
	{0, 1894}, {1, 1171}, {4, 877}, {8, 598}, {16, 488}, {32, 360}, {64, 274}, {100, 221}, {150, 171}, {200, 142},
	{250, 117}, {300, 95}, {325, 77}, {350, 56}, {375, 38}, {400, 25}, {425, 13}, {450, 8}, {475, 3}, {499, 1},
}

// groceryDepartments merges the departments of products into nine, one of which has most lines, as in the sample.
var groceryDepartments = map[string]string{
	"Beverages": "Grocery", "Snacks": "Grocery", "Frozen": "Grocery", "Pantry": "Grocery", "Breakfast": "Grocery",
	"International": "Grocery", "Condiments": "Grocery", "Baking": "Grocery", "Beer and wine": "Grocery",
	"Pet": "Grocery", "Household": "Grocery", "Baby": "Health", "Personal care": "Health", "Seafood": "Meat",
	"Floral": "General merchandise",
}

// groceryStoreSizes holds baskets per day. Stores take them in turn.
var groceryStoreSizes = []float64{3000, 16_700, 800, 3000, 16_700, 3000}

// couponPercents holds equally likely amounts of a coupon, relative to its line. One in 30 exceeds the line.
var couponPercents = []int64{
	7, 9, 11, 12, 14, 15, 16, 17, 18, 19, 20, 21, 23, 24, 26, 28, 30, 33, 34, 36, 38, 41, 45, 50, 54, 60, 70, 80, 100, 250,
}

// CouponCategory is the id of the category, and of its department, that Options.HasCouponCategory adds.
const CouponCategory = "coupons"

const (
	groceryIdentifiedShare = 0.6
	groceryCouponRate      = 0.0135
	// These are standard deviations of logarithms: of a unit's price, and of a category's share of lines in one store and
	// in one part of the day.
	priceSigma, storeMixSigma, daypartMixSigma = 0.45, 0.3, 0.15
	daypartCount                               = 3
)

// DemandChange multiplies the chance that a line is of one category, from Start until End.
type DemandChange struct {
	// StoreID is empty for all stores.
	StoreID       string
	CategoryIndex int
	Start, End    time.Time
	// Factor is 0 for a stock-out.
	Factor float64
}

// lineMix holds the distribution over Chain.Categories in each local hour of one store-day.
type lineMix [cell.HoursPerDay]distribution

func (c *Chain) buildLineMix(storeIndex int, day cell.Day) (mix lineMix) {
	store, weights := &c.Stores[storeIndex], make([]float64, len(c.Categories))
	for hour := range mix {
		storeRandom := c.newRandom(storeIndex, 0, streamStoreMix)
		daypartRandom := c.newRandom(min(max((hour-7)/5, 0), daypartCount-1), 0, streamDaypartMix)
		for index, category := range c.Categories {
			weights[index] = category.LineShare *
				math.Exp(storeMixSigma*storeRandom.NormFloat64()+daypartMixSigma*daypartRandom.NormFloat64())
		}
		start := store.getInstant(day, hour, 0)
		for _, change := range c.DemandChanges {
			if (change.StoreID == "" || change.StoreID == store.ID) && !start.Before(change.Start) && start.Before(change.End) {
				weights[change.CategoryIndex] *= change.Factor
			}
		}
		mix[hour] = newDistribution(weights)
	}
	return mix
}

func (c *Chain) sampleGroceryLines(random *rand.Rand, categories distribution) []Line {
	itemCount := 1 + basketSizeDistribution.sampleIndex(random)
	lines := make([]Line, 0, itemCount+1)
	for range itemCount {
		category := &c.Categories[categories.sampleIndex(random)]
		units := int64(1 + unitDistribution.sampleIndex(random))
		price := float64(category.PriceCents) * math.Exp(priceSigma*(random.NormFloat64()-priceSigma/2))
		line := Line{Category: category.ID, Units: units, AmountCents: units * int64(math.Ceil(price))}
		lines = append(lines, line)
		switch variate := random.Float64(); {
		case variate < groceryCouponRate:
			percent := couponPercents[random.IntN(len(couponPercents))]
			coupon := Line{Category: line.Category, AmountCents: -line.AmountCents * percent / 100}
			if c.hasCouponCategory {
				coupon.Category = CouponCategory
			}
			lines = append(lines, coupon)
		case variate < groceryCouponRate+voidedLineRate:
			lines = append(lines, reverseLine(line))
		}
	}
	return lines
}
