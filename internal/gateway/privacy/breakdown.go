package privacy

import (
	"maps"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
)

// foldedRow is the sales of one released folded part: a row of its day's hidden table.
type foldedRow struct {
	key cell.Key
	// lastSequence is that of the part's routes.
	lastSequence uint64
	lines        []foldedLine
}

type foldedLine struct {
	shopper basket.Shopper
	product cell.Product
	slot    cell.Slot
	basket.Amount
}

func getBreakdownKey(day cell.Day, view cell.View, product cell.Product) cell.Key {
	return cell.Key{Day: day, Slot: cell.NoSlot, View: view, Product: product}
}

// recordFoldedRow keeps the sales of p for the daily breakdown. Sales posted from another day stay in the row: if they
// were left out, the cell minus the row would be their total. They keep their categories, since one line without any
// would widen the bounds of all. They lose their slot, so that their refunds keep to the day cell.
func (r *run) recordFoldedRow(p *lineGroup) {
	if !r.isCategory(p.key.Product) {
		r.foldedRows = append(r.foldedRows, r.newFoldedRow(p))
	}
}

func (r *run) newFoldedRow(p *lineGroup) foldedRow {
	row := foldedRow{key: p.key, lastSequence: r.lastSequence, lines: make([]foldedLine, 0, len(p.items))}
	for _, i := range p.items {
		added := foldedLine{
			shopper: r.resolveShopper(i.entry.shopper, i.entry.sequence),
			product: i.line.product, slot: i.entry.slot, Amount: i.line.Amount,
		}
		if i.entry.day != p.key.Day {
			added.slot = cell.NoSlot
		}
		row.lines = append(row.lines, added)
	}
	return row
}

func isBreakdown(c cell.Cell) bool {
	return c.View == cell.ViewBreakdownIn || c.View == cell.ViewBreakdownOut
}

func (r *run) retractBreakdown(day cell.Day) {
	r.retractedBreakdowns = append(r.retractedBreakdowns, day)
	r.retractWeeklyBreakdowns(day)
	for _, c := range r.cells.listCells(day) {
		if isBreakdown(c) {
			r.cells.setValues(c.Key, cell.Values{})
		}
	}
}

// releaseBreakdowns releases the breakdown of each closed day that has none. Each row is offered once, so
// published tables never share a line.
func (r *run) releaseBreakdowns() {
	closedRows := map[cell.Day][]foldedRow{}
	var openRows []foldedRow
	for _, row := range r.foldedRows {
		if day := row.key.Day; r.closed.contains(day) && !r.isArriving(day) {
			closedRows[day] = append(closedRows[day], row)
		} else {
			openRows = append(openRows, row)
		}
	}
	r.foldedRows = openRows
	for _, day := range slices.Sorted(maps.Keys(closedRows)) {
		if slices.ContainsFunc(r.cells.listCells(day), isBreakdown) {
			r.caveats.addRows(closedRows[day]...)
		} else {
			r.releaseBreakdown(day, closedRows[day])
		}
	}
}

// releaseBreakdown releases the table of rows, unless it would refine no line or exceed the cells of a day, and
// routes later refunds to its columns.
func (r *run) releaseBreakdown(day cell.Day, rows []foldedRow) {
	t := newTable(r.Buffer, rows, r.cells.listCells(day))
	r.deferCategories(day, t)
	t.protectCuts(t.getStepLimit())
	cells := t.listCells(day)
	if !slices.ContainsFunc(t.lines, isRefined) || !r.cells.canAddCells(day, len(cells)) {
		r.caveats.addRows(rows...)
		return
	}
	r.addBreakdownCaveats(t, rows)
	r.recordWeeklyRows(day, t)
	for _, c := range cells {
		r.cells.addValues(c.Key, c.Values)
	}
	// Lines without a category are routed too. A refund in an hourly cell would show that its sale is one of them.
	previous := &tableLine{row: -1}
	for _, l := range t.lines {
		if l.row == previous.row && l.slot == previous.slot && l.category == previous.category {
			continue
		}
		previous = l
		sold, key := hour{day, l.slot}, getBreakdownKey(day, cell.ViewBreakdownIn, l.column)
		if l.column == cell.RestOfStore {
			key = getDayKey(day)
		}
		if saleRoute, target := r.findRoute(sold, rows[l.row].lastSequence, l.category); saleRoute != nil {
			saleRoute.setKey(sold, target, key)
		}
	}
}
