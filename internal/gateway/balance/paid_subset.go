package balance

import "github.com/storesum/storesum/internal/gateway/basket"

// subsetNode is a subset of terms: the one at index, and those of previous. The empty subset is nil.
type subsetNode struct {
	index    int
	previous *subsetNode
}

// findPaidSubset is findZeroSubset for the refunds paid, and for subsets of any size. If it finds none, isExhaustive
// reports whether there is none.
func findPaidSubset(start Amounts, terms []Amounts) (indexes []int, found, isExhaustive bool) {
	if indexes, found := findZeroSubset(start, terms, Amounts.selectPaid); found {
		return indexes, true, true
	}
	// lowest[index] and highest[index] bound what the terms from index on can add.
	lowest, highest := make([]basket.Amount, len(terms)+1), make([]basket.Amount, len(terms)+1)
	for index := len(terms) - 1; index >= 0; index-- {
		paid := terms[index].Paid
		lowest[index] = lowest[index+1].Add(basket.Amount{Cents: min(paid.Cents, 0), Units: min(paid.Units, 0)})
		highest[index] = highest[index+1].Add(basket.Amount{Cents: max(paid.Cents, 0), Units: max(paid.Units, 0)})
	}
	// subsets has one subset of the terms so far for each sum that can still reach zero.
	subsets, stepCount := map[basket.Amount]*subsetNode{start.Paid: nil}, 0
	for index, term := range terms {
		stepCount += len(subsets)
		if stepCount > maxSearchStepCount {
			return nil, false, false
		}
		canReachZero := func(sum basket.Amount) bool {
			low, high := sum.Add(lowest[index+1]), sum.Add(highest[index+1])
			return max(low.Cents, low.Units) <= 0 && min(high.Cents, high.Units) >= 0
		}
		next := map[basket.Amount]*subsetNode{}
		for sum, subset := range subsets {
			if canReachZero(sum) {
				next[sum] = subset
			}
			added := sum.Add(term.Paid)
			if _, isReached := subsets[added]; !isReached && canReachZero(added) {
				next[added] = &subsetNode{index, subset}
			}
		}
		subsets = next
	}
	subset, found := subsets[basket.Amount{}]
	for ; subset != nil; subset = subset.previous {
		indexes = append(indexes, subset.index)
	}
	return indexes, found, true
}
