package gateway

// A disk that has been stopped since some time cannot be told from a backup of that time. Usually the aggregators'
// later versions reveal a backup. After they have lost those, the doubt is a gap.

import (
	"github.com/storesum/storesum/internal/wire"
)

// recordRestart saves the start of the first restart since the last claim. No restart is too short to be the return
// to a snapshot. It precedes each release, which can delete raw data, and each commit, which can replace the saved
// time from which the restart follows.
func (e *engine) recordRestart() {
	if start := e.clock.restart.Start; start != 0 && !e.hasClaimed && e.state.UnverifiedSince == 0 {
		e.state.UnverifiedSince, e.needsCheckpoint = start, true
	}
}

// AddRestartGap implements uplink.EpochStore.
func (g *Gateway) AddRestartGap() error {
	_, err := g.updateState(func(e *engine) error {
		e.readRunTime()
		backupTime := e.state.UnverifiedSince
		if backupTime == 0 || e.builder.recordingSince == 0 {
			return nil
		}
		// The lost disk has accepted transactions of the whole correction window.
		first := max(e.getFirstDoubtfulDay(backupTime), e.getDay(e.builder.recordingSince))
		days := daySet{{First: first, Last: max(first, e.getDay(e.clock.getStartTime().Unix()))}}
		return e.listPossiblyLostDays(days, "the aggregators have lost data, and cannot show that this disk is no backup")
	})
	return err
}

// SaveCentralLoss implements uplink.CentralLossStore.
func (g *Gateway) SaveCentralLoss() error {
	_, err := g.updateState(func(e *engine) error {
		e.state.HasSeenCentralLoss, e.needsCheckpoint = true, true
		return nil
	})
	return err
}

// HasSeenCentralLoss implements uplink.CentralLossStore. It is true for a disk that cannot be read.
func (g *Gateway) HasSeenCentralLoss() bool {
	hasSeenLoss := true
	_ = g.readState(func(e *engine) error {
		hasSeenLoss = e.state.HasSeenCentralLoss
		return nil
	})
	return hasSeenLoss
}

// listPossiblyLostDays makes gaps of days, which another disk may have changed. cause is for the log.
func (e *engine) listPossiblyLostDays(days daySet, cause string) error {
	e.logger.Warn(cause+"; for the days listed as gaps, send the tills' control totals, and replay the journals of "+
		"those that differ", "days", days)
	return e.markPossiblyLost(days, wire.Gap_GATEWAY_REPLACED)
}
