package privacy

import (
	"math"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
)

// The work on a table is linear in its lines. A step is about one visit of an edge.
// journal/decisions/folding-off-the-lock.md has the steps that real tables need.
const (
	baseStepLimit    = 50_000_000
	stepLimitPerLine = 400
	// passStepsPerLine is the cost of merging columns and building a graph.
	passStepsPerLine = 10
)

// table is one day's hidden table. Each line is in one row and one column; only their sums are published. A category
// with a column has no line in a rest of department, so no flag has to say which categories are complete. Such flags
// could list one basket.
type table struct {
	*Buffer
	// hourlyBaskets holds, by category, the baskets in the day's hourly cells.
	hourlyBaskets  map[cell.Product]int64
	shoppers       shopperCounter
	lines          []*tableLine
	remainingSteps int
}

type tableLine struct {
	row        int32
	shopper    int32
	rowProduct cell.Product
	column     cell.Product
	category   cell.Product
	slot       cell.Slot
	rowSlot    cell.Slot
	basket.Amount
}

// newTable takes the day's released cells, which have no breakdown yet.
func newTable(b *Buffer, rows []foldedRow, released []cell.Cell) *table {
	t := &table{Buffer: b, hourlyBaskets: map[cell.Product]int64{}}
	for _, c := range released {
		t.hourlyBaskets[c.Product] += c.Values[cell.Baskets]
	}
	for rowIndex, row := range rows {
		lines := make([]tableLine, len(row.lines))
		for index, l := range row.lines {
			lines[index] = tableLine{
				row: int32(rowIndex), shopper: t.shoppers.getIndex(t.resolveShopper(l.shopper, 0)), rowProduct: row.key.Product,
				column: l.product, category: l.product, slot: l.slot, rowSlot: row.key.Slot, Amount: l.Amount,
			}
			t.lines = append(t.lines, &lines[index])
		}
	}
	return t
}

func (t *table) getStepLimit() int { return baseStepLimit + stepLimitPerLine*len(t.lines) }

// countLineShoppers starts a new set in t.shoppers with lines, and returns its count.
func (t *table) countLineShoppers(lines []*tableLine) int {
	t.shoppers.reset()
	for _, l := range lines {
		t.shoppers.addLine(l.shopper, l.Cents)
	}
	return t.shoppers.count
}

func (t *table) groupLines(getProduct func(*tableLine) cell.Product) [][]*tableLine {
	return groupByProduct(t.lines, len(t.catalog.Products), getProduct)
}

func getColumn(l *tableLine) cell.Product     { return l.column }
func getRowProduct(l *tableLine) cell.Product { return l.rowProduct }
func isInHourlyRow(l *tableLine) bool         { return l.rowSlot != cell.NoSlot }

// isRefined reports whether the line's column says more about it than its row does.
func isRefined(l *tableLine) bool { return l.column != l.rowProduct && l.column != cell.RestOfStore }

// protectCuts coarsens the table until every non-empty cut has k shoppers, or no line is refined. Each pass moves lines
// to a coarser column or removes rows. When stepLimit is reached, all lines move, which can happen twice.
func (t *table) protectCuts(stepLimit int) {
	t.remainingSteps = stepLimit
	for slices.ContainsFunc(t.lines, isRefined) {
		t.mergeSmallColumns()
		t.remainingSteps -= passStepsPerLine * len(t.lines)
		crossing := newGraph(t).findWeakLines()
		switch {
		case t.remainingSteps < 0:
			t.demoteLines(t.lines)
			t.remainingSteps = stepLimit
		case len(crossing) == 0:
			return
		case slices.ContainsFunc(crossing, isRefined):
			// Their categories may keep their columns, so a rest of department must not take these lines.
			moveLines(slices.DeleteFunc(crossing, func(l *tableLine) bool { return !isRefined(l) }), cell.RestOfStore)
		default:
			t.removeRows(crossing)
		}
	}
}

// removeRows removes the rows that have one of lines.
func (t *table) removeRows(lines []*tableLine) {
	isRemoved := map[int32]bool{}
	for _, l := range lines {
		isRemoved[l.row] = true
	}
	t.lines = slices.DeleteFunc(t.lines, func(l *tableLine) bool { return isRemoved[l.row] })
}

