package gateway

import (
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/refusal"
	"github.com/storesum/storesum/internal/wire"
)

// maxRemoteTotalsCount is how often in one day remote callers can change the control totals of one date, and how often
// they can have them compared again. Each comparison tells whether a guess equals the recorded total, which includes
// the withheld sales, and which the caller can move by posting sales.
const maxRemoteTotalsCount = 3

// remoteTotalsLog counts, by date, the changes and the repeats of control totals by remote callers on Day. No count
// depends on a transaction.
type remoteTotalsLog struct {
	Day          cell.Day         `json:"day"`
	Counts       map[cell.Day]int `json:"counts"`
	RepeatCounts map[cell.Day]int `json:"repeat_counts,omitempty"`

	// keptMismatches has, during a release that a remote caller has caused, the days whose mismatch it must not end.
	keptMismatches daySet
}

func (l *remoteTotalsLog) checkLimit(today, day cell.Day) error {
	if today <= l.Day && l.Counts[day] >= maxRemoteTotalsCount {
		return refusal.New(refusal.Conflict, "the control totals of %s have been changed %d times today; "+
			"send them from the store's machine, or on the next business day", day, maxRemoteTotalsCount)
	}
	return nil
}

// countComparison reports whether a change, which has passed checkLimit, or a repeat is within the limit.
func (l *remoteTotalsLog) countComparison(today, day cell.Day, isChange bool) bool {
	if today > l.Day || l.Counts == nil {
		*l = remoteTotalsLog{Day: today, Counts: map[cell.Day]int{}}
	}
	if l.RepeatCounts == nil {
		l.RepeatCounts = map[cell.Day]int{}
	}
	counts := l.RepeatCounts
	if isChange {
		counts = l.Counts
	}
	if counts[day] >= maxRemoteTotalsCount {
		return false
	}
	counts[day]++
	return true
}

// runRemoteRelease is runRelease for a remote caller, who can cause any number of them. It ends a mismatch only on
// comparedDays. The others wait for the hourly release.
func (e *engine) runRemoteRelease(options privacy.RunOptions, comparedDays daySet) error {
	e.state.RemoteTotals.keptMismatches = e.builder.gaps[wire.Gap_CONTROL_TOTAL_MISMATCH].subtract(comparedDays)
	defer func() { e.state.RemoteTotals.keptMismatches = nil }()
	return e.runRelease(options)
}
