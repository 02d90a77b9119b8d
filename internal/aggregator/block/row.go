package block

import (
	"cmp"
	"slices"

	"github.com/storesum/storesum/internal/cell"
)

// Key is a cell.Key without its Day, and orders as cell.Compare does. It is plane<<16 | product, where a plane
// is one combination of View, Span and Slot.
type Key uint64

// Planes 0 to NoSlot hold the ViewPartition cells of one day by slot. A cell with Span s is in plane NoSlot+s or
// refundsPaidPlane+s.
const (
	breakdownInPlane  = uint32(cell.NoSlot) + 1<<16
	breakdownOutPlane = breakdownInPlane + 1
	refundsPaidPlane  = breakdownOutPlane + 1
	weeklyInPlane     = refundsPaidPlane + 1<<16
	planeCount        = weeklyInPlane + 2
)

func makeKey(plane uint32, product int) Key { return Key(plane)<<16 | Key(product) }

// GetKey returns the Key of a well-formed cell key.
func GetKey(key *cell.Key) Key {
	plane := uint32(key.Slot)
	if key.View != cell.ViewPartition {
		plane = breakdownInPlane + uint32(key.View-cell.ViewBreakdownIn)
		if key.View.IsWeekly() {
			plane = weeklyInPlane + uint32(key.View-cell.ViewWeeklyIn)
		}
	}
	return makeKey(plane+uint32(key.Span), int(key.Product))
}

func (k Key) getPlane() uint32 { return uint32(k >> 16) }

// GetProduct returns the cell's product.
func (k Key) GetProduct() int { return int(uint16(k)) }

// ToCellKey is the inverse of GetKey.
func (k Key) ToCellKey(day cell.Day) cell.Key {
	key := cell.Key{Day: day, Product: cell.Product(k), Slot: cell.NoSlot}
	switch plane := k.getPlane(); {
	case plane < uint32(cell.NoSlot):
		key.Slot = cell.Slot(plane)
	case plane < breakdownInPlane:
		key.Span = uint16(plane - uint32(cell.NoSlot))
	case plane < refundsPaidPlane:
		key.View = cell.ViewBreakdownIn + cell.View(plane-breakdownInPlane)
	case k.IsWeekly():
		key.View = cell.ViewWeeklyIn + cell.View(plane-weeklyInPlane)
	default:
		key.View, key.Span = cell.ViewRefundsPaid, uint16(plane-refundsPaidPlane)
	}
	return key
}

// RefundsPaidSlot is the index of ViewRefundsPaid cells among a block's slot totals.
const RefundsPaidSlot = int(cell.NoSlot) + 1

const slotTotalCount = RefundsPaidSlot + 1

// GetTotalSlot returns the index of the slot total that includes the cell, if there is one.
func (k Key) GetTotalSlot() (int, bool) {
	if plane := k.getPlane(); plane <= uint32(cell.NoSlot) {
		return int(plane), true
	}
	return RefundsPaidSlot, k.getPlane() == refundsPaidPlane
}

// IsBreakdown reports whether the cell belongs to one of the two breakdown views.
func (k Key) IsBreakdown() bool { return k.getPlane()-breakdownInPlane < 2 }

// IsInProductTotals reports whether the cell counts in day-grain totals by product.
func (k Key) IsInProductTotals() bool { return k.getPlane() <= uint32(cell.NoSlot) || k.IsBreakdown() }

// Row is a cell of a known day, a sum of such cells, or a difference between two sums.
type Row struct {
	Key    Key
	Values Values
}

// GetCellValues returns the measures that a cell has.
func (v *Values) GetCellValues() *cell.Values { return (*cell.Values)(v[:cell.MeasureCount]) }

// copyCellValues avoids the temporary copy that the compiler makes for an array assignment through pointers.
func copyCellValues(target, source *cell.Values) {
	target[0], target[1], target[2], target[3] = source[0], source[1], source[2], source[3]
	target[4], target[5], target[6] = source[4], source[5], source[6]
}

