// Package sums keeps the sums of a shard's cells that queries read, so that a read costs what its rows cost, whatever
// its range, stores and comparison. All of it is derived from storage. docs/internals/sums.md has a worked example.
//
// Days are divided into periods of 16. For every row, column and day, in every Snapshot:
//
//	sum of the stored cells = the period's base + the day's live rows + the day's corrections
//
// A base is an immutable mapped file (base.go, build.go). Live rows and corrections hold what was published after it
// was built (overlay.go); Shard.Advance maintains them, and Shard.ListTasks replaces them with a new base once they are
// large. A Reader leaves no state for a range or a list of stores. FindChanges (changes.go) gives the difference
// between two snapshots, and Packed (packed.go) holds sums of any stores; package cohort is built from both. A read
// goes through:
//
//	running_totals.go              the days for which a usual comparison has prepared sums (prepared.go)
//	corrections.go                 the refunds that those lack
//	reader.go, source.go           the stores of each other day that a Source has
//	read_days.go, read_slots.go    the rows that sum to those, for whole days and for some hours
//	exceptions.go                  a shorter way to the few store-days that a usual comparison leaves out
//	read_tables.go, read_cells.go  single stores, from the base and from storage
//	read_pages.go, page.go         fetching, verifying and decoding the pages
package sums
