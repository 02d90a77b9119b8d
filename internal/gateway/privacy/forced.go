package privacy

import (
	"cmp"
	"maps"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
)

// forceRemainder books sales of under k shoppers in the day cell of day, which has released sales. The daily breakdown
// leaves them out, since an observer can compute their total.
func (r *run) forceRemainder(day cell.Day, items []item) {
	remainder := r.newPart(getDayKey(day), items)
	if !holdsSales(cell.Cell{Key: remainder.key, Values: r.cells.getValues(remainder.key)}) {
		r.retractSmallestCell(day)
	}
	r.releasePart(remainder)
	r.caveats.addRows(r.newFoldedRow(remainder))
	r.recordRoutes([]*lineGroup{remainder})
}

// bookOnNearestDay plans carried, which no later day with pending sales took, for the nearest day with sales.
func (r *run) bookOnNearestDay(plans []*dayPlan, carried carryover) []*dayPlan {
	byDay := map[cell.Day]*dayPlan{}
	for _, day := range r.cells.listDays() {
		byDay[day] = &dayPlan{day: day}
	}
	for _, plan := range plans {
		byDay[plan.day] = plan
	}
	lastDay := carried.remainders[len(carried.remainders)-1][0].entry.day
	day, found := findNearestDay(slices.Sorted(maps.Keys(byDay)), lastDay, func(day cell.Day) bool {
		return len(byDay[day].parts) > 0 || r.hasSales(day)
	})
	if !found {
		r.bookInSpanCell(carried)
		return plans
	}
	r.bookRemainder(byDay[day], carried)
	if slices.Contains(plans, byDay[day]) {
		return plans
	}
	return append(plans, byDay[day])
}

// bookInSpanCell adds carried to the last multi-day cell with sales, if there is one. Only the first release made such
// cells, which can be all that a small store has.
func (r *run) bookInSpanCell(carried carryover) {
	for _, day := range slices.Backward(r.cells.listDays()) {
		for _, c := range r.cells.listCells(day) {
			if c.View == cell.ViewPartition && c.Span > 0 && c.Values[cell.Footfall] != 0 {
				r.releasePart(r.newPart(c.Key, carried.listItems()))
				return
			}
		}
	}
}

// findNearestDay returns the first usable one of days from day on, or else the last one before it. It reorders days,
// which are ascending. A settle needs the earlier days, since it releases everything and cannot wait for a later one.
func findNearestDay(days []cell.Day, day cell.Day, isUsable func(cell.Day) bool) (nearest cell.Day, found bool) {
	split, _ := slices.BinarySearch(days, day)
	slices.Reverse(days[:split])
	for _, candidate := range slices.Concat(days[split:], days[:split]) {
		if isUsable(candidate) {
			return candidate, true
		}
	}
	return 0, false
}

// retractSmallestCell gives the day cell k buyers, by moving into it the day's hourly cell with the fewest shoppers.
// It avoids a rest of department that the daily breakdown subtracts from, since the whole breakdown would go with it.
func (r *run) retractSmallestCell(day cell.Day) {
	isSource := func(c cell.Cell) bool {
		return c.Product != cell.RestOfStore && r.cells.hasCell(getBreakdownKey(day, cell.ViewBreakdownOut, c.Product))
	}
	candidates := slices.DeleteFunc(r.cells.listCells(day), func(c cell.Cell) bool { return !holdsSales(c) })
	retracted := slices.MinFunc(candidates, func(a, b cell.Cell) int {
		return cmp.Or(
			compareFlags(isSource(a), isSource(b)),
			cmp.Compare(a.Values[cell.Shoppers], b.Values[cell.Shoppers]),
			cmp.Compare(a.Values[cell.Footfall], b.Values[cell.Footfall]),
		)
	})
	if isSource(retracted) {
		r.retractBreakdown(day)
	}
	if isNegative(basket.GetSales(retracted.Values)) {
		r.caveats.addUnknownSigns(day)
	}
	retracted.Values[cell.Baskets] = 0
	r.cells.setValues(retracted.Key, cell.Values{})
	r.cells.addValues(getDayKey(day), retracted.Values)
	r.redirectRoutes(retracted.Key)
	for index := range r.foldedRows {
		if row := &r.foldedRows[index]; row.key == retracted.Key {
			row.key = getDayKey(day)
		}
	}
}
