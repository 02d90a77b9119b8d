package privacy_test

import (
	"maps"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
)

// The check in this file knows nothing of graphs or paths. Each published sum is a 0/1 vector over the raw lines.
// Some linear combination of them involves only a set S of shoppers exactly if deleting S's lines lowers the rank.

const modulus = 1<<31 - 1

// reduceRows returns a basis of the row space of matrix, modulo the prime modulus.
func reduceRows(matrix [][]int64) (basis [][]int64) {
	var pivots []int
	for _, original := range matrix {
		row := slices.Clone(original)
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

// findExposedShoppers returns a set of fewer than minShoppers shoppers that, with the anonymous lines, holds all
// lines of some non-zero combination of sums. shoppers gives the shopper of each column.
func findExposedShoppers(
	sums [][]int64, shoppers []basket.Shopper, minShoppers int,
) (exposed []basket.Shopper, found bool) {
	basis := reduceRows(sums)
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
			return len(reduceRows(remaining)) < len(basis)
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

func TestRankCheckFindsCutThatThresholdsMiss(t *testing.T) {
	// Both rows and both columns have 3 shoppers or more, but row 1 minus column 1 is shopper 4's line.
	shoppers := []basket.Shopper{1, 2, 3, 4, 5, 6, 7}
	rows := [][]int64{{1, 1, 1, 1, 0, 0, 0}, {0, 0, 0, 0, 1, 1, 1}}
	columns := [][]int64{{1, 1, 1, 0, 0, 0, 0}, {0, 0, 0, 1, 1, 1, 1}}
	if exposed, found := findExposedShoppers(rows, shoppers, 3); found {
		t.Errorf("the rows alone expose shoppers %v", exposed)
	}
	exposed, found := findExposedShoppers(slices.Concat(rows, columns), shoppers, 3)
	if !found || !slices.Contains(exposed, 4) {
		t.Errorf("exposed shoppers are %v, expected a set with shopper 4", exposed)
	}
}

// lineSets collects distinct sets of lines as 0/1 vectors.
type lineSets map[string][]int64

func (s lineSets) addSet(c *checker, isMember func(*rawLine) bool) {
	vector, signature := make([]int64, len(c.lines)), make([]byte, len(c.lines))
	for _, l := range c.lines {
		if isMember(l) && !c.isDisclosed[l] {
			vector[l.index], signature[l.index] = 1, 1
		}
	}
	s[string(signature)] = vector
}

// listObservedSets returns what all versions show. sales has the sales of each cell, those of each category's bounds
// and, for each linked refund, the sales that it can belong to: those that all of its cells have in common. refunds
// has, for each version and day of payment, the new refunds with a category or an hour.
func (c *checker) listObservedSets() (sales, refunds lineSets) {
	sales, refunds = lineSets{}, lineSets{}
	var previous lineKeys
	for _, v := range c.versions {
		keys := c.locateLines(v)
		for _, traced := range v.cells {
			sales.addSet(c, func(l *rawLine) bool { return slices.Contains(traced.sales, l) })
		}
		for key := range v.cells {
			c.addBoundSets(sales, v, keys, key)
		}
		detailed := map[cell.Day][]*rawLine{}
		for _, refund := range listAdded(slices.Collect(maps.Keys(keys.refunds)), previous.refunds) {
			key, paidDay := keys.refunds[refund], getPayer(refund).transaction.Day
			column, hasColumn := keys.in[refund]
			if hasColumn || key.Slot != cell.NoSlot {
				detailed[paidDay] = append(detailed[paidDay], refund)
			}
			sales.addSet(c, func(l *rawLine) bool {
				isInCell := keys.sales[l] == key || key.Slot == cell.NoSlot && keys.sales[l].Day == key.Day
				return isInCell && (!hasColumn || keys.in[l] == column)
			})
		}
		for _, lines := range detailed {
			refunds.addSet(c, func(l *rawLine) bool { return slices.Contains(lines, l) })
		}
		previous = keys
	}
	return sales, refunds
}

// checkCombinations requires that no linear combination of the observed sums covers fewer than k shoppers.
func (c *checker) checkCombinations() {
	shoppers := make([]basket.Shopper, len(c.lines))
	for _, l := range c.lines {
		shoppers[l.index] = l.owner.transaction.Shopper
	}
	sales, refunds := c.listObservedSets()
	for name, sets := range map[string]lineSets{"buyers": sales, "returners": refunds} {
		exposed, found := findExposedShoppers(slices.Collect(maps.Values(sets)), shoppers, c.minShoppers)
		c.require(!found, "a combination covers only the %s %v, with k=%d", name, exposed, c.minShoppers)
	}
}

// TestNoCombinationOfVersionsExposesFewShoppers checks the sales and refunds of all cells of all versions together.
func TestNoCombinationOfVersionsExposesFewShoppers(t *testing.T) {
	t.Parallel()
	historyCounts := map[string]int{}
	for seed := range uint64(*historyCount) {
		random := rand.New(rand.NewPCG(seed, 1))
		minShoppers := pickValue(random, 2, 3, 3, 4)
		h := generateHistory(t, random, profile{
			minShoppers: minShoppers, shopperCount: minShoppers + 2 + random.IntN(6),
			transactionCount: 10 + random.IntN(70), anonymousRate: pickValue(random, 0, 0.15),
			lateRate: pickValue(random, 0, 0.1), returnRate: pickValue(random, 0.05, 0.4),
			settleRate: pickValue(random, 0, 0.05), idleRate: 0.02,
			meanGap: pickValue(random, 15*time.Minute, 40*time.Minute) / time.Duration(minShoppers),
		})
		h.catalog.Privacy.DistinctAnonymous = false
		c := checkHistory(t, seed, h, map[string]int{})
		c.checkCombinations()
		for name := range c.caseCounts {
			historyCounts[name]++
		}
	}
	t.Log(historyCounts)
	if historyCounts["breakdown line"] < *historyCount/3 || historyCounts["refund in a breakdown"] < *historyCount/40 {
		t.Error("too few histories had a breakdown, or a refund in one")
	}
}
