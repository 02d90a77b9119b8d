package privacytest

import (
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/gateway/basket"
)

func TestRankCheckFindsCutThatThresholdsMiss(t *testing.T) {
	// Both rows and both columns have 3 shoppers or more, but row 1 minus column 1 is shopper 4's line.
	shoppers := []basket.Shopper{1, 2, 3, 4, 5, 6, 7}
	rows := [][]int64{{1, 1, 1, 1, 0, 0, 0}, {0, 0, 0, 0, 1, 1, 1}}
	columns := [][]int64{{1, 1, 1, 0, 0, 0, 0}, {0, 0, 0, 1, 1, 1, 1}}
	if exposed, found := FindExposedShoppers(rows, shoppers, 3); found {
		t.Errorf("the rows alone expose shoppers %v", exposed)
	}
	exposed, found := FindExposedShoppers(slices.Concat(rows, columns), shoppers, 3)
	if !found || !slices.Contains(exposed, 4) {
		t.Errorf("exposed shoppers are %v, expected a set with shopper 4", exposed)
	}
}

func TestSplitBasketCheckAllowsOnlyTotals(t *testing.T) {
	shoppers, baskets := []basket.Shopper{1, 2, 3, 4, 4}, []int{1, 2, 3, 4, 4}
	sums := [][]int64{{1, 1, 1, 0, 0}, {1, 1, 1, 1, 1}}
	if exposed, found := FindSplitBaskets(sums, shoppers, baskets, 3); found {
		t.Errorf("the total of a basket splits one of shoppers %v", exposed)
	}
	exposed, found := FindSplitBaskets(append(sums, []int64{1, 1, 1, 1, 0}), shoppers, baskets, 3)
	if !found || !slices.Contains(exposed, 4) {
		t.Errorf("exposed shoppers are %v, expected a set with shopper 4", exposed)
	}
}
