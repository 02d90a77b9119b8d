// Package privacytest finds the linear combinations of released sums that cover too few shoppers.
//
// It knows nothing of graphs or paths. Each sum is a vector of coefficients over the raw lines. Some combination of the
// sums involves only a set of shoppers exactly if deleting that set's lines lowers the rank.
package privacytest

import (
	"math/big"
	"slices"

	"github.com/storesum/storesum/internal/gateway/basket"
)

const modulus = 1<<31 - 1

// reduceRows returns a basis of the row space of matrix, modulo the prime modulus.
func reduceRows(matrix [][]int64) (basis [][]int64) {
	var pivots []int
	for _, original := range matrix {
		row := make([]int64, len(original))
		for column, value := range original {
			row[column] = (value + modulus) % modulus
		}
		for index, pivot := range pivots {
			if factor := row[pivot]; factor != 0 {
				for column, value := range basis[index] {
					row[column] = (row[column] + (modulus-factor)*value) % modulus
				}
			}
		}
		if pivot := slices.IndexFunc(row, func(value int64) bool { return value != 0 }); pivot >= 0 {
			inverse := new(big.Int).ModInverse(big.NewInt(row[pivot]), big.NewInt(modulus)).Int64()
			for column := range row {
				row[column] = row[column] * inverse % modulus
			}
			basis, pivots = append(basis, row), append(pivots, pivot)
		}
	}
	return basis
}

// FindExposedShoppers returns a set of fewer than minShoppers shoppers that, with the anonymous lines, holds all
// lines of some non-zero combination of sums. shoppers gives the shopper of each column.
func FindExposedShoppers(
	sums [][]int64, shoppers []basket.Shopper, minShoppers int,
) (exposed []basket.Shopper, found bool) {
	basis := reduceRows(sums)
	return searchShopperSets(basis, shoppers, minShoppers, func(remaining [][]int64) bool {
		return len(reduceRows(remaining)) < len(basis)
	})
}

// FindSplitBaskets is FindExposedShoppers, apart from the combinations that are totals of whole baskets. baskets gives
// the basket of each column, and the columns of one basket are adjacent.
func FindSplitBaskets(
	sums [][]int64, shoppers []basket.Shopper, baskets []int, minShoppers int,
) (exposed []basket.Shopper, found bool) {
	basis := reduceRows(sums)
	return searchShopperSets(basis, shoppers, minShoppers, func(remaining [][]int64) bool {
		rank := len(reduceRows(remaining))
		if rank == len(basis) {
			return false
		}
		// The differences within each basket raise the rank if an exposing combination has one that is not 0.
		for row, coefficients := range basis {
			for column := 1; column < len(baskets); column++ {
				if baskets[column] == baskets[column-1] {
					remaining[row] = append(remaining[row], coefficients[column]-coefficients[column-1])
				}
			}
		}
		return len(reduceRows(remaining)) > rank
	})
}

// searchShopperSets returns the first set of minShoppers-1 shoppers for which isExposed holds. Its argument is basis
// without the columns of that set and the anonymous ones.
func searchShopperSets(
	basis [][]int64, shoppers []basket.Shopper, minShoppers int, isExposed func(remaining [][]int64) bool,
) (exposed []basket.Shopper, found bool) {
	identified := slices.Compact(slices.Sorted(slices.Values(shoppers)))
	identified = slices.DeleteFunc(identified, func(s basket.Shopper) bool { return s == basket.Anonymous })
	var searchSubsets func(candidates []basket.Shopper) bool
	searchSubsets = func(candidates []basket.Shopper) bool {
		if len(exposed) == min(minShoppers-1, len(identified)) {
			remaining := make([][]int64, len(basis))
			for column, shopper := range shoppers {
				if shopper != basket.Anonymous && !slices.Contains(exposed, shopper) {
					for row := range basis {
						remaining[row] = append(remaining[row], basis[row][column])
					}
				}
			}
			return isExposed(remaining)
		}
		for index, shopper := range candidates {
			exposed = append(exposed, shopper)
			if searchSubsets(candidates[index+1:]) {
				return true
			}
			exposed = exposed[:len(exposed)-1]
		}
		return false
	}
	found = searchSubsets(identified)
	return exposed, found
}
