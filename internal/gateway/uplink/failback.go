package uplink

import (
	"errors"
	"math/rand/v2"
	"time"
)

// A gateway that has failed over returns to its first replica after one to two times minFailbackDelay, or each failure
// would leave the load more uneven. That is after a rolling restart, and before the next hour's release. The delay
// doubles with each return that does not last as long.
const minFailbackDelay, maxFailbackDelay = 5 * time.Minute, time.Hour

var errFailback = errors.New("returning to the first replica")

// failback times the return to the first replica. The zero value is ready.
type failback struct {
	delay time.Duration
	// dueAt is zero while the gateway uses its first replica.
	dueAt, returnedAt time.Time
}

// checkDue runs at each heartbeat. If it returns true, the gateway returns.
func (f *failback) checkDue(now time.Time, usesFirstReplica, canReturn bool) bool {
	switch {
	case usesFirstReplica:
		f.dueAt = time.Time{}
		if now.Sub(f.returnedAt) > f.delay {
			f.delay = 0
		}
	case f.dueAt.IsZero():
		f.delay = min(max(2*f.delay, minFailbackDelay), maxFailbackDelay)
		f.dueAt = now.Add(f.delay + rand.N(f.delay))
	case canReturn && !now.Before(f.dueAt):
		f.dueAt, f.returnedAt = time.Time{}, now
		return true
	}
	return false
}

// shouldFailBack needs an open standby connection, so that the gateway never leaves a working replica for a dead one.
func (c *connection) shouldFailBack() bool {
	firstID := c.listAggregators(false)[0].ID
	canReturn := c.standby != nil && c.standby.aggregatorID == firstID && c.standby.isUsableStandby()
	return c.failback.checkDue(time.Now(), c.aggregatorID == firstID, canReturn && c.protocol.IsConfirmed())
}
