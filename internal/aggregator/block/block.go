package block

import (
	"iter"
	"math/bits"
	"slices"

	"github.com/storesum/storesum/internal/cell"
)

// Block is the table of one day's rows, with their totals by slot. The zero Block is empty.
type Block struct {
	Table
	// rows, if not nil, is the decoded table. Reading a few rows is many times faster than decoding them.
	rows []Row
}

// WithRows returns b with its decoded rows attached. It keeps a reference to rows. The Add methods then read only
// those, and accept them in any order and with repeated keys.
func (b *Block) WithRows(rows []Row) Block { return Block{b.Table, rows} }

// GetRows returns the rows that WithRows attached, or nil.
func (b *Block) GetRows() []Row { return b.rows }

// Parse verifies the page directory of data. The result refers to data.
func Parse(data []byte) (Block, error) {
	table, err := ParseTable(data)
	return Block{Table: table}, err
}

// ParseVolatile is Parse for data that can change at any time, as a mapped file can. Reads verify and decode copies
// in buffer. The caller of Bytes must do the same.
func ParseVolatile(data []byte, buffer *CopyBuffer) (Block, error) {
	table, err := parseTable(data, buffer)
	return Block{Table: table}, err
}

// Grid accumulates ViewPartition cells by product and slot.
type Grid struct {
	// Hours holds slots 0 to 23 at index product*24+hour, and RepeatedHours slots 24 to 47. Set Measures in both.
	Hours, RepeatedHours Sums
	// WholeDay holds the cells with NoSlot, whose product is RestOfStore.
	WholeDay Values
}

func (g *Grid) add(key Key, values *Values) {
	switch slot := int(key.getPlane()); {
	case slot < Lanes:
		g.Hours.Add(key.GetProduct()*Lanes+slot, values)
	case slot < int(cell.NoSlot):
		g.RepeatedHours.Add(key.GetProduct()*Lanes+slot-Lanes, values)
	case slot == int(cell.NoSlot):
		g.WholeDay.Add(values)
	}
}

// listRows yields the attached rows.
func (b *Block) listRows(yield func(Key, *Values) bool) {
	for index := range b.rows {
		if !yield(b.rows[index].Key, &b.rows[index].Values) {
			return
		}
	}
}

// listPlanes yields the planes before endPlane that the planes region has.
func (b *Block) listPlanes(endPlane uint32) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for index := b.findPage(planesRegion); b.hasPageBefore(index, getPlaneStart(endPlane)); {
			plane := (b.getField(index, firstGroupField) - planesRegion) / planeStride
			if !yield(plane) {
				return
			}
			for b.hasPageBefore(index, getPlaneStart(plane+1)) {
				index++
			}
		}
	}
}

// HasGroups reports whether a page overlaps the groupCount groups from firstGroup on.
func (b *Block) HasGroups(firstGroup, groupCount uint32) bool {
	return b.hasPageBefore(b.findPage(firstGroup), firstGroup+groupCount)
}

// AddCells adds the ViewPartition cells that cover at most one day to grid.
func (b *Block) AddCells(grid *Grid) error {
	if b.rows != nil {
		for key, row := range b.listRows {
			grid.add(key, row)
		}
		return nil
	}
	if err := b.AddRange(&grid.Hours, hoursRegion, productLimit); err != nil {
		return err
	}
	return b.visitPartitionPlanes(nil, func(key Key, values Values) { grid.add(key, &values) })
}

// AddSlotTotals adds the totals over all products to sums, indexed by slot or RefundsPaidSlot.
func (b *Block) AddSlotTotals(sums *Sums) error {
	if b.rows != nil {
		for key, row := range b.listRows {
			if slot, hasTotal := key.GetTotalSlot(); hasTotal {
				sums.Add(slot, row)
			}
		}
		return nil
	}
	return b.AddRange(sums, slotTotalsRegion, slotGroupCount)
}

