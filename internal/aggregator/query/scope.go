package query

import (
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/wire/querypb"
)

// scope holds the stores and the days that a query reads. Its coverage depends on no other part of the query.
type scope struct {
	selection   *selection
	first, last cell.Day
	// ranges holds the days from First to Last, and then each range that they are compared with.
	ranges              []cell.DayRange
	refundsByReturnDate bool
}

// newScope returns the scope of spec, whose comparisons look back by offsets.
func (l *layout) newScope(spec *querypb.Spec, offsets []cell.Day) scope {
	first, last := cell.Day(spec.FirstDay), cell.Day(spec.LastDay)
	ranges := append(make([]cell.DayRange, 0, 1+len(offsets)), cell.DayRange{First: first, Last: last})
	for _, offset := range offsets {
		ranges = append(ranges, cell.DayRange{First: first - offset, Last: last - offset})
	}
	return scope{l.getSelection(spec), first, last, ranges, spec.RefundsByReturnDate}
}

// hasSameScope reports whether both have the same stores, ranges and refund basis, and so the same coverage.
func (s *scope) hasSameScope(other *scope) bool {
	hasSameStores := func(a, b *shardSelection) bool { return a.code == b.code && slices.Equal(a.all, b.all) }
	return slices.Equal(s.ranges, other.ranges) && s.refundsByReturnDate == other.refundsByReturnDate &&
		slices.EqualFunc(s.selection.shards, other.selection.shards, hasSameStores)
}
