package privacy

import (
	"slices"
	"time"
)

// Downtime is an interval, in Unix seconds, in which the gateway was not running.
type Downtime struct {
	Start int64 `json:"start"`
	End   int64 `json:"end"`
}

// SetDowntimes sets the intervals, ascending, that do not count toward a late window, and returns those that can still
// extend one. A snapshot does not hold them.
func (b *Buffer) SetDowntimes(downtimes []Downtime) []Downtime {
	b.downtimes = downtimes
	windowStart := b.findLateWindowStart(time.Unix(b.lastRunAt, 0)).Unix()
	b.downtimes = slices.DeleteFunc(slices.Clone(downtimes), func(d Downtime) bool { return d.End <= windowStart })
	return slices.Clone(b.downtimes)
}

// findLateWindowStart returns the instant from which the gateway has run for the late window and the grace period by
// now. The days that had ended by then are closed.
func (b *Buffer) findLateWindowStart(now time.Time) time.Time {
	start := now.Add(-b.catalog.GetLateWindow() - GracePeriod)
	for _, downtime := range slices.Backward(b.downtimes) {
		if downtime.End > start.Unix() && downtime.Start < now.Unix() {
			start = start.Add(-time.Duration(min(downtime.End, now.Unix())-downtime.Start) * time.Second)
		}
	}
	return start
}
