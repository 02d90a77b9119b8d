package gateway

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/storesum/storesum/internal/cell"
)

func TestRejectedTransactionsCanBeResubmitted(t *testing.T) {
	s := newTestStore(t)
	original, future, old := newSales("a", 10, -oneDay), newSales("future", 1, 2*oneDay), newSales("old", 1, -40*oneDay)
	conflict := newSales("a", 1, -2*oneDay)
	s.send(original...)
	for range 2 {
		s.sendForCodes(false, slices.Concat(future, old, conflict)...)
	}
	s.restart(s.disk.CopyAfterPowerLoss(nil))
	s.advanceTo(oneDay)
	for _, step := range []struct {
		options       ResubmitOptions
		expectedCount int
		expectedGaps  string
	}{
		{ResubmitOptions{}, 2,
			"rejected_transactions -40..-40, rejected_transactions -2..-2, rejected_transactions 0..0"},
		{ResubmitOptions{Sequences: []int64{2}, IsHistory: true}, 1,
			"rejected_transactions -2..-2, rejected_transactions 0..0, no_transactions -39..-2"},
		{ResubmitOptions{IDSuffix: "-b"}, 0, "no_transactions -39..-2"},
	} {
		report, err := s.Resubmit(step.options)
		s.requireNoError(err)
		if entries, _ := s.ListRejected(); report.Accepted != 1 || len(entries) != step.expectedCount {
			t.Fatalf("%+v: report %+v, entries %+v", step.options, report, entries)
		}
		s.requireGaps(step.expectedGaps)
	}
	conflict[0].ID += "-b"
	s.requireExact(slices.Concat(original, future, old, conflict))
}

func TestCorrectedLineClearsItsGap(t *testing.T) {
	s := newTestStore(t)
	sale := newSales("a", 1, -oneDay)[0]
	malformed := sale
	malformed.Type = "sael"
	s.sendForCodes(false, malformed)
	s.requireGaps("rejected_transactions -1..0")
	s.send(sale)
	s.requireGaps("")
}

func TestRejectedFileIsBoundedAndEvictionKeepsTheGap(t *testing.T) {
	s := newTestStore(t)
	old := newSales("old", 15_000, -40*oneDay)
	s.sendForCodes(false, old...)
	if size := len(s.disk.CopyFiles()[rejectedName]); size > maxRejectedBytes {
		t.Errorf("the rejected file has %d bytes", size)
	}
	report, err := s.Resubmit(ResubmitOptions{IsHistory: true})
	if err != nil || report.Accepted == 0 || report.Accepted == len(old) {
		t.Fatalf("%d of %d resubmitted: %v", report.Accepted, len(old), err)
	}
	s.requireGaps("rejected_transactions -40..-40, rejected_transactions 0..0, no_transactions -39..-1")
	_, err = s.ClearGaps(getTestDay(-40), getTestDay(0))
	s.requireNoError(err)
	s.restart(s.disk.CopyAfterPowerLoss(nil))
	s.requireGaps("cleared -40..-40, cleared 0..0, cleared_silence -39..-1")
}

func TestRejectionIsAGapUntilControlTotalsAgreeUnlessItHidesNoAmount(t *testing.T) {
	s := newTestStore(t)
	s.send(newSales("a", 20, time.Hour)...)
	s.sendForCodes(false, newVoid("void", "unknown", time.Hour))
	s.restart(s.disk.CopyAfterPowerLoss(nil))
	s.requireGaps("")
	s.sendForCodes(false, newSales("a", 1, 2*time.Hour)...)
	s.advanceTo(oneDay)
	_, err := s.CloseDay(getTestDay(0), ControlTotals{SalesCents: new(int64(2000))}, localCaller)
	s.requireNoError(err)
	s.requireGaps("rejected_transactions 0..0")
	s.closeWithTotals(0, 2000, 0, 20)
	s.restart(s.disk.CopyAfterPowerLoss(nil))
	s.requireGaps("")
	s.send(newSales("late", 1, time.Hour)...)
	s.settle()
	s.requireGaps("rejected_transactions 0..0, control_total_mismatch 0..0")
}

func TestDaySetMatchesAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var set daySet
		model := map[cell.Day]bool{}
		for range 30 {
			first, isAdd := cell.Day(rapid.IntRange(0, 60).Draw(t, "first")), rapid.Bool().Draw(t, "isAdd")
			last := first + cell.Day(rapid.IntRange(0, 6).Draw(t, "span"))
			if isAdd {
				set.add(first, last)
			} else {
				set.remove(first, last)
			}
			for day := first; day <= last; day++ {
				model[day] = isAdd
			}
		}
		coalesced := slices.Clone(set)
		coalesced.coalesceRanges(2)
		for day := range cell.Day(70) {
			if set.contains(day) != model[day] || model[day] && !coalesced.contains(day) || len(coalesced) > 2 {
				t.Fatalf("day %d: set %v, coalesced %v", day, set, coalesced)
			}
		}
	})
}