// AddProductSlots adds the ViewPartition cells of each of products, which ascend, to its element of sums, indexed by
// slot. It verifies each page once.
func (b *Block) AddProductSlots(sums []Sums, products []int) error {
	addRow := func(key Key, values Values) {
		if index, found := slices.BinarySearch(products, key.GetProduct()); found && key.getPlane() <= uint32(cell.NoSlot) {
			sums[index].Add(int(key.getPlane()), &values)
		}
	}
	if b.rows != nil {
		for key, row := range b.listRows {
			addRow(key, *row)
		}
		return nil
	}
	var p page
	var err error
	for index := 0; index < len(products) && err == nil; index++ {
		id := hoursRegion + uint32(products[index])
		if p.data == nil || p.lastGroup < id {
			pageIndex := b.findPage(id)
			if !b.hasPageBefore(pageIndex, id+1) {
				continue
			}
			p, err = b.readPage(pageIndex)
		}
		if err == nil {
			sums[index].growGroups(1)
			err = p.add(sums[index].groups[:1], id, sums[index].Measures)
		}
	}
	if err != nil {
		return err
	}
	return b.visitPartitionPlanes(products, addRow)
}

// visitPartitionPlanes visits the ViewPartition cells of an encoded block that cover at most one day, and are not in
// hoursRegion. It skips the products that products lacks, unless that is nil.
func (b *Block) visitPartitionPlanes(products []int, visit func(Key, Values)) error {
	if !b.HasGroups(planesRegion, (uint32(cell.NoSlot)+1)*planeStride) {
		return nil
	}
	var g group
	return b.visitGroups(&g, planesRegion, getPlaneStart(uint32(cell.NoSlot)+1), func() {
		first, lanes := int(g.id%planeStride)*Lanes, uint32(allLanes)
		if products != nil {
			position, _ := slices.BinarySearch(products, first)
			for lanes = 0; position < len(products) && products[position] < first+Lanes; position++ {
				lanes |= 1 << (products[position] - first)
			}
		}
		for lanes &= g.laneMask; lanes != 0; lanes &= lanes - 1 {
			var values Values
			lane := bits.TrailingZeros32(lanes)
			g.readLane(lane, &values)
			values[cell.Shoppers] = values[cell.Baskets] - g.columns[cell.Shoppers].getValue(g.data, getRank(g.laneMask, lane))
			visit(makeKey((g.id-planesRegion)/planeStride, first+lane), values)
		}
	})
}

func (b *Block) addPlaneValue(values *Values, plane uint32, product int) error {
	return b.AddValue(values, getPlaneStart(plane)+uint32(product/Lanes), product%Lanes)
}

// AddCell adds the row with the key target, if there is one, to values.
func (b *Block) AddCell(values *Values, target Key) error {
	if b.rows != nil {
		for key, row := range b.listRows {
			if key == target {
				values.Add(row)
			}
		}
		return nil
	}
	if plane := target.getPlane(); plane < Lanes {
		if err := b.AddValue(values, hoursRegion+uint32(target.GetProduct()), int(plane)); err != nil {
			return err
		}
	}
	return b.addPlaneValue(values, target.getPlane(), target.GetProduct())
}

// AddTotal adds the ViewPartition cells that cover at most one day to values. It overwrites scratch.
func (b *Block) AddTotal(values *Values, scratch *Sums) error {
	if b.rows != nil {
		for key, row := range b.listRows {
			if key.getPlane() <= uint32(cell.NoSlot) {
				values.Add(row)
			}
		}
		return nil
	}
	return b.addLanes(values, slotTotalsRegion, RefundsPaidSlot, scratch)
}

// addLanes adds laneCount consecutive lanes, starting at firstGroup, to values.
func (b *Block) addLanes(values *Values, firstGroup uint32, laneCount int, scratch *Sums) error {
	scratch.Reset()
	scratch.Measures = AllMeasures
	err := b.AddRange(scratch, firstGroup, uint32(laneCount+Lanes-1)/Lanes)
	for index := range scratch.groups {
		scratch.groups[index].addLanesTo(values, min(Lanes, laneCount-index*Lanes), AllMeasures)
	}
	return err
}

// ListSpanRows returns the rows that cover several days.
func (b *Block) ListSpanRows() (rows []Row, err error) {
	spanPlanes := [...][2]uint32{{uint32(cell.NoSlot) + 1, breakdownInPlane}, {refundsPaidPlane + 1, weeklyInPlane}}
	for _, planes := range spanPlanes {
		if err == nil && b.HasGroups(getPlaneStart(planes[0]), (planes[1]-planes[0])*planeStride) {
			rows, err = b.decodePlanes(rows, new(group), planes[0], planes[1])
		}
	}
	return rows, err
}

// IsByProduct reports whether the block is what the ByProduct layout makes of its rows.
func (b *Block) IsByProduct() bool {
	return !b.HasGroups(planesRegion, Lanes*planeStride) && !b.HasGroups(productTotalsRegion, planeGroupCount)
}
