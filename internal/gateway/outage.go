package gateway

import (
	"math/bits"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/link"
)

const (
	intervalSeconds  = 300
	intervalsPerHour = 3600 / intervalSeconds
)

// busyIntervals has, for each local hour of one business day, a bit for each five minutes with a transaction.
type busyIntervals [cell.HoursPerDay]uint16

// markInterval sets the bit of r. The hour that repeats at the end of summer time has none.
func (e *engine) markInterval(r *link.Record) {
	hourStart, _ := e.store.Calendar.GetSlotBounds(r.Day, r.Slot)
	interval := (r.Time - hourStart.Unix()) / intervalSeconds
	if r.Slot >= cell.HoursPerDay || interval < 0 || interval >= intervalsPerHour {
		return
	}
	if e.state.Intervals[r.Day] == nil {
		if e.state.Intervals == nil {
			e.state.Intervals = map[cell.Day]*busyIntervals{}
		}
		e.state.Intervals[r.Day] = &busyIntervals{}
	}
	e.state.Intervals[r.Day][r.Slot] |= 1 << interval
}

// hasUnalignedOutage reports whether day has 60 minutes or more without a transaction that cover no whole hour, and in
// which its reference days usually have minUsualCount.
func (e *engine) hasUnalignedOutage(day cell.Day, history *tradingHistory) bool {
	busy := e.state.Intervals[day]
	if busy == nil || history.transactionCount < minUsualCount {
		return false
	}
	hours := e.store.Calendar.ListHours(day)
	for index := 1; index < len(hours) && hours[index].End.Unix() <= e.builder.releasedThrough; index++ {
		first, second := hours[index-1].Slot, hours[index].Slot
		if max(first, second) >= cell.HoursPerDay || busy[first] == 0 || busy[second] == 0 {
			continue
		}
		start, end := bits.Len16(busy[first]), bits.TrailingZeros16(busy[second])
		if end < start {
			continue
		}
		var sums []int
		for _, reference := range history.listReferenceDays(day) {
			sums = append(sums,
				e.estimateCount(reference, first, ^uint16(0)<<start)+e.estimateCount(reference, second, 1<<end-1))
		}
		slices.Sort(sums)
		if sums[len(sums)/2] >= minUsualCount {
			return true
		}
	}
	return false
}

// estimateCount returns the share of an hour's transactions that falls in the intervals of mask. It is 0 unless they
// are spread over three quarters of the hour: minUsualCount assumes independent arrivals, not bursts.
func (e *engine) estimateCount(day cell.Day, hour cell.Slot, mask uint16) int {
	busy := e.state.Intervals[day]
	if busy == nil || bits.OnesCount16(busy[hour]) < intervalsPerHour*3/4 {
		return 0
	}
	return e.state.Activity[day][hour] * bits.OnesCount16(busy[hour]&mask) / bits.OnesCount16(busy[hour])
}
