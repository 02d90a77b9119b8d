package image

import (
	"encoding/binary"
	"math/bits"

	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/encoding"
)

// getWidth returns the number of bytes that value takes in two's complement. It is 0 only for 0.
func getWidth(value int64) int {
	if value == 0 {
		return 0
	}
	return bits.Len64(uint64(value^value>>63))/8 + 1
}

// column holds one value for each store, all in the same number of bytes. The zero value has only zeros.
type column struct {
	// fields has value + getBias() for the first count stores, and then sums.FieldPadding. Other stores have 0.
	fields       []byte
	count, width int32
	// sum is that of all values.
	sum int64
}

func (c *column) getBias() int64 { return 1 << ((8*c.width - 1) & 63) }

func newColumn(values []int64, minWidth int) column {
	c, width := column{}, minWidth
	for _, value := range values {
		c.sum, width = c.sum+value, max(width, getWidth(value))
	}
	if width > 0 {
		c.count, c.width = int32(len(values)), int32(width)
		c.fields = make([]byte, len(values)*width+sums.FieldPadding)
		for store, value := range values { // Each write replaces the excess bytes of the one before it.
			binary.LittleEndian.PutUint64(c.fields[store*width:], uint64(value+c.getBias()))
		}
	}
	return c
}

func (c *column) getValue(store int) int64 {
	if store >= int(c.count) {
		return 0
	}
	unusedBits := uint(64-8*c.width) & 63
	return int64(binary.LittleEndian.Uint64(c.fields[store*int(c.width):])<<unusedBits>>unusedBits) - c.getBias()
}

// addValue adds delta to the value of store, which is below storeCount.
func (c *column) addValue(store, storeCount int, delta int64) {
	if width := getWidth(c.getValue(store) + delta); store >= int(c.count) || width > int(c.width) {
		values := make([]int64, max(storeCount, int(c.count)))
		c.addTo(values, 1)
		values[store] += delta
		*c = newColumn(values, int(c.width))
		return
	}
	field := c.fields[store*int(c.width):] // The sum fits, so no carry leaves the field.
	binary.LittleEndian.PutUint64(field, binary.LittleEndian.Uint64(field)+uint64(delta))
	c.sum += delta
}

// addTo adds sign times the values to output, as far as it reaches.
func (c *column) addTo(output []int64, sign int64) {
	sums.AddFields(output[:min(len(output), int(c.count))], c.fields, 8*int(c.width), c.getBias(), sign)
}

// addStores adds sign times the value of each of stores to output, at the store times stride.
func (c *column) addStores(output []int64, stride int, stores sums.Bitmap, sign int64) {
	local := *c // No write to output can change it.
	for word := 0; word < len(stores) && local.count > 0; word++ {
		for members := stores[word]; members != 0; members &= members - 1 {
			store := 64*word + bits.TrailingZeros64(members)
			output[store*stride] += sign * local.getValue(store)
		}
	}
}

// sumStores returns the sum of the values of stores, which has storeCount members.
func (c *column) sumStores(stores sums.Bitmap, storeCount int) int64 {
	var flip uint64
	if 2*storeCount > int(c.count) {
		flip = ^flip
	}
	var sum int64
	for first := 0; first < int(c.count); first += 64 {
		members := flip
		if first/64 < len(stores) {
			members ^= stores[first/64]
		}
		for members &= 1<<min(64, int(c.count)-first) - 1; members != 0; members &= members - 1 {
			sum += c.getValue(first + bits.TrailingZeros64(members))
		}
	}
	if flip != 0 {
		return c.sum - sum
	}
	return sum
}

// appendTo appends a column that has no values or one for each store.
func (c *column) appendTo(output []byte) []byte {
	return append(append(output, byte(c.width)), c.fields[:c.count*c.width]...)
}

// readColumn reads the result of appendTo. It overwrites buffer, which has an element for each store.
func readColumn(d *encoding.Decoder, buffer []int64) (c column) {
	width := d.ReadCount(8)
	if fields := d.ReadFixed(width * len(buffer)); len(fields) > 0 {
		c = column{make([]byte, len(fields)+sums.FieldPadding), int32(len(buffer)), int32(width), 0}
		copy(c.fields, fields)
		clear(buffer)
		c.addTo(buffer, 1)
		for _, value := range buffer {
			c.sum += value
		}
	}
	return c
}
