package recovery

import (
	"fmt"
	"testing"

	. "github.com/storesum/storesum/test/store/storetest"
)

// These seeds are outside the default range. journal/decisions/signed-balance.md describes their histories.

func checkSeed(t *testing.T, seed uint64) {
	t.Helper()
	if err := newRunner(newGenerator(seed).generateUntil(totalDayCount*OneDay), nil).runHistory(); err != nil {
		t.Errorf("seed %d: %v", seed, err)
	}
}

// Retention deletes two sales with one id, and keeps the void of the second. After an adoption, a replay in the other
// order gives that void's id to the first.
func TestVoidOfADeletedConflictSurvivesAReplayInAnotherOrder(t *testing.T) {
	checkSeed(t, 103873)
}

// A replayed return is deleted before its sale is replayed, so the log never links the two.
func TestPartlyRejectedReplayKeepsRefundsOnTheirDays(t *testing.T) {
	checkSeed(t, 201893)
}

// Log damage loses the voided owner of an id, and keeps its void and an earlier conflict.
func TestVoidedConflictSurvivesLogDamageAndAShuffledReplay(t *testing.T) {
	checkSeed(t, 206890)
}

// The rejected void of an exchange would raise the refund of another day's void.
func TestUnflaggedDayHasItsRefundsPaid(t *testing.T) {
	checkSeed(t, 408707)
}

func TestRecoveryLeavesNoFlagWithoutACause(t *testing.T) {
	for _, seed := range []uint64{
		200445, 209012, 209884, 300306, 301464, 502459, 504176, 604872, 608219, 800032, 813368,
	} {
		t.Run(fmt.Sprint("seed_", seed), func(t *testing.T) { checkSeed(t, seed) })
	}
}

// The count omits a lane that is offline. Its two late sales then stand for two that the replay lacks.
func TestCountThatOmitsALaneProvesNoDay(t *testing.T) {
	checkSeed(t, 509233)
	checkSeed(t, 600566) // Here their amounts are equal too.
}

// The only flagged day that can take a remainder precedes the reversible day to which it belongs.
func TestRemainderOnAnEarlierDayKeepsReversibleDaysFlagged(t *testing.T) {
	checkSeed(t, 609987)
}
