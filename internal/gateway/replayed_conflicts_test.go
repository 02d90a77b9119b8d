package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/knownbug"
)

func TestTakeoverAfterAConflictCountsNoSaleTwice(t *testing.T) { checkConflictAtASuccessor(t, true) }

func TestReplayOfAConflictBeforeItsOwnerCountsNoSaleTwice(t *testing.T) {
	if knownbug.ExpectFailure(t, `the store has 13500 cents`) {
		return
	}
	checkConflictAtASuccessor(t, false)
}

// Lane "a" reuses an id of lane "b", and enters that sale again. The successor has lane "a" first, so it saves the
// conflict and rejects the id's owner.
func checkConflictAtASuccessor(t *testing.T, hasCopy bool) {
	const saleTime = 2*oneDay + 11*time.Hour
	s := newSyncedLaneStore(t)
	s.sendThrough(s.b, newSales("reused", 1, oneDay+10*time.Hour)...)
	s.tradeInBothLanes(2*oneDay + 9*time.Hour)
	s.reportUntil(saleTime, s.a, s.b)
	s.sendThrough(s.a, newSale("reused-0", saleTime, 700), newSale("entered", saleTime, 700))
	s.syncAsNewProcess()
	s.replaceAt(saleTime+time.Minute, hasCopy)
	s.reportUntil(4*oneDay, s.a, s.b)
	s.settle()
	if !s.isFlagged(2) {
		t.Fatal("day 2 has no flag")
	}
	var cents int64
	for _, dayCents := range s.sumNetByDay() {
		cents += dayCents
	}
	if cents > 12800 {
		t.Errorf("the store has %d cents, expected at most 12800", cents)
	}
}
