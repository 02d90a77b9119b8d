package cohort

import (
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/chain"
)

// The cohorts are all stores, the even ones and the odd ones.
func TestChangeOfStoresInDifferentCohortsDividesOnlyThose(t *testing.T) {
	m := newTestCatalog(t, 4).getMembership()
	for _, test := range []struct {
		members                           *membership
		stores                            []chain.StoreCode
		expectedCohorts, expectedDivision sums.Bitmap
	}{
		{m, []chain.StoreCode{0, 2}, sums.Bitmap{0b011}, nil},
		{m, []chain.StoreCode{1, 2}, sums.Bitmap{0b101}, sums.Bitmap{0b110}},
		{m, []chain.StoreCode{1, 5}, nil, sums.Bitmap{0b111}},
		{m.addStores(newTestCatalog(t, 6)), []chain.StoreCode{1, 5}, sums.Bitmap{0b101}, nil},
	} {
		var divided sums.Bitmap
		cohorts := test.members.findCohorts(test.stores, &divided)
		if !slices.Equal(cohorts, test.expectedCohorts) || !slices.Equal(divided, test.expectedDivision) {
			t.Errorf("stores %v: got the cohorts %b and the divided ones %b, expected %b and %b",
				test.stores, cohorts, divided, test.expectedCohorts, test.expectedDivision)
		}
	}
}
