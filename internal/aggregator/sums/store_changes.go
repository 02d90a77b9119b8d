package sums

import (
	"slices"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
)

// StoreChange is a change of one of the columns AllProducts and RefundsPaid, in one slot of a store-day. Slot is below
// SlotCount, or else block.BreakdownSlot, which stands for the whole day minus all other slots.
type StoreChange struct {
	Store, Slot int
	Day         cell.Day
	Column      Column
	Values      block.Values
}

// VisitStoreChanges calls visit with each change since older, and reports whether those are all. visit must not keep
// its argument.
func (s *Snapshot) VisitStoreChanges(older *Snapshot, visit func(*StoreChange)) (isComplete bool) {
	if older.shard != s.shard || older.log.sequence > s.log.sequence || !slices.Equal(older.hidden, s.hidden) {
		return false
	}
	var change StoreChange
	for entry := older.log; entry != s.log; {
		entry = entry.next.Load()
		if entry.isIncomplete {
			return false
		}
		for index := range entry.changes {
			c := &entry.changes[index]
			for position := 0; position < len(c.RowChange) && !s.hidden.Contains(c.store); position++ {
				if column := c.RowChange[position].getColumn(); column <= RefundsPaid {
					change = StoreChange{Store: c.store, Slot: c.slot, Day: c.day, Column: column}
					c.RowChange[position].addTo(&change.Values, 1)
					visit(&change)
				}
			}
		}
	}
	return true
}

// FieldPadding is the number of bytes after its fields that AddFields may load and ignore.
const FieldPadding = pagePadding

// AddFields adds sign * (field - bias) to each of sums, from fields of width bits. width is a multiple of 8.
func AddFields(sums []int64, fields []byte, width int, bias, sign int64) {
	vectorCount := len(sums) &^ 7
	if vectorCount > 0 {
		addFields(sums[:vectorCount], fields, width, bias, sign)
	}
	addFieldsPortably(sums[vectorCount:], fields[vectorCount*width/8:], width, bias, sign)
}

// PrefetchBytes starts to load data into the cache.
func PrefetchBytes(data []byte) { prefetchLines(data) }

// Subtract returns the stores of b that other lacks, or nil if there are none.
func (b Bitmap) Subtract(other Bitmap) Bitmap {
	if other.ContainsAll(b) {
		return nil
	}
	return make(Bitmap, len(b)).setDifference(b, other)
}

// AddAll inserts the stores of other.
func (b *Bitmap) AddAll(other Bitmap) {
	*b = append(*b, make(Bitmap, max(0, len(other)-len(*b)))...)
	b.addAll(other)
}
