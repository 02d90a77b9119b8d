package gateway

// Up to state version 7, a restore kept a quarantine. The upgrade of an unfinished one is an adoption of the disk's own
// cells, so the balance also reverses whatever that release had booked wrongly.

import (
	"maps"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/wire"
)

// quarantine has the fields that the upgrade reads. The state has one only until the upgrade's adoption.
type quarantine struct {
	// Horizon is a time, in Unix seconds, after which no transaction was in the adopted cells.
	Horizon int64 `json:"horizon"`
	// Counted sums the adopted cells and the excess of the replays.
	Counted dailyTotals `json:"counted"`
	// Held sums the replayed transactions.
	Held dailyTotals `json:"held,omitempty"`
	// IntactDays are those of which the log had exactly the adopted sums.
	IntactDays daySet          `json:"intact_days"`
	Quarantine quarantineRange `json:"exposure"`
}

// upgradeRecovery leaves a quarantine in the state if an adoption must follow.
func (e *engine) upgradeRecovery() {
	held := e.state.Quarantine
	isUnfinished := slices.ContainsFunc(e.summary.Caveats, func(c *wire.Caveat) bool {
		return isFlagCaveat(c.Kind) && c.Kind != wire.Caveat_UNVERIFIED
	})
	e.state.Caveats = slices.DeleteFunc(e.state.Caveats, func(c caveatDays) bool { return isFlagCaveat(c.Kind) })
	if held != nil {
		e.addReplayCaveats(held)
	}
	switch {
	case held == nil && isUnfinished:
		e.state.Quarantine = &quarantine{}
	case held == nil:
	case isUnfinished || held.Horizon > e.state.DeletedThrough ||
		len(e.builder.gaps[wire.Gap_GATEWAY_REPLACED])+len(e.builder.gaps[wire.Gap_DAMAGED_LOG]) > 0:
		e.state.Recovery.Quarantine = held.Quarantine
	default: // The adopted days have left the log, and accept no transaction, like any other day without raw data.
		for day := range held.Counted {
			e.state.Deleted.add(day, dayTotals{})
		}
		if len(held.listDays(hasRefundsPaid)) > 0 {
			e.revokeVerification(e.listDaysRevisableAtQuarantine())
		}
		e.state.Quarantine = nil
	}
}

// markDroppedQuarantine upgrades state version 8. An adopted version without a recovery from it is that of a restore
// whose quarantine an earlier upgrade has dropped. Its days were deleted or adopted then, and are not known, so each
// such day that has changed since that version counts as replayed.
func (e *engine) markDroppedQuarantine() {
	current := &e.state.Recovery
	if e.state.AdoptedVersion == 0 || current.Reason == wire.Gap_GATEWAY_REPLACED {
		return
	}
	held, lastDay := &quarantine{Held: dailyTotals{}}, e.getDay(max(e.state.DeletedThrough, current.Horizon))
	for _, info := range e.cells.ListDays() {
		if info.Day <= lastDay && info.Version > e.state.AdoptedVersion {
			held.Held[info.Day] = e.state.Received[info.Day]
		}
	}
	e.addReplayCaveats(held)
	if current.IsLogApplied { // That adoption has corrected or flagged the refunds.
		return
	}
	var saleDays daySet
	for _, paidDays := range held.listDays(hasRefundsPaid) {
		start, _ := e.store.Calendar.GetDayBounds(paidDays.First)
		saleDays.add(e.getFirstRevisableDay(start.Unix()), paidDays.Last)
	}
	e.revokeVerification(saleDays)
}

func hasRefundsPaid(t dayTotals) bool { return !t.Paid.IsZero() }

// listDays returns the days whose replayed transactions match.
func (q *quarantine) listDays(matches func(dayTotals) bool) (days daySet) {
	for day, totals := range q.Held {
		if matches(totals) {
			days.add(day, day)
		}
	}
	return days
}

// addReplayCaveats marks each day with replayed sales, since the state does not say on which of them the replay
// exceeded the cells. That excess has no hour or category.
func (e *engine) addReplayCaveats(held *quarantine) {
	if days := held.listDays(func(t dayTotals) bool { return !t.Sales.IsEmpty() }); len(days) > 0 {
		caveat := privacy.Caveat{Kind: wire.Caveat_UNALLOCATED_REPLAY, IsUnconditional: true}
		e.state.Caveats = e.state.Caveats.join(caveatDays{caveat, days})
	}
}

// revokeVerification makes days unverified until new control totals arrive. It keeps each mismatch.
func (e *engine) revokeVerification(days daySet) {
	e.state.UnverifiedDays.addAll(days)
	e.state.VerifiedDays.removeAll(days)
	maps.DeleteFunc(e.state.ControlTotals, func(day cell.Day, _ ControlTotals) bool {
		return days.contains(day) && !e.builder.gaps[wire.Gap_CONTROL_TOTAL_MISMATCH].contains(day)
	})
}

// isWholeDespiteQuarantine reports whether this adoption is an upgrade, and the log has all of day.
func (e *engine) isWholeDespiteQuarantine(day cell.Day) bool {
	held := e.state.Quarantine
	if _, isDeleted := e.state.Deleted[day]; held == nil || isDeleted || e.hasLossGap(day) {
		return false
	}
	dayStart, _ := e.store.Calendar.GetDayBounds(day)
	return dayStart.Unix() > held.Horizon || held.IntactDays.contains(day)
}

// listDaysRevisableAtQuarantine returns, for an upgrade, the correction window that ends at the quarantine's Horizon.
// Retention continued during a quarantine, so a replayed refund can lack the link to a sale of those days.
func (e *engine) listDaysRevisableAtQuarantine() daySet {
	held := e.state.Quarantine
	if held == nil {
		return nil
	}
	return daySet{{First: e.getFirstRevisableDay(held.Horizon), Last: e.getDay(held.Horizon)}}
}

// getCertainFootfall returns the part of the footfall of day that no guess about a void has added. q may be nil.
func (q *quarantine) getCertainFootfall(day cell.Day, footfall int64) int64 {
	if q == nil {
		return footfall
	}
	return min(footfall, q.Counted[day].Sales[cell.Footfall])
}
