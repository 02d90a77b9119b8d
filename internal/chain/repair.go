package chain

import (
	"cmp"
	"slices"
	"time"
)

const (
	defaultReplaceAfter = 30 * time.Minute
	// MinReplaceAfter exceeds the timeouts after which the replicas and the register exclude a silent node.
	MinReplaceAfter = 5 * time.Second
	// QuorumRecoveryCount is the lowest number of replicas of which a majority remains without a restarted and a dead one.
	QuorumRecoveryCount = 5
)

// GetReplaceAfter returns how long an aggregator is silent before its shards move, and false if they never do.
func (c *Catalog) GetReplaceAfter() (timeout time.Duration, isEnabled bool) {
	return cmp.Or(time.Duration(c.ReplaceAfterSeconds)*time.Second, defaultReplaceAfter), c.ReplaceAfterSeconds >= 0
}

// FormatReplaceAfter returns the setting as the chain file can state it.
func (c *Catalog) FormatReplaceAfter() string {
	if timeout, isEnabled := c.GetReplaceAfter(); isEnabled {
		return timeout.String()
	}
	return "never"
}

// IsRepairing reports whether a shard is moving away from a node of Replaced. The aggregators finish such a move.
func (p Placement) IsRepairing(code ShardCode) bool {
	shard := p.Shards[code]
	return slices.ContainsFunc(shard.Replicas, func(id string) bool {
		return slices.Contains(p.Replaced, id) && !slices.Contains(shard.GetFinalReplicas(), id)
	})
}

// CanFinishMove reports whether Next may replace Replicas under a signed catalog, given the nodes on which a read
// barrier has passed during the move. A majority of Next then holds every decided state. Fewer than QuorumRecoveryCount
// replicas must all have passed, because a silent one may rely on an exclusion.
func (s Shard) CanFinishMove(hasPassed func(id string) bool) bool {
	missing := slices.DeleteFunc(slices.Clone(s.Next), hasPassed)
	isJoining := func(id string) bool { return !slices.Contains(s.Replicas, id) }
	return len(missing) == 0 ||
		len(s.Next) >= QuorumRecoveryCount && 2*len(missing) < len(s.Next) && !slices.ContainsFunc(missing, isJoining)
}

// ListReplaced returns the aggregators of the chain file that automatic repair leaves without a shard. They get none
// back before an operator adds them again, or another node fails.
func (c *Catalog) ListReplaced() []string {
	return slices.DeleteFunc(slices.Clone(c.Placement.Replaced), func(id string) bool {
		aggregator := c.GetAggregator(id)
		return aggregator == nil || aggregator.Leaving || c.keepsShards(id)
	})
}

// keepsShards reports whether the aggregator holds a shard once the moves in progress have finished.
func (c *Catalog) keepsShards(id string) bool {
	return slices.ContainsFunc(c.Placement.Shards, func(s Shard) bool { return slices.Contains(s.GetFinalReplicas(), id) })
}

// CountLargestZone returns the highest number of the aggregators ids that share a zone.
func (c *Catalog) CountLargestZone(ids []string) (largest int) {
	counts := map[string]int{}
	for _, id := range ids {
		zone := c.GetAggregator(id).GetZone()
		counts[zone]++
		largest = max(largest, counts[zone])
	}
	return largest
}
