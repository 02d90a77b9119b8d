package block

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/storesum/storesum/internal/cell"
)

// TableEncoder builds tables.
type TableEncoder struct {
	// PageSize is the number of bytes after which a page ends. A point lookup reads one page.
	PageSize         int
	directory, pages []byte
	pageStart        int
	page             page
	group            groupEncoder
}

// Reset starts a table.
func (e *TableEncoder) Reset() {
	e.directory, e.pages, e.pageStart, e.group.laneMask = e.directory[:0], e.pages[:0], 0, 0
}

// Add sets one lane of one group. Calls must be strictly ascending by id, then lane.
func (e *TableEncoder) Add(id uint32, lane int, values *Values) {
	g := &e.group
	if id != g.id {
		e.finishGroup()
		g.id = id
	}
	c, rank := &g.columns, bits.OnesCount32(g.laneMask)
	c[0][rank], c[1][rank], c[2][rank], c[3][rank] = values[0], values[1], values[2], values[3]
	c[4][rank], c[5][rank], c[6][rank], c[7][rank] = values[4], values[5], values[6], values[7]
	g.laneMask |= 1 << (uint(lane) % 32)
}

func (e *TableEncoder) finishGroup() {
	g := &e.group
	if g.laneMask == 0 {
		return
	}
	if len(e.pages)-e.pageStart >= e.PageSize || g.id-e.page.lastGroup > maxGroupGap {
		e.finishPage()
	}
	if len(e.pages) == e.pageStart {
		e.page = page{firstGroup: g.id, lastGroup: g.id}
	}
	g.isWide = false
	e.pages = g.encode(e.pages, g.id-e.page.lastGroup)
	e.page.lastGroup, e.page.isWide, g.laneMask = g.id, e.page.isWide || g.isWide, 0
}

func (e *TableEncoder) finishPage() {
	if len(e.pages) == e.pageStart {
		return
	}
	end := uint32(len(e.pages))
	if e.page.isWide {
		end |= widePageFlag
	}
	for _, field := range [...]uint32{e.page.firstGroup, e.page.lastGroup, end, ComputeChecksum(e.pages[e.pageStart:])} {
		e.directory = binary.LittleEndian.AppendUint32(e.directory, field)
	}
	e.pageStart = len(e.pages)
}

// Finish appends the table to output. An empty table has no bytes.
func (e *TableEncoder) Finish(output []byte) []byte {
	e.finishGroup()
	e.finishPage()
	if len(e.directory) == 0 {
		return output
	}
	start := len(output)
	output = binary.LittleEndian.AppendUint64(output, uint64(len(e.directory)/pageEntrySize)<<32)
	output = append(output, e.directory...)
	binary.LittleEndian.PutUint32(output[start:], ComputeChecksum(output[start+4:]))
	return append(output, e.pages...)
}

// groupEncoder holds the values of the lanes in laneMask, without gaps, by measure.
type groupEncoder struct {
	id       uint32
	laneMask uint32
	isWide   bool // Some column is 64 bits wide.
	columns  groupSums
}

func appendUint24(output []byte, value uint32) []byte {
	return append(output, byte(value), byte(value>>8), byte(value>>16))
}

