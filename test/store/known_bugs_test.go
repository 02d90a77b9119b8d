package store

import (
	"testing"

	"github.com/storesum/storesum/internal/knownbug"
)

// A conflict is resubmitted, and the gateway returns to a snapshot from after the deletion of that day's raw data.
func TestOldDiskKeepsTheResubmittedSaleOfADeletedDayInItsTotals(t *testing.T) {
	if knownbug.ExpectFailure(t, `flag_after_true_totals: days \[0\]: flags \[CONTROL_TOTAL_MISMATCH`) {
		return
	}
	checkSavedHistory(t, "testdata/known_bugs/old_disk_after_a_conflict.json")
}
