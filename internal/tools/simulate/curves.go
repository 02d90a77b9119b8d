package simulate

import (
	"math"
	"math/rand/v2"
	"slices"
)

// The curves in this file, and the prices in assortment.go, are derived from a sample of 75,000 lines of
// "The Complete Journey" (84.51° / dunnhumby, as packaged by Brad Boehmke and Steven M. Mortimer, CC0).

// hourWeights is the number of baskets per thousand in each local hour.
var hourWeights = []float64{7, 3, 2, 1, 1, 1, 4, 8, 15, 26, 45, 62, 70, 74, 75, 81, 94, 106, 99, 80, 63, 43, 26, 12}

// weekdayFactors scales the mean daily basket count, indexed by time.Weekday.
var weekdayFactors = [7]float64{1.24, 1.00, 0.90, 0.89, 0.89, 0.94, 1.14}

// unitWeights is the number of lines per thousand with 1, 2, 3, ... units.
var unitWeights = []float64{802, 147, 28, 15, 4, 4}

type knot struct{ rank, lineCount float64 }

// popularityKnots samples the line counts of the 307 observed categories by rank.
var popularityKnots = []knot{
	{0, 3331}, {1, 2475}, {4, 1900}, {6, 1394}, {12, 1058}, {24, 695}, {50, 423}, {100, 220}, {150, 79},
	{200, 33}, {250, 10}, {280, 3}, {306, 1},
}

// popularityExponent flattens the curve slightly, so that folding matches the reference shares
// (journal/decisions/simulation.md).
const popularityExponent = 0.9

// The line count of a basket is 1 plus a negative binomial variate with these parameters (mean 9.4 in all).
const (
	basketSizeShape = 0.48918
	basketSizeRatio = 0.94497
	maxBasketSize   = 160
)

var (
	hourDistribution       = newDistribution(hourWeights)
	unitDistribution       = newDistribution(unitWeights)
	basketSizeDistribution = newDistribution(computeBasketSizeWeights())
)

func computeBasketSizeWeights() []float64 {
	weights := make([]float64, maxBasketSize)
	weights[0] = 1
	for index := 1; index < len(weights); index++ {
		weights[index] = weights[index-1] * basketSizeRatio * (basketSizeShape + float64(index-1)) / float64(index)
	}
	return weights
}

// computePopularity returns the relative line count of the category at rank, with the observed curve
// stretched over categoryCount ranks and interpolated geometrically between knots.
func computePopularity(knots []knot, rank, categoryCount int) float64 {
	last := len(knots) - 1
	observedRank := float64(rank) * knots[last].rank / float64(categoryCount-1)
	index := 1
	for index < last && knots[index].rank < observedRank {
		index++
	}
	lower, upper := knots[index-1], knots[index]
	fraction := (observedRank - lower.rank) / (upper.rank - lower.rank)
	return lower.lineCount * math.Pow(upper.lineCount/lower.lineCount, fraction)
}

// distribution holds the cumulative weights of a discrete distribution over indexes.
type distribution []float64

func newDistribution(weights []float64) distribution {
	cumulative := slices.Clone(weights)
	for index := 1; index < len(cumulative); index++ {
		cumulative[index] += cumulative[index-1]
	}
	return cumulative
}

func (d distribution) sampleIndex(random *rand.Rand) int {
	index, _ := slices.BinarySearch(d, random.Float64()*d[len(d)-1])
	return index
}
