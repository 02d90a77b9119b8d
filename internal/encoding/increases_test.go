package encoding_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/encoding"
)

func TestIncreasesRoundTrip(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for count := range 200 {
		steps := []int64{0, 1, 9, 255, 256, -1, 1 << 40}[:1+count%7]
		values, bases, decoded := make([]uint64, count), make([]uint64, count), make([]int64, count)
		expectedExceptionCount := 0
		for index := range count {
			step := steps[random.IntN(len(steps))]
			decoded[index] = 1 + random.Int64N(1<<34)
			bases[index], values[index] = uint64(decoded[index]), uint64(decoded[index]+step)
			if step < 0 || step > 255 {
				expectedExceptionCount++
			}
		}
		used := slices.Repeat([]byte{0xff}, 1000) // The output's capacity may hold anything.
		encoded, exceptionCount := encoding.AppendIncreases(used[:3], values, bases)
		d := encoding.NewDecoder(encoded[3:])
		d.ReadIncreases(decoded)
		isEqual := slices.EqualFunc(decoded, values, func(a int64, b uint64) bool { return uint64(a) == b })
		if !d.IsComplete() || !isEqual || exceptionCount != expectedExceptionCount {
			t.Fatalf("decoded %v with %d exceptions and error %v, expected %v with %d",
				decoded, exceptionCount, d.Err(), values, expectedExceptionCount)
		}
	}
}

func FuzzReadIncreases(f *testing.F) {
	seed, _ := encoding.AppendIncreases(nil, []uint64{5, 900, 7}, []uint64{4, 1, 7})
	f.Add(seed, uint8(3))
	f.Fuzz(func(t *testing.T, input []byte, count uint8) {
		d := encoding.NewDecoder(input)
		d.ReadIncreases(make([]int64, count))
		if d.Err() == nil && d.Len() == len(input) {
			t.Errorf("%x was accepted without reading a byte", input)
		}
	})
}
