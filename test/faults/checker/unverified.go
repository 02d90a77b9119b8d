package checker

import (
	"fmt"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/wire"
)

// daySpan is an inclusive range of days.
type daySpan struct{ From, To date }

func newDaySpan(first, last int) daySpan { return daySpan{date(first), date(last)} }

func (s daySpan) containsDay(day int) bool { return int(s.From) <= day && day <= int(s.To) }

// The kinds of cause, from "Unverified days" in docs/concepts/coverage.md.
const (
	causeFirstDay    = "first day"
	causeDowntime    = "downtime"
	causeLostSales   = "lost sales"
	causeLostRefunds = "lost refunds"
	// causeLostVoids allows only the days that have had refunds, which a lost void of a return would reverse.
	causeLostVoids = "lost voids"
	causeRejection = "rejection"
	causeReplay    = "replay"
	// causeDifferingRefunds is a close of the day after AllowedDays, whose totals differed in refunds or voids. It allows
	// those days only in the versions that have that day unresolved.
	causeDifferingRefunds = "differing refunds"
)

// cause is an event after which a gateway cannot know that it has each transaction of some days exactly once.
type cause struct {
	Kind      string
	StartedAt time.Time
	// AllowedDays may be unverified, with the days that late postings link to them.
	AllowedDays daySpan
	// RequiredDays must be unverified from RequiredVersion on, until control totals that were sent after StartedAt.
	RequiredDays    daySpan
	RequiredVersion uint64
}

// addCause may be called by any goroutine.
func (t *till) addCause(next cause) {
	t.causeMutex.Lock()
	defer t.causeMutex.Unlock()
	t.Causes = append(t.Causes, next)
}

func (s *storeState) hasCaveat(kind wire.Caveat_Kind, day int) bool {
	return slices.ContainsFunc(s.summary.GetCaveats(), func(caveat *wire.Caveat) bool {
		return caveat.Kind == kind && int(caveat.First) <= day && day <= int(caveat.Last)
	})
}

func (s *storeState) isUnverified(day int) bool { return s.hasCaveat(wire.Caveat_UNVERIFIED, day) }

// isUnresolved reports whether day has a mismatch or an unverified mark, or a clearing that has discarded its totals.
func (s *storeState) isUnresolved(day int) bool {
	reasons := listSummaryReasons(s.summary, day)
	return s.isUnverified(day) || slices.Contains(reasons, reasonMismatch) || slices.Contains(reasons, reasonCleared)
}

// findLinkedDays returns the days that late postings link to day. They are verified only together.
func findLinkedDays(summary *wire.Summary, day int) daySpan {
	first, last := day, day
	for isCrossed(summary, first-1) {
		first--
	}
	for isCrossed(summary, last) {
		last++
	}
	return newDaySpan(first, last)
}

// hasCauses reports whether each day of caveat is allowed by a cause of one of kinds that precedes state.
func (m *storeModel) hasCauses(state *storeState, caveat *wire.Caveat, kinds ...string) bool {
	for day := int(caveat.First); day <= int(caveat.Last); day++ {
		linked := findLinkedDays(state.summary, day)
		if !slices.ContainsFunc(m.Causes, func(next cause) bool {
			return slices.Contains(kinds, next.Kind) && next.StartedAt.Before(state.firstSeenAt) &&
				next.AllowedDays.From <= linked.To && linked.From <= next.AllowedDays.To &&
				(next.Kind != causeLostVoids || m.hasHadRefunds(linked, state.getVersion())) &&
				(next.Kind != causeDifferingRefunds || state.isUnresolved(int(next.AllowedDays.To)+1))
		}) {
			return false
		}
	}
	return true
}

// hasHadRefunds reports whether some version up to lastVersion has refunds on one of days, by sale date.
func (m *storeModel) hasHadRefunds(days daySpan, lastVersion uint64) bool {
	for version, state := range m.states {
		if version > lastVersion {
			continue
		}
		for day := days.From; day <= days.To; day++ {
			if sum := state.sumView(int(day), viewPartition); sum.RefundCents|sum.RefundUnits != 0 {
				return true
			}
		}
	}
	return false
}

