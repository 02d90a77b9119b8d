package query

// listStatuses returns, by shard, the statuses of the batch's snapshots, and nil for the shards that it has not read.
func (r *batchRun) listStatuses() []*shardStatus {
	statuses := make([]*shardStatus, len(r.statuses))
	for shard := range statuses {
		statuses[shard] = r.statuses[shard].shardStatus
	}
	return statuses
}

// computeCoverage sets the coverage of each result, and returns the union of their store lists.
func (r *batchRun) computeCoverage(now chainTime) StoreLists {
	answers := make([]answer, 0, len(r.entries))
	for _, entry := range append(r.listEntries(false), r.listEntries(true)...) {
		scope := entry.plan.scope
		scope.selection = entry.stores
		answers = append(answers, answer{
			result: entry.result, scope: scope, postings: entry.postings, hasUnallocated: entry.hasUnallocated,
		})
	}
	return r.revision.tracker.computeCoverage(answers, r.listStatuses(), r.unavailable, now)
}

// addStoreLists gives the only entry of a batch its versions and its whole coverage.
func (r *batchRun) addStoreLists(entry *batchEntry, now chainTime) {
	lists := r.computeCoverage(now)
	target := &entry.result.Coverage
	target.Behind, target.Withholding, target.PostedLate = lists.Behind, lists.Withholding, lists.PostedLate
	target.Unavailable, target.Gaps = lists.Unavailable, r.revision.tracker.expandGaps(lists.Gaps)
	if entry.output.coverageDetails {
		target.BehindSince = lists.BehindSince
		target.WithheldDays = r.revision.tracker.listWithheldDays(r.listStatuses(), lists.Withholding)
	}
	entry.result.Versions = r.listVersionSegments(entry.stores)
}
