package image

import (
	"encoding/binary"
	"math/bits"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/encoding"
)

const (
	// tableSlots has the slots that a row can have.
	tableSlots block.SlotSet = 1<<sums.SlotCount - 1
	// rowHeaderSize is that of a row's set of slots, and of the width of each measure.
	rowHeaderSize = 8 + hourlyMeasureCount
)

// hourRow starts with one store-day by slot: the header, and then each measure's values of the row's slots, in two's
// complement. A heat map reads one or two cache lines of it.
type hourRow []byte

// slotValues is a decoded hourRow.
type slotValues [hourlyMeasureCount][sums.SlotCount]int64

func appendRow(output []byte, values *slotValues) []byte {
	var slots block.SlotSet
	var widths [hourlyMeasureCount]byte
	for measure := range values {
		for slot, value := range &values[measure] {
			if value != 0 {
				slots, widths[measure] = slots|1<<slot, max(widths[measure], byte(getWidth(value)))
			}
		}
	}
	output = append(binary.LittleEndian.AppendUint64(output, uint64(slots)), widths[:]...)
	for measure, width := range widths {
		for remaining := slots; remaining != 0; remaining &= remaining - 1 {
			end := len(output) + int(width)
			output = binary.LittleEndian.AppendUint64(output, uint64(values[measure][remaining.GetFirst()]))[:end]
		}
	}
	return output
}

// readRow reads the result of appendRow. The row aliases the input, and is nil after a failure.
func readRow(d *encoding.Decoder) hourRow {
	ahead := *d
	header := hourRow(ahead.ReadFixed(rowHeaderSize))
	isValid := header != nil && header.getSlots()&^tableSlots == 0
	for measure := 0; measure < hourlyMeasureCount && isValid; measure++ {
		isValid = header[8+measure] <= 8
	}
	if !d.Check(isValid, "invalid header of a row of hours") {
		return nil
	}
	return d.ReadFixed(header.getSize())
}

func (r hourRow) getSlots() block.SlotSet { return block.SlotSet(binary.LittleEndian.Uint64(r)) }

// locateMeasure returns the offset of the first value of measure, which may be hourlyMeasureCount.
func (r hourRow) locateMeasure(measure int) int {
	width := 0
	for _, w := range r[8 : 8+measure] {
		width += int(w)
	}
	return rowHeaderSize + width*bits.OnesCount64(uint64(r.getSlots()))
}

func (r hourRow) getSize() int { return r.locateMeasure(hourlyMeasureCount) }

// readValue returns the value of a positive width that ends at end. The header precedes it, so the load is in the row.
func (r hourRow) readValue(end, width int) int64 {
	return int64(binary.LittleEndian.Uint64(r[end-8:])) >> (uint(64-8*width) & 63)
}

// addSlots adds sign times the value of measure in each of slots to output, at the slot times stride.
func (r hourRow) addSlots(output []int64, stride, measure int, slots block.SlotSet, sign int64) {
	width, end := int(r[8+measure]), r.locateMeasure(measure)
	for remaining := r.getSlots(); remaining&slots != 0 && width > 0; remaining &= remaining - 1 {
		end += width
		if remaining&-remaining&slots != 0 {
			output[remaining.GetFirst()*stride] += sign * r.readValue(end, width)
		}
	}
}

// sumSlots returns the sum of measure in slots.
func (r hourRow) sumSlots(measure int, slots block.SlotSet) (sum int64) {
	width, end, stored := int(r[8+measure]), r.locateMeasure(measure), r.getSlots()
	if width == 0 {
		return 0
	}
	// A comparison mostly takes the first hours or the last slot, which are consecutive in the row.
	for slots &= stored; slots != 0; {
		first := slots & -slots
		skipped := stored &^ slots & -first
		run := slots & (skipped&-skipped - 1)
		position := end + width*bits.OnesCount64(uint64(stored&(first-1)))
		for range bits.OnesCount64(uint64(run)) {
			position += width
			sum += r.readValue(position, width)
		}
		slots &^= run
	}
	return sum
}

// addInPlace adds c to the row, unless that lacks its slot or is too narrow.
func (r hourRow) addInPlace(c *change) (isAdded bool) {
	width, slots := int(r[8+c.measure]), r.getSlots()
	if width == 0 || !slots.Has(int(c.slot)) {
		return false
	}
	start := r.locateMeasure(int(c.measure)) + width*bits.OnesCount64(uint64(slots&(1<<c.slot-1)))
	value := r.readValue(start+width, width) + c.delta
	if getWidth(value) > width {
		return false
	}
	for index := range width {
		r[start+index] = byte(value >> (8 * index))
	}
	return true
}

// hourTable holds the rows of some stores on one day, in one array that the collector need not scan.
type hourTable struct {
	// known has the stores whose row the table has.
	known sums.Bitmap
	// starts holds the offset in data of each row, by store. That of the others is 0, where the empty row is.
	starts []uint32
	data   []byte
	// replacedBytes is the part of data that no start refers to.
	replacedBytes int
}

func newHourTable() *hourTable { return &hourTable{data: make([]byte, rowHeaderSize)} }

func (t *hourTable) getRow(store int) hourRow {
	if store < len(t.starts) {
		return t.data[t.starts[store]:]
	}
	return t.data
}

// prefetchRows makes the cache misses of the rows of stores overlap.
func (t *hourTable) prefetchRows(stores sums.Bitmap) {
	const usualRowSize = 192
	for store := range stores.IterateStores {
		row := t.getRow(store)
		sums.PrefetchBytes(row[:min(len(row), usualRowSize)])
	}
}

// startRow makes the next bytes that are appended to data the row of store.
func (t *hourTable) startRow(store int) {
	t.known.Add(store)
	t.starts = append(t.starts, make([]uint32, max(0, store+1-len(t.starts)))...)
	t.starts[store] = uint32(len(t.data))
}

// addChange ignores a store that is not known.
func (t *hourTable) addChange(c *change) {
	store := int(c.store)
	if c.measure >= hourlyMeasureCount || !tableSlots.Has(int(c.slot)) || !t.known.Contains(store) {
		return
	}
	row := t.getRow(store)
	if row.addInPlace(c) {
		return
	}
	var values slotValues
	for measure := range values {
		row.addSlots(values[measure][:], 1, measure, tableSlots, 1)
	}
	values[c.measure][c.slot] += c.delta
	t.replacedBytes += row.getSize()
	t.startRow(store)
	t.data = appendRow(t.data, &values)
	if t.replacedBytes > len(t.data)/2 {
		t.keepStores(t.known)
	}
}

// keepStores drops the rows of other stores, and the replaced ones.
func (t *hourTable) keepStores(stores sums.Bitmap) {
	old, byteCount := *t, rowHeaderSize
	stores = old.known.Subtract(old.known.Subtract(stores))
	for store := range stores.IterateStores {
		byteCount += old.getRow(store).getSize()
	}
	*t = hourTable{data: make([]byte, rowHeaderSize, byteCount+byteCount/16), starts: make([]uint32, len(old.starts))}
	t.copyRows(&old, stores)
}

// copyRows replaces the rows of stores with those of source.
func (t *hourTable) copyRows(source *hourTable, stores sums.Bitmap) {
	for store := range stores.IterateStores {
		row := source.getRow(store)
		t.startRow(store)
		t.data = append(t.data, row[:row.getSize()]...)
	}
}
