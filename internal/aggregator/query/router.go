package query

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/hedge"
)

const (
	// An attempt is hedged after hedgeDelayFactor times the mean of about the last attemptAverageCount attempts.
	hedgeDelayFactor    = 3
	attemptAverageCount = 64
	// slowPeerPenalty is how long routing avoids a peer that lost to a hedge.
	slowPeerPenalty = 250 * time.Millisecond
)

// router chooses the replicas that answer.
type router struct {
	node Node
	// meanAttemptDuration is a moving average, as a time.Duration.
	meanAttemptDuration atomic.Int64
	replicas            sync.Map // Node id to *hedge.Replica.
	// isBuildingSums is set while this node lacks a base.
	isBuildingSums atomic.Bool
}

// assignment gives one node some shards. Its nodeID is empty for the shards that have no replica left to try.
type assignment struct {
	nodeID string
	shards []chain.ShardCode
}

// The preference for a node, best first.
const (
	rankLocal = iota
	rankSameZone
	rankResponsive
	rankSlow
	rankRecovering
	rankUnresponsive
)

func (r *router) rankLocalNode() int {
	switch {
	case !r.node.IsServing():
		return rankRecovering
	case r.isBuildingSums.Load(), r.node.IsSlow(r.node.GetID()):
		return rankSlow
	}
	return rankLocal
}

func (r *router) rankNode(nodeID string) int {
	if nodeID == r.node.GetID() {
		return r.rankLocalNode()
	}
	if !r.node.IsPeerResponsive(nodeID) {
		return rankUnresponsive
	}
	if r.getReplica(nodeID).HasPenalty() || r.node.IsSlow(nodeID) {
		return rankSlow
	}
	if r.isInLocalZone(nodeID) {
		return rankSameZone
	}
	return rankResponsive
}

func (r *router) isInLocalZone(nodeID string) bool {
	catalog := r.node.GetCatalog()
	local, peer := catalog.GetAggregator(r.node.GetID()), catalog.GetAggregator(nodeID)
	return local != nil && peer != nil && local.Zone == peer.Zone
}

// isLocal reports whether this node can answer for shard.
func (r *router) isLocal(shard chain.Shard) bool {
	return slices.Contains(shard.Replicas, r.node.GetID())
}

// assignShards covers shards with few nodes that are not in excluded: it repeatedly takes the best-ranked node that
// holds the most unassigned shards. Ties go to the node with the fewest attempts in progress, which avoids a busy or
// stalled one, and then to a random one.
func (r *router) assignShards(placement *chain.Placement, shards []chain.ShardCode, excluded []string) []assignment {
	type candidate struct {
		assignment
		rank         int
		attemptCount int
	}
	localID := r.node.GetID()
	isRemote := func(shard chain.ShardCode) bool { return !r.isLocal(placement.Shards[shard]) }
	if len(excluded) == 0 && len(shards) > 0 && !slices.ContainsFunc(shards, isRemote) && r.rankLocalNode() == rankLocal {
		return []assignment{{localID, shards}}
	}
	var candidates []candidate
	for _, shard := range shards {
		for _, nodeID := range placement.Shards[shard].Replicas {
			index := slices.IndexFunc(candidates, func(c candidate) bool { return c.nodeID == nodeID })
			if index >= 0 {
				candidates[index].shards = append(candidates[index].shards, shard)
			} else if !slices.Contains(excluded, nodeID) {
				candidates = append(candidates, candidate{
					assignment{nodeID, []chain.ShardCode{shard}}, r.rankNode(nodeID), r.getReplica(nodeID).GetPendingCount(),
				})
			}
		}
	}
	rand.Shuffle(len(candidates), func(a, b int) { candidates[a], candidates[b] = candidates[b], candidates[a] })
	slices.SortStableFunc(candidates, func(a, b candidate) int { return a.attemptCount - b.attemptCount })
	var assignments []assignment
	isAssigned := make([]bool, len(placement.Shards))
	removeAssigned := func(shards []chain.ShardCode) []chain.ShardCode {
		return slices.DeleteFunc(shards, func(shard chain.ShardCode) bool { return isAssigned[shard] })
	}
	for {
		var best *candidate
		for index := range candidates {
			c := &candidates[index]
			c.shards = removeAssigned(c.shards)
			isBetter := best == nil || c.rank < best.rank || c.rank == best.rank && len(c.shards) > len(best.shards)
			if len(c.shards) > 0 && isBetter {
				best = c
			}
		}
		if best == nil {
			break
		}
		for _, shard := range best.shards {
			isAssigned[shard] = true
		}
		assignments, best.shards = append(assignments, best.assignment), nil
	}
	if remaining := removeAssigned(slices.Clone(shards)); len(remaining) > 0 {
		assignments = append(assignments, assignment{shards: remaining})
	}
	return assignments
}

func (r *router) getReplica(nodeID string) *hedge.Replica {
	replica, found := r.replicas.Load(nodeID)
	if !found {
		replica, _ = r.replicas.LoadOrStore(nodeID, &hedge.Replica{})
	}
	return replica.(*hedge.Replica)
}

func (r *router) markSlow(nodeID string) { r.getReplica(nodeID).StartPenalty(slowPeerPenalty) }

// getHedgeDelay returns how long an attempt runs alone. It follows the usual duration, since hedges of attempts that
// are no slower than the others only add load.
func (r *router) getHedgeDelay() time.Duration {
	return min(max(hedgeInterval, hedgeDelayFactor*time.Duration(r.meanAttemptDuration.Load())), maxHedgeDelay)
}

// recordAttempt caps duration, so that a long scan counts as one slow attempt. Concurrent calls may lose a sample.
func (r *router) recordAttempt(duration time.Duration) {
	mean := r.meanAttemptDuration.Load()
	r.meanAttemptDuration.Store(mean + (int64(min(duration, r.getHedgeDelay()))-mean)/attemptAverageCount)
}