// encode appends the group to output. It overwrites the columns with their residuals.
func (g *groupEncoder) encode(output []byte, gap uint32) []byte {
	count, start, header := bits.OnesCount32(g.laneMask), len(output), gap<<groupGapShift
	output = appendUint24(output, 0)
	if g.laneMask != allLanes {
		header |= hasLaneMask
		output = appendUint24(output, g.laneMask)
	}
	columns := &g.columns
	if unitPrice := subtractUnitPrice(columns[cell.SalesCents][:count], columns[cell.Units][:count]); unitPrice != 0 {
		header |= hasUnitPrice
		output = binary.LittleEndian.AppendUint16(output, unitPrice)
	}
	var refundMask uint32
	var refundCount int
	var footfall, extraCells int64
	for rank, remaining := 0, g.laneMask; rank < min(count, Lanes); rank, remaining = rank+1, remaining&(remaining-1) {
		baskets := columns[cell.Baskets][rank]
		columns[cell.Units][rank] -= baskets
		columns[cell.Shoppers][rank] = baskets - columns[cell.Shoppers][rank]
		footfall |= columns[cell.Footfall][rank]
		extraCells |= columns[CellCount][rank] - 1
		if cents, units := columns[cell.RefundCents][rank], columns[cell.RefundUnits][rank]; cents|units != 0 {
			columns[cell.RefundCents][refundCount], columns[cell.RefundUnits][refundCount] = cents, units
			refundMask |= remaining & -remaining
			refundCount++
		}
	}
	output = g.appendColumn(output, cell.Baskets, count)
	output = g.appendColumn(output, cell.Units, count)
	output = g.appendColumn(output, cell.SalesCents, count)
	if refundMask != 0 {
		header |= hasRefunds
		output = g.appendColumn(appendUint24(output, refundMask), cell.RefundCents, refundCount)
		output = g.appendColumn(output, cell.RefundUnits, refundCount)
	}
	if footfall != 0 {
		header |= hasFootfall
		output = g.appendColumn(output, cell.Footfall, count)
	}
	if extraCells != 0 {
		header |= hasCellCount
		output = g.appendColumn(output, CellCount, count)
	}
	output = g.appendColumn(output, cell.Shoppers, count)
	appendUint24(output[:start], header|uint32(len(output)-start))
	return output
}

// subtractUnitPrice subtracts units times their mean price from sales and returns that price, or returns 0 and
// changes nothing if that would not make the group smaller.
func subtractUnitPrice(sales, units []int64) uint16 {
	var salesSum, unitSum int64
	for rank, value := range sales {
		salesSum += value
		unitSum += units[rank]
	}
	if len(sales) < 3 || unitSum == 0 {
		return 0
	}
	price := salesSum / unitSum
	if price <= 0 || price > math.MaxUint16 {
		return 0
	}
	var residuals [Lanes]int64
	for rank, value := range sales {
		residuals[rank] = value - price*units[rank]
	}
	_, plainWidth := measureRange(sales)
	if _, width := measureRange(residuals[:len(sales)]); (plainWidth-width)*len(sales) <= 16 {
		return 0
	}
	copy(sales, residuals[:])
	return uint16(price)
}

// measureRange returns the minimum of values and the number of bits in the largest difference from it.
func measureRange(values []int64) (base int64, width int) {
	low, high := values[0], values[0]
	for _, value := range values {
		low, high = min(low, value), max(high, value)
	}
	return low, bits.Len64(uint64(high - low))
}

func (g *groupEncoder) appendColumn(output []byte, measure cell.Measure, count int) []byte {
	values := g.columns[measure][:count]
	base, width := measureRange(values)
	sizeIndex := 0
	if base != 0 {
		sizeIndex = min(bits.Len64(uint64(base^base>>63))/8+1, len(baseSizes)-1)
	}
	output = append(output, byte(sizeIndex*widthCodeCount+min(width, maxNarrowWidth+1)))
	output = binary.LittleEndian.AppendUint64(output, uint64(base))[:len(output)+baseSizes[sizeIndex]]
	if width == 0 {
		return output
	}
	if width > maxNarrowWidth {
		g.isWide, width = true, 64
	}
	return AppendBits(output, values, base, width)
}

// AppendBits appends each of values minus base in width bits, lowest bit first, and pads the result to a byte.
func AppendBits(output []byte, values []int64, base int64, width int) []byte {
	end := len(output) + (len(values)*width+7)/8
	var word uint64
	var filled uint
	for _, value := range values {
		offset := uint64(value - base)
		word |= offset << (filled % 64)
		filled += uint(width)
		if filled >= 64 {
			output = binary.LittleEndian.AppendUint64(output, word)
			filled -= 64
			word = offset >> (uint(width) - filled)
		}
	}
	return binary.LittleEndian.AppendUint64(output, word)[:end]
}
