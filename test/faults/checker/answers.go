package checker

import (
	"maps"
	"slices"
	"sort"
	"time"
)

// checkOrder reports each answer that starts after an observation and has a lower version of the store.
func checkOrder(report *Report, check, storeID string, observations []observation, answers []*answer) {
	observations = slices.Clone(observations)
	slices.SortFunc(observations, func(a, b observation) int { return a.Time.Compare(b.Time) })
	var maximums []observation // The observations that raised the highest version.
	for _, next := range observations {
		if len(maximums) == 0 || next.Version > maximums[len(maximums)-1].Version {
			maximums = append(maximums, next)
		}
	}
	for _, later := range answers {
		version, isReported := later.Versions[storeID]
		count := sort.Search(len(maximums), func(index int) bool { return !maximums[index].Time.Before(later.Start) })
		if isReported && count > 0 && version < maximums[count-1].Version {
			earlier := maximums[count-1]
			report.addViolation(check, "store %s: %s reported version %d by %s, then came %v",
				storeID, earlier.Node, earlier.Version, formatTimestamp(earlier.Time), later)
		}
	}
}

func findLastAnswerStart(answers []*answer, storeID string) (start time.Time) {
	for _, source := range answers {
		if _, isReported := source.Versions[storeID]; isReported && source.Start.After(start) {
			start = source.Start
		}
	}
	return start
}

func listObservations(storeID string, answers []*answer) (observations []observation) {
	for _, source := range answers {
		if version, isReported := source.Versions[storeID]; isReported {
			observations = append(observations, observation{source.Node, version, source.End})
		}
	}
	return observations
}

// listReportedStates returns the states that answers report, by version.
func (m *storeModel) listReportedStates(observations []observation) (states []*storeState) {
	isReported := map[uint64]bool{}
	for _, seen := range observations {
		isReported[seen.Version] = true
	}
	for _, version := range slices.Sorted(maps.Keys(m.states)) {
		if isReported[version] {
			states = append(states, m.states[version])
		}
	}
	return states
}

// checkAnswerContent compares an answer's figures and coverage with the stores' states at the versions that it reports.
func checkAnswerContent(report *Report, chain *catalog, models []*storeModel, source *answer) {
	states := map[*catalogStore]*storeState{}
	for index, model := range models {
		id := model.store.ID
		version, isReported := source.Versions[id]
		isUnavailable := source.Query.AllowPartial && slices.Contains(source.Coverage.Unavailable, id)
		isSelected := index < len(chain.Stores) && source.Query.selectsStore(chain, model.store)
		isReported = isReported && (isSelected || !source.IsBatched)
		if isReported != (isSelected && !isUnavailable) || isSelected && isUnavailable && source.isComplete() {
			report.addViolation(checkCoverage, "store %s is wrongly present in or absent from %v", id, source)
		}
		if !isReported {
			continue
		}
		state := model.states[version]
		if state == nil || state.firstSeenAt.After(source.End) {
			report.addViolation(checkAnswer, "store %s had not sent version %d before %v", id, version, source)
			return
		}
		states[model.store] = state
		if err := model.checkListing(source, state); err != nil {
			report.addViolation(checkCoverage, "store %s %v, in %v", id, err, source)
		}
		model.checkDayTotals(source, state)
	}
	if source.isComplete() {
		report.addEvents("complete_answers", 1)
	}
	actual, err := decodeTable(source)
	if err == nil {
		err = compareTables(actual, computeTable(chain, &source.Query, states, (*storeState).getCells))
	}
	if err != nil {
		report.addViolation(checkAnswer, "%v, in %v", err, source)
	}
	if err := checkComparisons(report, chain, source, states); err != nil {
		report.addViolation(checkComparison, "%v, in %v", err, source)
	}
	if err := checkRawBounds(report, chain, source, states); err != nil {
		report.addViolation(checkBounds, "%v, in %v", err, source)
	}
	unallocated := findUnallocated(chain, source, states, actual.unallocated)
	if err := checkStatus(source, unallocated, readsCaveat(&source.Query, states)); err != nil {
		report.addViolation(checkCoverage, "%v, in %v", err, source)
	}
}
