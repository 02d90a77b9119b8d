// Package coverage finds what a result lacks: the stores that are behind, withholding or unavailable, their gaps, and
// their late postings. It decides whether the result is complete and exact.
//
// A ShardState holds the summaries of one cut, and a Status what follows from them under one catalog. A ChainStatus
// indexes the statuses of all shards as cohorts of stores. A View intersects those with each query's stores:
// View.FindFlaggedDays qualifies single rows, and View.ComputeCoverage whole results.
package coverage
