package scan

import (
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
)

// Source has the sums of some stores. It is all that a Scanner knows of where they are kept.
type Source interface {
	// AddSums adds the cells of read to output, which has read.Columns.Width indexes for each lane of read.Axis.
	AddSums(output *sums.Vector, read Read) error
	// AddWeeks is AddSums for the weekly breakdowns of read.Days, which has whole weeks. They go to lane, unless the
	// lanes are stores. A store's week is sums.Missing if the total comparison leaves out any of its sales, and otherwise
	// sums.Unpaired if the like-for-like one does.
	AddWeeks(output *sums.Vector, read Read, lane int) error
	// MayHaveCells is false if AddSums would add nothing.
	MayHaveCells(read Read) bool
}

// Read names some cells of a Source, and the sign, 1 or -1, with which they are added.
type Read struct {
	Kind sums.Kind
	// Days are paired with those that are Offset days earlier. IsEarlier selects the cells of the latter.
	Days      cell.DayRange
	Offset    cell.Day
	IsEarlier bool
	Sign      int64
	Columns   *sums.ColumnList
	Axis      sums.Axis
}

// isCompared reports whether the read depends on its Offset.
func (r *Read) isCompared() bool { return r.Kind != sums.Everything || r.IsEarlier }
