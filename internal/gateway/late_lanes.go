package gateway

// A relay confirms a till's late upload after it has claimed that upload's day, so that claim does not show that the
// day is whole. A day therefore stays open until each relay has claimed its late window too. If it closes without
// that, after maxLaneLag or early, it is a gap. The same holds for any lane that is delivering a backlog.

import (
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/lane"
)

// maxLaneLag is the age of a lane's last claim up to which that lane keeps a day open.
const maxLaneLag = 12 * time.Hour

func mayHoldLateSales(cursor lane.Cursor) bool {
	return cursor.CopyCount != 0 || cursor.BatchTime > cursor.ClaimTime
}

// listUndeliveredDays returns the days for which a lane may hold a sale that it confirmed before limit and within the
// day's late window. It ignores a lane whose claims end before earliestClaim, and the days after that end.
func (e *engine) listUndeliveredDays(earliestClaim, limit time.Time) (days daySet) {
	for _, listed := range e.store.Lanes {
		cursor := e.state.Lanes.Cursors[listed.ID]
		through := cursor.GetThrough()
		if !mayHoldLateSales(cursor) || !through.After(earliestClaim) || !through.Before(limit) {
			continue
		}
		lastDay := e.getDay(through.Unix())
		for day := e.getDay(through.Add(-e.catalog.GetLateWindow()).Unix()); day <= lastDay; day++ {
			if listed.IsExpected(day) && listed.IsExpected(lastDay) {
				days.add(day, day)
			}
		}
	}
	return days
}

// deferUndeliveredCloses precedes the run at now. It extends the late windows as a downtime does, so that a restart and
// a takeover keep the extension.
func (e *engine) deferUndeliveredCloses(now time.Time) {
	for day := range e.listUndeliveredDays(now.Add(-maxLaneLag), now.Add(-privacy.GracePeriod)).iterateDays {
		if deferral, isClosing := e.buffer.FindDeferral(day, now); isClosing && e.needsLaneEvidence(day) {
			e.clock.downtimes = e.buffer.SetDowntimes(joinDowntime(e.clock.downtimes, deferral))
			return // The later days close later.
		}
	}
}

// listUndeliveredGaps returns the closed days, from firstDay on, that may lack a sale of their late windows.
func (e *engine) listUndeliveredGaps(firstDay cell.Day) (gaps daySet) {
	for day := range e.listUndeliveredDays(time.Time{}, time.Unix(e.builder.releasedThrough, 0)).iterateDays {
		if day >= firstDay && e.buffer.HasClosed(day) && e.needsLaneEvidence(day) {
			gaps.add(day, day)
		}
	}
	return gaps
}
