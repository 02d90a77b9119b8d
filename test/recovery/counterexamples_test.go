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

func TestRecoveryLeavesNoFlagWithoutACause(t *testing.T) {
	t.Run("seed_209012", func(t *testing.T) { checkSeed(t, 209012) })
	for seed, symptom := range map[uint64]string{
		200445: "flag_without_fault: days [1] have UNVERIFIED",
		209884: "flag_without_fault: days [1] have UNVERIFIED",
		300306: "flag_after_whole_replay: flags [UNVERIFIED:[14]]",
		301464: "flag_without_fault: days [1] have GATEWAY_REPLACED",
	} {
		t.Run(fmt.Sprint("seed_", seed), func(t *testing.T) {
			if knownbug.ExpectFailure(t, regexp.QuoteMeta(symptom)) {
				return
			}
			checkSeed(t, seed)
		})
	}
}
