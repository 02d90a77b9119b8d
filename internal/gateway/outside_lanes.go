package gateway

// Lanes cover only what the listed lanes have delivered. A day with any other source (an import, a direct post, or a
// lane that is removed) has the caveat OUTSIDE_LANES for good, so only control totals end its flag. So has a day with a
// rejection that a lane's next delivery may not repeat.

import (
	"slices"

	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/wire"
)

// listOutsideDays returns the days with a source outside the lanes, including those that the next release marks.
func (e *engine) listOutsideDays() daySet {
	days := e.listCaveatDays(wire.Caveat_OUTSIDE_LANES)
	days.addAll(slices.Concat(e.state.Lanes.Edits.Days, e.state.Lanes.UnexpectedDays))
	return days
}

// markOutsideLanes adds the caveat to those of days that have lanes. The caller then calls refreshCaveats.
func (e *engine) markOutsideLanes(days daySet) {
	if added := e.filterLaneDays(days.subtract(e.listCaveatDays(wire.Caveat_OUTSIDE_LANES))); len(added) > 0 {
		e.state.Caveats, e.needsCheckpoint = e.state.Caveats.join(newOutsideCaveat(added)), true
	}
}

// filterLaneDays returns those of days that have lanes.
func (s *session) filterLaneDays(days daySet) (laneDays daySet) {
	for _, dayRange := range days {
		laneDays.addAll(s.selectLaneDays(dayRange.First, dayRange.Last))
	}
	return laneDays
}

// newOutsideCaveat is conditional, since a query takes an unconditional caveat of any kind for hidden rows.
func newOutsideCaveat(days daySet) caveatDays {
	return caveatDays{privacy.Caveat{Kind: wire.Caveat_OUTSIDE_LANES}, days}
}

// addUnexpectedDays keeps the lanes from ending the flags of days. It returns those that have lanes.
func (e *engine) addUnexpectedDays(days daySet) daySet {
	laneDays := e.filterLaneDays(days)
	if len(laneDays) > 0 && len(laneDays.subtract(e.listOutsideDays())) > 0 {
		e.state.Lanes.UnexpectedDays.addAll(laneDays)
		e.needsCheckpoint = true
	}
	return laneDays
}

// markUnexpectedDays is part of a release, since an earlier version would time a basket.
func (e *engine) markUnexpectedDays() {
	if lanes := &e.state.Lanes; len(lanes.UnexpectedDays) > 0 {
		e.markOutsideLanes(lanes.UnexpectedDays)
		lanes.UnexpectedDays, e.needsCheckpoint = nil, true
	}
}
