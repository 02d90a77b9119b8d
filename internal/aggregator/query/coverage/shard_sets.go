package coverage

import (
	"math"
	"math/bits"
	"slices"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/chain"
)

// shardSets is a set of stores as a bitmap of store indexes for each shard. A shard's codes are scattered, so a
// conversion to codes costs a step for each store, and is done once.
type shardSets []sums.Bitmap

// addStores adds those of added that are in selected, and reports whether there are any.
func (s shardSets) addStores(selected *layout.ShardSelection, added sums.Bitmap) (found bool) {
	if s[selected.Code] == nil {
		s[selected.Code] = make(sums.Bitmap, (selected.StoreCount+63)/64)
	}
	for index := range min(len(added), len(selected.All)) {
		word := added[index] & selected.All[index]
		s[selected.Code][index] |= word
		found = found || word != 0
	}
	return found
}

// toStoreSet converts the members or the other stores, whichever are fewer.
func (s shardSets) toStoreSet(l *layout.Layout) (codes model.StoreSet) {
	memberCount, storeCount := 0, len(l.StoreLayouts)
	for _, stores := range s {
		memberCount += model.StoreSet(stores).Count()
	}
	if 2*memberCount <= storeCount {
		for shard, stores := range s {
			addCodes(&codes, stores, l.Shards[shard].Stores)
		}
		return codes
	}
	codes = slices.Repeat(model.StoreSet{math.MaxUint64}, (storeCount+63)/64)
	codes[len(codes)-1] >>= 64*len(codes) - storeCount
	for shard, stores := range s {
		shardCodes := l.Shards[shard].Stores
		for start := 0; start < len(shardCodes); start += 64 {
			absent := uint64(math.MaxUint64) >> max(0, start+64-len(shardCodes))
			if stores != nil {
				absent &^= stores[start/64]
			}
			for ; absent != 0; absent &= absent - 1 {
				code := shardCodes[start+bits.TrailingZeros64(absent)]
				codes[code/64] &^= 1 << (code % 64)
			}
		}
	}
	for codes[len(codes)-1] == 0 {
		codes = codes[:len(codes)-1]
	}
	return codes
}

// addCodes adds the stores with storeIndexes to target. codes holds their shard's stores, ascending.
func addCodes(target *model.StoreSet, storeIndexes sums.Bitmap, codes []chain.StoreCode) {
	for wordIndex, word := range slices.Backward(storeIndexes) {
		if word != 0 {
			target.Add(codes[64*wordIndex+bits.Len64(word)-1]) // The highest code, so that target grows at most once.
		}
		for words := *target; word != 0; word &= word - 1 {
			code := codes[64*wordIndex+bits.TrailingZeros64(word)]
			words[code/64] |= 1 << (code % 64)
		}
	}
}
