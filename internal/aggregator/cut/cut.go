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

// StateID names one summary of a store, and is zero for none. It has no pointer, so that to compare two cuts reads only
// their own memory.
type StateID struct {
	crdt.Head
	Digest, HistoryID, FinalRetirement uint64
}

// GetStateID takes a summary, or nil.
func GetStateID(summary *wire.Summary) StateID {
	return StateID{crdt.GetHead(summary), summary.GetDigest(), summary.GetHistoryId(), summary.GetFinalRetirement()}
}

// isBefore reports whether a replica that has committed s has yet to commit other.
func (s StateID) isBefore(other StateID) bool {
	return s.Less(other.Head) || s.Head == other.Head && s.FinalRetirement < other.FinalRetirement
}

// StoreState is all that an answer takes from a store's replicas, apart from the summary and the cells.
type StoreState struct {
	Store chain.StoreCode
	State StateID
	// IsUnavailable means that the state is unknown. The other fields are then zero, and derived data has nothing of the
	// store, so that all replicas compute the same frames for the cut.
	IsUnavailable bool
	// RestoreEpoch is the promised epoch if that can show a restore, or 0. The reader's catalog decides whether it does.
	RestoreEpoch uint64
	// Conflict has the dates of a fenced gateway that the summary has not adopted, or is nil.
	Conflict *cell.DayRange
}

func (s StoreState) isEqual(other StoreState) bool {
	if s.Conflict != nil && other.Conflict != nil && *s.Conflict == *other.Conflict {
		s.Conflict = other.Conflict
	}
	return s == other
}

// includes reports whether a cut with s makes one with other unnecessary.
func (s StoreState) includes(other StoreState) bool {
	if other.IsUnavailable || s.IsUnavailable {
		return other.IsUnavailable
	}
	if order := s.State.Compare(other.State.Head); order != 0 {
		return order > 0
	}
	hasConflict := other.Conflict == nil ||
		s.Conflict != nil && s.Conflict.First <= other.Conflict.First && other.Conflict.Last <= s.Conflict.Last
	return hasConflict && s.RestoreEpoch >= other.RestoreEpoch && s.State.FinalRetirement >= other.State.FinalRetirement
}

// hasStateAt is the quick test for the stores that a cut leaves unchanged.
func hasStateAt(states []StoreState, index int, state *StoreState) bool {
	return index < len(states) && states[index] == *state
}

// findStore searches states, which are ascending, and first tries expectedIndex. Two lists of one shard differ only
// while a catalog spreads.
func findStore(states []StoreState, code chain.StoreCode, expectedIndex int) (StoreState, bool) {
	if expectedIndex < len(states) && states[expectedIndex].Store == code {
		return states[expectedIndex], true
	}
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
	// Stores is ascending, and has those of the sealer's catalog. Only the shard's replicas have it: a reader has the
	// states in its data.
	Stores []StoreState
	// IsComplete means that the sealer's last barrier has covered every store (S2).
	IsComplete bool
}

// noCut stands for the cut of a node that knows none. All of its stores are unavailable.
var noCut = &Cut{}

// GetStore returns the state of a store of the shard, which may be newer than the sealer's catalog.
func (c *Cut) GetStore(code chain.StoreCode) StoreState { return c.GetStoreAt(code, 0) }

// GetStoreAt is GetStore in constant time, if the store has expectedIndex in its shard.
func (c *Cut) GetStoreAt(code chain.StoreCode, expectedIndex int) StoreState {
	state, isFound := findStore(c.Stores, code, expectedIndex)
	state.IsUnavailable = state.IsUnavailable || !isFound && !c.IsComplete
	return state
}

func (c *Cut) includesStates(states []StoreState) bool {
	for index := range states {
		state := &states[index]
		if !hasStateAt(c.Stores, index, state) && !c.GetStoreAt(state.Store, index).includes(*state) {
			return false
		}
	}
	return true
}
