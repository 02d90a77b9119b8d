package sums

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
)

// A page holds every measure of pageLanes consecutive sums, each measure at one bit width. A read of one lane or one
// measure therefore decodes nothing else. See docs/internals/formats/sums.md.
const (
	pageLanes    = 64
	checksumSize = 4
	// After its checksum, a page has a count of octets (runs of 8 lanes) and a width byte for each measure. A page of
	// zeros has only the checksum.
	pageHeaderSize = 1 + block.MeasureCount
	// biasedFlag marks the width of a measure with negative values, to each of which half of the range is added.
	biasedFlag = 0x80
	// sparseFlag marks that of a measure that has a bitmap of its lanes that are not zero, and then only their fields.
	sparseFlag = 0x40
	// widthMask selects the width. As a width, it stands for 64.
	widthMask = 0x3f
	// maxNarrowWidth is the widest field that one unaligned 8-byte load holds. Wider ones take 64 bits.
	maxNarrowWidth = 56
	// pagePadding is the number of bytes after the last page that reads may load and ignore.
	pagePadding = 16
	// maxPageSize is the size of a page whose measures are all dense and 64 bits wide.
	maxPageSize = checksumSize + pageHeaderSize + block.MeasureCount*pageLanes*8
)

func countPages(laneCount int) int { return (laneCount + pageLanes - 1) / pageLanes }

// pageArray is a sequence of pages, after a directory with the 32-bit offset of each page and of the end.
type pageArray struct {
	data []byte
	// seed is added to each checksum with the page's index, so that a valid page in the wrong position fails too.
	seed uint32
	// isTrusted is set if data has never been in a file. Reads then skip the checksums.
	isTrusted bool
	// isEvictable is that of the base whose section data is, or nil.
	isEvictable *atomic.Bool
}

// findPage returns the unverified bytes of a page, or nil if the directory is damaged.
func (a *pageArray) findPage(index int) []byte { return a.findEntry(index, maxPageSize) }

func (a *pageArray) findEntry(index, maxSize int) []byte {
	offsets := binary.LittleEndian.Uint64(a.data[4*index:])
	start, end := int(uint32(offsets)), int(offsets>>32)
	if start+checksumSize > end || end > len(a.data)-pagePadding || end-start > maxSize {
		return nil
	}
	return a.data[start:end]
}

// page is the verified content of a page, without its checksum.
type page []byte

// pageBuffer holds the copy of a page that is verified and decoded. A mapped file can change between the two.
type pageBuffer [maxPageSize + pagePadding]byte

// verifyPage copies data, which is the result of findPage for index, to buffer, and returns the content of the copy.
func (a *pageArray) verifyPage(data []byte, index int, buffer *pageBuffer) (content page, isValid bool) {
	if data == nil {
		return nil, false
	}
	if a.isTrusted {
		return data[checksumSize:], true
	}
	data = buffer[:copy(buffer[:], data)]
	return data[checksumSize:], a.hasChecksum(data, index)
}

func (a *pageArray) hasChecksum(data []byte, index int) bool {
	return binary.LittleEndian.Uint32(data) == block.ComputeChecksum(data[checksumSize:])+a.seed+uint32(index)
}

func decodeWidth(code byte) (width int, bias int64) {
	width = int(code & widthMask)
	width += (width + 1) >> 6
	return width, int64(code>>7) << ((width - 1) & 63)
}

func readField(fields []byte, lane, width int) int64 {
	bit := lane * width
	return int64(binary.LittleEndian.Uint64(fields[bit>>3:bit>>3+8]) >> (bit & 7) & (1<<width - 1))
}

// measureFields is the part of a page that holds one measure, and the sums that it is added to.
type measureFields struct {
	measure cell.Measure
	sums    []int64
	// data has a field for each of lanes. The others are zero.
	lanes uint64
	data  []byte
	width int
	bias  int64
}

// getLane returns the value of one of f.lanes.
func (f *measureFields) getLane(lane int) int64 {
	return readField(f.data, bits.OnesCount64(f.lanes&(1<<(lane&63)-1)), f.width) - f.bias
}

// iterateMeasures yields those of measures that output has, and that are not all zero in p, which has a header.
func (p page) iterateMeasures(output *Vector, measures block.MeasureSet) iter.Seq[measureFields] {
	return func(yield func(measureFields) bool) {
		start, octetCount, measures := pageHeaderSize, int(p[0]), measures&output.set
		allLanes := uint64(1)<<(8*octetCount) - 1
		for measure := 0; measures>>measure != 0; measure++ {
			code, lanes := p[1+measure], allLanes
			if code&sparseFlag != 0 {
				lanes, start = lanes&binary.LittleEndian.Uint64(p[start:start+8]), start+octetCount
			}
			width, bias := decodeWidth(code)
			if measures.Has(measure) && width != 0 &&
				!yield(measureFields{measure, output.Sums[measure], lanes, p[start:], width, bias}) {
				return
			}
			start += (width*bits.OnesCount64(lanes) + 7) / 8
		}
	}
}

