package block

import (
	"math/bits"
	"slices"

	"github.com/storesum/storesum/internal/cell"
)

// The regions of a block's table, as group ids. They are more than maxGroupGap apart, so none shares a page.
const (
	slotTotalsRegion    = 0
	productTotalsRegion = 1 << 12
	hoursRegion         = 1 << 13 // One group per product, one lane per hour.
	planesRegion        = 1 << 17 // planeStride groups per plane, one lane per product.
	planeStride         = 1 << 12
	productLimit        = 1 << 16
	planeGroupCount     = (productLimit + Lanes - 1) / Lanes
	slotGroupCount      = uint32(slotTotalCount+Lanes-1) / Lanes
)

func getPlaneStart(plane uint32) uint32 { return planesRegion + plane*planeStride }

// appendCellRows appends the rows of a group in the hours region or the planes region.
func (g *group) appendCellRows(rows []Row) []Row {
	if g.id < planesRegion {
		return g.appendRows(rows, makeKey(0, int(g.id-hoursRegion)), makeKey(1, 0))
	}
	return g.appendRows(rows, makeKey((g.id-planesRegion)/planeStride, int(g.id%planeStride)*Lanes), 1)
}

// Layout selects how a block is encoded. Every Block method accepts every layout.
type Layout int

const (
	// BySlot groups adjacent products. It suits the few hours of one delta.
	BySlot Layout = iota
	// ByProduct groups the hours of each product. It is the smallest layout for a whole day.
	ByProduct
)

// Pages are small, for point lookups, except in the hours region, which is mostly scanned.
const (
	lookupPageSize = 512
	scanPageSize   = 2048
)

// Codec converts between rows and blocks, and keeps its buffers between calls. The zero value is ready.
type Codec struct {
	table    TableEncoder
	offsets  []int32
	order    []int32
	group    group
	unsorted []Row
}

// Encode appends the block of rows, which must be non-empty rows in strictly ascending order, to output.
func (c *Codec) Encode(output []byte, rows []Row, layout Layout) []byte {
	c.table.Reset()
	c.table.PageSize = lookupPageSize
	c.addSlotTotals(rows)
	if layout != BySlot {
		c.table.PageSize = scanPageSize
		rows = c.addHours(rows)
	}
	for index := range rows {
		row := &rows[index]
		product := uint32(row.Key.GetProduct())
		c.table.Add(getPlaneStart(row.Key.getPlane())+product/Lanes, int(product%Lanes), &row.Values)
	}
	return c.table.Finish(output)
}

func (c *Codec) addSlotTotals(rows []Row) {
	for len(rows) > 0 {
		// Local sums stay in registers.
		var sales, units, baskets, refundCents, refundUnits, footfall, cellCount int64
		key, count := rows[0].Key, 0
		for ; count < len(rows) && rows[count].Key.getPlane() == key.getPlane(); count++ {
			v := &rows[count].Values
			sales, units = sales+v[cell.SalesCents], units+v[cell.Units]
			baskets, footfall = baskets+v[cell.Baskets], footfall+v[cell.Footfall]
			refundCents, refundUnits = refundCents+v[cell.RefundCents], refundUnits+v[cell.RefundUnits]
			cellCount = cellCount + v[CellCount]
		}
		total := Values{
			cell.SalesCents: sales, cell.Units: units, cell.Baskets: baskets, cell.RefundCents: refundCents,
			cell.RefundUnits: refundUnits, cell.Footfall: footfall, CellCount: cellCount,
		}
		total.DiscardShoppers()
		if slot, hasTotal := key.GetTotalSlot(); hasTotal && !total.IsEmpty() {
			c.table.Add(slotTotalsRegion+uint32(slot/Lanes), slot%Lanes, &total)
		}
		rows = rows[count:]
	}
}

// addHours adds the rows of slots 0 to 23 in product order, by a counting sort, and returns the other rows.
func (c *Codec) addHours(rows []Row) []Row {
	count := 0
	for c.offsets = c.offsets[:0]; count < len(rows) && rows[count].Key.getPlane() < Lanes; count++ {
		product := rows[count].Key.GetProduct()
		if product >= len(c.offsets) {
			c.offsets = append(c.offsets, make([]int32, product+1-len(c.offsets))...)
		}
		c.offsets[product]++
	}
	convertCountsToOffsets(c.offsets)
	c.order = slices.Grow(c.order[:0], count)[:count]
	for index := range count {
		offset := &c.offsets[rows[index].Key.GetProduct()]
		c.order[*offset] = int32(index)
		*offset++
	}
	for _, index := range c.order {
		row := &rows[index]
		c.table.Add(hoursRegion+uint32(row.Key.GetProduct()), int(row.Key.getPlane()), &row.Values)
	}
	return rows[count:]
}

func convertCountsToOffsets(counts []int32) (total int32) {
	for index, count := range counts {
		counts[index], total = total, total+count
	}
	return total
}

// Decode appends the rows of b, ascending by key.
func (c *Codec) Decode(rows []Row, b *Block) ([]Row, error) {
	if b.rows != nil {
		return append(rows, b.rows...), nil
	}
	rows, err := c.decodeHours(rows, b)
	if err != nil {
		return nil, err
	}
	return b.decodePlanes(rows, &c.group, 0, planeCount)
}

// decodeHours transposes the hours region into slot order.
func (c *Codec) decodeHours(rows []Row, b *Block) ([]Row, error) {
	var offsets [Lanes]int32
	g, unsorted := &c.group, c.unsorted[:0]
	err := b.visitGroups(g, hoursRegion, hoursRegion+productLimit, func() {
		unsorted = g.appendCellRows(unsorted)
		for remaining := g.laneMask; remaining != 0; remaining &= remaining - 1 {
			offsets[bits.TrailingZeros32(remaining)]++
		}
	})
	c.unsorted = unsorted
	start, count := len(rows), int(convertCountsToOffsets(offsets[:]))
	rows = extendRows(rows, count)
	for index := range unsorted {
		offset := &offsets[unsorted[index].Key.getPlane()]
		rows[start+int(*offset)] = unsorted[index]
		*offset++
	}
	return rows, err
}

// decodePlanes appends the rows that the planes region has in [firstPlane, endPlane).
func (b *Block) decodePlanes(rows []Row, g *group, firstPlane, endPlane uint32) ([]Row, error) {
	err := b.visitGroups(g, getPlaneStart(firstPlane), getPlaneStart(endPlane), func() { rows = g.appendCellRows(rows) })
	return rows, err
}
