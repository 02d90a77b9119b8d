package outbox

import (
	"slices"
	"sort"

	"github.com/storesum/storesum/internal/txlog"
)

// blockBytes is the size at which a block ends, and so about the most that a read skips.
const blockBytes = 128 << 10

// block describes consecutive entries of one segment.
type block struct {
	segmentStart, start txlog.Position
	firstSequence       uint64
	maxTime             int64
	vector              Vector
}

// index is the in-memory sparse index of the committed entries, in ascending order.
type index []block

func (x *index) addEntry(segmentStart, position txlog.Position, sequence uint64, entry Entry) {
	count := len(*x)
	if count == 0 || (*x)[count-1].segmentStart != segmentStart || position-(*x)[count-1].start >= blockBytes {
		*x = append(*x, block{segmentStart, position, sequence, entry.Time, Vector{}})
	}
	last := &(*x)[len(*x)-1]
	last.maxTime, last.vector[entry.Writer] = max(last.maxTime, entry.Time), entry.Counter
}

// findBlock returns the block of the entry with sequence, which must be in x.
func (x *index) findBlock(sequence uint64) block {
	return (*x)[sort.Search(len(*x), func(next int) bool { return (*x)[next].firstSequence > sequence })-1]
}

// findMissing returns the index of the first block that has an entry outside vector, or -1.
func (x *index) findMissing(vector Vector) int {
	return slices.IndexFunc(*x, func(candidate block) bool {
		for writer, counter := range candidate.vector {
			if counter > vector[writer] {
				return true
			}
		}
		return false
	})
}
