package jsonreply

import (
	"encoding/base64"
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query"
	"github.com/storesum/storesum/internal/aggregator/textstream"
	"github.com/storesum/storesum/internal/encoding"
)

const (
	// A column is compared with up to maxBaseCandidates earlier ones, on baseSampleCount rows.
	maxBaseCandidates = 48
	baseSampleCount   = 6
	// base64ChunkBytes is a multiple of 3, so that only a text's last chunk has padding.
	base64ChunkBytes = 48 << 10
)

// packedEncoder appends the members that format=packed has in place of the plain ones. See
// docs/internals/formats/batch.md.
type packedEncoder struct {
	stream *textstream.Stream
	// scratch holds the bytes of one member before base64.
	scratch []byte
	// The others are buffers.
	compressed []byte
	codes      []int64
	versions   []uint64
	dimension  model.DimensionColumn
}

var packedEncoderPool = sync.Pool{New: func() any { return new(packedEncoder) }}

func (e *packedEncoder) release() {
	const maxPooledBytes = 4 << 20 // A row takes a code twice, and a label.
	e.stream, e.scratch = nil, e.scratch[:0]
	if cap(e.scratch)+cap(e.compressed)+32*cap(e.codes)+8*cap(e.versions) <= maxPooledBytes {
		packedEncoderPool.Put(e)
	}
}

// appendScratch appends scratch as a JSON string in base64, and empties it.
func (e *packedEncoder) appendScratch(buffer []byte) []byte {
	buffer = append(buffer, '"')
	for chunk := range slices.Chunk(e.scratch, base64ChunkBytes) {
		buffer = base64.StdEncoding.AppendEncode(e.stream.FlushIfFull(buffer), chunk)
	}
	e.scratch = e.scratch[:0]
	return append(buffer, '"')
}

// appendSets appends scratch as the member packed_NAME or, for a client that names its bases, as compact_NAME. Sets of
// stores are mostly runs and copies of each other, which Snappy removes ten times as fast as base64 and gzip do.
func (e *packedEncoder) appendSets(buffer []byte, name string, isCompact bool) []byte {
	prefix := `,"packed_`
	if isCompact {
		prefix = `,"compact_`
		e.scratch, e.compressed = s2.EncodeSnappy(e.compressed[:cap(e.compressed)], e.scratch), e.scratch
	}
	return e.appendScratch(append(append(append(buffer, prefix...), name...), `":`...))
}

func (e *packedEncoder) appendStores(buffer []byte, batch *query.Batch, known *KnownVersions) []byte {
	sets := []model.StoreSet{batch.Stores, batch.Behind, batch.Withholding, batch.PostedLate, batch.Unavailable}
	for _, stores := range sets {
		e.addStoreSet(stores)
	}
	if base := e.addVersions(batch, known); base != nil {
		buffer = appendString(append(buffer, `,"version_base_id":`...), base.id)
		if !known.hasBase(base) {
			buffer = append(e.stream.FlushIfFull(append(append(buffer, `,"version_base":"`...), base.text...)), '"')
		}
	}
	e.scratch = encoding.AppendIntegers(e.scratch, batch.BehindSince, nil)
	var reasons []string
	var previousDay int64
	for _, group := range batch.Gaps {
		reasonIndex := slices.Index(reasons, group.Reason)
		if reasonIndex < 0 {
			reasonIndex, reasons = len(reasons), append(reasons, group.Reason)
		}
		first, last := int64(group.Days.First), int64(group.Days.Last)
		for _, field := range [...]int64{first - previousDay, last - first, int64(reasonIndex), int64(len(group.Stores))} {
			e.scratch = binary.AppendUvarint(e.scratch, uint64(field))
		}
		e.scratch, previousDay = group.AppendPackedStores(e.scratch), first
	}
	buffer = e.appendSets(buffer, "stores", known != nil)
	buffer = appendStrings(append(buffer, `,"gap_reasons":`...), e.stream, reasons)
	return e.appendCaveats(buffer, &batch.Caveats, known != nil)
}

func (e *packedEncoder) addStoreSet(stores model.StoreSet) {
	e.scratch = binary.AppendUvarint(e.scratch, uint64(len(stores)))
	for _, word := range stores {
		e.scratch = binary.LittleEndian.AppendUint64(e.scratch, word)
	}
}

// appendCaveats appends nothing if caveats names no store.
func (e *packedEncoder) appendCaveats(buffer []byte, caveats *model.Caveats, isCompact bool) []byte {
	wordCount := 0
	for _, stores := range caveats.IterateCaveatSets() {
		e.addStoreSet(*stores)
		wordCount += len(*stores)
	}
	if wordCount == 0 {
		e.scratch = e.scratch[:0]
		return buffer
	}
	buffer = append(e.appendSets(buffer, "caveats", isCompact), `,"coverage":{`...)
	return closeList(appendUnverifiedDays(buffer, caveats), '}')
}

func (e *packedEncoder) appendColumns(buffer []byte, result *model.Result) []byte {
	buffer = append(buffer, `,"packed_dimensions":{`...)
	for index := range result.Dimensions {
		e.dimension = result.Dimensions[index].CompactInto(e.dimension)
		column := &e.dimension
		e.codes = slices.Grow(e.codes[:0], result.RowCount)
		for _, code := range column.Codes {
			e.codes = append(e.codes, int64(int32(code))) // model.NullCode becomes -1.
		}
		buffer = appendStrings(append(appendKey(buffer, column.Name), `{"labels":`...), e.stream, column.Labels)
		e.scratch = encoding.AppendIntegers(e.scratch, e.codes, nil)
		buffer = append(e.appendScratch(append(buffer, `,"codes":`...)), "},"...)
	}
	buffer = append(closeList(buffer, '}'), `,"packed_measures":{`...)
	for index, column := range result.Measures {
		var base []int64
		distance := findBaseColumn(column.Values, result.Measures[:index])
		if distance > 0 {
			base = result.Measures[index-distance].Values
		}
		e.scratch = binary.AppendUvarint(e.scratch, uint64(distance))
		e.scratch = encoding.AppendIntegers(e.scratch, []int64{column.Total, column.Unallocated}, []int64{0, 0})
		e.scratch = encoding.AppendIntegers(e.scratch, column.Values, base)
		buffer = append(e.appendScratch(appendKey(buffer, column.Name)), ',')
	}
	return closeList(buffer, '}')
}

// findBaseColumn returns the distance from the end of earlier to the column that predicts values best, or 0 if each
// value's predecessor does. Most bounds equal their value, and the sides of a comparison are close to each other.
func findBaseColumn(values []int64, earlier []model.MeasureColumn) (bestDistance int) {
	if len(values) <= baseSampleCount {
		return 0
	}
	stride := (len(values) - 1) / baseSampleCount
	countBits := func(predictors []int64, lag int) (bitCount int) {
		for index := stride; index <= baseSampleCount*stride; index += stride {
			difference := values[index] - predictors[index-lag]
			bitCount += bits.Len64(uint64(difference<<1 ^ difference>>63))
		}
		return bitCount
	}
	fewestBits := countBits(values, 1)
	for distance := 1; distance <= min(len(earlier), maxBaseCandidates) && fewestBits > 0; distance++ {
		if bitCount := countBits(earlier[len(earlier)-distance].Values, 0); bitCount < fewestBits {
			fewestBits, bestDistance = bitCount, distance
		}
	}
	return bestDistance
}
