package privacy

// An observer can form any linear combination of the sums that have left. New sums are safe if each combination that
// needs one of them covers k shoppers. A set of baskets detects them all if only earlier combinations vanish on it.
// With k such sets that share no shopper, each new combination covers a shopper of each.

import (
	"cmp"
	"maps"
	"slices"
)

// basketClass stands for the baskets that have the same coefficient in each sum.
type basketClass struct {
	// coefficients has those of the earlier sums first.
	coefficients []int64
	// shoppers has the indexes of their identified shoppers.
	shoppers []int32
}

// vectorBasis is in echelon form, modulo a prime. A rank can be too low only if that prime divides a minor.
type vectorBasis [][]int64

// addVector reports whether vector has raised the rank.
func (b *vectorBasis) addVector(vector []int64) bool {
	const modulus = 1<<31 - 1
	isNonzero := func(value int64) bool { return value != 0 }
	vector = slices.Clone(vector)
	for _, known := range *b {
		pivot := slices.IndexFunc(known, isNonzero)
		for index, factor := 0, vector[pivot]; index < len(vector) && factor != 0; index++ {
			vector[index] = (vector[index]*known[pivot] - known[index]*factor) % modulus
		}
	}
	if !slices.ContainsFunc(vector, isNonzero) {
		return false
	}
	*b = append(*b, vector)
	return true
}

// rankGain is the rank that the new sums add to the earlier ones, on some baskets.
type rankGain struct {
	earlierCount int
	earlier, all vectorBasis
}

// addClass reports whether class has raised a rank.
func (g *rankGain) addClass(class basketClass) bool {
	g.earlier.addVector(class.coefficients[:g.earlierCount])
	return g.all.addVector(class.coefficients)
}

func (g *rankGain) getGain() int { return len(g.all) - len(g.earlier) }

// areNewSumsSafe reports whether it finds minShoppers such sets. The first earlierCount sums have left already.
func areNewSumsSafe(classes []basketClass, earlierCount, minShoppers int) bool {
	whole := rankGain{earlierCount: earlierCount}
	for _, class := range classes {
		whole.addClass(class)
	}
	classes = slices.Clone(classes)
	isUsed := map[int32]bool{}
	for range minShoppers {
		for index, class := range classes {
			classes[index].shoppers = slices.DeleteFunc(slices.Clone(class.shoppers), func(s int32) bool { return isUsed[s] })
		}
		slices.SortStableFunc(classes, func(a, b basketClass) int { return cmp.Compare(len(b.shoppers), len(a.shoppers)) })
		set, members := rankGain{earlierCount: earlierCount}, map[int32]bool{}
		for _, class := range classes {
			if set.getGain() < whole.getGain() && len(class.shoppers) > 0 && set.addClass(class) &&
				!slices.ContainsFunc(class.shoppers, func(s int32) bool { return members[s] }) {
				members[class.shoppers[0]] = true
			}
		}
		if set.getGain() < whole.getGain() {
			return false
		}
		maps.Copy(isUsed, members)
	}
	return true
}
