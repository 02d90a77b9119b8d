// Package sums keeps the sums of a shard's cells that queries read, so that a read costs what its rows cost, whatever
// its range, stores and comparison. All of it is derived from storage. docs/sums.md has a worked example.
//
// Days are divided into periods of 16. For every row, column and day, in every Snapshot:
//
//	sum of the stored cells = the period's base + the day's live rows + the day's corrections
//
// A base is an immutable mapped file (base.go, build.go). Live rows and corrections hold what was published after it
// was built (overlay.go); Shard.Advance maintains them, and Shard.Maintain replaces them with a new base once they are
// large. A Reader only reads: it keeps no state for a range, a list of stores or a comparison.
package sums
