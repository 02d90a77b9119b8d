package privacy_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/privacy/privacytest"
)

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
		exposed, found := privacytest.FindExposedShoppers(slices.Collect(maps.Values(sets)), shoppers, c.minShoppers)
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
