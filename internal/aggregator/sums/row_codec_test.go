package sums

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/aggregator/block"
)

func encodeRandomRow(random *rand.Rand, columnCount int) (expected []block.Values, _ EncodedRow) {
	expected = make([]block.Values, columnCount)
	var sum RowSum
	sum.SetColumnCount(columnCount)
	for range 1 + random.IntN(40) {
		var row RowChange
		values, column := block.Values{1}, random.IntN(columnCount)
		for range random.IntN(9) {
			values[random.IntN(len(values))] = int64(random.Uint64()) >> (8 + random.IntN(56))
		}
		row.AppendColumn(Column(column), &values)
		sum.Add(row, 1)
		expected[column].Add(&values)
	}
	return expected, sum.AppendEncoded(nil)
}

func TestEncodedRowHasTheSumOfItsChanges(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for range 200 {
		expected, encoded := encodeRandomRow(random, [...]int{3, 600, 70_000}[random.IntN(10)/4])
		if !encoded.IsValid() || encoded[:len(encoded)-1].IsValid() {
			t.Fatalf("only all of %x should be valid", encoded)
		}
		var sum RowSum
		sum.SetColumnCount(len(expected))
		sum.Add(slices.Clip(encoded).AppendDecoded(nil), 1)
		if !slices.Equal(sum.Values, expected) {
			t.Fatalf("%x has other values than expected", encoded)
		}
	}
}

// A valid row is decoded without leaving its bytes.
func FuzzEncodedRow(f *testing.F) {
	_, encoded := encodeRandomRow(rand.New(rand.NewPCG(1, 2)), 600)
	f.Add([]byte(encoded))
	f.Fuzz(func(_ *testing.T, data []byte) {
		if row := EncodedRow(slices.Clip(data)); row.IsValid() {
			row.AppendDecoded(nil)
		}
	})
}
