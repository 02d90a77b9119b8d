package query

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/wire"
)

// latePostings describes the sales that are booked on another day than their own, where either day is in a range.
// A store's record of them grows with its history, so the node that scans evaluates it, and no status carries it.
type latePostings struct {
	stores model.StoreSet
	// isAcrossRangeEnd is set if only one of the two days may be in the range.
	isAcrossRangeEnd bool
}

// postingMarks is one store's wire.PostedLate. A status holds them side by side, so that a query reads no summary.
type postingMarks struct {
	storeIndex, firstDay int32
	// lastBit is the index of the last set bit of days. It decides most ranges without a cache miss on the bitmap.
	lastBit              int
	days, crossedDayEnds []byte
}

// appendPostingMarks appends the marks of postedLate, which may be nil, unless it marks no day.
func appendPostingMarks(marks []postingMarks, storeIndex int32, postedLate *wire.PostedLate) []postingMarks {
	days := bytes.TrimRight(postedLate.GetDays(), "\x00")
	if len(days) == 0 {
		return marks
	}
	lastBit := 8*len(days) - 1 - bits.LeadingZeros8(days[len(days)-1])
	return append(marks, postingMarks{storeIndex, postedLate.FirstDay, lastBit, days, postedLate.CrossedDayEnds})
}

// hasDayBetween reports whether days has a set bit from first to last.
func (m *postingMarks) hasDayBetween(first, last int) bool {
	return m.lastBit >= first && (m.lastBit <= last || hasBitBetween(m.days, first, last))
}

// findLatePostings reads inputs, whose statuses are indexed by shard.
func (p *plan) findLatePostings(inputs []shardInput, statuses []reportedStatus) (postings latePostings, err error) {
	for _, days := range p.listRanges() {
		for index := 0; index < len(inputs) && err == nil; index++ {
			err = p.addLatePostings(&postings, &inputs[index], statuses[inputs[index].stores.code].postingMarks, days)
		}
	}
	return postings, err
}

func (p *plan) addLatePostings(
	postings *latePostings, input *shardInput, stores []postingMarks, days cell.DayRange,
) error {
	codes := p.layout.shards[input.stores.code].stores
	for _, marks := range stores {
		first, last := int(days.First)-int(marks.firstDay), int(days.Last)-int(marks.firstDay)
		if marks.hasDayBetween(first, last) && input.stores.findMember(marks.storeIndex) != nil {
			postings.stores.Add(codes[marks.storeIndex])
			postings.isAcrossRangeEnd = postings.isAcrossRangeEnd ||
				hasBitBetween(marks.crossedDayEnds, first-1, first-1) || hasBitBetween(marks.crossedDayEnds, last, last)
		}
	}
	// A multi-day cell, which only gateways without a day close release, is booked on its last day.
	return input.snapshot.Cells.VisitSpanCells(days.First, days.Last, false, func(span *storage.SpanCell) {
		isRead := span.View == cell.ViewPartition || p.spec.RefundsByReturnDate
		if isRead && input.stores.findMember(int32(span.StoreIndex)) != nil {
			postings.stores.Add(codes[span.StoreIndex])
			postings.isAcrossRangeEnd = postings.isAcrossRangeEnd || span.Day < days.First || span.LastDay() > days.Last
		}
	})
}

// hasBitBetween reports whether bitmap has a set bit from first to last. Bit i is bit i%8 of byte i/8.
func hasBitBetween(bitmap []byte, first, last int) bool {
	first, last = max(first, 0), min(last, 8*len(bitmap)-1)
	for ; first <= last; first = (first/8 + 1) * 8 {
		if bitmap[first/8]>>(first%8)&(0xff>>max(0, 7-(last-first))) != 0 {
			return true
		}
	}
	return false
}

// hasSameScope reports whether both plans have the same stores, ranges and refund basis, and so the same coverage.
func (p *plan) hasSameScope(other *plan) bool {
	hasSameStores := func(a, b *shardSelection) bool {
		return a.code == b.code && (a.isWhole() && b.isWhole() ||
			slices.EqualFunc(a.members, b.members, func(a, b storeMember) bool { return a.index == b.index }))
	}
	return p.first == other.first && p.last == other.last && slices.Equal(p.offsets, other.offsets) &&
		p.spec.RefundsByReturnDate == other.spec.RefundsByReturnDate &&
		slices.EqualFunc(p.selection.shards, other.selection.shards, hasSameStores)
}
