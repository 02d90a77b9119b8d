package block

import (
	"encoding/binary"
	"math/bits"

	"github.com/storesum/storesum/internal/cell"
)

// A group starts with a 24-bit header: its size in bytes, flags for the optional fields, and the distance from
// the previous group's id. See docs/internals/formats/block.md.
const (
	groupHeaderSize = 3
	groupSizeMask   = 1<<11 - 1
	hasLaneMask     = 1 << 11
	hasUnitPrice    = 1 << 12
	hasRefunds      = 1 << 13
	hasFootfall     = 1 << 14
	hasCellCount    = 1 << 15
	groupGapShift   = 16
	maxGroupGap     = 255
	allLanes        = 1<<Lanes - 1
)

// A column's descriptor byte is baseSizeIndex*widthCodeCount + widthCode. The last width code means 64 bits.
const (
	maxNarrowWidth = 40
	widthCodeCount = maxNarrowWidth + 2
)

var baseSizes = [...]int{0, 1, 2, 3, 4, 8}

// columnLayout is a decoded descriptor byte. The assembly kernel depends on the offsets of its fields.
type columnLayout struct {
	valueMask uint64
	baseMask  int64
	width     uint32
	baseSize  uint32
	baseShift uint32
	isValid   bool
}

var columnLayouts = func() (layouts [256]columnLayout) {
	for descriptor := range len(baseSizes) * widthCodeCount {
		width, baseSize := descriptor%widthCodeCount, baseSizes[descriptor/widthCodeCount]
		if width > maxNarrowWidth {
			width = 64
		}
		layouts[descriptor] = columnLayout{
			valueMask: 1<<width - 1, baseMask: -int64(min(baseSize, 1)),
			width: uint32(width), baseSize: uint32(baseSize), baseShift: uint32(64-8*baseSize) % 64, isValid: true,
		}
	}
	return layouts
}()

// packedColumn is a column within a group's bytes.
type packedColumn struct {
	base            int64
	valueMask       uint64
	firstBit, width uint
}

func (c *packedColumn) getValue(data []byte, rank uint) int64 {
	bit := c.firstBit + rank*c.width
	return c.base + int64(binary.LittleEndian.Uint64(data[bit/8:bit/8+8])>>(bit%8)&c.valueMask)
}

// group is a parsed group. Each column has one value per lane of laneMask, or of refundMask for the two refund columns.
type group struct {
	id, laneMask, refundMask uint32
	unitPrice                int64
	columns                  [MeasureCount]packedColumn
	data                     []byte // Continues for Padding bytes after size.
	offset, size             int
	// isWide means that some column is 64 bits wide, and isMalformed that some field does not fit.
	isWide, isMalformed bool
	// skippedLanes, if not 0, makes a visit pass over the groups that have no other lane, without parsing them.
	skippedLanes uint32
	// needsOnlyCounts lets parseColumns locate no other column than CellCount.
	needsOnlyCounts bool
}

func readUint24(data []byte) uint32 { return binary.LittleEndian.Uint32(data) & (1<<24 - 1) }

// readBytes returns the data at the current offset, and moves past byteCount bytes of it.
func (g *group) readBytes(byteCount int) []byte {
	data := g.data[g.offset:]
	if g.offset+byteCount > g.size {
		g.isMalformed = true
	} else {
		g.offset += byteCount
	}
	return data
}

func (g *group) parseColumn(measure cell.Measure, laneMask uint32) {
	layout := &columnLayouts[g.data[g.offset]]
	shift := layout.baseShift % 64
	base := int64(binary.LittleEndian.Uint64(g.data[g.offset+1:])) << shift >> shift & layout.baseMask
	headerSize := 1 + int(layout.baseSize)
	column := &g.columns[measure]
	column.base, column.valueMask = base, layout.valueMask
	column.firstBit, column.width = 8*uint(g.offset+headerSize), uint(layout.width)
	g.readBytes(headerSize + (bits.OnesCount32(laneMask)*int(layout.width)+7)/8)
	if layout.width > maxNarrowWidth {
		g.isWide = true
	}
	if !layout.isValid {
		g.isMalformed = true
	}
}

