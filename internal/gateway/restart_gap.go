package gateway

// A disk that has been stopped since some time cannot be told from a backup of that time. Usually the aggregators'
// later versions reveal a backup. After they have lost those, the doubt is a gap.

import (
	"slices"
	"time"

	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/wire"
)

// recordMissedRelease notes the first new downtime since the last claim in which an hourly release was due.
func (e *engine) recordMissedRelease() {
	calendar := e.store.Calendar
	for _, downtime := range e.clock.downtimes {
		_, hourEnd := calendar.GetSlotBounds(calendar.GetSlot(time.Unix(downtime.Start, 0).Add(-privacy.GracePeriod)))
		isMissed := hourEnd.Add(privacy.GracePeriod).Unix() <= downtime.End
		if isMissed && !e.hasClaimed && e.state.UnverifiedSince == 0 && !slices.Contains(e.state.Downtimes, downtime) {
			e.state.UnverifiedSince, e.needsCheckpoint = downtime.Start, true
		}
	}
}

// AddRestartGap implements uplink.EpochStore. It does nothing after a restart between two releases.
func (g *Gateway) AddRestartGap() error {
	_, err := g.updateState(func(e *engine) error {
		e.readRunTime()
		backupTime := e.state.UnverifiedSince
		if backupTime == 0 || e.builder.recordingSince == 0 {
			return nil
		}
		// The lost disk has accepted transactions of the whole correction window.
		first := max(e.getFirstRevisableDay(backupTime), e.getDay(e.builder.recordingSince))
		days := daySet{{First: first, Last: max(first, e.getDay(e.clock.getStartTime().Unix()))}}
		return e.listPossiblyLostDays(days, "the aggregators have lost data, and cannot show that this disk is no backup")
	})
	return err
}

// listPossiblyLostDays makes gaps of days, which another disk may have changed. cause is for the log.
func (e *engine) listPossiblyLostDays(days daySet, cause string) error {
	e.logger.Warn(cause+"; for the days listed as gaps, send the tills' control totals, and replay the journals of "+
		"those that differ", "days", days)
	return e.markPossiblyLost(days, wire.Gap_GATEWAY_REPLACED)
}
