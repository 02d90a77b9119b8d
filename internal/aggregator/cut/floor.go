package cut

import (
	"slices"

	"github.com/storesum/storesum/internal/chain"
)

// floor is the id that a cut must cover before this replica supports an answer from it.
//
// Invariant L1: a floor is replaced only by a cut that covers it, or by a new marker. So a cut that covers the present
// floor is as new as every earlier one, including those that a restart has erased.
//
// Invariant L2: a cut that covers the floors of a quorum is as new as each one that an earlier placement has confirmed.
// A replica that joins, or that canKeepFloor does not exempt, starts with a marker. Only a barrier under a later
// placement covers that, and by B1 it misses nothing that was committed under an earlier one.
type floor struct{ stamp *Stamp }

// reset makes the floor a marker of a new incarnation.
func (f *floor) reset(incarnation uint64) { f.stamp = &Stamp{ID: ID{Incarnation: incarnation}} }

// raise stores stamp if L1 allows it. A refusal keeps rival cuts from both being confirmed.
func (f *floor) raise(stamp *Stamp) {
	if stamp.ID != f.stamp.ID && stamp.Covers(f.stamp.ID) {
		f.stamp = stamp
	}
}

// canKeepFloor reports whether L2 holds without a marker, for which every read would wait. That is so if each quorum of
// next either includes one of the shard's last placement without a move, or has a replica that has joined since.
func canKeepFloor(previous, next chain.Placement, code chain.ShardCode) bool {
	if next.Number != previous.Number+1 {
		return false
	}
	before, after := previous.Shards[code], next.Shards[code]
	if slices.Equal(before.Replicas, after.Replicas) { // A move starts, continues or is cancelled, or there is none.
		return len(before.Next) == 0 || len(after.Next) == 0 || slices.Equal(before.Next, after.Next)
	}
	return len(after.Next) == 0 && slices.Equal(before.Next, after.Replicas) && len(after.Replicas) >= len(before.Replicas)
}

// isCut tells the floors that are cuts, whose sequence starts at 1, from markers.
func (s *Stamp) isCut() bool { return s.ID.Sequence > 0 }
