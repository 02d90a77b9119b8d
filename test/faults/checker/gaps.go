package checker

import (
	"maps"
	"slices"
	"strings"

	"github.com/storesum/storesum/internal/wire"
)

// The reasons and limits of "Gaps" in docs/concepts/coverage.md.
const (
	reasonBeforeRecording = "before_recording"
	reasonSilence         = "no_transactions"
	reasonSecondGateway   = "second_gateway"
	reasonCleared         = "cleared"
	reasonRejected        = "rejected_transactions"
	reasonMismatch        = "control_total_mismatch"
	reasonClearedSilence  = "cleared_silence"

	minUsualCount        = 30
	maxReferenceDayCount = 8
)

func isCleared(reason string) bool { return reason == reasonCleared || reason == reasonClearedSilence }

func hasUnclearedReason(reasons []string) bool {
	return slices.ContainsFunc(reasons, func(reason string) bool { return !isCleared(reason) })
}

func formatReason(listed *wire.Gap) string { return strings.ToLower(listed.GetReason().String()) }

func listSummaryReasons(summary *wire.Summary, day int) (reasons []string) {
	for _, listed := range summary.GetGaps() {
		if int(listed.GetFirst()) <= day && day <= int(listed.GetLast()) {
			reasons = append(reasons, formatReason(listed))
		}
	}
	return reasons
}

// checkGapTransitions follows the gaps through the versions that answers report. Only control totals or a clearing end
// a lost disk's or a second gateway's gap, only a clearing makes a gap cleared, and a cleared gap stays listed.
func (m *storeModel) checkGapTransitions(states []*storeState) {
	previous := m.states[0]
	for _, state := range states {
		version := state.getVersion()
		for _, listed := range previous.summary.GetGaps() {
			isLoss := listed.GetReason() == wire.Gap_GATEWAY_REPLACED || listed.GetReason() == wire.Gap_SECOND_GATEWAY
			for day := int(listed.GetFirst()); day <= int(listed.GetLast()); day++ {
				mustStay := isCleared(formatReason(listed)) || isLoss && !m.store.isPaired() && !m.hasResolution(state, day, false)
				if mustStay && !containsDay(state.summary.GetGaps(), day) {
					m.addViolation(checkGaps, "version %d ends the %s gap of %s", version, formatReason(listed), date(day))
				}
			}
		}
		for _, listed := range state.summary.GetGaps() {
			for day := int(listed.GetFirst()); day <= int(listed.GetLast()) && isCleared(formatReason(listed)); day++ {
				if !m.hasResolution(state, day, true) {
					m.addViolation(checkGaps, "version %d lists %s as cleared without a request", version, date(day))
				}
			}
		}
		previous = state
	}
}

// hasResolution reports whether a clearing, or else control totals, for day were sent before state left the store.
func (m *storeModel) hasResolution(state *storeState, day int, isClearing bool) bool {
	return slices.ContainsFunc(m.Resolutions, func(sent resolution) bool {
		return sent.IsClearing == isClearing && sent.From <= day && day <= sent.To && sent.SentAt.Before(state.firstSeenAt)
	})
}

// hourlyCounts has a store's transaction count in each hour of each day that has one.
type hourlyCounts map[int][24]int

func (c hourlyCounts) addBatch(store *catalogStore, sent *batch) {
	for _, entry := range sent.Transactions {
		day, hour := store.getDayHour(entry.Time)
		counts := c[day]
		counts[hour]++
		c[day] = counts
	}
}

