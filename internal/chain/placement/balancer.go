package placement

import (
	"cmp"
	"slices"
)

// regionPenalty weighs a region's load on a unit against the unit's total load. It spreads one region's shards, and
// so that region's reconnection backlog, over the units.
const regionPenalty = 2

// placementTarget is what a shard is assigned to: one node, or a whole replica group.
type placementTarget struct {
	nodeIDs []string
	zone    string
	load    float64
}

type unitRegion struct{ unit, region int }

// balancer minimizes the sum of squared unit loads plus regionPenalty times the sum of squared per-region loads.
// Zone separation takes precedence.
type balancer struct {
	shards        []Shard
	units         []placementTarget
	unitsPerShard int
	holders       [][]int // Indexes into units, by shard.
	regionLoads   map[unitRegion]float64
}

// balanceShards starts from the shards' Replicas and changes the holders of the movable shards only.
func (b *balancer) balanceShards(movable []int) {
	b.holders = make([][]int, len(b.shards))
	for code := range b.shards {
		for _, holder := range b.findCurrentHolders(code) {
			b.addHolder(code, holder)
		}
	}
	for _, code := range movable {
		for len(b.holders[code]) < b.unitsPerShard {
			best, _ := b.findBestUnit(code)
			b.addHolder(code, best)
		}
	}
	for b.applyBestMove(movable) {
	}
}

// findCurrentHolders returns up to unitsPerShard units that have the most of the shard's replicas.
func (b *balancer) findCurrentHolders(code int) []int {
	replicas := b.shards[code].Replicas
	countMissing := func(index int) int { return len(subtract(replicas, b.units[index].nodeIDs)) }
	var holders []int
	for index := range b.units {
		if countMissing(index) < len(replicas) {
			holders = append(holders, index)
		}
	}
	slices.SortStableFunc(holders, func(x, y int) int { return cmp.Compare(countMissing(x), countMissing(y)) })
	return holders[:min(len(holders), b.unitsPerShard)]
}

// cost is the price of giving a shard one more holder, or the difference between two such prices.
type cost struct {
	sameZoneCount int
	load          float64
}

func (c cost) isBelow(other cost) bool {
	return cmp.Or(cmp.Compare(c.sameZoneCount, other.sameZoneCount), cmp.Compare(c.load, other.load)) < 0
}

func (b *balancer) getCost(code, candidate int) cost {
	regionLoad := b.regionLoads[unitRegion{candidate, b.shards[code].Region}]
	result := cost{load: b.units[candidate].load + regionPenalty*regionLoad}
	for _, holder := range b.holders[code] {
		if b.units[holder].zone == b.units[candidate].zone {
			result.sameZoneCount++
		}
	}
	return result
}

// findBestUnit returns the cheapest unit that does not hold the shard.
func (b *balancer) findBestUnit(code int) (best int, bestCost cost) {
	best = -1
	for candidate := range b.units {
		if slices.Contains(b.holders[code], candidate) {
			continue
		}
		if candidateCost := b.getCost(code, candidate); best < 0 || candidateCost.isBelow(bestCost) {
			best, bestCost = candidate, candidateCost
		}
	}
	return best, bestCost
}

// applyBestMove makes the single move that lowers the objective most, and reports whether there was one.
func (b *balancer) applyBestMove(movable []int) bool {
	var bestChange cost
	bestCode, bestSource, bestTarget := -1, 0, 0
	for _, code := range movable {
		for _, source := range slices.Clone(b.holders[code]) {
			b.removeHolder(code, source)
			sourceCost := b.getCost(code, source)
			target, targetCost := b.findBestUnit(code)
			b.addHolder(code, source)
			weight := b.shards[code].Weight
			// The margin keeps rounding errors from moving a shard between equally loaded units.
			margin := tolerance * (sourceCost.load + weight)
			change := cost{
				targetCost.sameZoneCount - sourceCost.sameZoneCount,
				weight * (targetCost.load - sourceCost.load + margin),
			}
			if change.isBelow(bestChange) {
				bestChange, bestCode, bestSource, bestTarget = change, code, source, target
			}
		}
	}
	if bestCode >= 0 {
		b.removeHolder(bestCode, bestSource)
		b.addHolder(bestCode, bestTarget)
	}
	return bestCode >= 0
}

func (b *balancer) addHolder(code, holder int) {
	b.holders[code] = append(b.holders[code], holder)
	b.addLoad(code, holder, b.shards[code].Weight)
}

func (b *balancer) removeHolder(code, holder int) {
	b.holders[code] = slices.DeleteFunc(b.holders[code], func(index int) bool { return index == holder })
	b.addLoad(code, holder, -b.shards[code].Weight)
}

func (b *balancer) addLoad(code, holder int, weight float64) {
	b.units[holder].load += weight
	b.regionLoads[unitRegion{holder, b.shards[code].Region}] += weight
}
