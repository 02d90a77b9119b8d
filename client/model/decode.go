package model

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/encoding"
)

// minColumnBytes is the least size of an encoded column, which bounds the lists of a decoded result.
const minColumnBytes = 3

// DecodeResult decodes the output of any version of AppendResult. known is the Directory whose fingerprint the
// request named, or nil. The result refers to data, which the caller must not reuse.
func DecodeResult(data []byte, known *Directory) (*Result, error) {
	r := &reader{encoding.NewDecoder(data)}
	magic := string(r.ReadFixed(len(binaryMagic)))
	if magic != binaryMagicV4 && magic != binaryMagic && magic != binaryMagicV2 {
		return nil, fmt.Errorf("result starts with %q, expected %q", magic, binaryMagicV4)
	}
	result := &Result{Directory: r.readDirectory(known)}
	if r.Err() != nil {
		return nil, fmt.Errorf("malformed result: %w", r.Err())
	}
	result.Status = r.ReadString()
	result.ChainRevision = r.ReadUvarint()
	result.RowCount = r.ReadCount(r.Len())

	result.Dimensions = make([]DimensionColumn, r.ReadCount(r.Len()/minColumnBytes))
	for index := range result.Dimensions {
		column := DimensionColumn{
			Name: r.ReadString(), Labels: r.readStrings(), Codes: readColumn(r, result.RowCount, NullCode),
		}
		for _, code := range column.Codes {
			r.Check(int(code) < len(column.Labels) || code == NullCode, "dimension code is outside its dictionary")
		}
		result.Dimensions[index] = column
	}
	result.Measures = make([]MeasureColumn, r.ReadCount(r.Len()/minColumnBytes))
	for index := range result.Measures {
		result.Measures[index] = MeasureColumn{
			Name: r.ReadString(), Total: r.ReadVarint(), Unallocated: r.ReadVarint(),
			Values: readColumn(r, result.RowCount, Null),
		}
	}
	result.Versions = make([]VersionSegment, r.ReadCount(r.Len()/3))
	for index := range result.Versions {
		result.Versions[index] = r.readSegment(result.Directory)
	}
	result.Coverage = r.readCoverage(len(result.Directory.ids))
	result.IsExact, result.Coverage.HasEnded = r.ReadCount(1) == 1, r.ReadCount(1) == 1
	result.From, result.To, result.Coverage.NoDataBefore = r.ReadString(), r.ReadString(), r.ReadString()
	result.Coverage.PostedLate = r.readStoreSet(len(result.Directory.ids))
	if magic != binaryMagicV2 {
		result.Coverage.Caveats = r.readCaveats(len(result.Directory.ids))
	}
	if magic == binaryMagicV4 {
		result.Coverage.Overdue = r.readStoreSet(len(result.Directory.ids))
	}
	r.Check(r.Len() == 0, "trailing bytes")
	if r.Err() != nil {
		return nil, fmt.Errorf("malformed result: %w", r.Err())
	}
	return result, nil
}

// reader reads the sections of a result.
type reader struct{ encoding.Decoder }

func (r *reader) readStrings() []string {
	values := make([]string, r.ReadCount(r.Len()))
	lengths, textSize := *r, 0
	for range values {
		textSize += r.ReadCount(r.Len())
	}
	text := string(r.ReadFixed(textSize))
	if r.Err() != nil {
		return nil
	}
	for index := range values {
		length := lengths.ReadUvarint()
		values[index], text = text[:length], text[length:]
	}
	return values
}

func readColumn[T int64 | uint32](r *reader, rowCount int, null T) []T {
	width := r.ReadCount(8)
	r.Check(width > 0, "column width is 0")
	data := r.ReadFixed(rowCount * width)
	if r.Err() != nil {
		return nil
	}
	values := make([]T, rowCount)
	shift := (64 - 8*width) & 63
	for index := range values {
		var word uint64
		if rest := data[index*width:]; len(rest) >= 8 {
			word = binary.LittleEndian.Uint64(rest)
		} else {
			var padded [8]byte
			copy(padded[:], rest)
			word = binary.LittleEndian.Uint64(padded[:])
		}
		if aligned := int64(word << shift); aligned == math.MinInt64 {
			values[index] = null
		} else {
			values[index] = T(aligned >> shift)
		}
	}
	return values
}

