package replica

import (
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/internal/aggregator/replica/quorum"
	"github.com/storesum/storesum/internal/chain"
)

// After a skipped move, a majority of the new replicas is empty without having lost anything, so R7 must not apply. But
// a node that was replaced while it was down sees a skipped move too, and its copy is outdated.
//
// Invariant H3: former replicas stand for every ack only if a majority has skipped from the same replicas, and each
// member with a state has too. A move needs a majority to see its joint quorum, so none has started from those. A
// member that has seen a ready majority since may have missed its acks, and no longer counts.
//
// The evidence is not saved, so R7 applies after a restart. See journal/decisions/skipped-move-evidence.md.

// computeSkipDigests returns entry.skippedFrom for each shard that has other replicas in next.
func computeSkipDigests(previous, next chain.Placement) map[chain.ShardCode]uint64 {
	digests := map[chain.ShardCode]uint64{}
	for code, left := range previous.Shards[:min(len(previous.Shards), len(next.Shards))] {
		leftIDs, nextIDs := slices.Sorted(slices.Values(left.Replicas)), next.Shards[code].Replicas
		switch {
		case slices.Equal(leftIDs, slices.Sorted(slices.Values(nextIDs))):
		case len(left.Next) > 0, len(leftIDs) > len(nextIDs): // findSkippedMove counts a majority of nextIDs.
			digests[chain.ShardCode(code)] = 0
		default:
			digests[chain.ShardCode(code)] = xxh3.HashString(strings.Join(leftIDs, ","))
		}
	}
	return digests
}

// findSkippedMove returns the entry.skippedFrom for which H3 holds, or 0.
func (s *store) findSkippedMove() uint64 {
	sh, counts := s.shard, map[uint64]int{}
	for _, former := range s.formers {
		counts[former.skippedFrom]++
		if former.skippedFrom == 0 || 2*counts[former.skippedFrom] <= sh.Current.CountMembers() {
			continue
		}
		skipped := s.selectEntries(func(e *entry) bool { return e.skippedFrom == former.skippedFrom })
		if (skipped | s.selectEmpty()).Includes(sh.Current | sh.Next) {
			return former.skippedFrom
		}
	}
	return 0
}

func (s *store) selectEmpty() quorum.Set {
	return s.selectEntries(func(e *entry) bool { return e.wasEmpty }) | s.shard.lost
}

// expireSkippedMove resets entry.skippedFrom once the new replicas can ack.
func (n *Node) expireSkippedMove(s *store) {
	if s.local.skippedFrom != 0 && s.selectReady().HasMajorityOf(s.shard.Current) {
		n.updateLocalEntry(s, func(e *entry) { e.skippedFrom = 0 })
	}
}

// recordFormerSkip precedes dropStore. An empty replica has been in no quorum of the replicas that digest names.
func (n *Node) recordFormerSkip(s *store, digest uint64) {
	switch {
	case s == nil:
	case digest == 0 || s.local.wasEmpty:
		delete(n.formerSkipDigests, s.code)
	default:
		n.formerSkipDigests[s.code] = digest
	}
}