// hasEvidence reports whether control totals of day were sent after start, and before state left the store.
func (m *storeModel) hasEvidence(state *storeState, day int, start time.Time) bool {
	return slices.ContainsFunc(m.evidenceTimes[day], func(sentAt time.Time) bool {
		return sentAt.After(start) && sentAt.Before(state.firstSeenAt)
	})
}

// findOpenCause returns a cause that requires day to be unverified in state, or nil.
func (m *storeModel) findOpenCause(state *storeState, day int) *cause {
	for index := range m.Causes {
		next := &m.Causes[index]
		if next.RequiredDays.containsDay(day) && state.getVersion() >= next.RequiredVersion &&
			!m.hasEvidence(state, day, next.StartedAt) && (next.Kind != causeDowntime || !m.isEmptyClosure(state, day)) {
			return next
		}
	}
	return nil
}

// isEmptyClosure reports whether the store was shut on day, and state precedes the release after that day's first late
// transaction. A downtime does not mark such a day.
func (m *storeModel) isEmptyClosure(state *storeState, day int) bool {
	return slices.Contains(m.ShutDays, day) && !slices.ContainsFunc(m.groupsByDay[day], func(group *lineGroup) bool {
		return group.batch.LateRequiredVersion <= state.getVersion()
	})
}

// hasRestartSinceDeferral reports whether open is a downtime of day, on which the store was shut, and another downtime
// precedes state. The gateway must have saved the mark that it deferred.
func (m *storeModel) hasRestartSinceDeferral(state *storeState, day int, open *cause) bool {
	return open.Kind == causeDowntime && slices.Contains(m.ShutDays, day) &&
		slices.ContainsFunc(m.Causes, func(next cause) bool {
			return next.Kind == causeDowntime && next.StartedAt.After(open.StartedAt) && next.StartedAt.Before(state.firstSeenAt)
		})
}

// checkRequiredDays requires that each cause marks its days in state, and that only evidence ends the mark.
func (m *storeModel) checkRequiredDays(state *storeState) {
	for day := range m.groupsByDay {
		open := m.findOpenCause(state, day)
		if open == nil {
			continue
		}
		m.report.addEvents("required_unverified_days", 1)
		if m.hasRestartSinceDeferral(state, day, open) {
			m.report.addEvents("deferred_marks_required_after_a_restart", 1)
		}
		if !state.isUnverified(day) {
			m.addViolation(checkUnverified, "version %d has %s verified, with no control totals since %+v",
				state.getVersion(), date(day), *open)
			return
		}
	}
}

// checkUnverifiedListing requires that the answer lists exactly the marks of state, and is not exact with an unverified
// day. A run has too few ranges to reach the limit of unverified_days.
func (m *storeModel) checkUnverifiedListing(source *answer, state *storeState) error {
	id, listed := m.store.ID, source.Coverage
	var isUnverified, isUnallocated bool
	for _, offset := range append(source.Query.listOffsets(), 0) {
		for day := int(source.Query.From) - offset; day <= int(source.Query.To)-offset; day++ {
			isListed := slices.ContainsFunc(listed.UnverifiedDays, func(days storeDays) bool {
				return days.Store == id && days.containsDay(day)
			})
			if isListed != state.isUnverified(day) {
				return fmt.Errorf("has %s wrongly in or absent from unverified_days", date(day))
			}
			isUnverified = isUnverified || isListed
			isUnallocated = isUnallocated || state.hasCaveat(wire.Caveat_UNALLOCATED_REPLAY, day)
		}
	}
	isWrong := func(ids []string, isExpected bool) bool {
		return slices.Contains(ids, id) != isExpected && (isExpected || !source.IsBatched)
	}
	switch {
	case source.IsExact && (isUnverified || isUnallocated && source.Query.isFinerThanDays()):
		return fmt.Errorf("is exact with the caveats %v", state.summary.GetCaveats())
	case isWrong(listed.Unverified, isUnverified) || isWrong(listed.UnallocatedReplay, isUnallocated):
		return fmt.Errorf("is expected in unverified: %t, and in unallocated_replay: %t", isUnverified, isUnallocated)
	}
	return nil
}
