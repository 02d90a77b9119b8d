package gateway

// State version 8 did not mark the origins of its records. See journal/decisions/only-one-release-back.md.

import (
	"math"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/txlog"
)

// unmarkedRecords describes the log and the rejected list of state version 8.
type unmarkedRecords struct {
	LogEnd        txlog.Position `json:"log_end"`
	LastRejection int64          `json:"last_rejection,omitempty"`
	// HasLanes is set if a watcher can have sent any of them.
	HasLanes bool `json:"has_lanes,omitempty"`
	// ImportableDays had control totals, a flag or a gap, one of which each import leaves.
	ImportableDays daySet `json:"importable_days,omitempty"`
}

// getOrigin returns the origin of an unmarked transaction of day. delay is the time from its date to its arrival. A
// till posts at once, to within the error of its clock, and an import does not.
func (u *unmarkedRecords) getOrigin(day cell.Day, delay time.Duration) originSet {
	switch {
	case delay > link.MaxVoidLead && u.ImportableDays.contains(day):
		return originUnknownImport
	case u.HasLanes:
		return originUnknown
	}
	return originTill
}

// upgradeOrigins notes the origins of the unmarked records.
func (e *engine) upgradeOrigins() error {
	// State version 9 had originUnknown for a till's unmarked records too, and this for those of IsFromOldOutbox.
	const formerOldOutbox originSet = 32
	unmarked := &e.state.Unmarked
	if e.state.Version <= 8 {
		unmarked.LogEnd, unmarked.LastRejection = e.log.GetEnd(), e.rejected.LastSequence
	} else if unmarked.LogEnd == 0 && e.state.AllOrigins&formerOldOutbox == 0 {
		return nil
	}
	unmarked.HasLanes = len(e.store.Lanes)+len(e.state.Lanes.Cursors) > 0
	unmarked.ImportableDays.addAll(slices.Concat(append(e.builder.gaps[:], e.state.UnverifiedDays)...))
	for day := range e.state.ControlTotals {
		unmarked.ImportableDays.add(day, day)
	}
	convert := func(origins originSet) originSet {
		if origins&formerOldOutbox != 0 {
			return origins&^formerOldOutbox | originUnknown
		} else if origins&originUnknown != 0 && !unmarked.HasLanes {
			return origins&^originUnknown | originTill
		}
		return origins
	}
	for day, noted := range e.state.Origins {
		if noted.Origins&originUnknownImport != 0 {
			unmarked.ImportableDays.add(day, day)
		}
		noted.Origins = convert(noted.Origins)
		e.state.Origins[day] = noted
	}
	e.state.AllOrigins = convert(e.state.AllOrigins)
	return e.scanRecords(txlog.Range{Start: e.state.Log.Start, End: math.MaxInt64}, func(r *link.Record) error {
		e.noteOrigin(r)
		return nil
	})
}
