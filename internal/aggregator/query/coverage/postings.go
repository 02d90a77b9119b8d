package coverage

import (
	"bytes"
	"iter"
	"math/bits"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
)

// LatePostings describes the sales that are booked on another day than their own, where either day is in a range.
// A store's record of them grows with its history, so the node that scans evaluates it, and no status carries it.
type LatePostings struct {
	Stores model.StoreSet
	// IsAcrossRangeEnd is set if only one of the two days may be in the range.
	IsAcrossRangeEnd bool
}

// postingIndex holds, for each day, the stores of one shard that mark it in wire.PostedLate. Marks change only when a
// day closes, so successive statuses share it.
type postingIndex struct {
	days cell.DayRange
	// words has a sums.Bitmap of wordCount words for each of days.
	words     []uint64
	wordCount int
}

func newPostingIndex(summaries []*wire.Summary) *postingIndex {
	x := &postingIndex{days: cell.DayRange{First: cell.MaxDay, Last: -1}, wordCount: (len(summaries) + 63) / 64}
	for _, day := range iterateMarks(summaries) {
		x.days = cell.DayRange{First: min(x.days.First, day), Last: max(x.days.Last, day)}
	}
	x.words = make([]uint64, max(0, int(x.days.Last-x.days.First)+1)*x.wordCount)
	for storeIndex, day := range iterateMarks(summaries) {
		x.words[int(day-x.days.First)*x.wordCount+storeIndex/64] |= 1 << (storeIndex % 64)
	}
	return x
}

// iterateMarks yields the store index and the day of each mark that a query can reach.
func iterateMarks(summaries []*wire.Summary) iter.Seq2[int, cell.Day] {
	return func(yield func(int, cell.Day) bool) {
		for storeIndex, summary := range summaries {
			for offset, marks := range summary.GetPostedLate().GetDays() {
				for ; marks != 0; marks &= marks - 1 {
					day := int(summary.PostedLate.FirstDay) + 8*offset + bits.TrailingZeros8(marks)
					if 0 <= day && day <= int(cell.MaxDay) && !yield(storeIndex, cell.Day(day)) {
						return
					}
				}
			}
		}
	}
}

func hasSameMarks(a, b *wire.Summary) bool {
	x, y := a.GetPostedLate(), b.GetPostedLate()
	return a == b || x.GetFirstDay() == y.GetFirstDay() && bytes.Equal(x.GetDays(), y.GetDays())
}

// findStores returns those of selected that mark one of days.
func (x *postingIndex) findStores(selected sums.Bitmap, days cell.DayRange) sums.Bitmap {
	stores := make(sums.Bitmap, min(len(selected), x.wordCount))
	for day := max(days.First, x.days.First); day <= min(days.Last, x.days.Last); day++ {
		for index, word := range x.words[int(day-x.days.First)*x.wordCount:][:len(stores)] {
			stores[index] |= word & selected[index]
		}
	}
	return stores
}

// Merge adds the postings of other shards.
func (p *LatePostings) Merge(other LatePostings) {
	p.Stores.AddAll(other.Stores)
	p.IsAcrossRangeEnd = p.IsAcrossRangeEnd || other.IsAcrossRangeEnd
}

// AddShard adds the postings of stores in the ranges of scope. status must be the local status of cells.
func (p *LatePostings) AddShard(
	scope *layout.Scope, stores *layout.ShardSelection, status *Status, cells *storage.ShardSnapshot,
) (err error) {
	for index := 0; index < len(scope.Ranges) && err == nil; index++ {
		p.addMarks(stores, status, cells.GetStoreCodes(), scope.Ranges[index])
		err = p.addSpanCells(stores, cells, scope.Ranges[index], scope.RefundsByReturnDate)
	}
	return err
}

func (p *LatePostings) addMarks(
	stores *layout.ShardSelection, status *Status, codes []chain.StoreCode, days cell.DayRange,
) {
	for storeIndex := range status.getPostingIndex().findStores(stores.All, days).IterateStores {
		p.Stores.Add(codes[storeIndex])
		p.IsAcrossRangeEnd = p.IsAcrossRangeEnd ||
			isDayEndCrossed(status.summaries[storeIndex].PostedLate, days.First-1) ||
			isDayEndCrossed(status.summaries[storeIndex].PostedLate, days.Last)
	}
}

// addSpanCells adds the multi-day cells, which only gateways without a day close release. Each is booked on its last
// day.
func (p *LatePostings) addSpanCells(
	stores *layout.ShardSelection, cells *storage.ShardSnapshot, days cell.DayRange, refundsByReturnDate bool,
) error {
	codes := cells.GetStoreCodes()
	return cells.VisitSpanCells(days.First, days.Last, false, func(span *storage.SpanCell) {
		isRead := span.View == cell.ViewPartition || refundsByReturnDate
		if isRead && stores.FindMember(int32(span.StoreIndex)) != nil {
			p.Stores.Add(codes[span.StoreIndex])
			p.IsAcrossRangeEnd = p.IsAcrossRangeEnd || span.Day < days.First || span.LastDay() > days.Last
		}
	})
}

func isDayEndCrossed(marks *wire.PostedLate, day cell.Day) bool {
	bit := int(day) - int(marks.FirstDay)
	return 0 <= bit && bit < 8*len(marks.CrossedDayEnds) && marks.CrossedDayEnds[bit/8]>>(bit%8)&1 != 0
}
