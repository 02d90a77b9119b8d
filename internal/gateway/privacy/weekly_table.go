package privacy

import (
	"cmp"
	"slices"

	"github.com/storesum/storesum/internal/cell"
)

// weeklyTable is the hidden table of one department and week. Its rows are daily columns of the product rest, and its
// columns are categories and rest again. All lines of one category are in one column.
//
// A line is now in three sums, so its coefficient in a linear combination is a(hourly row) + b(daily column) + c(weekly
// column), and certifying the two tables separately is not enough. Suppose that a combination covers under k shoppers.
// b+c is constant over the lines of one daily column and category, so a is constant over each day's core rows (see
// findCoreRows). On their lines, the combination is then one of the weekly table's rows and columns. That table is
// certified with the shoppers of core rows only, so c is constant in each of its components, and so within each daily
// column. What remains is a combination of hourly rows and daily columns, which the daily certificate shows to be
// empty.
type weeklyTable struct {
	*table
	rest cell.Product
}

// protectCuts coarsens the table until every non-empty cut has k shoppers, or no line is refined. Unlike a daily table,
// it moves no line to the rest of store, so it leaves the sum of its department unchanged.
func (t weeklyTable) protectCuts() {
	t.remainingSteps = t.getStepLimit()
	for slices.ContainsFunc(t.lines, isRefined) {
		t.remainingSteps -= passStepsPerLine * len(t.lines)
		t.demoteSmallCategories()
		g := newGraph(t.table)
		isWeak := len(g.findWeakLines()) > 0
		switch {
		case t.remainingSteps < 0:
			t.demoteLines(t.lines)
		case isWeak:
			t.removeWeakVertices(g)
		default:
			return
		}
	}
}

// removeWeakVertices takes the cheapest step that applies to the vertices that failed in g: categories join the rest,
// or else the rest takes in the smallest category, or else rows leave the table.
func (t weeklyTable) removeWeakVertices(g *graph) {
	var categoryLines, rowLines []*tableLine
	isRestWeak := len(g.weakEdges) > 0
	for _, v := range g.vertices {
		for index := 0; index < len(v.edges) && !v.isCertified; index++ {
			switch lines := v.edges[index].lines; {
			case v.isRow():
				rowLines = append(rowLines, lines...)
			case lines[0].column == t.rest:
				isRestWeak = true
			default:
				categoryLines = append(categoryLines, lines...)
			}
		}
	}
	categories := slices.DeleteFunc(t.groupLines(getColumn), func(lines []*tableLine) bool {
		return len(lines) == 0 || lines[0].column == t.rest
	})
	switch {
	case len(categoryLines) > 0 || len(categories) == 0:
		t.demoteLines(categoryLines)
	case isRestWeak:
		t.demoteLines(slices.MinFunc(categories, func(a, b []*tableLine) int { return cmp.Compare(len(a), len(b)) }))
	default:
		t.removeRows(rowLines)
	}
}
