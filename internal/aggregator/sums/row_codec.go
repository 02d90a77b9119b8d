package sums

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/storesum/storesum/internal/aggregator/block"
)

// EncodedRow is a RowChange in a third of its bytes. Each entry has its key in 3 bytes, a size code of 2 bits for each
// measure, and those measures in zigzag form, in 0, 1, 2 or 4 bytes. All are little-endian, and rowPadding bytes follow
// the last entry. Unlike varints, they are read without a branch.
type EncodedRow []byte

const (
	entryHeaderSize = 5
	rowPadding      = 4
	maxEntrySize    = entryHeaderSize + 4*block.MeasureCount
	// sizeByCode has 4 bits for each size code, and codeByByteCount for each number of significant bytes.
	sizeByCode      = 0x4210
	codeByByteCount = 0x33210
)

// AppendEncoded ends the row, and appends it unless it is zero. It clears Values.
func (s *RowSum) AppendEncoded(output []byte) []byte {
	start := len(output)
	var buffer [2]columnChange
	for _, column := range s.ListColumns() {
		if s.Values[column].IsEmpty() {
			continue
		}
		entries := RowChange(buffer[:0])
		entries.AppendColumn(column, &s.Values[column])
		s.Values[column] = block.Values{}
		for index := range entries {
			output = entries[index].appendEncoded(output)
		}
	}
	if len(output) == start {
		return output
	}
	return append(output, make([]byte, rowPadding)...)
}

func (c *columnChange) appendEncoded(output []byte) []byte {
	output = slices.Grow(output, maxEntrySize)
	entry, size, codes := (*[maxEntrySize]byte)(output[len(output):][:maxEntrySize]), entryHeaderSize, 0
	for measure, value := range &c.values {
		zigzag := uint32(value<<1 ^ value>>31)
		code := codeByByteCount >> ((bits.Len32(zigzag) + 7) >> 3 << 2) & 3
		binary.LittleEndian.PutUint32(entry[size:], zigzag)
		size, codes = size+sizeByCode>>(code<<2)&7, codes|code<<(2*measure)
	}
	binary.LittleEndian.PutUint32(entry[:], c.key)
	binary.LittleEndian.PutUint16(entry[3:], uint16(codes))
	return output[:len(output)+size]
}

// IsValid reports whether r has only whole entries.
func (r EncodedRow) IsValid() bool {
	for len(r) >= entryHeaderSize+rowPadding {
		codes := binary.LittleEndian.Uint16(r[3:])
		low, high := codes&0x5555, codes>>1&0x5555
		r = r[min(len(r), entryHeaderSize+bits.OnesCount16(low)+2*bits.OnesCount16(high)+bits.OnesCount16(low&high)):]
	}
	return len(r) == rowPadding
}

// AppendDecoded appends the entries of r, which is valid.
func (r EncodedRow) AppendDecoded(entries RowChange) RowChange {
	for len(r) > rowPadding {
		entries = append(entries, columnChange{key: binary.LittleEndian.Uint32(r) & (1<<24 - 1)})
		values, codes, size := &entries[len(entries)-1].values, uint(binary.LittleEndian.Uint16(r[3:])), uint(entryHeaderSize)
		for measure := range values {
			byteCount := uint(sizeByCode) >> (codes & 3 << 2) & 7
			zigzag := binary.LittleEndian.Uint32(r[size:]) & uint32(uint64(1)<<(8*byteCount&63)-1)
			values[measure], size, codes = int32(zigzag>>1)^-int32(zigzag&1), size+byteCount, codes>>2
		}
		r = r[size:]
	}
	return entries
}
