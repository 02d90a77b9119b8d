package gateway

// No id shows whether a quarantined sale is new or replayed, but control totals can. If they equal the adopted day plus
// the quarantined sales, in cents and in footfall, the day lacks exactly as much as those sales add.

import (
	"maps"
	"slices"

	"github.com/storesum/storesum/internal/cell"
)

// saveAdoptedSales sets q.AdoptedSales. It follows the log's records, which are no evidence of a late upload.
func (q *quarantine) saveAdoptedSales() {
	q.AdoptedSales = map[cell.Day]cell.Values{}
	for day, counted := range q.Counted {
		if _, hasHeld := q.Held[day]; !hasHeld {
			q.AdoptedSales[day] = counted.Sales
		}
	}
}

// countNewLateSales takes the sales that control totals show to be new out of the quarantine. A later replay of their
// day is then compared with the adopted cells alone.
func (e *engine) countNewLateSales(held *quarantine) {
	for _, day := range slices.Sorted(maps.Keys(held.Held)) {
		days, counted := held.getJoinedDays(day), held.Counted[day]
		if days.First < days.Last || !e.hasOnlyNewSales(held, day) {
			continue
		}
		uncounted := splitRefunds(held.computeExcess(days)).Sales
		counted.Sales = held.AdoptedSales[day]
		uncounted.Add(&counted.Sales)
		e.addUnattributed(days, uncounted)
		held.Counted[day] = counted
		held.GainedDays.add(day, day)
		delete(held.Held, day)
		delete(held.Margins, day)
		delete(held.Reserves, day) // A later excess may lack its buyers.
	}
}

// hasOnlyNewSales reports whether the quarantine has only sales of day, and its control totals count them beside the
// adopted ones. Sales that equal the adopted ones are a whole replay, which the totals count twice.
func (e *engine) hasOnlyNewSales(held *quarantine, day cell.Day) bool {
	adopted, isAdopted := held.AdoptedSales[day]
	totals, quarantined, sum := e.state.ControlTotals[day], held.Held[day], e.state.Received[day]
	hasOnlySales := quarantined.FirstRefund == 0 && held.Margins[day].Voided == (cell.Values{})
	if !isAdopted || !hasOnlySales || quarantined.Sales[cell.Footfall] <= 0 || quarantined.Sales == adopted {
		return false
	}
	sum.Sales.Add(&adopted)
	sum.Paid = sum.Paid.Add(held.Counted[day].Paid)
	return totals.canVerify() && totals.Footfall != nil && totals.findDifferences(sum) == nil
}
