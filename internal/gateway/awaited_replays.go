package gateway

// A void changes the day of its original, and is in the journal of its own day. So after a restore, a day that this
// disk has whole can still depend on a later one that it lacks, and its control totals cannot show that.

import (
	"maps"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/wire"
)

// dependencyState is the part of a quarantine that tells which days depend on later ones.
type dependencyState struct {
	// GainedDays count more than the adopted cells had. The lost gateway may have had that amount, and its void.
	GainedDays daySet `json:"gained_days,omitempty"`
	// VoidDays has, by the day of an original that the lost gateway may have had, the days of its voids since the restore.
	// The adopted cells may hold a return or an earlier void of that original.
	VoidDays map[cell.Day]daySet `json:"void_days,omitempty"`
}

// addVoidDay notes r if it is the effect of a void that the lost gateway did not compute. sale may be nil.
func (e *engine) addVoidDay(r, sale *record) {
	held, originalDay, voidDay := e.state.Quarantine, r.Day, e.getDay(r.time)
	switch {
	case r.isUndo || r.ReceivedAt.Unix() < held.Horizon:
		return
	case r.kind == kindReturnVoid: // It has the day and the slot of its return.
		if hourStart, _ := e.store.Calendar.GetSlotBounds(r.Day, r.Slot); hourStart.Unix() > held.Horizon {
			return
		}
	case (r.kind == kindVoid || r.kind == kindCancellation) && sale != nil && sale.time <= held.Horizon:
		originalDay = sale.Day
	default:
		return
	}
	if originalDay >= voidDay || len(e.listUnreplayedBetween(originalDay, voidDay)) == 0 {
		return
	}
	if held.VoidDays == nil {
		held.VoidDays = map[cell.Day]daySet{}
	}
	days := held.VoidDays[originalDay]
	days.add(voidDay, voidDay)
	held.VoidDays[originalDay] = days
}

// selectAwaitingVoidDays returns the entries of previous.VoidDays whose original's day is still a gap. The next
// quarantine cannot derive them, because those voids precede its horizon.
func (e *engine) selectAwaitingVoidDays(previous *quarantine) map[cell.Day]daySet {
	voidDays := maps.Clone(previous.VoidDays)
	maps.DeleteFunc(voidDays, func(day cell.Day, _ daySet) bool {
		return !e.draft.gaps[wire.Gap_GATEWAY_REPLACED].contains(day) && !e.draft.gaps[wire.Gap_DAMAGED_LOG].contains(day)
	})
	return voidDays
}

// listUnreplayedBetween returns the unreplayed days from first to last that are in the correction window of first.
func (e *engine) listUnreplayedBetween(first, last cell.Day) daySet {
	days := e.listUnreplayedDays(first + cell.Day(e.catalog.CorrectionWindowDays))
	days.remove(last+1, cell.MaxDay)
	return days
}

// listAwaitingVoidCaveats returns the caveats of the voids that may repeat an unreplayed refund. Unlike VoidDays they
// are in the summary, so they outlast this disk, and only a replay ends them.
func (e *engine) listAwaitingVoidCaveats(held *quarantine) (entries []caveatDays) {
	for day, voidDays := range held.VoidDays {
		if lastDay := voidDays[len(voidDays)-1].Last; len(e.listUnreplayedBetween(day, lastDay)) > 0 {
			caveat := privacy.Caveat{Kind: wire.Caveat_UNLINKED_RETURNS, IsUnconditional: true}
			entries = append(entries, caveatDays{caveat, daySet{{First: day, Last: lastDay}}})
		}
	}
	return entries
}

// listAwaitedReplayDays returns the days that depend on unreplayed ones, and those. They are gaps until that replay or
// a clearing, whatever their control totals say.
func (e *engine) listAwaitedReplayDays(held *quarantine) (days daySet) {
	gainedDays := slices.Clone(held.GainedDays)
	for day, totals := range held.Held { // A replayed transaction of an hour without a cell is not quarantined.
		received := e.state.Received[day]
		if !held.IntactDays.contains(day) && (received.Sales != totals.Sales || received.Paid != totals.Paid) {
			gainedDays.add(day, day)
		}
	}
	gainedDays.removeAll(e.draft.gaps[wire.Gap_CLEARED])
	for day := range gainedDays.iterateDays {
		unreplayed := e.listUnreplayedBetween(day, cell.MaxDay)
		unreplayed.remove(0, held.getJoinedDays(day).Last)
		if len(unreplayed) > 0 {
			days.addAll(unreplayed)
			days.add(day, day)
		}
	}
	for day, voidDays := range held.VoidDays {
		unreplayed := e.listUnreplayedBetween(day, voidDays[len(voidDays)-1].Last)
		_, isDeleted := e.state.Deleted[day]
		// The caveat is saved if the original was deleted before the replay, which then cannot correct the void.
		if len(unreplayed) > 0 || isDeleted && e.listCaveatDays(wire.Caveat_UNLINKED_RETURNS).contains(day) {
			days.addAll(slices.Concat(unreplayed, voidDays, daySet{{First: day, Last: day}}))
		}
	}
	days.removeAll(e.draft.gaps[wire.Gap_CLEARED])
	return days
}