// parseColumns locates the columns of the group of size bytes at the start of data, and reports whether it is well
// formed.
func (g *group) parseColumns(data []byte, size int) bool {
	g.data, g.offset, g.size, g.isWide, g.isMalformed = data[:size+Padding], 0, size, false, false
	g.laneMask, g.refundMask, g.unitPrice = allLanes, 0, 0
	header := readUint24(g.readBytes(groupHeaderSize))
	if header&hasLaneMask != 0 {
		g.laneMask = readUint24(g.readBytes(3))
	}
	if g.needsOnlyCounts && header&hasCellCount == 0 {
		g.columns[CellCount] = packedColumn{base: 1}
		return !g.isMalformed
	}
	if header&hasUnitPrice != 0 {
		g.unitPrice = int64(binary.LittleEndian.Uint16(g.readBytes(2)))
	}
	g.parseColumn(cell.Baskets, g.laneMask)
	g.parseColumn(cell.Units, g.laneMask)
	g.parseColumn(cell.SalesCents, g.laneMask)
	if header&hasRefunds != 0 {
		g.refundMask = readUint24(g.readBytes(3))
		g.parseColumn(cell.RefundCents, g.refundMask)
		g.parseColumn(cell.RefundUnits, g.refundMask)
	}
	g.columns[cell.Footfall], g.columns[CellCount] = packedColumn{}, packedColumn{base: 1}
	if header&hasFootfall != 0 {
		g.parseColumn(cell.Footfall, g.laneMask)
	}
	if header&hasCellCount != 0 {
		g.parseColumn(CellCount, g.laneMask)
	}
	g.parseColumn(cell.Shoppers, g.laneMask)
	return !g.isMalformed && g.offset == size && g.refundMask&^g.laneMask == 0
}

// appendRows appends a row for each lane, with the key firstKey + lane*keyStep.
func (g *group) appendRows(rows []Row, firstKey, keyStep Key) []Row {
	var targets [1]groupSums
	if g.isWide || !addPageVector(g.data[:g.size], -int64(g.data[groupGapShift/8]), targets[:], AllMeasures) {
		g.addTo(&targets[0], AllMeasures)
	}
	index, c := len(rows), &targets[0]
	rows = extendRows(rows, bits.OnesCount32(g.laneMask))
	for remaining := g.laneMask; remaining != 0; index, remaining = index+1, remaining&(remaining-1) {
		lane, v := bits.TrailingZeros32(remaining), &rows[index].Values
		rows[index].Key = firstKey + Key(lane)*keyStep
		v[0], v[1], v[2], v[3] = c[0][lane], c[1][lane], c[2][lane], c[3][lane]
		v[4], v[5], v[6], v[7] = c[4][lane], c[5][lane], c[6][lane], c[7][lane]
	}
	return rows
}

// addTo is the portable scan kernel.
func (g *group) addTo(target *groupSums, measures MeasureSet) {
	data, columns := g.data, &g.columns
	for rank, remaining := uint(0), g.laneMask; remaining != 0; rank, remaining = rank+1, remaining&(remaining-1) {
		lane := bits.TrailingZeros32(remaining)
		baskets := columns[cell.Baskets].getValue(data, rank)
		units := baskets + columns[cell.Units].getValue(data, rank)
		target[cell.Baskets][lane] += baskets
		target[cell.Units][lane] += units
		target[cell.SalesCents][lane] += g.unitPrice*units + columns[cell.SalesCents].getValue(data, rank)
	}
	g.addColumn(&target[cell.RefundCents], cell.RefundCents, g.refundMask, 1)
	g.addColumn(&target[cell.RefundUnits], cell.RefundUnits, g.refundMask, 1)
	if measures.Has(cell.Footfall) {
		g.addColumn(&target[cell.Footfall], cell.Footfall, g.laneMask, 1)
	}
	if measures.Has(CellCount) {
		g.addColumn(&target[CellCount], CellCount, g.laneMask, 1)
	}
	if measures.Has(cell.Shoppers) {
		g.addColumn(&target[cell.Shoppers], cell.Baskets, g.laneMask, 1)
		g.addColumn(&target[cell.Shoppers], cell.Shoppers, g.laneMask, -1)
	}
}

func (g *group) addColumn(sums *[Lanes]int64, measure cell.Measure, laneMask uint32, sign int64) {
	column := &g.columns[measure]
	if column.base == 0 && column.width == 0 {
		return
	}
	for rank := uint(0); laneMask != 0; rank, laneMask = rank+1, laneMask&(laneMask-1) {
		sums[bits.TrailingZeros32(laneMask)] += sign * column.getValue(g.data, rank)
	}
}