// checkSilence requires that each version of a store that has lost nothing has exactly the gaps of its silence.
func (m *storeModel) checkSilence() {
	counts, batches := hourlyCounts{}, m.Batches
	for _, version := range slices.Sorted(maps.Keys(m.states)) {
		state := m.states[version]
		for ; len(batches) > 0 && batches[0].LateRequiredVersion <= version; batches = batches[1:] {
			counts.addBatch(m.store, batches[0])
		}
		var actual []date
		for _, listed := range state.summary.GetGaps() {
			if formatReason(listed) != reasonSilence {
				m.addViolation(checkGaps, "it has lost nothing, but version %d has the gap {%v}", version, listed)
			}
			for day := listed.GetFirst(); day <= listed.GetLast(); day++ {
				actual = append(actual, date(day))
			}
		}
		slices.Sort(actual)
		expected := m.listSilentDays(counts, state)
		isClosed := func(day date) bool { return m.hasResolution(state, int(day), false) }
		if version > m.LastUnforcedVersion && slices.ContainsFunc(expected, isClosed) {
			return // The final settle closes the silent days, and requires that no gap remains.
		}
		// The reply to the release that follows a batch can be lost, and its retry can report a later version.
		if !slices.Equal(actual, expected) && len(batches) > 0 && batches[0].SentAt.Before(state.firstSeenAt) {
			laterCounts := maps.Clone(counts)
			laterCounts.addBatch(m.store, batches[0])
			expected = m.listSilentDays(laterCounts, state)
		}
		if !slices.Equal(actual, expected) {
			m.addViolation(checkGaps, "version %d, released through %v, has silence on %v, expected %v",
				version, state.getReleasedThrough(), actual, expected)
		}
		if len(expected) > 0 {
			m.report.addEvents("versions_with_silence", 1)
		}
	}
}

// listSilentDays follows "Silence" in docs/reference/coverage-rules.md. It omits the rule for a whole silent day of a
// new store, because the workload has none.
func (m *storeModel) listSilentDays(counts hourlyCounts, state *storeState) (silentDays []date) {
	var runDays []date
	runUsualCount, earlierCount := 0, 0
	endRun := func() {
		if runUsualCount >= minUsualCount {
			silentDays = append(silentDays, runDays...)
		}
		runDays, runUsualCount = nil, 0
	}
	tradingCounts := maps.Clone(counts) // A closure is never a reference day.
	maps.DeleteFunc(tradingCounts, func(day int, _ [24]int) bool { return m.store.hasClosure(day) })
	lastDay, endHour := m.store.getDayHour(state.getReleasedThrough())
	for day := max(firstDay, int(m.store.Opened)); day <= lastDay; day++ {
		if m.store.hasClosure(day) {
			if _, hasTransaction := counts[day]; hasTransaction {
				endRun()
			}
			continue
		}
		dayCounts, isNew, hourCount := counts[day], earlierCount < minUsualCount, 24
		if day == lastDay {
			hourCount = endHour
		}
		for hour := 0; hour < hourCount; {
			if dayCounts[hour] > 0 {
				endRun()
				earlierCount += dayCounts[hour]
				hour++
				continue
			}
			first := hour
			for hour < hourCount && dayCounts[hour] == 0 {
				hour++
			}
			if usualCount := tradingCounts.computeUsualCount(day, first, hour); usualCount > 0 && !isNew {
				runDays, runUsualCount = append(runDays, date(day)), runUsualCount+usualCount
			}
		}
	}
	endRun()
	return slices.Compact(silentDays)
}

// computeUsualCount returns the median count of the hours [firstHour, endHour) on the reference days of day.
func (c hourlyCounts) computeUsualCount(day, firstHour, endHour int) int {
	listSums := func(stride int) (sums []int) {
		for earlier := day - stride; earlier >= firstDay && len(sums) < maxReferenceDayCount; earlier -= stride {
			if counts, hasTransaction := c[earlier]; hasTransaction {
				sum := 0
				for _, count := range counts[firstHour:endHour] {
					sum += count
				}
				sums = append(sums, sum)
			}
		}
		return sums
	}
	sums := listSums(7)
	if len(sums) < 2 {
		sums = listSums(1)
	}
	if len(sums) == 0 {
		return 0
	}
	slices.Sort(sums)
	return sums[len(sums)/2]
}
