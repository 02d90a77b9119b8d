package query

import (
	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/coverage"
)

// computeCoverage sets the coverage of each result, and returns the union of their store lists.
func (r *batchRun) computeCoverage(now coverage.ChainTime) coverage.StoreLists {
	answers := make([]coverage.Answer, 0, len(r.entries))
	for _, entry := range append(r.listEntries(false), r.listEntries(true)...) {
		scope := entry.plan.Scope
		scope.Selection = entry.stores
		answers = append(answers, coverage.Answer{
			Result: entry.result, Scope: scope, Postings: entry.postings, HasUnallocated: entry.hasUnallocated,
			LeftOut: entry.leftOut, HasDetails: entry.query.Output.CoverageDetails,
		})
	}
	return r.view.ComputeCoverage(answers, now)
}

func (r *batchRun) listBehindSince(behind model.StoreSet) []int64 {
	return r.view.ListBehindSince(r.workspace.AllocateValues(behind.Count()), behind)
}

// addStoreLists gives the only entry of a batch its versions and its whole coverage.
func (r *batchRun) addStoreLists(entry *batchEntry, now coverage.ChainTime) {
	lists := r.computeCoverage(now)
	target := &entry.result.Coverage
	target.Behind, target.Withholding, target.PostedLate = lists.Behind, lists.Withholding, lists.PostedLate
	target.Unavailable, target.Gaps = lists.Unavailable, r.revision.tracker.ExpandGaps(lists.Gaps)
	target.Caveats = lists.Caveats
	if entry.query.Output.CoverageDetails {
		target.BehindSince = r.listBehindSince(lists.Behind)
		target.WithheldDays = r.revision.tracker.ListWithheldDays(r.cuts.Status.Statuses, lists.Withholding)
	}
	entry.result.Versions = r.listVersionSegments(entry.stores)
}
