package importer

// A till posts its receipts under its own ids, so its journal repeats them under others. No mapping can correct that.

import (
	"maps"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/receipt"
)

// pairByMinute returns the till's transaction that has the minute and the totals of each of entries, a lane's day
// without seconds. It returns nil unless each has its own, and most have none a few minutes later.
func (s *recordedSet) pairByMinute(entries []*receipt.Entry) map[*receipt.Entry]*recordedReceipt {
	const controlShift = 3 * time.Minute
	pairs, isPaired, chanceCount := map[*receipt.Entry]*recordedReceipt{}, map[*recordedReceipt]bool{}, 0
	for _, e := range entries {
		if !mapping.IsWholeMinute(e.Time) {
			return nil
		}
		candidates := s.listUnmatched(e.Time)
		index := slices.IndexFunc(candidates,
			func(r *recordedReceipt) bool { return r.isLive && !isPaired[r] && r.hasTotals(e.ListTotals()) })
		if index < 0 {
			return nil
		}
		pairs[e], isPaired[candidates[index]] = candidates[index], true
		if s.findCoincident(e, e.Time.Add(controlShift), false) != nil {
			chanceCount++
		}
	}
	if _, isCoincident := s.findCoincidence(entries, coincidenceRules[1]); !isCoincident || 2*chanceCount > len(entries) {
		return nil
	}
	return pairs
}

// matchLiveReceipts adds to matches the till's transaction that has the time and the totals of each of newEntries,
// in the lanes and days in which that is no accident. Those days then need the tills' totals.
func (p *importPlan) matchLiveReceipts(newEntries []*receipt.Entry, matches map[string]*recordedReceipt) {
	p.presumedDays = map[cell.Day]bool{}
	groups := slices.SortedFunc(maps.Values(groupByLaneDay(newEntries)),
		func(a, b []*receipt.Entry) int { return receipt.CompareEntries(a[0], b[0]) })
	for _, entries := range groups {
		for e, found := range p.recorded.pairByMinute(entries) {
			matches[e.ID], found.isMatched, p.presumedDays[e.GetDay()] = found, true, true
		}
	}
	newEntries = selectEntries(newEntries, func(e *receipt.Entry) bool { return matches[e.ID] == nil })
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
