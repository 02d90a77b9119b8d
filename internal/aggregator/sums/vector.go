package sums

import (
	"slices"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
)

// The measures of a sum are those of block.Values, with these in place of four of them.
const (
	// Transactions is cell.Footfall in AllProducts, cell.Baskets in a category, and 0 in every other column.
	Transactions = cell.Baskets
	// OwnDays counts the store-days on which a category has a cell. Among slots, a day counts in that of the first cell.
	OwnDays = cell.Shoppers
	// FoldedSales is the part of cell.SalesCents that is in folded products.
	FoldedSales = cell.Footfall
	// ExcludedSales replaces FoldedSales in a category. It is the part of the sales in the folded products that may
	// contain the category, for which the daily breakdown shows that they do not. Only sums of whole days have it.
	ExcludedSales = FoldedSales
	// OwnCells counts the cells of categories. Only sums by slot have it.
	OwnCells = block.CellCount
)

const refundMeasures block.MeasureSet = 1<<cell.RefundCents | 1<<cell.RefundUnits

// Vector holds one array of sums for each of some measures. The zero value is empty.
type Vector struct {
	// Sums is indexed by measure. It is nil for the other measures.
	Sums     [block.MeasureCount][]int64
	measures []cell.Measure
	set      block.MeasureSet
	buffer   []int64
}

// Reset gives the vector length zeros for each of measures, and keeps its memory.
func (v *Vector) Reset(measures block.MeasureSet, length int) {
	v.resize(measures, length)
	clear(v.buffer)
}

// ResetStores is Reset for a read of stores under ByStore. It leaves the lanes of other stores undefined.
func (v *Vector) ResetStores(measures block.MeasureSet, stores Bitmap, storeCount, width int) {
	const maxSparseShare = 8 // Clearing one lane takes as long as clearing this many in a run.
	if stores.Count()*maxSparseShare > storeCount {
		v.Reset(measures, storeCount*width)
		return
	}
	v.resize(measures, storeCount*width)
	for store := range stores.IterateStores {
		for _, measure := range v.measures {
			clear(v.Sums[measure][store*width:][:width])
		}
	}
}

func (v *Vector) resize(measures block.MeasureSet, length int) {
	v.set, v.measures, v.Sums = measures, v.measures[:0], [block.MeasureCount][]int64{}
	for measure := range block.MeasureCount {
		if measures.Has(measure) {
			v.measures = append(v.measures, measure)
		}
	}
	v.buffer = slices.Grow(v.buffer[:0], length*len(v.measures))[:length*len(v.measures)]
	for index, measure := range v.measures {
		v.Sums[measure] = v.buffer[index*length : (index+1)*length]
	}
}

// CopyFrom makes v equal to other, which has at least one measure.
func (v *Vector) CopyFrom(other *Vector) {
	v.resize(other.set, len(other.buffer)/len(other.measures))
	copy(v.buffer, other.buffer)
}

// IsZero reports whether every measure is zero at index.
func (v *Vector) IsZero(index int) bool {
	for _, measure := range v.measures {
		if v.Sums[measure][index] != 0 {
			return false
		}
	}
	return true
}

// IsRangeZero reports whether every measure is zero at the count indexes from first on.
func (v *Vector) IsRangeZero(first, count int) bool {
	for _, measure := range v.measures {
		for _, value := range v.Sums[measure][first : first+count] {
			if value != 0 {
				return false
			}
		}
	}
	return true
}

// HasSums reports whether a measure that columns lists for column is not zero in the lane that starts at firstIndex.
// The others are undefined, and differ between the sources of the sums.
func (v *Vector) HasSums(firstIndex int, columns *ColumnList, column Column) bool {
	index, listed := firstIndex+columns.GetIndex(column), columns.measures[column]
	for _, measure := range v.measures {
		if v.Sums[measure][index] != 0 && listed.Has(measure) {
			return true
		}
	}
	return false
}

// AppendOccupiedLanes appends those of lanes in which HasSums holds for any of columns.
func (v *Vector) AppendOccupiedLanes(occupied []int, lanes Bitmap, columns *ColumnList) []int {
	if len(columns.columns) == 0 {
		return occupied
	}
	for lane := range lanes.IterateStores {
		first := lane * columns.Width
		hasSums := func(column Column) bool { return v.HasSums(first, columns, column) }
		// Most lanes have sums in the first column, or none at all.
		if hasSums(columns.columns[0]) ||
			!v.IsRangeZero(first, columns.Width) && slices.ContainsFunc(columns.columns, hasSums) {
			occupied = append(occupied, lane)
		}
	}
	return occupied
}

// AddValues adds sign times the vector's measures of values at index.
func (v *Vector) AddValues(index int, values *block.Values, sign int64) {
	for _, measure := range v.measures {
		v.Sums[measure][index] += sign * values[measure]
	}
}
