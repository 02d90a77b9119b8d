package coverage

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/memo"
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

// lazyPostingIndex is built by the first query that needs it.
type lazyPostingIndex struct{ getIndex func() *postingIndex }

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

// markedStores holds the stores whose summaries have a posting in one range.
type markedStores struct {
	// crossing has those of all with a posting across an end of the range.
	all, crossing model.StoreSet
}

// addShard adds the marks of those stores of status that are in selected.
func (m *markedStores) addShard(status *Status, selected sums.Bitmap, days cell.DayRange) {
	var buffers [2][16]uint64 // That is enough for most shards.
	index := status.postings.getIndex()
	inRange := index.marks.findStores(buffers[0][:], selected, days)
	status.shard.AddCodes(&m.all, inRange)
	for _, end := range [...]cell.Day{days.First - 1, days.Last} {
		crossing := index.crossedDayEnds.findStores(buffers[1][:], inRange, cell.DayRange{First: end, Last: end})
		status.shard.AddCodes(&m.crossing, crossing)
	}
}

// AddMarks adds the postings that the summaries of stores have in the ranges of scope.
func (p *LatePostings) AddMarks(scope *layout.Scope, stores *layout.ShardSelection, status *Status) {
	marked := markedStores{all: p.Stores}
	for _, days := range scope.Ranges {
		marked.addShard(status, stores.All, days)
	}
	p.Stores, p.IsAcrossRangeEnd = marked.all, p.IsAcrossRangeEnd || len(marked.crossing) > 0
}

// chainPostings caches the markedStores of the whole chain by range. Successive cuts share it until a mark changes.
type chainPostings struct {
	indexes []*lazyPostingIndex // By shard.
	byRange memo.Cache[markedStores]
}

func (t *Tracker) getChainPostings(statuses []*Status) *chainPostings {
	hasIndex := func(index *lazyPostingIndex, status *Status) bool { return index == status.getPostings() }
	if last := t.postings.Load(); last != nil && slices.EqualFunc(last.indexes, statuses, hasIndex) {
		return last
	}
	next := &chainPostings{indexes: make([]*lazyPostingIndex, len(statuses))}
	for shard, status := range statuses {
		next.indexes[shard] = status.getPostings()
	}
	t.postings.Store(next)
	return next
}

// getPostings returns nil for a nil status.
func (s *Status) getPostings() *lazyPostingIndex {
	if s == nil {
		return nil
	}
	return s.postings
}

// FindPostings returns the result of AddMarks for the stores of scope that are not in unavailable.
func (c *ChainStatus) FindPostings(scope *layout.Scope, unavailable model.StoreSet) (p LatePostings) {
	l, selected := c.Tracker.layout, scope.Selection.StoreSet
	if 4*len(scope.Selection.Shards) < len(c.Statuses) { // A miss of the cache would cost many times as much.
		for _, stores := range scope.Selection.Shards {
			if status := c.Statuses[stores.Code]; status != nil {
				p.AddMarks(scope, l.RemoveStores(stores, unavailable), status)
			}
		}
		return p
	}
	for _, days := range scope.Ranges {
		marked := c.getMarkedStores(days)
		if p.Stores == nil && len(marked.all) > 0 {
			p.Stores = make(model.StoreSet, len(selected))
		}
		for index := range min(len(selected), len(marked.all)) {
			available := selected[index]
			if index < len(unavailable) {
				available &^= unavailable[index]
			}
			p.Stores[index] |= marked.all[index] & available
			p.IsAcrossRangeEnd = p.IsAcrossRangeEnd || index < len(marked.crossing) && marked.crossing[index]&available != 0
		}
	}
	for len(p.Stores) > 0 && p.Stores[len(p.Stores)-1] == 0 {
		p.Stores = p.Stores[:len(p.Stores)-1]
	}
	return p
}

func (c *ChainStatus) getMarkedStores(days cell.DayRange) markedStores {
	key := binary.LittleEndian.AppendUint64(make([]byte, 0, 8), uint64(uint32(days.First))<<32|uint64(uint32(days.Last)))
	return c.postings.byRange.GetValue(key, func() (marked markedStores, byteCount int) {
		var everyStore sums.Bitmap
		for _, status := range c.Statuses {
			if status != nil {
				everyStore = sums.AppendFirstIndexes(everyStore[:0], len(status.Versions))
				marked.addShard(status, everyStore, days)
			}
		}
		return marked, 8 * (cap(marked.all) + cap(marked.crossing))
	})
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
