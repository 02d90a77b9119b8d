package sums

import (
	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
)

// breakdown holds what the ExcludedSales of one store-day follow from. By product, it has the number of a category's
// breakdown cells, and the cell.ExclusiveSales of a folded one. It is linear in the cells, which ExcludedSales are not.
type breakdown []int64

func (b *breakdown) reset(c *Columns) { *b = append((*b)[:0], make(breakdown, len(c.Products))...) }

// addCell adds a row of a block. It skips a later catalog's product, whose sums are rebuilt when that catalog arrives.
func (b breakdown) addCell(c *Columns, product, slot int, values *block.Values, sign int64) {
	switch {
	case slot != block.BreakdownSlot || product >= len(b):
	case c.Products[product].IsFolded:
		b[product] += sign * values[cell.ExclusiveSales]
	default:
		b[product] += sign * values[block.CellCount]
	}
}

// addExcludedSales adds the ExcludedSales of b to the categories of a finished row.
func (c *Columns) addExcludedSales(r row, b breakdown, sign int64) {
	for product, cents := range b {
		for index := 0; cents != 0 && index < len(c.members[product]); index++ {
			if category := c.members[product][index]; b[category] != 0 {
				r[c.Products[category].Own][ExcludedSales] += sign * cents
			}
		}
	}
}
