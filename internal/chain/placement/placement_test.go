package placement

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// buildStores returns unassigned stores with log-normal weights, in regions of uneven size.
func buildStores(seed uint64, storeCount, regionCount int) []Store {
	random := rand.New(rand.NewPCG(seed, 0))
	stores := make([]Store, storeCount)
	for index := range stores {
		region := int(math.Pow(random.Float64(), 1.5) * float64(regionCount))
		stores[index] = Store{Region: region, Weight: math.Exp(0.6 * random.NormFloat64()), Shard: Unassigned}
	}
	return stores
}

func buildNodes(nodeCount, zoneCount int) (nodes []Node) {
	for index := range nodeCount {
		nodes = append(nodes, Node{ID: fmt.Sprintf("n%02d", index), Zone: fmt.Sprint(index % zoneCount)})
	}
	return nodes
}

func placeStores(stores []Store, nodes []Node, replicationFactor int) []Shard {
	shards := AssignStores(stores, 0, len(nodes), replicationFactor)
	PlaceNewShards(shards, nodes, replicationFactor)
	return shards
}

// measureImbalance returns the heaviest node's load divided by the mean load.
func measureImbalance(shards []Shard, nodeCount int) float64 {
	loads, total, heaviest := map[string]float64{}, 0.0, 0.0
	for _, shard := range shards {
		for _, id := range shard.Replicas {
			loads[id] += shard.Weight
			total, heaviest = total+shard.Weight, max(heaviest, loads[id])
		}
	}
	return heaviest / total * float64(nodeCount)
}

// measureRebalance rebalances shards and returns the fraction of all replica weight that is copied.
func measureRebalance(shards []Shard, nodes []Node, replicationFactor int) float64 {
	before, moved, total := slices.Clone(shards), 0.0, 0.0
	Rebalance(shards, nodes, replicationFactor)
	for code, shard := range shards {
		moved += shard.Weight * float64(len(subtract(shard.Replicas, before[code].Replicas)))
		total += shard.Weight * float64(replicationFactor)
	}
	return moved / total
}

func countGroups(shards []Shard) int {
	groups := map[string]bool{}
	for _, shard := range shards {
		groups[fmt.Sprint(shard.Replicas)] = true
	}
	return len(groups)
}

// Run with -v for the figures in journal/decisions/placement-balance.md.
func TestInitialPlacementIsBalanced(t *testing.T) {
	for _, test := range []struct{ storeCount, regionCount, nodeCount int }{
		{200, 4, 6}, {2400, 12, 4}, {2400, 12, 6}, {2400, 12, 12}, {2400, 300, 6},
		{24000, 40, 6}, {24000, 40, 7}, {24000, 40, 12},
	} {
		worst, shardCount := 0.0, 0
		for seed := range uint64(10) {
			stores := buildStores(seed, test.storeCount, test.regionCount)
			shards := placeStores(stores, buildNodes(test.nodeCount, test.nodeCount), 3)
			worst, shardCount = max(worst, measureImbalance(shards, test.nodeCount)), len(shards)
			if test.nodeCount%3 == 0 && countGroups(shards) != test.nodeCount/3 {
				t.Errorf("%+v: %d distinct replica sets, expected disjoint groups", test, countGroups(shards))
			}
			largestRegion := slices.DeleteFunc(slices.Clone(shards), func(shard Shard) bool { return shard.Region != 0 })
			if len(largestRegion) > 1 && countGroups(largestRegion) == 1 {
				t.Errorf("%+v: all %d shards of region 0 have the same replicas", test, len(largestRegion))
			}
		}
		t.Logf("%+v: %d shards, worst imbalance %.3f", test, shardCount, worst)
		if worst > 1.15 {
			t.Errorf("%+v: imbalance %.3f exceeds 1.15", test, worst)
		}
	}
}

func TestRebalanceMovesLittle(t *testing.T) {
	for _, test := range []struct {
		before, after int
		maxMoved      float64
	}{{3, 4, 0.3}, {4, 5, 0.25}, {5, 6, 0.5}, {3, 6, 0.55}, {6, 12, 0.55}, {6, 5, 0.25}, {4, 3, 0.3}, {12, 13, 0.1}} {
		shards := placeStores(buildStores(1, 24000, 40), buildNodes(test.before, test.before), 3)
		moved := measureRebalance(shards, buildNodes(test.after, test.after), 3)
		imbalance := measureImbalance(shards, test.after)
		minimum := 1 - float64(min(test.before, test.after))/float64(max(test.before, test.after))
		t.Logf("%d to %d nodes: moved %.3f (minimum %.3f), imbalance %.3f",
			test.before, test.after, moved, minimum, imbalance)
		if moved > test.maxMoved || imbalance > 1.15 {
			t.Errorf("%+v: moved %.3f with imbalance %.3f", test, moved, imbalance)
		}
	}
}

