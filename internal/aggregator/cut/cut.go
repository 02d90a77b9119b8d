package cut

import (
	"cmp"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// ID names a cut, or a marker, which stands only for the moment of its creation. The zero ID names nothing. No ID may
// reach a client, since it times the releases of stores outside a token's scope.
type ID struct {
	// Incarnation is random. The ids of one incarnation are created in the order of Sequence.
	Incarnation, Sequence uint64
}

func (id ID) includes(other ID) bool {
	return id.Incarnation == other.Incarnation && id.Sequence >= other.Sequence
}

// Stamp is the position of a cut among the others. It is immutable.
type Stamp struct {
	ID ID
	// Covered lists ids that existed before a read barrier of the sealer. To omit one is always safe.
	Covered []ID
}

// Covers reports whether the cut is known to be at least as new as id.
func (s *Stamp) Covers(id ID) bool {
	return id == ID{} || s.ID.includes(id) || slices.ContainsFunc(s.Covered, func(c ID) bool { return c.includes(id) })
}

// StoreState is all that an answer takes from a store's replicas, apart from the cells.
type StoreState struct {
	Store chain.StoreCode
	// Summary is nil for a store without a state.
	Summary *wire.Summary
	// IsUnavailable means that the state is unknown. The other fields are then zero, and derived data has nothing of the
	// store, so that all replicas compute the same frames for the cut.
	IsUnavailable bool
	// RestoreEpoch is the promised epoch if that can show a restore, or 0. The reader's catalog decides whether it does.
	RestoreEpoch uint64
	// Conflict has the dates of a fenced gateway that Summary has not adopted, or is nil.
	Conflict *cell.DayRange
}

// includes reports whether a cut with s makes one with other unnecessary.
func (s StoreState) includes(other StoreState) bool {
	if other.IsUnavailable || s.IsUnavailable {
		return other.IsUnavailable
	}
	if order := crdt.GetHead(s.Summary).Compare(crdt.GetHead(other.Summary)); order != 0 {
		return order > 0
	}
	hasConflict := other.Conflict == nil ||
		s.Conflict != nil && s.Conflict.First <= other.Conflict.First && other.Conflict.Last <= s.Conflict.Last
	return hasConflict && s.RestoreEpoch >= other.RestoreEpoch &&
		s.Summary.GetFinalRetirement() >= other.Summary.GetFinalRetirement()
}

func findStore(states []StoreState, code chain.StoreCode) (StoreState, bool) {
	index, isFound := slices.BinarySearchFunc(states, code, func(s StoreState, code chain.StoreCode) int {
		return cmp.Compare(s.Store, code)
	})
	if !isFound {
		return StoreState{Store: code}, false
	}
	return states[index], true
}

// Cut is one committed state of each store of a shard. It is immutable.
type Cut struct {
	Stamp
	Shard chain.ShardCode
	// Stores is ascending, and has those of the sealer's catalog.
	Stores []StoreState
	// IsComplete means that the sealer's last barrier has covered every store (S2).
	IsComplete bool
}

// noCut stands for the cut of a node that knows none. All of its stores are unavailable.
var noCut = &Cut{}

// GetStore returns the state of a store of the shard, which may be newer than the sealer's catalog.
func (c *Cut) GetStore(code chain.StoreCode) StoreState {
	state, isFound := findStore(c.Stores, code)
	state.IsUnavailable = state.IsUnavailable || !isFound && !c.IsComplete
	return state
}

func (c *Cut) includesStates(states []StoreState) bool {
	return !slices.ContainsFunc(states, func(state StoreState) bool { return !c.GetStore(state.Store).includes(state) })
}
