package simulation

import (
	"testing"

	"github.com/storesum/storesum/internal/knownbug"
)

// Each of these seeds answers an old version if one ready member lets a replica omit a stopped former replica's state.
func TestNewReplicaAnswersNoEmptyStateAfterASkippedMove(t *testing.T) {
	for _, seed := range []uint64{207469, 215726} {
		if err := runHandoverSeed(seed).failure; err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// See journal/bugs/former-replica-keeps-a-store.md.
func TestFormerReplicaDeletesEveryStore(t *testing.T) {
	if knownbug.ExpectFailure(t, `never deletes store`) {
		return
	}
	for _, seed := range []uint64{207299, 224927} {
		if err := runHandoverSeed(seed).failure; err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
