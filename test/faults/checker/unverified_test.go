package checker

import (
	"slices"
	"testing"
	"time"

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
	{"window is unverified without a loss", checkCoverage, func(e historyEditor) {
		e.deleteCauses(causeLostRefunds, causeDifferingRefunds)
	}},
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

func TestDowntimeMarksAShutDayOnlyAfterItsFirstTransaction(t *testing.T) {
	const day, lateVersion = firstDay + 1, 5
	for name, test := range map[string]struct {
		kind       string
		shutDays   []int
		version    uint64
		isRequired bool
	}{
		"shut day before the late sale": {causeDowntime, []int{day}, lateVersion - 1, false},
		"shut day with the late sale":   {causeDowntime, []int{day}, lateVersion, true},
		"trading day":                   {causeDowntime, nil, lateVersion - 1, true},
		"lost disk on a shut day":       {causeLostRefunds, []int{day}, lateVersion - 1, true},
	} {
		model := &storeModel{groupsByDay: map[int]lineSet{day: {{batch: &batch{LateRequiredVersion: lateVersion}}}}}
		model.ShutDays, model.Causes = test.shutDays, []cause{{Kind: test.kind, RequiredDays: newDaySpan(day, day)}}
		state := &storeState{summary: &wire.Summary{Version: test.version}}
		if isRequired := model.findOpenCause(state, day) != nil; isRequired != test.isRequired {
			t.Errorf("%s: findOpenCause found a cause: %t, expected %t", name, isRequired, test.isRequired)
		}
	}
}

func TestDeferredMarkOfAShutDayIsRequiredAfterARestart(t *testing.T) {
	const day, lateVersion = firstDay + 1, 5
	start := time.Unix(1, 0)
	model := &storeModel{
		report: NewReport(), store: &catalogStore{},
		groupsByDay: map[int]lineSet{day: {{batch: &batch{LateRequiredVersion: lateVersion}}}},
	}
	model.ShutDays, model.Causes = []int{day}, []cause{
		{Kind: causeDowntime, StartedAt: start, RequiredDays: newDaySpan(day, day)},
		{Kind: causeDowntime, StartedAt: start.Add(time.Second), RequiredDays: newDaySpan(day+2, day+2)},
	}
	model.checkRequiredDays(&storeState{summary: &wire.Summary{Version: lateVersion}, firstSeenAt: start.Add(time.Hour)})
	if report := model.report; report.violationCounts[checkUnverified] != 1 ||
		report.eventCounts["deferred_marks_required_after_a_restart"] != 1 {
		t.Errorf("the violations are %v and the events %v, expected one of each", report.violationCounts, report.eventCounts)
	}
}

func TestDifferingRefundsAllowTwoWindowsWhileTheirDayIsUnresolved(t *testing.T) {
	const day, firstAllowedDay = firstDay + 70, firstDay + 70 - 2*correctionWindowDays
	sentAt := time.Unix(10, 0)
	model := &storeModel{}
	model.Causes = []cause{newDifferingRefundsCause(day, sentAt)}
	for name, test := range map[string]struct {
		first, last int32
		reason      wire.Gap_Reason
		seenAfter   time.Duration
		isAllowed   bool
	}{
		"two windows":       {firstAllowedDay, day - 1, wire.Gap_CONTROL_TOTAL_MISMATCH, time.Second, true},
		"cleared day":       {firstAllowedDay, day - 1, wire.Gap_CLEARED, time.Second, true},
		"earlier day":       {firstAllowedDay - 1, day - 1, wire.Gap_CONTROL_TOTAL_MISMATCH, time.Second, false},
		"mismatched day":    {day, day, wire.Gap_CONTROL_TOTAL_MISMATCH, time.Second, false},
		"before the totals": {day - 1, day - 1, wire.Gap_CONTROL_TOTAL_MISMATCH, -time.Second, false},
		"ended mismatch":    {day - 1, day - 1, wire.Gap_REJECTED_TRANSACTIONS, time.Second, false},
	} {
		caveat := &wire.Caveat{First: test.first, Last: test.last, Kind: wire.Caveat_UNVERIFIED}
		state := &storeState{firstSeenAt: sentAt.Add(test.seenAfter), summary: &wire.Summary{
			Gaps: []*wire.Gap{{First: day, Last: day, Reason: test.reason}}, Caveats: []*wire.Caveat{caveat},
		}}
		if isAllowed := model.hasCaveatCause(state, caveat); isAllowed != test.isAllowed {
			t.Errorf("%s: hasCaveatCause returned %t, expected %t", name, isAllowed, test.isAllowed)
		}
	}
}

func TestMissingSalesAreNoDifferingRefunds(t *testing.T) {
	reply := closeReply{
		DifferingFields: []string{"footfall", "sales_cents", "transaction_count"},
		Differences:     map[string]int64{"footfall": 2, "sales_cents": 500, "transaction_count": 2},
	}
	if reply.hasDifferingRefunds() {
		t.Errorf("hasDifferingRefunds is true for %v, expected false", reply.Differences)
	}
	reply.Differences["transaction_count"]++
	if !reply.hasDifferingRefunds() {
		t.Errorf("hasDifferingRefunds is false for %v, expected true", reply.Differences)
	}
}
