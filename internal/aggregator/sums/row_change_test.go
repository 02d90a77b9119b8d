package sums

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/aggregator/block"
)

func TestColumnChangeKernelsAgreeWithTheValues(t *testing.T) {
	const columnCount = 130
	random := rand.New(rand.NewPCG(3, 4))
	expectedSums, expectedColumns := make([]block.Values, columnCount), make(Bitmap, countWords(columnCount))
	kernels := []func([]block.Values, Bitmap, RowChange, int64){addColumnChanges, addColumnChangesPortably}
	sums := [][]block.Values{slices.Clone(expectedSums), slices.Clone(expectedSums)}
	columns := []Bitmap{slices.Clone(expectedColumns), slices.Clone(expectedColumns)}
	for entryCount := range 40 {
		var entries RowChange
		sign := int64(1 - 2*random.IntN(2))
		for range entryCount {
			var values block.Values
			column, shift := random.IntN(2*columnCount), 8+random.IntN(56)
			for measure := range values {
				values[measure] = int64(random.Uint64()) >> shift
				if column < columnCount {
					expectedSums[column][measure] += sign * values[measure]
					expectedColumns.Add(column)
				}
			}
			entries.AppendColumn(Column(column), &values)
		}
		for index, kernel := range kernels {
			kernel(sums[index], columns[index], entries, sign)
			if !slices.Equal(sums[index], expectedSums) || !slices.Equal(columns[index], expectedColumns) {
				t.Fatalf("kernel %d gave other sums or columns than expected, after %d entries", index, entryCount)
			}
		}
	}
}
