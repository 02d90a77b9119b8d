package encoding

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// generateValues returns values of up to maxBits bits, of which a third are zero.
func generateValues(count, maxBits int) []int64 {
	random, values := rand.New(rand.NewPCG(1, 2)), make([]int64, count)
	for index := range values {
		values[index] = int64(random.Uint64()) >> (63 - random.IntN(maxBits)) * int64(min(1, random.IntN(3)))
	}
	return values
}

func appendEachVarint(output []byte, values []int64) []byte {
	for _, value := range values {
		output = binary.AppendVarint(output, value)
	}
	return output
}

func TestVarintsMatchTheStandardLibrary(t *testing.T) {
	values := append(generateValues(10_000, 64), math.MinInt64, math.MaxInt64)
	for bit := range 63 {
		values = append(values, 1<<bit, 1<<bit-1, -1<<bit, -1<<bit-1)
	}
	encoded := AppendVarints(nil, values)
	if !bytes.Equal(encoded, appendEachVarint(nil, values)) {
		t.Fatal("AppendVarints differs from binary.AppendVarint")
	}
	decoder, decoded := NewDecoder(encoded), make([]int64, len(values))
	decoder.ReadVarints(decoded)
	if !decoder.IsComplete() || !slices.Equal(decoded, values) {
		t.Fatal("ReadVarints did not return the encoded values")
	}
}

func FuzzReadVarints(f *testing.F) {
	f.Add(AppendVarints(nil, generateValues(20, 64)), uint8(20))
	f.Add(bytes.Repeat([]byte{0x80}, 20), uint8(3))
	f.Add([]byte{1, 0x80}, uint8(3))
	f.Fuzz(func(t *testing.T, input []byte, count uint8) {
		decoder, reference := NewDecoder(input), NewDecoder(input)
		actual, expected := make([]int64, count), make([]int64, count)
		decoder.ReadVarints(actual)
		for index := range expected {
			expected[index] = reference.ReadVarint()
		}
		if !slices.Equal(actual, expected) || decoder.IsComplete() != reference.IsComplete() {
			t.Fatalf("ReadVarints gave %v, expected %v", actual, expected)
		}
	})
}

func BenchmarkVarints(b *testing.B) {
	values := generateValues(100_000, 32)
	encoded := AppendVarints(nil, values)
	measureFunction := func(name string, function func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				function()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(values)), "ns/value")
		})
	}
	measureFunction("append_each", func() { appendEachVarint(encoded[:0], values) })
	measureFunction("append_all", func() { AppendVarints(encoded[:0], values) })
	measureFunction("read_each", func() {
		decoder := NewDecoder(encoded)
		for index := range values {
			values[index] = decoder.ReadVarint()
		}
	})
	measureFunction("read_all", func() {
		decoder := NewDecoder(encoded)
		decoder.ReadVarints(values)
	})
}