// The added node has taken replicas from every group, so most triples of nodes hold some shard.
func TestRemovalRestoresTheGroupsThatHoldTheMost(t *testing.T) {
	for _, test := range []struct {
		nodeCount int
		maxMoved  float64
	}{{7, 0.25}, {13, 0.16}} {
		nodes, worst := buildNodes(test.nodeCount, test.nodeCount), 0.0
		for seed := range uint64(3) {
			grown := placeStores(buildStores(seed, 24000, 40), nodes[:test.nodeCount-1], 3)
			Rebalance(grown, nodes, 3)
			for index := range nodes {
				shards := slices.Clone(grown)
				worst = max(worst, measureRebalance(shards, slices.Delete(slices.Clone(nodes), index, index+1), 3))
				if countGroups(shards) != test.nodeCount/3 {
					t.Errorf("%+v: %d distinct replica sets, expected disjoint groups", test, countGroups(shards))
				}
			}
		}
		t.Logf("%+v: moved at most %.3f (minimum %.3f)", test, worst, 1/float64(test.nodeCount))
		if worst > test.maxMoved {
			t.Errorf("%+v: moved %.3f", test, worst)
		}
	}
}

func TestNewStoresMoveNothing(t *testing.T) {
	nodes, stores := buildNodes(6, 3), buildStores(1, 600, 4)
	before := placeStores(stores, nodes, 3)
	grown := slices.Concat(stores, buildStores(2, 1500, 30))
	after := AssignStores(grown, len(before), len(nodes), 3)
	for code := range before {
		after[code].Replicas = before[code].Replicas
	}
	PlaceNewShards(after, nodes, 3)
	if !slices.Equal(grown[:len(stores)], stores) ||
		slices.ContainsFunc(grown, func(store Store) bool { return store.Shard == Unassigned }) {
		t.Error("an existing store moved, or a new store has no shard")
	}
	for code, shard := range after {
		if shard.storeCount > baseStoreLimit || code < len(before) && !slices.Equal(shard.Replicas, before[code].Replicas) {
			t.Errorf("shard %d is too large or has moved: %+v", code, shard)
		}
	}
	if countGroups(after) != 2 {
		t.Errorf("%d replica sets, expected the 2 existing groups", countGroups(after))
	}
}

func TestPlacementInvariants(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		stores := buildStores(rapid.Uint64().Draw(t, "seed"), rapid.IntRange(1, 1500).Draw(t, "storeCount"),
			rapid.IntRange(1, 40).Draw(t, "regionCount"))
		var shards []Shard
		for range 3 {
			var nodes []Node
			zones, distinctZones := map[string]string{}, map[string]bool{}
			for _, number := range rapid.SliceOfNDistinct(rapid.IntRange(0, 14), 1, 12, rapid.ID).Draw(t, "nodes") {
				node := Node{ID: fmt.Sprint(number), Zone: fmt.Sprint(rapid.IntRange(0, 3).Draw(t, "zone"))}
				nodes, zones[node.ID], distinctZones[node.Zone] = append(nodes, node), node.Zone, true
			}
			replicationFactor := rapid.IntRange(1, min(5, len(nodes))).Draw(t, "replicationFactor")
			if shards == nil {
				shards = placeStores(stores, nodes, replicationFactor)
			}
			before := slices.Clone(shards)
			Rebalance(shards, nodes, replicationFactor)
			for code, shard := range shards {
				usedZones := map[string]bool{}
				for _, id := range shard.Replicas {
					usedZones[zones[id]] = true
				}
				if len(slices.Compact(slices.Clone(shard.Replicas))) != replicationFactor || usedZones[""] ||
					len(usedZones) != min(replicationFactor, len(distinctZones)) {
					t.Fatalf("shard %d has replicas %v in zones %v", code, shard.Replicas, usedZones)
				}
				checkSteps(t, before[code].Replicas, shard.Replicas)
			}
			if moved := measureRebalance(shards, nodes, replicationFactor); moved != 0 {
				t.Fatalf("a second rebalance moved %.3f", moved)
			}
		}
	})
}

func checkSteps(t *rapid.T, current, target []string) {
	for range max(len(subtract(current, target)), len(subtract(target, current))) {
		next := GetNextStep(current, target, nil, countOneZone)
		if len(subtract(current, next)) > 1 || len(subtract(next, current)) > 1 {
			t.Fatalf("the step from %v to %v changes several replicas", current, next)
		}
		current = next
	}
	if !slices.Equal(current, target) {
		t.Fatalf("the steps end at %v, expected %v", current, target)
	}
}

func TestGetNextStepRemovesLostReplicaFirst(t *testing.T) {
	next := GetNextStep([]string{"a", "b", "c"}, []string{"d", "e", "f"}, []string{"c"}, countOneZone)
	if !slices.Equal(next, []string{"a", "b", "d"}) {
		t.Errorf("next = %v, expected [a b d]", next)
	}
}

func countOneZone(ids []string) int { return len(ids) }

// The second letter of each id is its zone.
func TestNoStepGivesAZoneASecondReplica(t *testing.T) {
	countLargestZone := func(ids []string) (largest int) {
		counts := map[byte]int{}
		for _, id := range ids {
			counts[id[1]]++
			largest = max(largest, counts[id[1]])
		}
		return largest
	}
	current, target := []string{"ax", "by", "cz"}, []string{"dz", "ex", "fy"}
	for range len(target) {
		current = GetNextStep(current, target, nil, countLargestZone)
		if countLargestZone(current) > 1 {
			t.Fatalf("the step %v has two replicas in one zone", current)
		}
	}
	if !slices.Equal(current, target) {
		t.Errorf("the last step is %v, expected %v", current, target)
	}
}
