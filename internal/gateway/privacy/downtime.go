package privacy

import (
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

// Downtime is an interval, in Unix seconds, in which the gateway was not running.
type Downtime struct {
	Start int64 `json:"start"`
	End   int64 `json:"end"`
}

// SetDowntimes sets the intervals, ascending, that count toward neither a late window nor IdleTimeout, and returns
// those that can still extend one of them. A snapshot does not hold them.
func (b *Buffer) SetDowntimes(downtimes []Downtime) []Downtime {
	b.downtimes = downtimes
	lastRun := time.Unix(b.lastRunAt, 0)
	start := min(b.findLateWindowStart(lastRun).Unix(), b.findIdleStart(lastRun).Unix())
	b.downtimes = slices.DeleteFunc(slices.Clone(downtimes), func(d Downtime) bool { return d.End <= start })
	return slices.Clone(b.downtimes)
}

// findLateWindowStart returns the instant from which the gateway has run for the late window and the grace period by
// now. The days that had ended by then are closed.
func (b *Buffer) findLateWindowStart(now time.Time) time.Time {
	return b.subtractRunningTime(now, b.catalog.GetLateWindow()+GracePeriod)
}

// FindDeferral reports whether a run at now would be the first to close day, and returns the shortest downtime that
// keeps the day open in that run.
func (b *Buffer) FindDeferral(day cell.Day, now time.Time) (deferral Downtime, isClosing bool) {
	_, dayEnd := b.calendar.GetDayBounds(day)
	if b.HasClosed(day) || !b.getClosedDays(now).contains(day) {
		return Downtime{}, false
	}
	overdue := b.findLateWindowStart(now).Sub(dayEnd)
	return Downtime{Start: max(b.subtractRunningTime(now, overdue+time.Second).Unix(), b.lastRunAt), End: now.Unix()}, true
}

// findIdleStart returns the instant from which the gateway had run for IdleTimeout when the last hour closed. A store
// becomes idle only as an hour closes, because any other instant would show when its last transaction arrived.
func (b *Buffer) findIdleStart(now time.Time) time.Time {
	hourStart, _ := b.calendar.GetSlotBounds(b.calendar.GetSlot(now.Add(-GracePeriod)))
	return b.subtractRunningTime(hourStart.Add(GracePeriod), IdleTimeout)
}

// subtractRunningTime returns the instant from which the gateway has run for runningTime by end.
func (b *Buffer) subtractRunningTime(end time.Time, runningTime time.Duration) time.Time {
	start := end.Add(-runningTime)
	for _, downtime := range slices.Backward(b.downtimes) {
		if downtime.End > start.Unix() && downtime.Start < end.Unix() {
			start = start.Add(-time.Duration(min(downtime.End, end.Unix())-downtime.Start) * time.Second)
		}
	}
	return start
}
