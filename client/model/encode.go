package model

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"github.com/storesum/storesum/internal/encoding"
)

const (
	// BinaryMediaTypeV4 is the Accept and Content-Type value of the encoding in docs/internals/formats/result.md.
	BinaryMediaTypeV4 = "application/vnd.storesum.result.v4"
	// BinaryMediaTypeV3 is that of the encoding without Caveats.Overdue.
	BinaryMediaTypeV3 = "application/vnd.storesum.result.v3"
	// BinaryMediaTypeV2 is that of the encoding without Caveats.
	BinaryMediaTypeV2 = "application/vnd.storesum.result.v2"
	// DirectoryHeader is the request header with the decimal fingerprint of the Directory that the client holds.
	DirectoryHeader = "Storesum-Directory"
	// SlowHeader is in each response of an aggregator that is much slower than the other replicas of its shards.
	SlowHeader = "Storesum-Slow"
	// LoadHeader is the number of other requests and sub-queries that the aggregator had in progress when a query arrived.
	LoadHeader = "Storesum-Load"
	// KnownVersionsHeader names the lists of versions that the sender of a packed batch has, or is "none".
	KnownVersionsHeader = "Storesum-Known-Versions"

	binaryMagicV4, binaryMagic, binaryMagicV2 = "SSR\x04", "SSR\x03", "SSR\x02"
)

// AppendResult appends result to buffer as BinaryMediaTypeV3. It omits the Directory if its fingerprint is
// knownFingerprint.
func AppendResult(buffer []byte, result *Result, knownFingerprint uint64) []byte {
	return appendV3Fields(append(buffer, binaryMagic...), result, knownFingerprint)
}

// AppendResultV4 is AppendResult for BinaryMediaTypeV4.
func AppendResultV4(buffer []byte, result *Result, knownFingerprint uint64) []byte {
	buffer = appendV3Fields(append(buffer, binaryMagicV4...), result, knownFingerprint)
	return appendStoreSet(buffer, result.Coverage.Overdue)
}

func appendV3Fields(buffer []byte, result *Result, knownFingerprint uint64) []byte {
	buffer = appendV2Fields(buffer, result, knownFingerprint)
	for _, stores := range result.Coverage.IterateCaveatSets() {
		if stores != &result.Coverage.Overdue {
			buffer = appendStoreSet(buffer, *stores)
		}
	}
	buffer = appendCount(buffer, len(result.Coverage.UnverifiedDays))
	for _, days := range result.Coverage.UnverifiedDays {
		buffer = encoding.AppendBytes(encoding.AppendBytes(encoding.AppendBytes(buffer, days.Store), days.From), days.To)
	}
	return buffer
}

// AppendResultV2 is AppendResult for BinaryMediaTypeV2.
func AppendResultV2(buffer []byte, result *Result, knownFingerprint uint64) []byte {
	return appendV2Fields(append(buffer, binaryMagicV2...), result, knownFingerprint)
}

func appendV2Fields(buffer []byte, result *Result, knownFingerprint uint64) []byte {
	buffer = appendContent(buffer, result, knownFingerprint)
	buffer = appendFlag(appendFlag(buffer, result.IsExact), result.Coverage.HasEnded)
	for _, date := range []string{result.From, result.To, result.Coverage.NoDataBefore} {
		buffer = encoding.AppendBytes(buffer, date)
	}
	return appendStoreSet(buffer, result.Coverage.PostedLate)
}

func appendFlag(buffer []byte, isSet bool) []byte {
	if isSet {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

func appendStoreSet(buffer []byte, stores StoreSet) []byte {
	buffer = appendCount(buffer, len(stores))
	for _, word := range stores {
		buffer = binary.LittleEndian.AppendUint64(buffer, word)
	}
	return buffer
}

func appendContent(buffer []byte, result *Result, knownFingerprint uint64) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, result.Directory.fingerprint)
	if result.Directory.fingerprint == knownFingerprint {
		buffer = encoding.AppendBytes(buffer, "")
	} else {
		buffer = encoding.AppendBytes(buffer, result.Directory.encoded)
	}
	buffer = encoding.AppendBytes(buffer, result.Status)
	buffer = binary.AppendUvarint(buffer, result.ChainRevision)
	buffer = appendCount(buffer, result.RowCount)

	buffer = appendCount(buffer, len(result.Dimensions))
	for _, column := range result.Dimensions {
		if len(column.Labels) > result.RowCount {
			column = column.Compact()
		}
		buffer = appendStrings(encoding.AppendBytes(buffer, column.Name), column.Labels)
		buffer = appendColumn(buffer, column.Codes, NullCode)
	}
	buffer = appendCount(buffer, len(result.Measures))
	for _, column := range result.Measures {
		buffer = binary.AppendVarint(encoding.AppendBytes(buffer, column.Name), column.Total)
		buffer = appendColumn(binary.AppendVarint(buffer, column.Unallocated), column.Values, Null)
	}
	buffer = appendCount(buffer, len(result.Versions))
	for _, segment := range result.Versions {
		buffer = appendCount(binary.AppendUvarint(buffer, uint64(segment.Shard)), len(segment.Stores))
		previousCode := uint32(0)
		for _, code := range segment.Stores {
			buffer, previousCode = binary.AppendUvarint(buffer, uint64(code-previousCode)), code
		}
		buffer = encoding.AppendBytes(buffer, segment.Packed)
	}
	return appendCoverage(buffer, &result.Coverage)
}

