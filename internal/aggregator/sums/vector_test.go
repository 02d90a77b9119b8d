package sums

import (
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// An occupied lane gets a record, which a caveat can list as a row. Cohorts and owners leave different values in the
// other columns and measures, and must list the same rows.
func TestUndefinedSumsOccupyNoLane(t *testing.T) {
	const salesSet, salesAndUnitsSet block.MeasureSet = 1 << cell.SalesCents, 1<<cell.SalesCents | 1<<cell.Units
	all := NewColumns(&chain.Catalog{Departments: make([]chain.Department, 1), Products: make([]chain.Product, 16)})
	measures, first := make([]block.MeasureSet, all.GetCount()), int(all.FirstProduct)
	copy(measures[first:], slices.Repeat([]block.MeasureSet{salesSet}, minKernelLanes))
	measures[first+1] = salesAndUnitsSet
	columns := all.NewList(measures)
	if !columns.isWide {
		t.Fatal("the list has no index of an unlisted column")
	}
	var vector Vector
	vector.Reset(salesAndUnitsSet, 6*columns.Width)
	vector.Sums[cell.SalesCents][0*columns.Width] = 1
	vector.Sums[cell.SalesCents][1*columns.Width+first+minKernelLanes] = 1
	vector.Sums[cell.Units][2*columns.Width+first] = 1
	vector.Sums[cell.Units][3*columns.Width+first+1] = 1
	vector.Sums[cell.SalesCents][4*columns.Width+first] = -1
	if lanes := vector.AppendOccupiedLanes(nil, AppendFirstIndexes(nil, 6), columns); !slices.Equal(lanes, []int{3, 4}) {
		t.Errorf("the occupied lanes are %v, expected 3 and 4", lanes)
	}
}
