package placement

import (
	"cmp"
	"slices"
	"strings"
)

// Node is an aggregator that may hold replicas. Nodes with equal Zone can fail together.
type Node struct {
	ID, Zone string
}

// PlaceNewShards sets the Replicas of each shard that has none, and changes no other shard.
// replicationFactor is from 1 to len(nodes).
func PlaceNewShards(shards []Shard, nodes []Node, replicationFactor int) {
	assignReplicas(shards, nodes, replicationFactor, func(shard *Shard) bool { return len(shard.Replicas) == 0 })
}

// Rebalance gives every shard replicationFactor replicas on nodes, in as many zones as possible, and evens out the
// load. It starts from the current Replicas, so that few of them move.
func Rebalance(shards []Shard, nodes []Node, replicationFactor int) {
	assignReplicas(shards, nodes, replicationFactor, func(*Shard) bool { return true })
}

// GetNextStep returns current with at most one replica added and one removed, toward target. It removes the replicas in
// removeFirst before any other, and then keeps countLargestZone lowest, so that no site gains a majority on the way.
func GetNextStep(current, target, removeFirst []string, countLargestZone func(ids []string) int) (best []string) {
	added, removed := subtract(target, current), subtract(current, target)
	if urgent := subtract(removed, subtract(removed, removeFirst)); len(urgent) > 0 {
		removed = urgent
	}
	for _, removedIDs := range listChoices(removed) {
		for _, addedIDs := range listChoices(added) {
			next := append(subtract(current, removedIDs), addedIDs...)
			if best == nil || countLargestZone(next) < countLargestZone(best) {
				best = next
			}
		}
	}
	slices.Sort(best)
	return best
}

// listChoices returns each of ids alone, or one empty list if there is none.
func listChoices(ids []string) [][]string {
	if len(ids) == 0 {
		return [][]string{nil}
	}
	return slices.Collect(slices.Chunk(ids, 1))
}

func subtract(ids, excluded []string) []string {
	return slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return slices.Contains(excluded, id) })
}

// assignReplicas balances over disjoint replica groups where they exist, and over single nodes otherwise.
func assignReplicas(shards []Shard, nodes []Node, replicationFactor int, isMovable func(*Shard) bool) {
	b := &balancer{shards: shards, unitsPerShard: 1, regionLoads: map[unitRegion]float64{}}
	for _, group := range formGroups(shards, nodes, replicationFactor) {
		b.units = append(b.units, placementTarget{nodeIDs: group})
	}
	if b.units == nil {
		b.unitsPerShard = replicationFactor
		for _, node := range nodes {
			b.units = append(b.units, placementTarget{nodeIDs: []string{node.ID}, zone: node.Zone})
		}
	}
	var movable []int
	for code := range shards {
		if isMovable(&shards[code]) {
			movable = append(movable, code)
		}
	}
	slices.SortStableFunc(movable, func(a, b int) int { return cmp.Compare(shards[b].Weight, shards[a].Weight) })
	b.balanceShards(movable)
	for _, code := range movable {
		shards[code].Replicas = nil
		for _, holder := range b.holders[code] {
			shards[code].Replicas = append(shards[code].Replicas, b.units[holder].nodeIDs...)
		}
		slices.Sort(shards[code].Replicas)
	}
}

// formGroups partitions nodes into replica groups, so that a chain-wide query needs one node of each group. It
// prefers the groups that already hold the most. It returns nil if the node count or the zones allow no partition.
func formGroups(shards []Shard, nodes []Node, groupSize int) [][]string {
	if len(nodes)%groupSize != 0 {
		return nil
	}
	nodes = slices.SortedStableFunc(slices.Values(nodes), func(a, b Node) int { return cmp.Compare(a.Zone, b.Zone) })
	zones := map[string]string{}
	var free []string
	for _, node := range nodes {
		zones[node.ID] = node.Zone
		free = append(free, node.ID)
	}
	countZones := func(ids []string) int {
		distinct := map[string]bool{}
		for _, id := range ids {
			distinct[zones[id]] = true
		}
		return len(distinct)
	}
	requiredZoneCount := min(groupSize, countZones(free))
	lacksZones := func(group []string) bool { return countZones(group) < requiredZoneCount }

	var groups [][]string
	for _, shard := range sortByReplicaSetWeight(shards) {
		if len(shard.Replicas) == groupSize && len(subtract(shard.Replicas, free)) == 0 && !lacksZones(shard.Replicas) {
			groups, free = append(groups, shard.Replicas), subtract(free, shard.Replicas)
		}
	}
	// free is sorted by zone, so a round-robin split spreads each zone over the groups.
	newGroups := make([][]string, len(free)/groupSize)
	for index, id := range free {
		newGroups[index%len(newGroups)] = append(newGroups[index%len(newGroups)], id)
	}
	switch {
	case !slices.ContainsFunc(newGroups, lacksZones):
		return append(groups, newGroups...)
	case len(groups) > 0:
		return formGroups(nil, nodes, groupSize)
	}
	return nil
}

// sortByReplicaSetWeight returns shards in descending order of the weight of all shards with the same Replicas.
func sortByReplicaSetWeight(shards []Shard) []Shard {
	weights := map[string]float64{}
	getKey := func(shard Shard) string { return strings.Join(shard.Replicas, " ") }
	for _, shard := range shards {
		weights[getKey(shard)] += shard.Weight
	}
	return slices.SortedStableFunc(slices.Values(shards), func(a, b Shard) int {
		return cmp.Compare(weights[getKey(b)], weights[getKey(a)])
	})
}
