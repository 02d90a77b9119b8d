package block

import "github.com/storesum/storesum/internal/cell"

// EncodeGrid appends a block whose AddCells adds grid, and whose AddSlotTotals adds totals, apart from Shoppers.
func (c *Codec) EncodeGrid(output []byte, grid *Grid, totals *Sums) []byte {
	addLane := func(id uint32, lane int, values Values) {
		values.DiscardShoppers()
		if !values.IsEmpty() {
			c.table.Add(id, lane, &values)
		}
	}
	addGroups := func(firstGroup uint32, sums *Sums) {
		for index := range sums.groups {
			if sums.groups[index] == emptyGroup {
				continue
			}
			for lane := range Lanes {
				addLane(firstGroup+uint32(index), lane, sums.Get(index*Lanes+lane))
			}
		}
	}
	c.table.Reset()
	c.table.PageSize = scanPageSize
	addGroups(slotTotalsRegion, totals)
	addGroups(hoursRegion, &grid.Hours)
	for hour := range Lanes {
		for product := range grid.RepeatedHours.groups {
			id := getPlaneStart(uint32(Lanes+hour)) + uint32(product/Lanes)
			addLane(id, product%Lanes, grid.RepeatedHours.Get(product*Lanes+hour))
		}
	}
	addLane(getPlaneStart(uint32(cell.NoSlot)), int(cell.RestOfStore), grid.WholeDay)
	return c.table.Finish(output)
}

var emptyGroup groupSums
