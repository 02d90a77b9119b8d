package gateway

import (
	"maps"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/link"
)

const (
	// minUsualCount is the usual transaction count from which a silent run of hours is a gap. Independent arrivals at
	// that rate leave it empty with a probability of 10^-13.
	minUsualCount = 30
	// A day is compared with up to maxReferenceDayCount earlier days: those of its weekday, once there are
	// minWeekdayReferenceCount of them.
	maxReferenceDayCount     = 8
	minWeekdayReferenceCount = 2
)

// hourlyCounts holds one business day's transaction counts, by local hour.
type hourlyCounts [cell.HoursPerDay]int

// activity has an entry for each day with a transaction.
type activity map[cell.Day]*hourlyCounts

func (a activity) getCounts(day cell.Day) *hourlyCounts {
	counts := a[day]
	if counts == nil {
		counts = &hourlyCounts{}
		a[day] = counts
	}
	return counts
}

func (e *engine) countActivity(r *link.Record) {
	if !r.IsDerived() {
		if e.state.Activity[r.Day] == nil {
			e.markFirstDay(r)
		}
		hour := r.Slot % cell.HoursPerDay
		adopted, current := e.state.AdoptedActivity[r.Day], &e.state.Recovery
		if adopted != nil && adopted[hour] > 0 && current.IsLogApplied && current.mayHold(r) {
			adopted[hour]--
		} else {
			e.state.Activity.getCounts(r.Day)[hour]++
		}
		e.markInterval(r)
	}
}

// tradingHistory holds the trading days with a transaction on one side of some day, nearest last. No other day is a
// reference, so neither an outage of whole days nor the few transactions of a closure become usual.
type tradingHistory struct {
	activity         activity
	days             []cell.Day
	daysByWeekday    [cell.DaysPerWeek][]cell.Day
	transactionCount int
}

func (h *tradingHistory) addDay(day cell.Day, counts *hourlyCounts) {
	h.days = append(h.days, day)
	h.daysByWeekday[day%cell.DaysPerWeek] = append(h.daysByWeekday[day%cell.DaysPerWeek], day)
	for _, count := range counts {
		h.transactionCount += count
	}
}

func (h *tradingHistory) listReferenceDays(day cell.Day) []cell.Day {
	references := h.daysByWeekday[day%cell.DaysPerWeek]
	if len(references) < minWeekdayReferenceCount {
		references = h.days
	}
	return references[max(len(references)-maxReferenceDayCount, 0):]
}

// computeUsualCount returns the upper median, over the reference days of day, of the transaction count in hours.
func (h *tradingHistory) computeUsualCount(day cell.Day, hours []cell.Slot) int {
	if h.transactionCount < minUsualCount {
		return 0
	}
	sums := make([]int, 0, maxReferenceDayCount)
	for _, reference := range h.listReferenceDays(day) {
		counts, sum := h.activity[reference], 0
		for _, hour := range hours {
			sum += counts[hour]
		}
		sums = append(sums, sum)
	}
	slices.Sort(sums)
	return sums[len(sums)/2]
}

// silentRun is a sequence of hours with no transaction. It can span days.
type silentRun struct {
	usualCount int
	// days has the days of the run that usually have a transaction in its hours.
	days daySet
}

// classifySilence returns the silent trading days, and the other days that would be silent if they were trading days.
// An aggregator needs those when a closure is removed while this gateway is offline or lost.
func (e *engine) classifySilence() (gapDays, closureDays daySet) {
	hasClosure := false
	gapDays = e.findSilentDays(func(day cell.Day) bool {
		isTradingDay := e.store.IsTradingDay(day)
		hasClosure = hasClosure || !isTradingDay
		return isTradingDay
	})
	adoptedDays := slices.Clone(e.state.AdoptedSilentDays)
	adoptedDays.removeAll(e.state.ExplainedDays)
	adoptedDays.removeAll(e.state.VerifiedDays) // The log has them whole, so findSilentDays decides.
	adoptedDays.removeAll(e.selectReplayedSilence(adoptedDays))
	candidateDays := slices.Clone(adoptedDays)
	if hasClosure {
		candidateDays.addAll(e.findSilentDays(func(cell.Day) bool { return true }))
	}
	for day := range candidateDays.iterateDays {
		if !e.store.IsTradingDay(day) {
			closureDays.add(day, day)
		} else if adoptedDays.contains(day) {
			gapDays.add(day, day)
		}
	}
	return gapDays, closureDays
}

