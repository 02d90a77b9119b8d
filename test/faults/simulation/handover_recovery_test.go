package simulation

import "testing"

// In this seed the only ready member has stayed through the move, and is behind. Both holders of the acked state stop.
func TestNewReplicaAnswersNoEmptyStateAfterASkippedMove(t *testing.T) {
	if err := runHandoverSeed(109032).failure; err != nil {
		t.Error(err)
	}
}
