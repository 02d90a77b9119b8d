package gateway

// A record keeps the day and hour of the calendar at its arrival, and aggregators read them under the current one.
// No cell is folded again, so the days on which the two calendars differ are a gap.

import (
	"encoding/json"
	"math"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/txlog"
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
	err = scanRecords(e.log, txlog.Range{Start: e.state.Log.Start, End: math.MaxInt64}, func(r *record) error {
		if r.isDerived() || r.kind == kindReturnVoid || len(r.Lines) == 0 { // The first two have another record's day.
			return nil
		}
		if day, slot := e.store.Calendar.GetSlot(time.Unix(r.time, 0)); day != r.Day || slot != r.Slot {
			days.add(min(day, r.Day), max(day, r.Day))
		}
		return nil
	})
	days.removeAll(e.draft.gaps[wire.Gap_CLEARED])
	e.draft.gaps[wire.Gap_OUTDATED_CALENDAR].addAll(days)
	e.state.CalendarDigest, e.needsCheckpoint = digest, true
	return err
}

// listPossiblyOutdatedDays returns the days whose cells may follow another calendar. A cleared gap has lost its reason,
// so that includes each cleared day that a change of the store's calendar can have affected.
func (e *engine) listPossiblyOutdatedDays() (days daySet) {
	if calendar := e.store.Calendar; len(calendar) > 1 {
		days.addAll(e.draft.gaps[wire.Gap_CLEARED])
		days.remove(0, calendar[1].From-2) // A change also moves the end of the day before it.
	}
	days.addAll(e.draft.gaps[wire.Gap_OUTDATED_CALENDAR])
	return days
}

// joinOutdatedDays joins days, whose adopted cells have other days and hours than a replay of their transactions.
func (q *quarantine) joinOutdatedDays(days daySet) {
	for day := range days.iterateDays {
		q.Slots[day] = allSlots
		if days.contains(day - 1) {
			q.joinPostedDays([]cell.DayRange{{First: day - 1, Last: day}})
		}
	}
}