func (r *reader) readDirectory(known *Directory) *Directory {
	fingerprint, directory := r.ReadUint64(), known
	section := reader{encoding.NewDecoder(r.ReadBytes())}
	if section.HasMore() {
		ids := section.readStrings()
		shards := make([]uint32, len(ids))
		for code := range shards {
			shards[code] = uint32(section.ReadUvarint())
		}
		r.Check(section.Err() == nil, "invalid store directory")
		directory = NewDirectory(ids, shards)
	}
	r.Check(directory != nil && directory.fingerprint == fingerprint, "store directory does not match its fingerprint")
	return directory
}

func (r *reader) readSegment(directory *Directory) VersionSegment {
	segment := VersionSegment{Shard: uint32(r.ReadUvarint())}
	if storeCount := r.ReadCount(r.Len()); storeCount > 0 {
		segment.Stores = make([]uint32, storeCount)
		code := 0
		for index := range segment.Stores {
			code += r.ReadCount(len(directory.ids))
			r.Check(code < len(directory.ids), "store code is outside the directory")
			segment.Stores[index] = uint32(code)
		}
	}
	segment.Packed = r.ReadBytes()
	if len(segment.Packed) == 0 && segment.Stores == nil {
		segment.Stores = []uint32{}
	}
	r.Check(countUvarints(segment.Packed) == len(segment.listStores(directory)), "version count differs from store count")
	return segment
}

// countUvarints counts the bytes without a continuation bit, 8 at a time.
func countUvarints(packed []byte) (count int) {
	for ; len(packed) >= 8; packed = packed[8:] {
		count += bits.OnesCount64(^binary.LittleEndian.Uint64(packed) & 0x8080808080808080)
	}
	for _, value := range packed {
		count += int(^value >> 7)
	}
	return count
}

func (r *reader) readStoreSet(storeCount int) (stores StoreSet) {
	if wordCount := r.ReadCount(r.Len() / 8); wordCount > 0 {
		stores = make(StoreSet, wordCount)
	}
	for index := range stores {
		stores[index] = r.ReadUint64()
		r.Check(stores[index] == 0 || index*64+bits.Len64(stores[index]) <= storeCount, "store code is outside the directory")
	}
	return stores
}

func (r *reader) readCoverage(storeCount int) Coverage {
	coverage := Coverage{
		Through:     time.Unix(r.ReadVarint(), 0).UTC(),
		Behind:      r.readStoreSet(storeCount),
		Withholding: r.readStoreSet(storeCount),
		Unavailable: r.readStoreSet(storeCount),
	}
	for range r.ReadCount(r.Len()) {
		coverage.BehindSince = append(coverage.BehindSince, r.ReadVarint())
	}
	r.Check(coverage.BehindSince == nil || len(coverage.BehindSince) == coverage.Behind.Count(),
		"behind_since count differs from behind count")
	coverage.Gaps = r.readGaps()
	coverage.PendingReturnStoreCount = r.ReadCount(math.MaxInt32)
	return coverage
}

// readGaps shares each field with the previous gap if it is equal, as most dates and reasons are.
func (r *reader) readGaps() (gaps []Gap) {
	var gap Gap
	gapCount := r.ReadCount(r.Len() / 4)
	gaps = slices.Grow(gaps, gapCount)
	for range gapCount {
		for _, field := range [...]*string{&gap.Store, &gap.From, &gap.To, &gap.Reason} {
			if text := r.ReadBytes(); string(text) != *field {
				*field = string(text)
			}
		}
		gaps = append(gaps, gap)
	}
	return gaps
}

func (r *reader) readCaveats(storeCount int) (caveats Caveats) {
	for _, stores := range caveats.IterateCaveatSets() {
		if stores != &caveats.Overdue {
			*stores = r.readStoreSet(storeCount)
		}
	}
	for range r.ReadCount(r.Len() / 3) {
		caveats.UnverifiedDays = append(caveats.UnverifiedDays, StoreDays{r.ReadString(), r.ReadString(), r.ReadString()})
	}
	return caveats
}
