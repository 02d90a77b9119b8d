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
	if knownbug.ExpectFailure(t, regexp.QuoteMeta("wrong_refunds: days [0] lack {cents 0, units -1/1/-966,")) {
		return
	}
	checkSeed(t, 103873)
}

func TestPartlyRejectedReplayKeepsRefundsOnTheirDays(t *testing.T) {
	if knownbug.ExpectFailure(t, regexp.QuoteMeta("wrong_refunds: days [2] lack {cents 500,")) {
		return
	}
	checkSeed(t, 201893)
}

func TestVoidedConflictSurvivesLogDamageAndAShuffledReplay(t *testing.T) {
	if knownbug.ExpectFailure(t, regexp.QuoteMeta("wrong_refunds_paid: days [6 7 8 9] lack {cents -700,")) {
		return
	}
	checkSeed(t, 206890)
}

func TestRecoveryLeavesNoFlagWithoutACause(t *testing.T) {
	for seed, symptom := range map[uint64]string{
		200445: "flag_without_fault: days [1] have UNVERIFIED",
		209012: "flag_after_whole_replay: flags [CONTROL_TOTAL_MISMATCH:[6] DAMAGED_LOG:[6 7]",
		209884: "flag_without_fault: days [1] have UNVERIFIED",
	} {
		t.Run(fmt.Sprint("seed_", seed), func(t *testing.T) {
			if knownbug.ExpectFailure(t, regexp.QuoteMeta(symptom)) {
				return
			}
			checkSeed(t, seed)
		})
	}
}
