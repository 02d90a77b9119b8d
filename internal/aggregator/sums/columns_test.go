package sums

import (
	"testing"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// The second release moves a category by adding it to an existing rest product, which changes the bounds of past cells.
func TestSumsAreOutdatedOnceAFoldedProductGainsAnEarlierCategory(t *testing.T) {
	buildColumns := func(categoryCount int, members ...cell.Product) *Columns {
		category := chain.Product{Named: chain.Named{ID: "category"}}
		products := []chain.Product{{}, category, category, {Members: members}, category}
		return NewColumns(&chain.Catalog{Departments: make([]chain.Department, 1), Products: products[:2+categoryCount]})
	}
	stored := buildColumns(2, 1)
	for later, isReadable := range map[*Columns]bool{buildColumns(3, 1, 4): true, buildColumns(2, 1, 2): false} {
		if later.canRead(stored) != isReadable {
			t.Errorf("the stored sums can be read with the members %v: %t", later.members[3], !isReadable)
		}
	}
}
