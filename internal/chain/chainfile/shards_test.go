package chainfile

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/chain"
)

func compileSized(t *testing.T, previous *chain.Catalog, storeCount, nodeCount, plannedNodeCount int) *chain.Catalog {
	t.Helper()
	const regionCount = 12
	file := &File{PlannedAggregators: plannedNodeCount}
	for index := range regionCount {
		file.Regions = append(file.Regions, chain.Named{ID: fmt.Sprint("r", index)})
	}
	for index := range storeCount {
		store := FileStore{ID: fmt.Sprint("S", index), Region: fmt.Sprint("r", index%regionCount), TimeZone: "UTC"}
		file.Stores = append(file.Stores, store)
	}
	for index := range nodeCount {
		id := fmt.Sprint("n", index)
		file.Aggregators = append(file.Aggregators, FileAggregator{ID: id, SyncAddress: id + ":1", HTTPAddress: id + ":2"})
	}
	catalog, err := Compile(file, previous)
	if err != nil {
		t.Fatal(err)
	}
	return catalog
}

func TestChainGrowsFromThreeAggregatorsTo48(t *testing.T) {
	const nodeCount = 48
	for _, test := range []struct{ storeCount, plannedNodeCount int }{{2400, nodeCount}, {24_000, 0}, {100_000, 0}} {
		if testing.Short() && test.storeCount > 2400 {
			continue
		}
		first := compileSized(t, nil, 2400, 3, test.plannedNodeCount)
		grown := compileSized(t, first, test.storeCount, nodeCount, test.plannedNodeCount)
		targets, loads := grown.PlanRebalance(), map[string]int{}
		for _, store := range grown.Stores {
			for _, id := range targets[store.Shard] {
				loads[id]++
			}
		}
		imbalance := float64(slices.Max(slices.Collect(maps.Values(loads)))*nodeCount) / float64(3*test.storeCount)
		t.Logf("%+v: %d shards, then %d; imbalance %.2f", test, len(first.Placement.Shards), len(targets), imbalance)
		if len(loads) != nodeCount || imbalance > 1.2 {
			t.Errorf("%+v: %d nodes hold shards, the fullest %.2f times the mean", test, len(loads), imbalance)
		}
	}
}

// A node that has never run would become a member of the register, and block the edit that writes its bundle.
func TestNewShardsAreOnlyOnNodesThatHoldShards(t *testing.T) {
	first := compileSized(t, nil, 2, 1, 0)
	grown := compileSized(t, first, 12, 3, 0)
	if len(grown.Placement.Shards) == len(first.Placement.Shards) || grown.HoldsShards("n1") || grown.HoldsShards("n2") {
		t.Errorf("the shards are %v, expected new ones on n0 alone", grown.Placement.Shards)
	}
}