// demoteLines moves each refined line to the next coarser column.
func (t *table) demoteLines(lines []*tableLine) {
	for _, l := range lines {
		switch {
		case !isRefined(l):
		case l.rowProduct != cell.RestOfStore:
			l.column = l.rowProduct
		default:
			l.column = t.getParent(l.column)
		}
	}
}

func (t *table) isSmall(column []*tableLine) bool {
	return len(column) > 0 && t.countLineShoppers(column) < t.catalog.Privacy.MinShoppers
}

func (t *table) demoteSmallCategories() {
	for product, lines := range t.groupLines(getColumn) {
		if t.isCategory(cell.Product(product)) && t.isSmall(lines) {
			t.demoteLines(lines)
		}
	}
}

// mergeSmallColumns removes the columns under k, from fine to coarse.
func (t *table) mergeSmallColumns() {
	t.demoteSmallCategories()

	// A remainder that takes in a category keeps its department exact, but shows that it is not empty. The k shoppers of
	// an hourly row hide who is in it. The day cell does not: it could list the departments of one late basket.
	columns := t.groupLines(getColumn)
	for index, lines := range columns {
		product := cell.Product(index)
		if product == cell.RestOfStore || t.isCategory(product) || !t.isSmall(lines) {
			continue
		}
		if !slices.ContainsFunc(lines, isInHourlyRow) || !t.absorbSmallestColumn(columns, product) {
			moveLines(lines, cell.RestOfStore)
		}
	}
	columns = t.groupLines(getColumn)
	if t.isSmall(columns[cell.RestOfStore]) {
		t.absorbSmallestColumn(columns, cell.RestOfStore)
	}
}

func moveLines(lines []*tableLine, column cell.Product) {
	for _, l := range lines {
		l.column = column
	}
}

// absorbSmallestColumn merges into remainder the smallest column that it may contain, and reports whether there is one.
// The size includes the hourly cells, so that a popular category with few folded lines keeps its column.
func (t *table) absorbSmallestColumn(columns [][]*tableLine, remainder cell.Product) bool {
	var smallest []*tableLine
	smallestSize := int64(math.MaxInt64)
	for index, lines := range columns {
		product := cell.Product(index)
		isInside := product != remainder && (remainder == cell.RestOfStore || t.getParent(product) == remainder)
		if size := int64(len(lines)) + t.hourlyBaskets[product]; isInside && len(lines) > 0 && size < smallestSize {
			smallest, smallestSize = lines, size
		}
	}
	moveLines(smallest, remainder)
	return smallest != nil
}

// listCells returns the column sums and the negated row sums. Each rest of department is exclusive. The rest of store
// is never marked, even if it is: the mark would say what the under k shoppers of a weak cut bought.
func (t *table) listCells(day cell.Day) []cell.Cell {
	columns := t.sumGroups(getBreakdownKey(day, cell.ViewBreakdownIn, 0), 1, getColumn)
	for index := range columns {
		if c := &columns[index]; c.Product != cell.RestOfStore && !t.isCategory(c.Product) {
			c.Values[cell.ExclusiveSales] = c.Values[cell.SalesCents]
		}
	}
	return append(columns, t.sumGroups(getBreakdownKey(day, cell.ViewBreakdownOut, 0), -1, getRowProduct)...)
}

// sumGroups returns a cell for each product that getProduct gives a line. It has key, with that product.
func (t *table) sumGroups(key cell.Key, sign int64, getProduct func(*tableLine) cell.Product) (cells []cell.Cell) {
	for index, lines := range t.groupLines(getProduct) {
		if len(lines) == 0 {
			continue
		}
		key.Product = cell.Product(index)
		c := cell.Cell{Key: key}
		for _, l := range lines {
			c.Values[cell.SalesCents] += sign * l.Cents
			c.Values[cell.Units] += sign * l.Units
		}
		// Every row has k shoppers, even if their lines cancel out in a sum of rows.
		c.Values[cell.Shoppers] = int64(max(t.countLineShoppers(lines), t.catalog.Privacy.MinShoppers))
		if t.isCategory(c.Product) {
			c.Values[cell.Baskets] = int64(len(lines))
		}
		cells = append(cells, c)
	}
	return cells
}