// extendRows appends count rows with unspecified contents.
func extendRows(rows []Row, count int) []Row { return slices.Grow(rows, count)[:len(rows)+count] }

// AppendRows appends a row for each of cells. A retracted cell becomes an empty row.
func AppendRows(rows []Row, cells []cell.Cell) []Row {
	start := len(rows)
	rows = extendRows(rows, len(cells))
	for index := range cells {
		source, row := &cells[index], &rows[start+index]
		row.Key, row.Values[CellCount] = GetKey(&source.Key), 1
		copyCellValues(row.Values.GetCellValues(), &source.Values)
		if source.Values.IsEmpty() {
			row.Values[CellCount] = 0
		}
	}
	return rows
}

// AppendCells appends the cell of day for each of rows.
func AppendCells(cells []cell.Cell, day cell.Day, rows []Row) []cell.Cell {
	start := len(cells)
	cells = slices.Grow(cells, len(rows))[:start+len(rows)]
	for index := range rows {
		source, target := &rows[index], &cells[start+index]
		// Assigning a whole key would stall on store forwarding, so hourly cells set each field.
		if plane := source.Key.getPlane(); plane <= uint32(cell.NoSlot) {
			target.Day, target.Span, target.Product = day, 0, cell.Product(source.Key)
			target.Slot, target.View = cell.Slot(plane), cell.ViewPartition
		} else {
			target.Key = source.Key.ToCellKey(day)
		}
		copyCellValues(&target.Values, source.Values.GetCellValues())
	}
	return cells
}

// AppendSum appends the non-empty rows of left + factor*right. The inputs and the result are ascending by key.
func AppendSum(output, left, right []Row, factor int64) []Row {
	output = slices.Grow(output, len(left)+len(right))
	for len(left) > 0 || len(right) > 0 {
		output = output[:len(output)+1]
		row := &output[len(output)-1]
		if len(right) == 0 || len(left) > 0 && left[0].Key <= right[0].Key {
			*row, left = left[0], left[1:]
		} else {
			*row = Row{Key: right[0].Key}
		}
		if len(right) > 0 && right[0].Key == row.Key {
			for measure, value := range &right[0].Values {
				row.Values[measure] += factor * value
			}
			right = right[1:]
		}
		if row.Values.IsEmpty() {
			output = output[:len(output)-1]
		}
	}
	return output
}

// SumHours replaces the hourly rows of each product with one row in NoSlot. It reuses the memory of rows.
func SumHours(rows []Row) []Row {
	for index := range rows {
		if key := rows[index].Key; key.getPlane() < uint32(cell.NoSlot) {
			rows[index].Key = makeKey(uint32(cell.NoSlot), key.GetProduct())
		}
	}
	count, _ := slices.BinarySearchFunc(rows, uint32(cell.NoSlot)+1, func(row Row, plane uint32) int {
		return cmp.Compare(row.Key.getPlane(), plane)
	})
	totals, summed := sumProducts(nil, rows[:count]), rows[:0]
	for product := range totals {
		if !totals[product].IsEmpty() {
			summed = append(summed, Row{makeKey(uint32(cell.NoSlot), product), totals[product]})
		}
	}
	return append(summed, rows[count:]...)
}

// sumProducts returns the day-grain totals of rows, indexed by product, in the memory of buffer.
func sumProducts(buffer []Values, rows []Row) []Values {
	totals := buffer[:0]
	for index := range rows {
		if row := &rows[index]; row.Key.IsInProductTotals() {
			product := row.Key.GetProduct()
			if product >= len(totals) {
				totals = append(totals, make([]Values, product+1-len(totals))...)
			}
			totals[product].Add(&row.Values)
		}
	}
	return totals
}

// DiscardShoppers gives Shoppers, which is meaningless in a sum, the value that takes no space in a table.
func (v *Values) DiscardShoppers() { v[cell.Shoppers] = v[cell.Baskets] }
