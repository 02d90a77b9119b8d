package layout

import (
	"math"
	"math/bits"
	"slices"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/chain"
)

// Shard holds the stores of one shard.
type Shard struct {
	// ClosedAt holds Store.ClosedAt by store index.
	ClosedAt []int64
	StoreSet model.StoreSet
	Stores   []chain.StoreCode
	// chainWordCount is the length of a set with every store of the chain.
	chainWordCount int
	Schema         *sums.Schema
}

// AddCodes adds the stores with storeIndexes to target. A shard's codes are scattered, so that costs a step for each of
// them or, if nearly all are there, for each of the others.
func (s *Shard) AddCodes(target *model.StoreSet, storeIndexes sums.Bitmap) {
	const maxAbsentCount = 96
	if cap(*target) < len(s.StoreSet) && storeIndexes.Count() > 0 {
		*target = slices.Grow(*target, max(len(s.StoreSet), s.chainWordCount)-len(*target))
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
