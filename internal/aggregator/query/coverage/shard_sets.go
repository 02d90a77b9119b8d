package coverage

import (
	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/sums"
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

func (s shardSets) toStoreSet(l *layout.Layout) (codes model.StoreSet) {
	for shard, stores := range s {
		l.Shards[shard].AddCodes(&codes, stores)
	}
	return codes
}
