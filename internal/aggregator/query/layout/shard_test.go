package layout

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/chain"
)

func drawShard(random *rand.Rand) *Shard {
	shard := &Shard{}
	for code := range chain.StoreCode(1 + random.IntN(2000)) {
		if code == 0 || random.IntN(3) == 0 {
			shard.Stores = append(shard.Stores, code)
			shard.StoreSet.Add(code)
		}
	}
	return shard
}

func drawIndexes(random *rand.Rand, count int) (indexes sums.Bitmap) {
	share := [...]float64{0, 0.1, 0.5, 0.95, 1}[random.IntN(5)]
	for index := range count {
		if random.Float64() < share {
			indexes.Add(index)
		}
	}
	return indexes
}

func TestAddCodesEqualsAddingEachStore(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		shard := drawShard(random)
		actual, indexes := model.StoreSet(drawIndexes(random, 1000)), drawIndexes(random, len(shard.Stores))
		expected := slices.Clone(actual)
		for index := range indexes.IterateStores {
			expected.Add(shard.Stores[index])
		}
		shard.AddCodes(&actual, indexes)
		if !slices.Equal(actual, expected) {
			t.Fatalf("AddCodes(%x) gave %x, expected %x", indexes, actual, expected)
		}
	}
}
