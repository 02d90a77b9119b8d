package coverage

import (
	"slices"

	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
)

// timeline is a set of one shard's store-days. A lookup costs at most one bitmap for each of its days, however many
// ranges the stores have reported. It is immutable, and the zero value is empty.
type timeline struct {
	// stores[i] applies from starts[i] until the next start. The last one is empty.
	starts []cell.Day
	stores []sums.Bitmap
}

// newTimeline returns the union of ranges, which may overlap.
func newTimeline(ranges []storeRange) (t timeline) {
	var starts sums.Bitmap
	wordCount := 0
	for _, r := range ranges {
		wordCount = max(wordCount, int(r.storeIndex)/64+1)
		starts.Add(int(min(max(r.first, 0), cell.MaxDay)))
		starts.Add(int(min(max(r.last, 0), cell.MaxDay)) + 1)
	}
	for day := range starts.IterateStores {
		t.starts = append(t.starts, cell.Day(day))
	}
	// Contiguous bitmaps let a lookup stream through memory.
	t.stores = slices.Collect(slices.Chunk(make(sums.Bitmap, len(t.starts)*wordCount), max(1, wordCount)))
	for _, r := range ranges {
		index, _ := slices.BinarySearch(t.starts, r.first)
		for ; index+1 < len(t.starts) && t.starts[index] <= r.last; index++ {
			t.stores[index].Add(int(r.storeIndex))
		}
	}
	return t
}

// visitSegments calls visit, in ascending order, with parts of days and the stores that the set has on all of a part.
func (t *timeline) visitSegments(days cell.DayRange, visit func(cell.DayRange, sums.Bitmap)) {
	next, _ := slices.BinarySearch(t.starts, days.First+1)
	for index := max(0, next-1); index+1 < len(t.starts) && t.starts[index] <= days.Last; index++ {
		part := cell.DayRange{First: max(days.First, t.starts[index]), Last: min(days.Last, t.starts[index+1]-1)}
		visit(part, t.stores[index])
	}
}

// addStores adds to target, within its length, the stores that the set has on any of days.
func (t *timeline) addStores(target sums.Bitmap, days cell.DayRange) {
	t.visitSegments(days, func(_ cell.DayRange, stores sums.Bitmap) { addWords(target, stores) })
}

func addWords(target, source sums.Bitmap) {
	for index := range min(len(target), len(source)) {
		target[index] |= source[index]
	}
}

// listDays returns the maximal ranges that the set has of one store within ranges, which ascend by their first day.
func (t *timeline) listDays(storeIndex int, ranges []cell.DayRange) (result []cell.DayRange) {
	for _, days := range ranges {
		t.visitSegments(days, func(part cell.DayRange, stores sums.Bitmap) {
			switch last := len(result) - 1; {
			case !stores.Contains(storeIndex):
			case last >= 0 && part.First <= result[last].Last+1:
				result[last].Last = max(result[last].Last, part.Last)
			default:
				result = append(result, part)
			}
		})
	}
	return result
}
