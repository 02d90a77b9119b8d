package gateway

// After the loss of both checkpoints, the day files may be the last copy of the days before the log.

import (
	"math"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/cellstore"
	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/txlog"
	"github.com/storesum/storesum/internal/wire"
)

// salvageDayFiles continues from the day files, and returns the version to adopt. incompleteDays are the recorded days
// that the log cannot produce again: a file lacks the changes since it was written, and a small day has none.
func (e *engine) salvageDayFiles() (base *wire.Summary, incompleteDays daySet, err error) {
	var saleDays daySet
	firstArrivalDay := e.getDay(e.clock.now.Unix())
	err = e.scanRecords(txlog.Range{Start: e.state.Log.Start, End: math.MaxInt64}, func(r *link.Record) error {
		e.state.LatestTime = max(e.state.LatestTime, r.Time)
		firstArrivalDay = min(firstArrivalDay, e.getDay(r.ReceivedAt.Unix()))
		if r.Kind == link.KindSale {
			saleDays.add(r.Day, r.Day)
		}
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	// The last postings are lost, so a file must not hold a sale of the log that was posted late: that would count twice.
	// Such a sale is in a later day than its own, and in one that was still pending at its arrival.
	end := cell.MaxDay
	if len(saleDays) > 0 {
		end = max(saleDays[0].First+1, firstArrivalDay-1)
	}
	e.cells, err = cellstore.Salvage(e.directory, end)
	if err != nil {
		return nil, nil, err
	}
	if e.state.EarliestTime != 0 && e.getDay(e.state.EarliestTime) < firstArrivalDay {
		incompleteDays.add(e.getDay(e.state.EarliestTime), firstArrivalDay-1)
	}
	base = &wire.Summary{Caveats: selectUnderivedFacts(e.logged.summary).Caveats}
	for _, info := range e.cells.ListDays() {
		incompleteDays.add(info.Day, info.Day)
		e.minVersion = max(e.minVersion, info.Version+1)
		_, dayEnd := e.store.Calendar.GetDayBounds(info.Day)
		base.RecordedThrough = max(e.coarsenLatestTime(), dayEnd.Unix()-1) // A file can hold any refund of the log.
	}
	if base.RecordedThrough != 0 {
		base.Caveats, base.PostedLate = e.logged.summary.GetCaveats(), e.logged.summary.GetPostedLate()
	}
	incompleteDays.removeAll(saleDays)
	return base, incompleteDays, nil
}
