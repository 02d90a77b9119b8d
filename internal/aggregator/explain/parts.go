package explain

import (
	"cmp"
	"math"
	"slices"

	"github.com/storesum/storesum/client/model"
)

// side holds the sums of one category in one period. Each may be model.Null.
type side struct {
	// allBaskets counts the baskets of all products, and baskets those that contain the category.
	allBaskets, baskets, units, salesCents int64
}

// hasFactors reports whether salesCents is a product of four finite factors other than 0.
func (s side) hasFactors() bool {
	return s.allBaskets > 0 && s.baskets > 0 && s.units != 0 && s.units != model.Null && s.hasSales()
}

func (s side) hasSales() bool { return s.salesCents != 0 && s.salesCents != model.Null }

// isEmpty reports whether the category certainly was in no basket.
func (s side) isEmpty() bool { return s.baskets == 0 && s.units == 0 && s.salesCents == 0 }

// getLogRatio is accurate for a ratio near 1. previous and current must have the same sign.
func getLogRatio(previous, current int64) float64 {
	return math.Log1p(float64(current-previous) / float64(previous))
}

// getLogMean returns the logarithmic mean of two amounts with the same sign.
func getLogMean(previous, current int64) float64 {
	if previous == current {
		return float64(current)
	}
	return float64(current-previous) / getLogRatio(previous, current)
}

func hasSameSign(a, b int64) bool { return a != 0 && b != 0 && (a < 0) == (b < 0) }

// splitCategory splits a change by the logarithmic mean Divisia index: each factor gets the logarithm of its ratio,
// times the logarithmic mean of the sales. That leaves no cross term, and depends on no order of the factors.
func splitCategory(previous, current side) model.ChangeParts {
	changeCents := current.salesCents - previous.salesCents
	if previous.isEmpty() && current.hasFactors() || current.isEmpty() && previous.hasFactors() {
		// In the limit, the factor that is 0 gets the whole change.
		if previous.allBaskets == 0 || current.allBaskets == 0 {
			return model.ChangeParts{BasketsCents: changeCents}
		}
		return model.ChangeParts{PenetrationCents: changeCents}
	}
	if !previous.hasFactors() || !current.hasFactors() ||
		!hasSameSign(previous.units, current.units) || !hasSameSign(previous.salesCents, current.salesCents) {
		return splitByBaskets(previous, current)
	}
	weight := getLogMean(previous.salesCents, current.salesCents)
	allBaskets, baskets := getLogRatio(previous.allBaskets, current.allBaskets),
		getLogRatio(previous.baskets, current.baskets)
	units, sales := getLogRatio(previous.units, current.units), getLogRatio(previous.salesCents, current.salesCents)
	var cents [4]int64
	remainingCents := changeCents
	for index, logRatio := range [...]float64{allBaskets, baskets - allBaskets, units - baskets, sales - units} {
		cents[index] = int64(math.Round(weight * logRatio))
		remainingCents -= cents[index]
	}
	// The largest part takes the rounding error, so that a constant factor keeps a part of 0.
	cents[slices.Index(cents[:], slices.MaxFunc(cents[:], compareMagnitudes))] += remainingCents
	return model.ChangeParts{
		BasketsCents: cents[0], PenetrationCents: cents[1], UnitsCents: cents[2], PriceCents: cents[3],
	}
}

// splitByBaskets splits the change of sales whose only known factor is allBaskets.
func splitByBaskets(previous, current side) model.ChangeParts {
	changeCents := current.salesCents - previous.salesCents
	var basketsCents int64
	switch {
	case previous.allBaskets == 0 && previous.salesCents == 0, current.allBaskets == 0 && current.salesCents == 0:
		basketsCents = changeCents
	case previous.allBaskets > 0 && current.allBaskets > 0 && hasSameSign(previous.salesCents, current.salesCents):
		weight := getLogMean(previous.salesCents, current.salesCents)
		basketsCents = int64(math.Round(weight * getLogRatio(previous.allBaskets, current.allBaskets)))
	}
	return model.ChangeParts{BasketsCents: basketsCents, UnsplitCents: changeCents - basketsCents}
}

func compareMagnitudes(a, b int64) int { return cmp.Compare(max(a, -a), max(b, -b)) }

func addParts(sum *model.ChangeParts, parts model.ChangeParts) {
	sum.BasketsCents += parts.BasketsCents
	sum.PenetrationCents += parts.PenetrationCents
	sum.UnitsCents += parts.UnitsCents
	sum.PriceCents += parts.PriceCents
	sum.UnsplitCents += parts.UnsplitCents
}
