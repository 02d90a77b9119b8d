package gateway

import (
	"cmp"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/wire"
)

// GetEpoch implements uplink.EpochStore.
func (g *Gateway) GetEpoch() (epoch uint64, err error) {
	err = g.readState(func(e *engine) error {
		epoch = e.state.Epoch
		return nil
	})
	return epoch, err
}

// SaveEpoch implements uplink.EpochStore.
func (g *Gateway) SaveEpoch(epoch, writer uint64) error {
	var claim unsavedClaim
	_, err := g.updateState(func(e *engine) error {
		if !e.mayFollowOriginal(epoch) { // Otherwise the next claim needs the same evidence.
			claim = unsavedClaim{savedEpoch: e.state.Epoch, grantedEpoch: epoch}
		}
		if e.state.Epoch == 0 && e.store.HasUnsyncedLoss { // No restore has preceded this first claim.
			e.listFirstDayAsLost()
		}
		if err := e.quarantineAtClaim(epoch); err != nil {
			return err
		}
		e.addWriter(writer)
		e.state.Epoch, e.state.FirstUnsent, e.state.UnverifiedSince, e.needsCheckpoint = epoch, 0, 0, true
		g.hasClaimed, e.state.IsRefolded, e.state.UnverifiedLogEnd = true, false, nil
		return e.listCopiedDaysAsLost()
	})
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if err != nil {
		g.hasClaimed, claim = false, cmp.Or(claim, g.unsavedClaim)
	} else {
		g.startLogEnd, claim = nil, unsavedClaim{}
	}
	if err := g.setUnsavedClaim(claim); err != nil {
		g.logger.Warn("updating the file of the unsaved claim failed; a move of the data directory before the next "+
			"saved claim can list a gap", "epoch", epoch, "error", err)
	}
	return err
}

// listFirstDayAsLost makes a gap of the day on which this disk began to record. The earlier days precede the recording.
func (e *engine) listFirstDayAsLost() {
	day := e.getDay(cmp.Or(e.state.EmptyStart, e.clock.getStartTime().Unix()))
	e.builder.gaps[wire.Gap_GATEWAY_REPLACED].add(day, day)
}

// listSuspectDays returns the days for which the gateway that wrote central may have held unreleased transactions.
func (e *engine) listSuspectDays(central *wire.Summary) daySet {
	adopted := newSummaryBuilder(central)
	days := adopted.listUnreleasedDays()
	lastDay := e.getDay(e.clock.getStartTime().Unix())
	firstDay := lastDay
	if central.ReleasedThrough > 0 {
		firstDay = e.getDay(central.ReleasedThrough)
	}
	days.add(firstDay, max(firstDay, lastDay))
	if closed := e.store.Closed; closed != nil && *closed == adopted.closedDay { // That gateway refused later dates.
		days.remove(*closed+1, cell.MaxDay)
	}
	return days
}

// extendQuarantine adds what the writer of central may have sent in later versions. Without its promise, that is
// everything up to this process's start.
func (e *engine) extendQuarantine(central *wire.Summary) {
	exposed := &e.state.Recovery.Quarantine
	exposed.Days.addAll(e.builder.gaps[wire.Gap_GATEWAY_REPLACED])
	if central.AnnouncedThrough == 0 {
		exposed.Before = e.clock.getStartTime().Unix()
		return
	}
	exposed.Before = max(exposed.Before, central.AnnouncedThrough+1)
	lastDay := e.getDay(central.AnnouncedThrough)
	exposed.Days.add(min(e.getDay(central.ReleasedThrough), lastDay), lastDay)
}

// GetExposedThrough implements uplink.AnnouncingSource.
func (g *Gateway) GetExposedThrough() (unixTime int64, shouldAnnounce bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.engine == nil {
		return g.clock.getStartTime().Unix(), len(g.store.Lanes) > 0
	}
	return g.engine.state.Recovery.Quarantine.Before - 1, len(g.store.Lanes) > 0
}

// continueFromCentral restores from the version central, whose cells have been adopted.
func (e *engine) continueFromCentral(central *wire.Summary, absent absentDays) error {
	// A dropped day is whole again, unless central lacks some of it, which the balance then shows.
	e.state.DroppedGaps.removeAll(e.listUnrecordedDays(central))
	e.builder.gaps[wire.Gap_DAMAGED_LOG].removeAll(e.state.DroppedGaps)
	e.state.DroppedDays, e.state.DroppedGaps, e.state.CopiedDays = nil, nil, nil
	e.state.MovedDays, e.state.IsMoveUnproven, e.state.AwaitsQuarantine = nil, false, false
	e.noteDisputedStart(central)
	suspectDays := e.listSuspectDays(central)
	suspectDays.addAll(absent.lostDays)
	// The totals behind an adopted mismatch are lost, so the agreement of one other field must not end its gap.
	suspectDays.addAll(newSummaryBuilder(central).gaps[wire.Gap_CONTROL_TOTAL_MISMATCH])
	e.builder.addGaps(central.Gaps)
	silentDays := newSummaryBuilder(central).gaps[wire.Gap_NO_TRANSACTIONS]
	e.state.AdoptedSilentDays.addAll(silentDays)
	e.state.ExplainedDays.removeAll(silentDays)
	e.builder.adoptedConflict = central.AdoptedConflict
	rejectedDays := newSummaryBuilder(central).gaps[wire.Gap_REJECTED_TRANSACTIONS]
	e.rejected.addEvictedDays(rejectedDays)
	e.addLostRefunds(rejectedDays, e.filterLaneDays(rejectedDays)) // A journal's replay brings a refused void again.
	e.logger.Warn("this disk is older than the central state; for the days listed as gaps, replay the tills' journals "+
		"and send their control totals",
		"central_version", central.Version, "days", suspectDays)
	err := e.adoptCells(adoption{absent.extendBase(central), suspectDays, wire.Gap_GATEWAY_REPLACED})
	e.state.Epoch, e.state.AdoptedVersion = central.Epoch, central.Version
	e.state.Writers, e.state.HasSeenCentralLoss = []writerRange{{Last: central.Version}}, false
	return err
}