// addLanes adds all lanes of measures to output, from index on. sign is 1 or -1.
func (p page) addLanes(output *Vector, measures block.MeasureSet, index int, sign int64) {
	if len(p) < pageHeaderSize {
		return
	}
	for f := range p.iterateMeasures(output, measures) {
		sums := f.sums[index : index+8*int(p[0])]
		if p[1+f.measure]&sparseFlag == 0 {
			addFields(sums, f.data, f.width, f.bias, sign)
			continue
		}
		for position, lanes := 0, f.lanes; lanes != 0; position, lanes = position+1, lanes&(lanes-1) {
			sums[bits.TrailingZeros64(lanes)] += sign * (readField(f.data, position, f.width) - f.bias)
		}
	}
}

// addFieldsPortably adds sign * (field - bias) to each of sums.
func addFieldsPortably(sums []int64, fields []byte, width int, bias, sign int64) {
	for lane := range sums {
		sums[lane] += sign * (readField(fields, lane, width) - bias)
	}
}

// pageEncoder builds a pageArray, and keeps its buffers between arrays.
type pageEncoder struct {
	// isDense rules out sparse measures, which take longer to encode.
	isDense bool
	seed    uint32
	ends    []uint32
	// The pages are in chunks, which have chunkedSize bytes in all, and then in data.
	chunks, spareChunks [][]byte
	chunkedSize         int
	data                []byte
	staging             Vector
	gathered            [pageLanes]block.Values
	fields              [pageLanes]int64
}

// chunkSize bounds each copy of an encoder's pages. The runtime cannot preempt a copy, and one of megabytes into fresh
// memory would hold up a garbage collection, and so every goroutine, for tens of milliseconds.
const chunkSize = 256 << 10

func (e *pageEncoder) reset(seed uint32) {
	e.seed, e.ends, e.data, e.chunkedSize = seed, e.ends[:0], e.data[:0], 0
	e.chunks, e.spareChunks = e.chunks[:0], append(e.spareChunks, e.chunks...)
}

func (e *pageEncoder) finishChunk() {
	e.chunks, e.chunkedSize = append(e.chunks, e.data), e.chunkedSize+len(e.data)
	if last := len(e.spareChunks) - 1; last >= 0 {
		e.data, e.spareChunks = e.spareChunks[last][:0], e.spareChunks[:last]
	} else {
		e.data = make([]byte, 0, cap(e.data))
	}
}

// addPage appends the page of input's lanes from index on. input has every measure.
func (e *pageEncoder) addPage(input *Vector, index int) {
	var m [block.MeasureCount]*[pageLanes]int64
	for measure := range m {
		m[measure] = (*[pageLanes]int64)(input.Sums[measure][index:])
	}
	lanes, count := uint64(0), 0
	for lane := range pageLanes {
		v := &e.gathered[count%pageLanes]
		v[0], v[1], v[2], v[3] = m[0][lane], m[1][lane], m[2][lane], m[3][lane]
		v[4], v[5], v[6], v[7] = m[4][lane], m[5][lane], m[6][lane], m[7][lane]
		isPresent := testNonZero(v[0] | v[1] | v[2] | v[3] | v[4] | v[5] | v[6] | v[7])
		lanes, count = lanes|isPresent<<lane, count+int(isPresent)
	}
	e.addLanes(lanes, e.gathered[:count])
}

// testNonZero returns 1 unless value is 0, without a branch.
func testNonZero(value int64) uint64 { return uint64(value|-value) >> 63 }

// addLanes appends the page that has an element of values in each of lanes. Its time follows their number.
func (e *pageEncoder) addLanes(lanes uint64, values []block.Values) {
	start, octetCount := len(e.data), (bits.Len64(lanes)+7)/8
	header := [checksumSize + pageHeaderSize]byte{checksumSize: byte(octetCount)}
	e.data = append(slices.Grow(e.data, maxPageSize+pagePadding), header[:]...)
	e.data = e.data[:start+checksumSize+min(octetCount, 1)*pageHeaderSize]
	var u0, u1, u2, u3, u4, u5, u6, u7 int64 // An array would not stay in registers.
	for index := range values {
		v := &values[index]
		u0, u1, u2, u3, u4, u5, u6, u7 = u0|v[0], u1|v[1], u2|v[2], u3|v[3], u4|v[4], u5|v[5], u6|v[6], u7|v[7]
	}
	for measure, union := range [...]int64{u0, u1, u2, u3, u4, u5, u6, u7} {
		if union != 0 {
			code := e.appendFields(lanes, values, measure, chooseWidth(values, measure, union))
			e.data[start+checksumSize+1+measure] = code
		}
	}
	e.finishPage(start, e.data[start+checksumSize:])
}

