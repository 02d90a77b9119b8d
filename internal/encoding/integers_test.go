package encoding

import (
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestIntegersRoundTrip(t *testing.T) {
	edges := []int64{0, 1, -1, nullInteger, nullInteger + 1, math.MaxInt64, maxPredictor, maxPredictor + 1, -maxPredictor}
	value := rapid.OneOf(rapid.SampledFrom(edges), rapid.Int64())
	rapid.Check(t, func(t *rapid.T) {
		expected := rapid.SliceOf(value).Draw(t, "values")
		for _, base := range [][]int64{nil, expected, rapid.SliceOfN(value, len(expected), len(expected)).Draw(t, "base")} {
			encoded, actual := AppendIntegers(nil, expected, base), make([]int64, len(expected))
			decoder := NewDecoder(encoded)
			decoder.ReadIntegers(actual, base)
			if !decoder.IsComplete() || !slices.Equal(actual, expected) {
				t.Fatalf("decoded %v with error %v from %x", actual, decoder.Err(), encoded)
			}
			for size := range encoded {
				decoder = NewDecoder(encoded[:size])
				decoder.ReadIntegers(actual, base)
				if decoder.Err() == nil {
					t.Fatalf("%d bytes of %x were accepted", size, encoded)
				}
			}
		}
	})
}
