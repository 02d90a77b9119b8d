package coverage

import (
	"bytes"
	"iter"
	"math/bits"
	"slices"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/wire"
)

// LatePostings describes the sales that are booked on another day than their own, where either day is in a range.
type LatePostings struct {
	Stores model.StoreSet
	// IsAcrossRangeEnd is set if only one of the two days may be in the range.
	IsAcrossRangeEnd bool
}

// postingIndex holds the two bitmaps of each store's wire.PostedLate, transposed. They change only when a day closes,
// so successive statuses share it.
type postingIndex struct{ marks, crossedDayEnds storesByDay }

// storesByDay holds a set of one shard's stores for each day.
type storesByDay struct {
	days cell.DayRange
	// words has a sums.Bitmap of wordCount words for each of days.
	words     []uint64
	wordCount int
}

func newPostingIndex(summaries []*wire.Summary) *postingIndex {
	return &postingIndex{
		transposeDays(summaries, (*wire.PostedLate).GetDays), transposeDays(summaries, (*wire.PostedLate).GetCrossedDayEnds),
	}
}

func transposeDays(summaries []*wire.Summary, getBitmap func(*wire.PostedLate) []byte) storesByDay {
	x := storesByDay{days: cell.DayRange{First: cell.MaxDay, Last: -1}, wordCount: (len(summaries) + 63) / 64}
	for _, day := range iterateDays(summaries, getBitmap) {
		x.days = cell.DayRange{First: min(x.days.First, day), Last: max(x.days.Last, day)}
	}
	x.words = make([]uint64, x.days.CountDays()*x.wordCount)
	for storeIndex, day := range iterateDays(summaries, getBitmap) {
		x.words[int(day-x.days.First)*x.wordCount+storeIndex/64] |= 1 << (storeIndex % 64)
	}
	return x
}

// iterateDays yields the store index and the day of each bit that a query can reach.
func iterateDays(summaries []*wire.Summary, getBitmap func(*wire.PostedLate) []byte) iter.Seq2[int, cell.Day] {
	return func(yield func(int, cell.Day) bool) {
		for storeIndex, summary := range summaries {
			for offset, marks := range getBitmap(summary.GetPostedLate()) {
				for ; marks != 0; marks &= marks - 1 {
					day := int(summary.PostedLate.FirstDay) + 8*offset + bits.TrailingZeros8(marks)
					if -1 <= day && day <= int(cell.MaxDay) && !yield(storeIndex, cell.Day(day)) {
						return
					}
				}
			}
		}
	}
}

func hasSameMarks(a, b *wire.Summary) bool {
	x, y := a.GetPostedLate(), b.GetPostedLate()
	return a == b || x.GetFirstDay() == y.GetFirstDay() && bytes.Equal(x.GetDays(), y.GetDays()) &&
		bytes.Equal(x.GetCrossedDayEnds(), y.GetCrossedDayEnds())
}

// findStores returns those of selected that are in the set of one of days, in buffer if it has room.
func (x *storesByDay) findStores(buffer, selected sums.Bitmap, days cell.DayRange) sums.Bitmap {
	stores := append(buffer[:0], make(sums.Bitmap, min(len(selected), x.wordCount))...)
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

// AddMarks adds the postings that the summaries of stores have in the ranges of scope.
func (p *LatePostings) AddMarks(scope *layout.Scope, stores *layout.ShardSelection, status *Status) {
	var buffers [3][16]uint64 // That is enough for most shards.
	index, marked := status.getPostingIndex(), append(buffers[0][:0], make(sums.Bitmap, len(stores.All))...)
	for _, days := range scope.Ranges {
		inRange := index.marks.findStores(buffers[1][:], stores.All, days)
		for wordIndex, word := range inRange {
			marked[wordIndex] |= word
		}
		for _, end := range [...]cell.Day{days.First - 1, days.Last} {
			p.IsAcrossRangeEnd = p.IsAcrossRangeEnd || slices.ContainsFunc(
				index.crossedDayEnds.findStores(buffers[2][:], inRange, cell.DayRange{First: end, Last: end}),
				func(word uint64) bool { return word != 0 })
		}
	}
	status.shard.AddCodes(&p.Stores, marked)
}

// AddSpanCells adds the multi-day cells, which only gateways without a day close have released. Each is booked on its
// last day. Only an owner has them, and ShardState.SpanDays bounds their days.
func (p *LatePostings) AddSpanCells(
	scope *layout.Scope, stores *layout.ShardSelection, cells *storage.ShardSnapshot,
) error {
	codes := cells.GetStoreCodes()
	for _, days := range scope.Ranges {
		err := cells.VisitSpanCells(days.First, days.Last, false, func(span *storage.SpanCell) {
			isRead := span.View == cell.ViewPartition || scope.RefundsByReturnDate
			if isRead && stores.FindMember(int32(span.StoreIndex)) != nil {
				p.Stores.Add(codes[span.StoreIndex])
				p.IsAcrossRangeEnd = p.IsAcrossRangeEnd || span.Day < days.First || span.LastDay() > days.Last
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}
