package sums

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/aggregator/block"
)

func encodeTestPage(input *Vector) pageArray {
	encoder := pageEncoder{seed: 7}
	encoder.addPage(input, 0)
	return encoder.takeArray()
}

// TestEveryWidthRoundTripsInEveryKernel compares the vector kernel, the portable one and single lanes with the input.
func TestEveryWidthRoundTripsInEveryKernel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var input, whole, single Vector
	for width := range 65 {
		for _, laneCount := range []int{0, 1, 9, pageLanes - 1, pageLanes} {
			input.Reset(block.AllMeasures, pageLanes)
			for measure, sums := range &input.Sums {
				for lane := range laneCount {
					if laneCount < pageLanes && lane > 0 && random.IntN(block.MeasureCount) < measure {
						continue // Later measures are sparser.
					}
					sums[lane] = int64(random.Uint64() >> (64 - width))
					if measure%2 == 1 {
						sums[lane] -= int64(uint64(math.MaxUint64) >> (64 - width) / 2)
					}
				}
			}
			pages := encodeTestPage(&input)
			content, isValid := pages.verifyPage(pages.findPage(0), 0, new(pageBuffer))
			whole.Reset(block.AllMeasures, pageLanes)
			single.Reset(block.AllMeasures, pageLanes)
			for _, sign := range []int64{1, -1, 1} {
				content.addLanes(&whole, block.AllMeasures, 0, sign)
				for lane := range pageLanes {
					lanes := laneTargets{added: 1 << lane, stride: 1, positions: ascendingPositions}
					content.addSingleLanes(&single, &lanes, &columnTerm{measures: block.AllMeasures}, sign)
				}
			}
			if !isValid || !slices.Equal(whole.buffer, input.buffer) || !slices.Equal(single.buffer, input.buffer) {
				t.Fatalf("width %d, %d lanes: decoded %v and %v, expected %v", width, laneCount, whole, single, input)
			}
			if laneCount == pageLanes && width > 0 && content[1]&sparseFlag == 0 {
				portable := make([]int64, pageLanes)
				fieldWidth, bias := decodeWidth(content[1])
				addFieldsPortably(portable, content[pageHeaderSize:], fieldWidth, bias, 1)
				if !slices.Equal(portable, input.Sums[0]) {
					t.Fatalf("width %d: the portable kernel gave %v, expected %v", width, portable, input.Sums[0])
				}
			}
		}
	}
}

// TestPageEncodingIsStable pins the example in docs/internals/formats/sums.md.
func TestPageEncodingIsStable(t *testing.T) {
	var input Vector
	input.Reset(block.AllMeasures, pageLanes)
	copy(input.Sums[0], []int64{5, 0, 7})
	input.Sums[1][1] = -1
	pages := encodeTestPage(&input)
	expected := []byte{1, 0x43, 0x81, 0, 0, 0, 0, 0, 0, 0x05, 0x3d, 0xfd}
	if actual := pages.findPage(0)[checksumSize:]; !slices.Equal(actual, expected) {
		t.Errorf("the page is %x, expected %x", actual, expected)
	}
}

func TestPagesAreFoundAcrossChunksOfAReusedEncoder(t *testing.T) {
	var encoder pageEncoder
	var input, output Vector
	input.Reset(block.AllMeasures, pageLanes)
	for round := range int64(3) {
		encoder.reset(0)
		for index := int64(0); len(encoder.chunks) < 3-int(round%2); index++ {
			for lane := range input.buffer {
				input.buffer[lane] = index<<20 + round
			}
			encoder.addPage(&input, 0)
		}
		pageCount, pages := len(encoder.ends), encoder.takeArray()
		for index := range pageCount {
			content, isValid := pages.verifyPage(pages.findPage(index), index, new(pageBuffer))
			output.Reset(1, pageLanes)
			content.addLanes(&output, block.AllMeasures, 0, 1)
			if expected := int64(index)<<20 + round; !isValid || output.Sums[0][pageLanes-1] != expected {
				t.Fatalf("round %d, page %d: isValid=%t and %v, expected %d", round, index, isValid, output.Sums[0], expected)
			}
		}
	}
}

func TestEveryFlippedBitOfAnArrayIsDetected(t *testing.T) {
	var zeros, input Vector
	zeros.Reset(block.AllMeasures, pageLanes)
	input.Reset(block.AllMeasures, pageLanes)
	input.Sums[0][3] = 1234
	var encoder pageEncoder
	for _, vector := range []*Vector{&input, &zeros, &zeros, &input} {
		encoder.addPage(vector, 0)
	}
	pageCount, pages := len(encoder.ends), encoder.takeArray()
	for bit := range 8 * (len(pages.data) - pagePadding) {
		pages.data[bit/8] ^= 1 << (bit % 8)
		isDetected := false
		for index := range pageCount {
			_, isValid := pages.verifyPage(pages.findPage(index), index, new(pageBuffer))
			isDetected = isDetected || !isValid
		}
		if !isDetected {
			t.Errorf("flipping bit %d was not detected", bit)
		}
		pages.data[bit/8] ^= 1 << (bit % 8)
	}
}

func TestLargestPageIsDecodedAsVerifiedAfterItsFileChanges(t *testing.T) {
	var input, output Vector
	input.Reset(block.AllMeasures, pageLanes)
	output.Reset(input.set, pageLanes)
	for _, sums := range input.Sums {
		for lane := range sums {
			sums[lane] = 1<<62 + int64(lane)
		}
	}
	pages := encodeTestPage(&input)
	content, isValid := pages.verifyPage(pages.findPage(0), 0, new(pageBuffer))
	if size := len(pages.findPage(0)); !isValid || size != maxPageSize {
		t.Fatalf("the page has %d bytes and isValid %t, expected %d and true", size, isValid, maxPageSize)
	}
	clear(pages.data)
	content.addLanes(&output, block.AllMeasures, 0, 1)
	if !reflect.DeepEqual(output.Sums, input.Sums) {
		t.Errorf("decoded %v, expected %v", output.Sums, input.Sums)
	}
}
