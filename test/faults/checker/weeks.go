package checker

import (
	"math"
	"time"
)

// This file follows "Weekly breakdown" in docs/internals/folding.md and "Whole weeks" in docs/reference/queries.md.

const (
	viewWeeklyIn  = 4
	viewWeeklyOut = 5
	weekLength    = 7
)

func (k cellKey) isWeekly() bool { return k.view >= viewWeeklyIn }

// usesWeek reports whether q reads the weekly cells of firstDay, which is in its range.
func (q *query) usesWeek(chain *catalog, firstDay int) bool {
	startsWeek := time.Unix(int64(firstDay)*secondsPerDay, 0).UTC().Weekday() == chain.WeekStart
	return startsWeek && firstDay+weekLength-1 <= int(q.To) && !q.isHourly() && !q.hasDimension("day") &&
		(q.hasDimension("category") || q.Filter.Category != nil)
}

// comparesWeek reports whether a side leaves out no sale of a store's week from firstDay, or of the earlier week.
func comparesWeek(source *answer, store *catalogStore, state *storeState, firstDay, offset int, isTotal bool) bool {
	for day := firstDay; day < firstDay+weekLength; day++ {
		current, previous := classifyDay(source, store, state, day), classifyDay(source, store, state, day-offset)
		isKept := min(current.endRank, previous.endRank) == math.MaxInt &&
			(isTotal || current.isLikeForLike && previous.isLikeForLike)
		if !isKept && state.sumView(day, viewPartition).SalesCents|state.sumView(day-offset, viewPartition).SalesCents != 0 {
			return false
		}
	}
	return offset%weekLength == 0
}

// canBeInWeeklyCell reports whether group is in a daily rest of department that the weekly cell with key can refine.
func canBeInWeeklyCell(key cellKey, group *lineGroup) bool {
	column := group.cells[viewBreakdownIn]
	return column != nil && key.day <= column.day && column.day < key.day+weekLength &&
		column.product != group.category && column.product != 0 &&
		(key.product == column.product || key.view == viewWeeklyIn && key.product == group.category)
}
