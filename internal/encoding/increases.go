package encoding

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// maxPlaneCount is the number of bits of an increase that is no exception.
const maxPlaneCount = 8

// AppendIncreases appends how much each of values exceeds the same element of bases, without their count. Counters that
// rise together differ in a few bits, so it writes one bitmap for each bit. A value that is below its base, or over 255
// above it, is an exception of up to 13 bytes. docs/internals/formats/batch.md has the format.
func AppendIncreases(output []byte, values, bases []uint64) (_ []byte, exceptionCount int) {
	planeBytes := (len(values) + 7) / 8
	// The increases, one byte each, are staged behind the largest possible planes.
	start := len(output)
	output = slices.Grow(output, 1+2*maxPlaneCount*planeBytes)
	increases := output[:cap(output)][start+1+maxPlaneCount*planeBytes:][:8*planeBytes]
	clear(increases[len(values):])
	var usedBits uint64
	var exceptions []byte
	nextIndex := 0
	for index, base := range bases[:len(values)] {
		increase := values[index] - base
		if increase >= 1<<maxPlaneCount {
			exceptions = binary.AppendUvarint(binary.AppendUvarint(exceptions, uint64(index-nextIndex)), values[index])
			increase, nextIndex = 0, index+1
			exceptionCount++
		}
		increases[index] = byte(increase)
		usedBits |= increase
	}
	planeCount := bits.Len64(usedBits)
	output = append(output, byte(planeCount))[:start+1+planeCount*planeBytes]
	for bit := range planeCount {
		plane := output[start+1+bit*planeBytes:][:planeBytes]
		for index := range plane {
			// The product has the lowest bit of each byte in its top byte.
			const lowestBits, gatherFactor = 0x0101010101010101, 0x0102040810204080
			plane[index] = byte(binary.LittleEndian.Uint64(increases[8*index:]) >> bit & lowestBits * gatherFactor >> 56)
		}
	}
	return append(binary.AppendUvarint(output, uint64(exceptionCount)), exceptions...), exceptionCount
}

// ReadIncreases turns the bases of AppendIncreases, which values has, into its values.
func (d *Decoder) ReadIncreases(values []int64) {
	for bit := range d.ReadCount(maxPlaneCount) {
		plane := d.ReadFixed((len(values) + 7) / 8)
		for index := 0; index < len(values) && d.Err() == nil; index++ {
			values[index] += int64(plane[index/8]>>(index%8)&1) << bit
		}
	}
	for count, index := d.ReadCount(len(values)), 0; count > 0; count-- {
		index += d.ReadCount(len(values))
		if !d.Check(index < len(values), "an exception is beyond the values") {
			return
		}
		values[index] = int64(d.ReadUvarint())
		index++
	}
}
