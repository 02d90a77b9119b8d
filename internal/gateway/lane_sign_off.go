package gateway

import (
	"time"

	"github.com/storesum/storesum/internal/lane"
)

// uncoverSignOff follows the batch that has turned the cursor before into after. A day that only a sign-off covered
// stays covered only if the lane claims it again: the lane may have been open, and have lost its outbox.
func (e *engine) uncoverSignOff(before, after lane.Cursor, now time.Time) {
	if !before.IsSignedOff {
		return
	}
	lanes, signedOffAt, end := &e.state.Lanes, time.UnixMilli(before.ClaimTime), minTime(before.GetThrough(), now)
	for day := e.getDay(signedOffAt.Unix()); day <= e.getDay(end.Unix()); day++ {
		if start, end := e.store.Calendar.GetDayBounds(day); before.Covers(start, end) && !after.Covers(start, end) &&
			lanes.CoveredDays.contains(day) {
			lanes.CoveredDays.remove(day, day)
			e.needsCheckpoint = true
		}
	}
}
