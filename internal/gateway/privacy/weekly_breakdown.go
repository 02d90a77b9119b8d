package privacy

import (
	"slices"

	"github.com/storesum/storesum/internal/cell"
)

// releaseWeeklyBreakdowns releases a table for each department of each week that is complete. Each row is offered once,
// so tables never share a line, and the cells of a week can sum several.
func (r *run) releaseWeeklyBreakdowns() {
	tables := map[cell.Key][]foldedRow{}
	r.weeklyRows = slices.DeleteFunc(r.weeklyRows, func(row foldedRow) bool {
		key := cell.Key{Day: r.catalog.GetWeekStart(row.key.Day), Product: row.key.Product}
		if !r.isWeekComplete(cell.GetWeek(key.Day)) {
			return false
		}
		tables[key] = append(tables[key], row)
		return true
	})
	for _, key := range sortKeys(tables) {
		r.releaseWeeklyTable(key.Day, tables[key])
	}
}

// isWeekComplete reports whether week expects no further row. All days of imported history are closed from the start,
// so such a week waits while its days keep arriving.
func (r *run) isWeekComplete(week cell.DayRange) bool {
	for day := week.First; day <= week.Last; day++ {
		if !r.closed.contains(day) || r.isArriving(day) {
			return false
		}
	}
	return r.endsTrading() || !slices.Contains(r.extendedWeeks, week.First) || r.hasSales(week.Last)
}

// releaseWeeklyTable releases the table of rows, which have one product, unless it would refine no line or exceed the
// cells of a day.
func (r *run) releaseWeeklyTable(firstDay cell.Day, rows []foldedRow) {
	t := weeklyTable{newTable(r.Buffer, rows, nil), rows[0].key.Product}
	t.protectCuts()
	if !slices.ContainsFunc(t.lines, isRefined) {
		return
	}
	cells := slices.Concat(t.sumGroups(getBreakdownKey(firstDay, cell.ViewWeeklyIn, 0), 1, getColumn),
		t.sumGroups(getBreakdownKey(firstDay, cell.ViewWeeklyOut, 0), -1, getRowProduct),
		r.listExclusionChanges(firstDay, t, rows))
	if !r.cells.canAddCells(firstDay, len(cells)) {
		return
	}
	for _, c := range cells {
		r.cells.addValues(c.Key, c.Values)
	}
	// Every query that uses the table includes firstDay.
	r.caveats.addRows(newColumnRow(firstDay, t.rest, t.groupLines(getColumn)[t.rest]))
}

// listExclusionChanges returns the cell.ExclusionChange of each category of t. They follow from the table's sums and
// from the keys of the daily columns, so they disclose nothing. An aggregator could derive them only across days.
func (r *run) listExclusionChanges(firstDay cell.Day, t weeklyTable, rows []foldedRow) (cells []cell.Cell) {
	members, columns := r.catalog.Products[t.rest].Members, t.groupLines(getColumn)
	rowCents, restCents, totalCents := make([]int64, len(rows)), int64(0), int64(0)
	for _, l := range t.lines {
		rowCents[l.row], totalCents = rowCents[l.row]+l.Cents, totalCents+l.Cents
		if l.column == t.rest {
			restCents += l.Cents
		}
	}
	dailyExcludedCents := make([]int64, len(members))
	for rowIndex, row := range rows {
		for position, member := range members {
			if r.hasDailyColumn(row.key.Day, member) {
				dailyExcludedCents[position] += rowCents[rowIndex]
			}
		}
	}
	for position, member := range members {
		// Without a column, its lines are in the weekly rest, and also in the rests of its days without a column.
		possibleCents := min(restCents, totalCents-dailyExcludedCents[position])
		if len(columns[member]) > 0 {
			possibleCents = 0
		}
		if change := restCents - possibleCents - dailyExcludedCents[position]; change != 0 {
			cells = append(cells, cell.Cell{
				Key:    getBreakdownKey(firstDay, cell.ViewWeeklyOut, member),
				Values: cell.Values{cell.ExclusionChange: change, cell.Shoppers: int64(r.minShoppers)},
			})
		}
	}
	return cells
}

// retractWeeklyBreakdowns removes every table, released or pending, that can have a daily column of day as a row.
func (r *run) retractWeeklyBreakdowns(day cell.Day) {
	r.weeklyRows = slices.DeleteFunc(r.weeklyRows, func(row foldedRow) bool { return row.key.Day == day })
	// The chain's first weekday may have changed since the release.
	for firstDay := max(day-cell.DaysPerWeek+1, 0); firstDay <= day; firstDay++ {
		for _, c := range r.cells.listCells(firstDay) {
			if c.View.IsWeekly() {
				r.cells.setValues(c.Key, cell.Values{})
			}
		}
	}
}
