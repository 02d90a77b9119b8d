package layout

import (
	"iter"
	"math"
	"math/bits"
	"slices"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// StoreSchedule is equal for stores that trade at the same times.
type StoreSchedule struct {
	Opened cell.Day
	// Class numbers the distinct combinations of calendar, closing day and closures, below Layout.ScheduleClassCount.
	Class int32
}

// Shard holds the stores of one shard.
type Shard struct {
	Schedules []StoreSchedule // By store index.
	StoreSet  model.StoreSet
	Stores    []chain.StoreCode
	Schema    *sums.Schema

	storesBySchedule map[StoreSchedule]sums.Bitmap
}

// IterateSchedules divides the store indexes that are in both sets by StoreSchedule. It yields the first of each part,
// and the part, which is valid until the next step.
func (s *Shard) IterateSchedules(stores, selected sums.Bitmap) iter.Seq2[int, sums.Bitmap] {
	return func(yield func(int, sums.Bitmap) bool) {
		wordCount := min(len(stores), len(selected))
		var words [32]uint64 // Enough to stay on the stack for most shards.
		buffer := append(sums.Bitmap(words[:0]), make(sums.Bitmap, 2*wordCount)...)
		visited, part := buffer[:wordCount], buffer[wordCount:]
		for first := range wordCount {
			for word := stores[first] & selected[first]; word != 0; word &^= visited[first] {
				if index := 64*first + bits.TrailingZeros64(word); !visited.Contains(index) {
					for position, same := range s.storesBySchedule[s.Schedules[index]][:wordCount] {
						part[position] = same & stores[position] & selected[position]
						visited[position] |= same
					}
					if !yield(index, part) {
						return
					}
				}
			}
		}
	}
}

// AddCodes adds the stores with storeIndexes to target. A shard's codes are scattered, so that costs a step for each of
// them or, if nearly all are there, for each of the others.
func (s *Shard) AddCodes(target *model.StoreSet, storeIndexes sums.Bitmap) {
	const maxAbsentCount = 96
	if cap(*target) < len(s.StoreSet) && storeIndexes.Count() > 0 {
		*target = slices.Grow(*target, len(s.StoreSet)+1-len(*target))
	}
	if count := storeIndexes.Count(); count < max(len(s.StoreSet)/2+1, len(s.Stores)-maxAbsentCount) {
		for wordIndex, word := range slices.Backward(storeIndexes) {
			if word != 0 {
				target.Add(s.Stores[64*wordIndex+bits.Len64(word)-1]) // The highest code, so that target grows at most once.
			}
			for words := *target; word != 0; word &= word - 1 {
				code := s.Stores[64*wordIndex+bits.TrailingZeros64(word)]
				words[code/64] |= 1 << (code % 64)
			}
		}
		return
	}
	absentCodes := make([]chain.StoreCode, 0, maxAbsentCount)
	for start := 0; start < len(s.Stores); start += 64 {
		absent := uint64(math.MaxUint64) >> max(0, start+64-len(s.Stores))
		if start/64 < len(storeIndexes) {
			absent &^= storeIndexes[start/64]
		}
		for ; absent != 0; absent &= absent - 1 {
			if code := s.Stores[start+bits.TrailingZeros64(absent)]; !target.Contains(code) {
				absentCodes = append(absentCodes, code)
			}
		}
	}
	target.AddAll(s.StoreSet)
	for _, code := range absentCodes {
		(*target)[code/64] &^= 1 << (code % 64)
	}
	for (*target)[len(*target)-1] == 0 {
		*target = (*target)[:len(*target)-1]
	}
}

func (s *Shard) indexSchedules() {
	s.storesBySchedule = map[StoreSchedule]sums.Bitmap{}
	for index, schedule := range s.Schedules {
		if s.storesBySchedule[schedule] == nil {
			s.storesBySchedule[schedule] = make(sums.Bitmap, (len(s.Stores)+63)/64)
		}
		s.storesBySchedule[schedule][index/64] |= 1 << (index % 64)
	}
}