// selectReplayedSilence returns those of adoptedDays that findSilentDays can decide as the lost gateway would have: the
// lanes have replayed the day, and each reference day of its run, whose cells lack the minutes and the folded hours.
// A day that only the tills' own lanes cover needs no reference.
func (e *engine) selectReplayedSilence(adoptedDays daySet) (replayed daySet) {
	coveredDays, isProven := adoptedDays.intersect(e.state.Lanes.CoveredDays), e.state.Recovery.IsProven
	if len(coveredDays) == 0 {
		return nil
	}
	history, activeDays := tradingHistory{activity: e.state.Activity}, slices.Sorted(maps.Keys(e.state.Activity))
	for _, run := range adoptedDays {
		runDays, isComparable := daySet{run}, true
		for day := range runDays.iterateDays {
			for ; len(activeDays) > 0 && activeDays[0] < day; activeDays = activeDays[1:] {
				e.addReferenceDay(&history, activeDays[0])
			}
			for _, reference := range history.listReferenceDays(day) {
				isComparable = isComparable && isProven(reference)
			}
		}
		for day := range runDays.intersect(coveredDays).iterateDays {
			if isProven(day) && (isComparable || !e.hasRelay(day)) {
				replayed.add(day, day)
			}
		}
	}
	return replayed
}

// findSilentDays returns the days of the silent runs, before the released-through time, in which the store usually has
// minUsualCount transactions. Until its history has that many in all, it returns each whole silent day. It skips
// ExplainedDays, those that the tills' own lanes cover, and those for which isExpected is false. It reads only the
// state, so late transactions revise it.
func (e *engine) findSilentDays(isExpected func(cell.Day) bool) (silentDays daySet) {
	if len(e.state.Activity) == 0 {
		return nil
	}
	history := tradingHistory{activity: e.state.Activity}
	var run silentRun
	var hours []cell.Slot // The hours of the run in the current day.
	extendRun := func(day cell.Day) {
		if len(hours) == 0 {
			return
		}
		if count := history.computeUsualCount(day, hours); count > 0 {
			run.usualCount += count
			run.days.add(day, day)
		}
		hours = hours[:0]
		if run.usualCount >= minUsualCount {
			silentDays.addAll(run.days)
		}
	}
	through := e.builder.releasedThrough
	lastDay := e.getDay(through)
	for day := slices.Min(slices.Collect(maps.Keys(e.state.Activity))); day <= lastDay; day++ {
		counts := e.state.Activity[day]
		switch {
		case !isExpected(day) || e.state.ExplainedDays.contains(day) || e.isCoveredUntil(day, through) && !e.hasRelay(day):
			if counts != nil {
				run = silentRun{}
			}
		case counts == nil && history.transactionCount < minUsualCount && day < lastDay:
			silentDays.add(day, day)
		default:
			for _, hour := range e.store.Calendar.ListHours(day) {
				if counts != nil && counts[hour.Slot%cell.HoursPerDay] > 0 {
					extendRun(day)
					run = silentRun{}
				} else if hour.End.Unix() <= through && hour.Slot < cell.HoursPerDay {
					hours = append(hours, hour.Slot)
				}
			}
			extendRun(day)
			if e.hasUnalignedOutage(day, &history) {
				silentDays.add(day, day)
			}
		}
		e.addReferenceDay(&history, day)
	}
	return silentDays
}

// addReferenceDay adds day to history if it is a trading day with a transaction.
func (e *engine) addReferenceDay(history *tradingHistory, day cell.Day) {
	counts := e.state.Activity[day]
	if counts != nil && e.store.IsTradingDay(day) {
		history.addDay(day, counts)
	}
}
