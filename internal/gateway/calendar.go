package gateway

// A record keeps the day and hour of the calendar at its arrival, and aggregators read them under the current one.
// No cell is folded again, so the days on which the two calendars differ are a gap.

import (
	"encoding/json"
	"math"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/txlog"
	"github.com/storesum/storesum/internal/wire"
)

// listOutdatedCalendarDays checks the log if the calendar has changed since the last call. It precedes the first commit
// under a catalog, so no version of that revision lacks the gap.
func (e *engine) listOutdatedCalendarDays() error {
	encoded, err := json.Marshal([]any{e.store.Calendar, e.catalog.TimeZones})
	digest := xxh3.Hash(encoded)
	if err != nil || digest == e.state.CalendarDigest {
		return err
	}
	var days daySet
	err = e.scanRecords(txlog.Range{Start: e.state.Log.Start, End: math.MaxInt64}, func(r *link.Record) error {
		if r.IsDerived() || r.Kind == link.KindReturnVoid || len(r.Lines) == 0 { // The first two have another record's day.
			return nil
		}
		if day, slot := e.store.Calendar.GetSlot(time.Unix(r.Time, 0)); day != r.Day || slot != r.Slot {
			days.add(min(day, r.Day), max(day, r.Day))
		}
		return nil
	})
	e.state.CalendarDigest, e.needsCheckpoint = digest, true
	if err != nil || len(days) == 0 {
		return err
	}
	caveat := privacy.Caveat{Kind: wire.Caveat_OUTDATED_CALENDAR}
	e.state.Caveats = e.state.Caveats.join(caveatDays{caveat, days})
	days.removeAll(e.builder.gaps[wire.Gap_CLEARED])
	e.builder.gaps[wire.Gap_OUTDATED_CALENDAR].addAll(days)
	return e.refreshCaveats()
}

// listPossiblyOutdatedDays returns the days whose cells may follow another calendar. A cleared gap has lost its reason,
// which the caveat keeps.
func (e *engine) listPossiblyOutdatedDays() daySet {
	days := e.listCaveatDays(wire.Caveat_OUTDATED_CALENDAR)
	days.addAll(e.builder.gaps[wire.Gap_OUTDATED_CALENDAR])
	return days
}
