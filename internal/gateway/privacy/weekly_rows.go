package privacy

import (
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
)

// minWeeklyWindowDays is the shortest correction window with weekly breakdowns. A weekly row holds shopper hashes until
// its week closes, and they must not outlast the raw data.
const minWeeklyWindowDays = 2 * cell.DaysPerWeek

// findCoreRows returns the rows of t that have k shopper-disjoint paths to its largest vertex, even if each rest of
// department is split into its categories. See weeklyTable for their purpose.
func (t *table) findCoreRows() map[int32]bool {
	split := &table{Buffer: t.Buffer, shoppers: shopperCounter{cents: make([]int64, len(t.shoppers.cents))}}
	for _, l := range t.lines {
		// A line whose category has left its rest is omitted: the category's lines in two rests must not share a vertex.
		switch {
		case l.column == cell.RestOfStore || t.isCategory(l.column):
			split.lines = append(split.lines, l)
		case l.column == t.getParent(l.category):
			refined := *l
			refined.column = l.category
			split.lines = append(split.lines, &refined)
		}
	}
	isCore := map[int32]bool{}
	if len(split.lines) == 0 {
		return isCore
	}
	split.remainingSteps = split.getStepLimit()
	g := newGraph(split)
	_, reached := g.searchPath(g.vertices[0], func(*edge) bool { return true })
	component := slices.Clone(reached)
	g.vertices[0].isCertified = true
	g.certifyVertices() // At the step limit, fewer vertices are certified, which is safe.
	for _, v := range component {
		if v.isRow() && v.isCertified {
			isCore[v.edges[0].lines[0].row] = true
		}
	}
	return isCore
}

// recordWeeklyRows keeps each rest of department of t, the released table of day, that has k shoppers in core rows. The
// lines of other rows become anonymous.
func (r *run) recordWeeklyRows(day cell.Day, t *table) {
	isInRest := func(l *tableLine) bool { return l.column != cell.RestOfStore && !r.isCategory(l.column) }
	r.extendedWeeks = append(r.extendedWeeks, r.catalog.GetWeekStart(day))
	if r.catalog.CorrectionWindowDays < minWeeklyWindowDays || !slices.ContainsFunc(t.lines, isInRest) {
		return
	}
	shoppers, isCore := make([]basket.Shopper, len(t.shoppers.cents)), t.findCoreRows()
	for shopper, index := range t.shoppers.indexes {
		shoppers[index] = shopper
	}
	for _, lines := range t.groupLines(getColumn) {
		if len(lines) == 0 || !isInRest(lines[0]) {
			continue
		}
		row := foldedRow{key: getBreakdownKey(day, cell.ViewBreakdownIn, lines[0].column)}
		t.shoppers.reset()
		for _, l := range lines {
			added := foldedLine{shopper: basket.Anonymous, product: l.category, slot: cell.NoSlot, Amount: l.Amount}
			if isCore[l.row] && l.shopper != anonymousIndex {
				added.shopper = shoppers[l.shopper]
				t.shoppers.addLine(l.shopper, l.Cents)
			}
			row.lines = append(row.lines, added)
		}
		if t.shoppers.count >= r.minShoppers {
			r.weeklyRows = append(r.weeklyRows, row)
		}
	}
}

// deferCategories moves to its rest of department each category of t, the table of day, that a pending row of the same
// week may contain, unless those rows have k of its shoppers. Otherwise a category with one slow day would get no
// weekly column, and that day's whole rest would widen its bounds.
//
// Released cells show which rows may contain a category, so the result does not distinguish 0 shoppers from k-1. A
// category with an hourly cell keeps its column, as firstShoppers promises. So does one with 2k shoppers, or the first
// day of a promotion would not show.
func (r *run) deferCategories(day cell.Day, t *table) {
	folded, mayBeFolded := newFirstShoppers(r.Buffer), make([]bool, len(r.catalog.Products))
	for _, row := range r.weeklyRows {
		if r.catalog.GetWeekStart(row.key.Day) != r.catalog.GetWeekStart(day) {
			continue
		}
		folded.addRow(row)
		for _, member := range r.catalog.Products[row.key.Product].Members {
			// After a move between departments, deferred lines would go to another table than row.
			if r.getParent(member) == row.key.Product && !r.hasDailyColumn(row.key.Day, member) {
				mayBeFolded[member] = true
			}
		}
	}
	for index, lines := range t.groupLines(getColumn) {
		product := cell.Product(index)
		if mayBeFolded[product] && !folded.isQualified(product) && t.hourlyBaskets[product] == 0 &&
			t.countLineShoppers(lines) < 2*r.minShoppers {
			t.demoteLines(lines)
		}
	}
}

func (r *run) hasDailyColumn(day cell.Day, product cell.Product) bool {
	return r.cells.hasCell(getBreakdownKey(day, cell.ViewBreakdownIn, product))
}
