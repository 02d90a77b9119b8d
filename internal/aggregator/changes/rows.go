package changes

import (
	"slices"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// rowBuilder turns the cells of a store-day into its rows. They are valid until its next use.
type rowBuilder struct {
	catalog      *chain.Catalog
	cells        []block.Row
	hours        []model.StoreHour
	categoryRows []model.CategoryRow
	// These are indexed by product.
	daily, weekly []model.Amounts
	isCovered     []bool
}

func addAmounts(sum *model.Amounts, values *block.Values) {
	sum.SalesCents += values[cell.SalesCents]
	sum.Units += values[cell.Units]
	sum.RefundCents += values[cell.RefundCents]
	sum.RefundUnits += values[cell.RefundUnits]
}

// addRows adds b.cells to target, which is day in calendar.
func (b *rowBuilder) addRows(target *model.StoreDay, day cell.Day, calendar *layout.Calendar) {
	b.hours, b.categoryRows, b.daily, b.weekly = b.hours[:0], b.categoryRows[:0], b.daily[:0], b.weekly[:0]
	for cells := b.cells; len(cells) > 0; {
		// These cells have one view and slot, and ascend by product.
		key, count := cells[0].Key.ToCellKey(day), 1
		for firstKey := cells[0].Key - block.Key(key.Product); count < len(cells); count++ {
			if next := cells[count].Key; next-block.Key(next.GetProduct()) != firstKey {
				break
			}
		}
		switch {
		case key.Span > 0: // It is booked on its last day.
		case key.View == cell.ViewRefundsPaid:
			target.RefundPaidCents, target.RefundPaidUnits = cells[0].Values[cell.RefundCents], cells[0].Values[cell.RefundUnits]
		case key.View.IsWeekly():
			b.weekly = addByProduct(b.weekly, cells[:count])
		case key.View == cell.ViewPartition:
			b.addHour(target, key, cells[:count], calendar)
			fallthrough
		case cells[0].Key.IsBreakdown():
			b.daily = addByProduct(b.daily, cells[:count])
		}
		cells = cells[count:]
	}
	target.Hours, target.WeekAdjustments = b.hours, b.listCategoryRows(b.weekly)
	target.Categories = b.listCategoryRows(b.daily)
	b.markCoveredRows(target.Categories)
}

func addByProduct(sums []model.Amounts, cells []block.Row) []model.Amounts {
	sums = append(sums, make([]model.Amounts, max(0, cells[len(cells)-1].Key.GetProduct()+1-len(sums)))...)
	for index := range cells {
		addAmounts(&sums[cells[index].Key.GetProduct()], &cells[index].Values)
	}
	return sums
}

func (b *rowBuilder) addHour(target *model.StoreDay, key cell.Key, cells []block.Row, calendar *layout.Calendar) {
	var hour model.StoreHour
	if key.Slot == cell.NoSlot {
		target.AreHoursExact = false
	} else {
		times := calendar.GetHours(key.Day)
		hour.Hour = layout.FormatTime(b.catalog, layout.DimensionHour, times.LocalStart[key.Slot])
		hour.UTCHour = layout.FormatTime(b.catalog, layout.DimensionUTCHour, times.UTCStart[key.Slot])
	}
	var total block.Values
	start := len(b.categoryRows)
	b.categoryRows = append(b.categoryRows, make([]model.CategoryRow, len(cells))...)
	hour.Categories = b.categoryRows[start:]
	for index := range cells {
		hour.Categories[index].CategoryKey = uint16(cells[index].Key.GetProduct())
		addAmounts(&hour.Categories[index].Amounts, &cells[index].Values)
		total.Add(&cells[index].Values)
	}
	b.markCoveredRows(hour.Categories)
	addAmounts(&hour.Amounts, &total)
	addAmounts(&target.Amounts, &total)
	hour.Footfall, target.Footfall = total[cell.Footfall], target.Footfall+total[cell.Footfall]
	b.hours = append(b.hours, hour)
}

func (b *rowBuilder) listCategoryRows(sums []model.Amounts) []model.CategoryRow {
	start := len(b.categoryRows)
	for product, amounts := range sums {
		if amounts != (model.Amounts{}) {
			b.categoryRows = append(b.categoryRows, model.CategoryRow{CategoryKey: uint16(product), Amounts: amounts})
		}
	}
	return b.categoryRows[start:]
}

// markCoveredRows sets MayLackFolded for each category of rows whose query would have a folded row as unallocated.
func (b *rowBuilder) markCoveredRows(rows []model.CategoryRow) {
	products, coversAll := b.catalog.Products, false
	b.isCovered = slices.Grow(b.isCovered[:0], len(products))[:len(products)]
	clear(b.isCovered)
	for index := 0; index < len(rows) && !coversAll; index++ {
		key := int(rows[index].CategoryKey)
		coversAll = key == int(cell.RestOfStore) || key >= len(products)
		if !coversAll {
			for _, member := range products[key].Members {
				b.isCovered[member] = true
			}
		}
	}
	for index := range rows {
		key := int(rows[index].CategoryKey)
		rows[index].MayLackFolded = key >= len(products) || (coversAll || b.isCovered[key]) && products[key].IsCategory()
	}
}
