package simulation

import (
	"testing"

	"github.com/storesum/storesum/internal/knownbug"
)

// See journal/bugs/new-replica-answers-empty-after-a-skipped-move.md.
func TestNewReplicaAnswersNoEmptyStateAfterASkippedMove(t *testing.T) {
	if knownbug.ExpectFailure(t, `answered \{Epoch:0 Version:0\} after`) {
		return
	}
	if err := runHandoverSeed(109032).failure; err != nil {
		t.Error(err)
	}
}