// finishPage ends the page from start on, and gives it the checksum of content.
func (e *pageEncoder) finishPage(start int, content []byte) {
	binary.LittleEndian.PutUint32(e.data[start:], block.ComputeChecksum(content)+e.seed+uint32(len(e.ends)))
	e.ends = append(e.ends, uint32(e.chunkedSize+len(e.data)))
	if len(e.data) >= chunkSize {
		e.finishChunk()
	}
}

// addPages appends the pages of input's laneCount lanes, which are one or a multiple of pageLanes.
func (e *pageEncoder) addPages(input *Vector, laneCount int) {
	if laneCount == 1 {
		e.staging.Reset(block.AllMeasures, pageLanes)
		e.staging.AddValues(0, (*block.Values)(input.buffer), 1)
		input = &e.staging
	}
	for index := 0; index < laneCount; index += pageLanes {
		e.addPage(input, index)
	}
}

// addColumnPages appends, for each pageLanes lanes of input, a page for each of the columns of list, whose indexes
// ascend from 0. Lane l of a page has the one at positions[l] among those lanes.
func (e *pageEncoder) addColumnPages(input *Vector, list *ColumnList, positions *lanePositions) {
	const batchColumnCount = 8 // They share a cache line.
	for first := 0; first < len(input.Sums[0]); first += pageLanes * list.Width {
		for column := 0; column < len(list.columns); column += batchColumnCount {
			count := min(batchColumnCount, len(list.columns)-column)
			e.staging.Reset(block.AllMeasures, count*pageLanes)
			for measure, sums := range &input.Sums {
				staging := e.staging.Sums[measure]
				for lane, position := range positions {
					if index := first + int(position)*list.Width + column; index < len(sums) {
						for offset, value := range sums[index : index+count] {
							staging[offset*pageLanes+lane] = value
						}
					}
				}
			}
			e.addPages(&e.staging, count*pageLanes)
		}
	}
}

// chooseWidth returns the width byte of one measure of values, whose bitwise or is union.
func chooseWidth(values []block.Values, measure cell.Measure, union int64) byte {
	width, flag := bits.Len64(uint64(union)), byte(0)
	if union < 0 {
		union = 0
		for index := range values {
			union |= values[index][measure] ^ values[index][measure]>>63
		}
		width, flag = bits.Len64(uint64(union))+1, biasedFlag
	}
	if width > maxNarrowWidth {
		width = widthMask
	}
	return byte(width) | flag
}

// appendFields appends one measure, and returns its final width byte. It is sparse if that saves an eighth, since the
// dense form is faster to read.
func (e *pageEncoder) appendFields(lanes uint64, values []block.Values, measure cell.Measure, widthCode byte) byte {
	width, bias := decodeWidth(widthCode)
	laneCount, present, count := (bits.Len64(lanes)+7)&^7, uint64(0), 0
	for index := range values {
		value := values[index][measure&(block.MeasureCount-1)]
		e.fields[count&(pageLanes-1)] = value
		present, count, lanes = present|lanes&-lanes&-testNonZero(value), count+int(testNonZero(value)), lanes&(lanes-1)
	}
	if !e.isDense && 8*(laneCount+count*width) <= 7*laneCount*width {
		e.data = binary.LittleEndian.AppendUint64(e.data, present)[:len(e.data)+laneCount/8]
		e.data = block.AppendBits(e.data, e.fields[:count], -bias, width)
		return widthCode | sparseFlag
	}
	for lane := laneCount - 1; lane >= count; lane-- { // This moves each field to its lane.
		isPresent := int64(present >> lane & 1)
		count -= int(isPresent)
		e.fields[lane] = e.fields[count&(pageLanes-1)] & -isPresent
	}
	e.data = block.AppendBits(e.data, e.fields[:laneCount], -bias, width)
	return widthCode
}

// appendArray appends the directory, the pages and the padding. The caller checks that they are under 4 GiB.
func (e *pageEncoder) appendArray(output []byte) []byte {
	directorySize := uint32(4 * (len(e.ends) + 1))
	output = binary.LittleEndian.AppendUint32(output, directorySize)
	for _, end := range e.ends {
		output = binary.LittleEndian.AppendUint32(output, directorySize+end)
	}
	for _, chunk := range e.chunks {
		output = append(output, chunk...)
	}
	return append(append(output, e.data...), make([]byte, pagePadding)...)
}

// takeArray returns the pages on the heap, and starts the next array.
func (e *pageEncoder) takeArray() pageArray {
	defer e.reset(e.seed)
	return pageArray{data: e.appendArray(make([]byte, 0, e.getArraySize())), seed: e.seed}
}

// takeTrustedArray is takeArray for pages that stay on the heap.
func (e *pageEncoder) takeTrustedArray() pageArray {
	return pageArray{data: e.takeArray().data, isTrusted: true}
}

func (e *pageEncoder) getArraySize() int {
	return 4*(len(e.ends)+1) + e.chunkedSize + len(e.data) + pagePadding
}
