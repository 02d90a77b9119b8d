package recovery

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/storesum/storesum/internal/knownbug"
)

// These seeds are outside the default range. journal/signed-balance.md describes their histories.

func checkSeed(t *testing.T, seed uint64) {
	t.Helper()
	if err := newRunner(newGenerator(seed).generateUntil(totalDayCount*oneDay), nil).runHistory(); err != nil {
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
	for _, seed := range []uint64{200445, 209012, 209884, 300306} {
		t.Run(fmt.Sprint("seed_", seed), func(t *testing.T) { checkSeed(t, seed) })
	}
	t.Run("seed_301464", func(t *testing.T) {
		if knownbug.ExpectFailure(t, regexp.QuoteMeta("flag_without_fault: days [1] have GATEWAY_REPLACED")) {
			return
		}
		checkSeed(t, 301464)
	})
}
