package storage

import (
	"testing"

	"github.com/storesum/storesum/internal/knownbug"
)

// The catalog has no earlier_hourly_retention_days. See journal/bug-raised-retention-blocks-replaced-gateway.md.
func TestEmptyReplicaAcceptsDayThatAnUnrecordedRetentionExpired(t *testing.T) {
	if knownbug.ExpectFailure(t, `is marked as expired, but is within hourly_retention_days`) {
		return
	}
	push, empty := newReplicaWithHours(t).expireFirstDay(), newHarness(t, 1)
	empty.raiseRetention()
	empty.requireAdoptedState(push, true)
}
