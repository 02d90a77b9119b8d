package chain

import (
	"fmt"
	"slices"
)

// Two holders of a catalog can have different replicas of a shard with no move between them, after a loss or in two
// forks. Either set may hold acked states, so the shard gets their joint quorum, which intersects the quorums of both.

// HasSameReplicas reports whether both shards have the same quorums.
func (s Shard) HasSameReplicas(other Shard) bool {
	return slices.Equal(s.Replicas, other.Replicas) && slices.Equal(s.Next, other.Next)
}

// MergeShard returns the placement of a shard that has run on held, and that another holder has placed on target.
func MergeShard(held, target Shard) Shard {
	isTarget := isSameSet(held.Replicas, target.Replicas) || isSameSet(held.Replicas, target.GetFinalReplicas())
	switch {
	case isTarget && target.IsMerge:
		return target
	case isTarget:
		return held
	}
	return Shard{Replicas: held.Replicas, Next: target.GetFinalReplicas(), IsMerge: true}
}

func isSameSet(a, b []string) bool {
	return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
}

// MergePlacement returns the placement with which aggregators continue under c, if they run under running and have last
// seen a header with previous. A shard keeps its replicas unless c has moved it since, or has removed one of them.
func (c *Catalog) MergePlacement(running, previous Placement) Placement {
	merged := running.Clone()
	for code, shard := range c.Placement.Shards {
		switch {
		case code == len(merged.Shards):
			merged.Shards = append(merged.Shards, shard)
		case c.HasRemovedMember(merged.Shards[code]):
			merged.Shards[code] = shard
		case code >= len(previous.Shards) || !shard.HasSameReplicas(previous.Shards[code]):
			merged.Shards[code] = MergeShard(merged.Shards[code], shard)
		}
	}
	// The number also outranks that of c, so that no holder takes the signed placement for the later one.
	isChanged := !slices.EqualFunc(merged.Shards, running.Shards, Shard.HasSameReplicas)
	if isChanged || merged.HasMerge() != running.HasMerge() || merged.Number < c.Placement.Number {
		merged.Number = max(running.Number, c.Placement.Number) + 1
	}
	return merged
}

// HasRemovedMember reports whether shard has a member that c does not list.
func (c *Catalog) HasRemovedMember(shard Shard) bool {
	return slices.ContainsFunc(shard.ListMembers(), func(id string) bool { return c.GetAggregator(id) == nil })
}

// CheckMergesKept returns an error unless next, the placement that directly follows p, keeps or finishes each merge.
func (p Placement) CheckMergesKept(next Placement) error {
	for code, shard := range p.Shards[:min(len(p.Shards), len(next.Shards))] {
		after := next.Shards[code]
		if shard.IsMerge && !slices.Equal(after.Replicas, shard.Next) && (!after.IsMerge || !after.HasSameReplicas(shard)) {
			return fmt.Errorf("shard %d is merging the copies on %v and %v, which cannot be cancelled; start those aggregators",
				code, shard.Replicas, shard.Next)
		}
	}
	return nil
}
