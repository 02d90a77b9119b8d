package cell

import (
	"encoding/binary"
	"errors"
	"math/bits"
)

// ErrMalformedRows reports input that AppendRows cannot have produced.
var ErrMalformedRows = errors.New("malformed cell rows")

const dayKeyMask = 1<<48 - 1

// AppendRows appends the row encoding (docs/internals/formats/sync.md) of cells, which must share one Day and be
// strictly ascending by Compare.
func AppendRows(output []byte, cells []Cell) []byte {
	var next uint64
	for index := range cells {
		c := &cells[index]
		key := c.Pack() & dayKeyMask
		output = binary.AppendUvarint(output, key-next)
		next = key + 1
		maskIndex := len(output)
		output = append(output, 0)
		for measure, value := range &c.Values {
			if value != 0 {
				output[maskIndex] |= 1 << measure
				output = binary.AppendVarint(output, value)
			}
		}
	}
	return output
}

// MaxCellsPerDay bounds the cells decoded from one block, and so the memory that one block can claim.
const MaxCellsPerDay = 1 << 18

// DecodeRows appends the cells of day that input encodes to cells, in ascending order.
func DecodeRows(cells []Cell, day Day, input []byte) ([]Cell, error) {
	return DecodeRowsUpTo(cells, day, input, MaxCellsPerDay)
}

// DecodeRowsUpTo is DecodeRows for up to maxCount cells. It reads varints itself, because BenchmarkDecodeRows takes 1.4
// times as long with an encoding.Decoder.
func DecodeRowsUpTo(cells []Cell, day Day, input []byte, maxCount int) ([]Cell, error) {
	if day < 0 || day > MaxDay {
		return nil, ErrMalformedRows
	}
	var next uint64
	for limit := len(cells) + maxCount; len(input) > 0; {
		gap, size := binary.Uvarint(input)
		if size <= 0 || size >= len(input) || gap > dayKeyMask || next+gap > dayKeyMask || len(cells) == limit {
			return nil, ErrMalformedRows
		}
		mask := input[size]
		input = input[size+1:]
		if mask>>MeasureCount != 0 {
			return nil, ErrMalformedRows
		}
		cells = append(cells, Cell{})
		c := &cells[len(cells)-1]
		c.unpack(uint64(day)<<48 | (next + gap))
		next += gap + 1
		for ; mask != 0; mask &= mask - 1 {
			zigzag, size := binary.Uvarint(input)
			if size <= 0 {
				return nil, ErrMalformedRows
			}
			c.Values[bits.TrailingZeros8(mask)], input = int64(zigzag>>1)^-int64(zigzag&1), input[size:]
		}
	}
	return cells, nil
}
