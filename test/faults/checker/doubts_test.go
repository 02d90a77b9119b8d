package checker

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/wire"
)

func newDoubtModel() *storeModel {
	return &storeModel{
		report: NewReport(), store: &catalogStore{location: time.UTC},
		states: map[uint64]*storeState{0: {}},
	}
}

func TestOpenDoubtNeedsItsFlag(t *testing.T) {
	const day = firstDay + 1
	seenAt := time.Unix(100, 0)
	gaps := []*wire.Gap{{First: day, Last: day, Reason: wire.Gap_REJECTED_TRANSACTIONS}}
	caveats := []*wire.Caveat{{First: day, Last: day, Kind: wire.Caveat_UNVERIFIED}}
	for name, test := range map[string]struct {
		open           doubt
		summary        *wire.Summary
		violationCount int
	}{
		"gap":                   {doubt{Kind: inputConflict}, &wire.Summary{Gaps: gaps}, 0},
		"no flag":               {doubt{Kind: inputConflict}, &wire.Summary{}, 1},
		"unverified rejection":  {doubt{Kind: inputConflict}, &wire.Summary{Caveats: caveats}, 1},
		"unverified import":     {doubt{Kind: inputImport}, &wire.Summary{Caveats: caveats}, 0},
		"import without a flag": {doubt{Kind: inputImport}, &wire.Summary{}, 1},
		"earlier version":       {doubt{RequiredVersion: 1}, &wire.Summary{}, 0},
		"earlier release":       {doubt{RequiredThrough: time.Unix(1, 0)}, &wire.Summary{}, 0},
		"earlier evidence":      {doubt{ResolvedAt: seenAt.Add(-1)}, &wire.Summary{}, 0},
		"later evidence":        {doubt{ResolvedAt: seenAt.Add(1)}, &wire.Summary{}, 1},
	} {
		model := newDoubtModel()
		test.open.Day = day
		model.Doubts = []*doubt{&test.open}
		model.checkDoubts([]*storeState{{summary: test.summary, firstSeenAt: seenAt}})
		if count := model.report.violationCounts[checkDoubts]; count != test.violationCount {
			t.Errorf("%s: %d violations, expected %d", name, count, test.violationCount)
		}
	}
}

func TestAmountFallsOnlyByVoidsAndNegativeLines(t *testing.T) {
	const day = firstDay + 1
	instant := time.Unix(day*secondsPerDay, 0)
	sale := transaction{ID: "sale", Type: typeSale, Time: instant, Lines: []transactionLine{{Units: 1, AmountCents: 10}}}
	void := transaction{ID: "void", Type: typeVoid, OriginalID: sale.ID, Time: instant}
	coupon := transaction{ID: "coupon", Type: typeSale, Time: instant, Lines: []transactionLine{{AmountCents: -10}}}
	newState := func(salesCents, paidCents int64, isWithheld bool) *storeState {
		summary := &wire.Summary{ReleasedThrough: instant.Unix() + 2*secondsPerDay}
		if isWithheld {
			summary.Withholding = []*wire.DayRange{{First: day, Last: day}}
		}
		return &storeState{summary: summary, days: map[int]dayCells{day: {
			{day: day, view: viewPartition}:   {measures: measures{SalesCents: salesCents}},
			{day: day, view: viewRefundsPaid}: {measures: measures{RefundCents: paidCents}},
		}}}
	}
	for name, test := range map[string]struct {
		sent           []transaction
		later          []*storeState
		violationCount int
	}{
		"rise":                     {nil, []*storeState{newState(101, 51, false)}, 0},
		"lower sales":              {[]transaction{sale}, []*storeState{newState(90, 50, false)}, 1},
		"deleted day":              {nil, []*storeState{{}}, 1},
		"void":                     {[]transaction{sale, void}, []*storeState{newState(90, 50, false)}, 0},
		"more than the void":       {[]transaction{sale, void}, []*storeState{newState(89, 50, false)}, 1},
		"negative line":            {[]transaction{coupon}, []*storeState{newState(90, 50, false)}, 0},
		"lower refunds":            {nil, []*storeState{newState(100, 49, false)}, 1},
		"withheld refunds":         {nil, []*storeState{newState(100, 0, true), newState(100, 50, false)}, 0},
		"refunds that never leave": {nil, []*storeState{newState(100, 0, true), newState(100, 0, false)}, 1},
	} {
		model := newDoubtModel()
		model.Batches = []*batch{{Transactions: test.sent}}
		model.checkDecreases(append([]*storeState{newState(100, 50, false)}, test.later...))
		if count := model.report.violationCounts[checkDecreases]; count != test.violationCount {
			t.Errorf("%s: %d violations, expected %d", name, count, test.violationCount)
		}
	}
}

func TestOnlyAClearedLaterRejectionExplainsAGapAfterRightTotals(t *testing.T) {
	const day, lastDay = firstDay + 40, firstDay + 40 + correctionWindowDays + 1
	for _, testCase := range []struct {
		name                   string
		rejectedDays           []int
		resolvedDay            int
		isClearing, isExpected bool
	}{
		{"cleared rejection", []int{day, lastDay}, lastDay, true, true},
		{"verified rejection", []int{day, lastDay}, lastDay, false, false},
		{"rejection after the window", []int{day, lastDay + 1}, lastDay + 1, true, false},
		{"earlier rejection", []int{day, day - 1}, day - 1, true, false},
		{"no rejection on the cleared day", []int{day}, lastDay, true, false},
		{"no rejection on the day", []int{lastDay}, lastDay, true, false},
	} {
		source := &till{doubtSource: &doubtSource{}}
		source.Resolutions = []resolution{{From: testCase.resolvedDay, IsClearing: testCase.isClearing}}
		for _, rejectedDay := range testCase.rejectedDays {
			source.Doubts = append(source.Doubts, &doubt{Day: rejectedDay, rejectedID: "id"})
		}
		if isExplained := source.mayLackClearedRefund(day); isExplained != testCase.isExpected {
			t.Errorf("%s: mayLackClearedRefund returned %t, expected %t", testCase.name, isExplained, testCase.isExpected)
		}
	}
}
