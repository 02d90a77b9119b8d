package importer

// A till posts its receipts under its own ids, so its journal repeats them under others. No mapping can correct that.

import (
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/importer/receipt"
)

// matchLiveReceipts adds to matches the till's transaction that has the second and the totals of each of newEntries,
// in the lanes and days in which that is no accident. Those days then need the tills' totals.
func (p *importPlan) matchLiveReceipts(newEntries []*receipt.Entry, matches map[string]*recordedReceipt) {
	p.presumedDays = map[cell.Day]bool{}
	listCopies := func(e *receipt.Entry) []*recordedReceipt {
		return slices.DeleteFunc(p.recorded.listUnmatched(e.Time), func(r *recordedReceipt) bool {
			return !r.isLive || r.time.Unix() != e.Time.Unix() || !r.hasTotals(e.ListTotals())
		})
	}
	hasCopy := func(e *receipt.Entry) bool { return len(listCopies(e)) > 0 }
	if !slices.ContainsFunc(newEntries, hasCopy) {
		return
	}
	similar := p.recorded.findSimilar(newEntries)
	var evident []*receipt.Entry
	for _, entries := range groupByLaneDay(newEntries) {
		_, isCoincident := p.recorded.findCoincidence(entries, coincidenceRules[0])
		for _, e := range entries {
			if isCoincident || slices.Contains(listCopies(e), similar[e]) {
				evident = append(evident, e)
			}
		}
	}
	slices.SortFunc(evident, receipt.CompareEntries)
	for _, e := range evident {
		if copies := listCopies(e); len(copies) > 0 {
			found := copies[max(slices.Index(copies, similar[e]), 0)]
			matches[e.ID], found.isMatched, p.presumedDays[e.GetDay()] = found, true, true
		}
	}
}
