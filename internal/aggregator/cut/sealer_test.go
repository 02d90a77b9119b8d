package cut

import (
	"testing"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
)

func listStates(versions ...uint64) (states []StoreState) {
	for index, version := range versions {
		head := crdt.Head{Epoch: 1, Version: version}
		states = append(states, StoreState{Store: chain.StoreCode(index), State: StateID{Head: head}})
	}
	return states
}

func TestStoreStaysUnavailableUntilABarrierCoversIt(t *testing.T) {
	s, states := newSealer(0, 1), listStates(5, 5)
	s.recordBarrier([]ID{{2, 1}}, states, []chain.StoreCode{1})
	for range 2 {
		c := s.sealCut(s.listSealedStates(states))
		if c.GetStore(0).IsUnavailable || c.GetStore(1) != (StoreState{Store: 1, IsUnavailable: true}) {
			t.Fatalf("cut %v has %+v, expected store 1 alone to be unavailable, and empty", c.ID, c.Stores)
		}
	}
	s.recordBarrier(nil, states, nil)
	if c := s.sealCut(s.listSealedStates(states)); c.GetStore(1).IsUnavailable || !c.Covers(ID{2, 1}) {
		t.Errorf("after a complete barrier the cut is %+v, expected store 1 and the id of the first barrier", c)
	}
}

// A sealer with an old catalog can time out beside a quorum that has written a store which it does not know.
func TestOnlyACompleteBarrierProvesANewStoreEmpty(t *testing.T) {
	for _, unavailable := range [][]chain.StoreCode{nil, {1}} {
		s := newSealer(0, 1)
		s.recordBarrier(nil, listStates(5, 5), unavailable)
		for _, states := range [][]StoreState{listStates(5, 5), append(listStates(5, 5), StoreState{Store: 2})} {
			if state := s.sealCut(s.listSealedStates(states)).GetStore(2); state.IsUnavailable != (unavailable != nil) {
				t.Errorf("after a barrier without %v, a cut of %d stores has %+v", unavailable, len(states), state)
			}
		}
	}
}

func TestBarrierWithoutAnyStoreCoversNothing(t *testing.T) {
	s, marker := newSealer(0, 1), []ID{{Incarnation: 2}}
	s.recordBarrier(nil, listStates(5), nil)
	s.recordBarrier(marker, listStates(5), []chain.StoreCode{0})
	if s.canSeal(marker) || !s.needsBarrier(marker) {
		t.Errorf("the sealer has %+v, expected it to need another barrier", s)
	}
}

func TestCoveredIDsAreBoundedAndKeepTheLatestBarrier(t *testing.T) {
	s := newSealer(0, 1)
	for incarnation := range uint64(3 * maxCoveredCount) {
		ids := []ID{{incarnation + 2, 3}, {incarnation + 2, 7}, {}}
		s.recordBarrier(ids, listStates(5), nil)
		if !s.canSeal(ids) || s.canSeal([]ID{{incarnation + 2, 8}}) || len(s.stamp.Covered) > maxCoveredCount {
			t.Fatalf("after a barrier for %v, the sealer covers %v", ids, s.stamp.Covered)
		}
	}
}
