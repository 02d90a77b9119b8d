package gateway

// The idle release forces no sale that has missed its reserve because its day closed early. Only the lost fold had
// those closes and marks, so an adoption derives them from the adopted version.

import (
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/wire"
)

// adoptEarlyCloses closes the days that base had closed within their late windows, and sets Recovery.UnforcedDays.
// After a window, no version shows when a pending sale arrived, so any day that may have one is unforced. The posted
// days include those that awaited a posting at an earlier adoption, whose replay base may still lack.
func (e *engine) adoptEarlyCloses(base *wire.Summary) {
	if base.ReleasedThrough == 0 {
		return
	}
	adopted, currentDay := newSummaryBuilder(base), e.getDay(base.ReleasedThrough)
	firstWindowDay := e.getDay(base.ReleasedThrough - int64(e.catalog.GetLateWindow()/time.Second))
	unforcedDays := adopted.listUnreleasedDays()
	for _, day := range e.buffer.ListPostedDays() {
		unforcedDays.add(day, day)
	}
	unforcedDays.remove(firstWindowDay, cell.MaxDay)
	if overdue := base.OverdueDays; overdue != nil {
		unforcedDays.remove(cell.Day(overdue.First), cell.Day(overdue.Last))
	}
	for day := firstWindowDay; day < currentDay; day++ {
		if !adopted.withholding.contains(day) { // It lists each ended day that is open.
			e.buffer.AddEarlyClose(day)
		}
		// It also lists a closed day with a pending refund, a late upload or a cleared gap. Only an open day has a reserve.
		if !slices.ContainsFunc(base.ReservedHours, func(hourStart int64) bool { return e.getDay(hourStart) == day }) {
			unforcedDays.add(day, day)
		}
	}
	e.state.Recovery.UnforcedDays = unforcedDays
}