func appendCoverage(buffer []byte, coverage *Coverage) []byte {
	buffer = binary.AppendVarint(buffer, coverage.Through.Unix())
	for _, stores := range []StoreSet{coverage.Behind, coverage.Withholding, coverage.Unavailable} {
		buffer = appendStoreSet(buffer, stores)
	}
	buffer = appendCount(buffer, len(coverage.BehindSince))
	for _, since := range coverage.BehindSince {
		buffer = binary.AppendVarint(buffer, since)
	}
	buffer = appendCount(buffer, len(coverage.Gaps))
	for _, gap := range coverage.Gaps {
		for _, field := range []string{gap.Store, gap.From, gap.To, gap.Reason} {
			buffer = encoding.AppendBytes(buffer, field)
		}
	}
	return appendCount(buffer, coverage.PendingReturnStoreCount)
}

// Compact returns the column with only the labels that its rows use, in order of first use.
func (c *DimensionColumn) Compact() DimensionColumn {
	return c.CompactInto(DimensionColumn{Codes: make([]uint32, len(c.Codes))})
}

// CompactInto is Compact, and reuses the arrays of buffer.
func (c *DimensionColumn) CompactInto(buffer DimensionColumn) DimensionColumn {
	compact := DimensionColumn{Name: c.Name, Labels: buffer.Labels[:0]}
	compact.Codes = slices.Grow(buffer.Codes[:0], len(c.Codes))[:len(c.Codes)]
	pooled := zeroCodesPool.Get().(*[]uint32)
	if len(*pooled) < len(c.Labels) {
		*pooled = make([]uint32, len(c.Labels))
	}
	nextCodes := *pooled // The new code plus 1, so that 0 means unused.
	compact.Labels = slices.Grow(compact.Labels, min(len(c.Labels), len(c.Codes)))
	for rowIndex, code := range c.Codes {
		if code == NullCode {
			compact.Codes[rowIndex] = NullCode
			continue
		}
		if nextCodes[code] == 0 {
			compact.Labels = append(compact.Labels, c.Labels[code])
			nextCodes[code] = uint32(len(compact.Labels))
		}
		compact.Codes[rowIndex] = nextCodes[code] - 1
	}
	for _, code := range c.Codes {
		if code != NullCode {
			nextCodes[code] = 0
		}
	}
	zeroCodesPool.Put(pooled)
	return compact
}

// zeroCodesPool holds slices of zeros, so that compacting a few rows does not cost what all labels do.
var zeroCodesPool = sync.Pool{New: func() any { return new([]uint32) }}

// appendColumn writes values as signed little-endian integers of the smallest sufficient width, with
// the minimum of that width for null.
func appendColumn[T int64 | uint32](buffer []byte, values []T, null T) []byte {
	var magnitudeBits int64
	for _, value := range values {
		if value != null {
			magnitudeBits |= max(int64(value), -int64(value))
		}
	}
	width := 1
	for width < 8 && magnitudeBits>>(8*width-1) != 0 {
		width++
	}
	buffer = append(buffer, byte(width))
	offset := len(buffer)
	buffer = append(buffer, make([]byte, len(values)*width+8)...) // 8 spare bytes let each store write a whole word.
	encodedNull := int64(math.MinInt64) >> (64 - 8*width)
	for _, value := range values {
		encoded := int64(value)
		if value == null {
			encoded = encodedNull
		}
		binary.LittleEndian.PutUint64(buffer[offset:], uint64(encoded))
		offset += width
	}
	return buffer[:offset]
}

func appendCount(buffer []byte, count int) []byte { return binary.AppendUvarint(buffer, uint64(count)) }

// appendStrings writes all lengths before all text, so that a decoder allocates the text once.
func appendStrings(buffer []byte, values []string) []byte {
	buffer = appendCount(buffer, len(values))
	for _, value := range values {
		buffer = appendCount(buffer, len(value))
	}
	for _, value := range values {
		buffer = append(buffer, value...)
	}
	return buffer
}
