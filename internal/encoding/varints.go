package encoding

import (
	"encoding/binary"
	"math/bits"
)

// The lengths of a table's sums are unpredictable, so a loop over each varint's bytes mispredicts once for most values.
// These functions convert a varint of up to 8 bytes in one word, without a branch on its length.
const continuationBits = 0x8080808080808080

// AppendVarints is binary.AppendVarint for each of values. It may overwrite 7 bytes of capacity past its result.
func AppendVarints(output []byte, values []int64) []byte {
	for _, value := range values {
		zigzag := uint64(value<<1 ^ value>>63)
		if zigzag >= 1<<56 {
			output = binary.AppendUvarint(output, zigzag)
			continue
		}
		word := zigzag&0xfffffff | zigzag>>28<<32
		word = word&0x00003fff00003fff | word&0x0fffc0000fffc000<<2
		word = word&0x007f007f007f007f | word&0x3f803f803f803f80<<1
		lastByte := (bits.Len64(word|1) - 1) / 8
		word |= continuationBits & (1<<(8*lastByte&63) - 1)
		output = binary.LittleEndian.AppendUint64(output, word)[:len(output)+lastByte+1]
	}
	return output
}

// ReadVarints is ReadVarint for each of values.
func (d *Decoder) ReadVarints(values []int64) {
	input := d.input
	for index := range values {
		var word, ends uint64
		if len(input) >= 8 {
			word = binary.LittleEndian.Uint64(input)
			ends = ^word & continuationBits
		}
		if ends == 0 {
			d.input = input
			values[index] = d.ReadVarint()
			input = d.input
			continue
		}
		input, word = input[bits.TrailingZeros64(ends)/8+1:], word&(ends^(ends-1))
		word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
		word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
		word = word&0xfffffff | word>>32<<28
		values[index] = int64(word>>1) ^ -int64(word&1)
	}
	d.input = input
}
