// Package coverage finds what a result lacks: the stores that are behind, withholding or unavailable, their gaps, and
// their late postings. It decides whether the result is complete and exact.
//
// A Status describes one snapshot of a shard. The node that reads the snapshot builds it with Tracker.GetLocalStatus,
// and a coordinator on another node gets it from DecodeStatus. The Tracker indexes the statuses of all shards as
// cohorts of stores. A View intersects those with each query's stores: View.FindFlaggedDays qualifies single rows, and
// View.ComputeCoverage whole results.
package coverage
