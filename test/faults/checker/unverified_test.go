package checker

import (
	"slices"

	"github.com/storesum/storesum/internal/wire"
)

func (e historyEditor) deleteCauses(kinds ...string) {
	for index := range e.Stores {
		record := &e.Stores[index]
		record.Causes = slices.DeleteFunc(record.Causes, func(next cause) bool { return slices.Contains(kinds, next.Kind) })
	}
}

func (e historyEditor) addCaveat(storeIndex int, kind wire.Caveat_Kind, day int32) {
	e.editDeltas(storeIndex, func(delta *wire.Delta) {
		delta.Summary.Caveats = append(delta.Summary.Caveats, &wire.Caveat{First: day, Last: day, Kind: kind})
	})
}

// retryingIndex is the index of S2, which has tills_retry.
const retryingIndex = 1

var plantedUnverifiedErrors = []plantedError{
	{"day is unverified despite tills_retry", checkCoverage, func(e historyEditor) {
		e.addCaveat(retryingIndex, wire.Caveat_UNVERIFIED, firstDay+1)
	}},
	{"window is unverified without a loss", checkCoverage, func(e historyEditor) { e.deleteCauses(causeLostRefunds) }},
	{"replay is unallocated without a loss", checkCoverage, func(e historyEditor) {
		e.addCaveat(reliableIndex, wire.Caveat_UNALLOCATED_REPLAY, firstDay)
	}},
	{"downtime is verified", checkUnverified, func(e historyEditor) {
		record := &e.Stores[retryingIndex]
		record.Causes = append(record.Causes, cause{Kind: causeDowntime, RequiredDays: newDaySpan(firstDay+1, firstDay+1)})
	}},
	{"first day is verified without control totals", checkUnverified, func(e historyEditor) {
		e.Stores[retryingIndex].Resolutions = nil
	}},
	{"replay verifies a loss", checkUnverified, func(e historyEditor) {
		e.deleteCauses(causeFirstDay)
		e.Stores[unreliableIndex].Resolutions = nil
	}},
	{"verified day has the refunds of another", checkUnverified, func(e historyEditor) {
		e.editTransactions(unreliableIndex, func(entry *transaction) {
			if entry.isReturn() {
				entry.OriginalID = ""
			}
		})
	}},
	{"unverified day is exact", checkCoverage, func(e historyEditor) {
		e.findAnswer(func(a *answer) bool {
			return a.isComplete() && !a.IsBatched && len(a.Coverage.Unverified) > 0
		}).IsExact = true
	}},
	{"answer omits unverified", checkCoverage, func(e historyEditor) {
		for _, wrong := range e.Answers {
			wrong.Coverage.Unverified = nil
		}
	}},
	{"answer omits unverified_days", checkCoverage, func(e historyEditor) {
		for _, wrong := range e.Answers {
			wrong.Coverage.UnverifiedDays = nil
		}
	}},
}
