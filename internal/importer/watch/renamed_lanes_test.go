package watch

import (
	"slices"
	"strings"
	"testing"

	"github.com/storesum/storesum/internal/gateway/pos"
)

const linkedMappingText = "shopper_id: none\ntime_zone: UTC\nwrites_equal_rows: true\ncolumns: {lane: Lane, " +
	"receipt: Receipt, time: Time, category: Category, quantity: Units, amount: Amount, type: Type, " +
	"original_receipt: From, original_lane: FromLane, original_date: FromDate}\n"

var linkedHeader = strings.TrimSpace(header) + ",Type,From,FromLane,FromDate\n"

// formatLaneRows is formatRows for lane.
func formatLaneRows(lane string, numbers ...int) (rows string) {
	for _, number := range numbers {
		rows += lane + formatRows(number)[1:]
	}
	return rows
}

func formatLinkedRows(rows string) string { return strings.ReplaceAll(rows, "\n", ",sale,,,\n") }

// requireRefundGapLine requires the last line to be a malformed void, whose gap no control totals end.
func (f *fixture) requireRefundGapLine() {
	f.Helper()
	if transaction, err := pos.Parse(f.lines[len(f.lines)-1]); err == nil || transaction.Type != pos.Void {
		f.Errorf("the last line is %s, expected a malformed void", f.lines[len(f.lines)-1])
	}
}

func TestExportWithARenamedLaneSavesNoReceiptAgain(t *testing.T) {
	for _, numbers := range [][2][]int{{{1}, {1}}, {{1, 2, 3}, {1, 2, 3}}, {{1, 2}, {1, 2, 3, 4, 5, 6, 7}}} {
		for _, seconds := range []string{":07", ""} {
			runFixture(t, func(f *fixture) {
				f.appendText("export", header+formatRows(numbers[0]...))
				f.startWatcher()
				f.requireGaps(2 * idleTimeout)
				for _, name := range []string{"second", "third"} {
					f.writeText(name, header+strings.ReplaceAll(formatLaneRows("POS01", numbers[1]...), ":07,", seconds+","))
					f.requireGaps(2*idleTimeout, 0)
				}
				if len(f.saved) != len(numbers[1])+1 {
					t.Errorf("saved %q, expected each of %d once, and one gap", f.saved, numbers[1])
				}
			})
		}
	}
}

func TestEqualReceiptOfAnotherLaneIsSaved(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.appendText("first", header+formatRows(1, 2, 3, 4))
		f.appendText("live", header+formatLaneRows("3", 9))
		f.startWatcher()
		f.requireGaps(2 * idleTimeout)
		f.saved = nil
		f.appendText("second", header+formatLaneRows("2", 1, 5, 6))
		f.requireSaved(idleTimeout, "2-20260113-1:100 2-20260113-5:100 2-20260113-6:100", true)
		f.appendText("live", formatLaneRows("3", 4))
		f.requireSaved(idleTimeout, "3-20260113-4:100", true)
		f.appendText("both", header+formatRows(1, 2, 3, 4)+formatLaneRows("4", 2, 3))
		f.requireSaved(idleTimeout, "4-20260113-2:100 4-20260113-3:100", true)
	})
}

func TestReturnOfAReceiptOfARenamedLaneIsAGap(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.writeText(".mapping", linkedMappingText)
		f.appendText("first", linkedHeader+formatLinkedRows(formatRows(1, 2)))
		f.startWatcher()
		f.requireGaps(2 * idleTimeout)
		f.appendText("second", linkedHeader+formatLinkedRows(formatLaneRows("POS01", 1, 2)))
		f.requireGaps(2*idleTimeout, 0)
		f.saved, f.lines = nil, nil
		f.clockLead.Store(int64(2 * oneDay))
		f.appendText("second", "POS01,1,2026-01-15 15:00:07,milk,1,1.00,return,2,POS01,2026-01-13\n")
		f.requireGaps(2*idleTimeout, 0)
		if !slices.Contains(f.saved, "POS01-20260115-1:100") {
			t.Errorf("saved %q, expected the return", f.saved)
		}
		f.requireRefundGapLine()
	})
}

func TestRenamedLaneSavesNoReceiptOfAShortOverlapAgain(t *testing.T) {
	numbers := []int{2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26, 28, 30, 32}
	for overlapCount := 1; overlapCount <= 4; overlapCount++ {
		runFixture(t, func(f *fixture) {
			f.appendText("first", header+formatRows(numbers[:9]...))
			f.startWatcher()
			f.requireGaps(2 * idleTimeout)
			f.writeText("second", header+formatLaneRows("POS01", numbers[9-overlapCount:]...))
			f.requireGaps(2*idleTimeout, 0)
			if len(f.saved) != len(numbers)+1 {
				t.Errorf("saved %q, expected each of %d once, and one gap", f.saved, numbers)
			}
		})
	}
}

func TestLaneWithTheFormerNameOfAnotherSavesNoReceiptAgain(t *testing.T) {
	formatExport := func(lanes [2]string) string {
		return linkedHeader + formatLinkedRows(formatLaneRows(lanes[0], 1, 2, 3)+
			strings.ReplaceAll(formatLaneRows(lanes[1], 1, 2, 3), " 15:", " 14:"))
	}
	for _, lanes := range [][2]string{{"2", "3"}, {"2", "1"}} {
		runFixture(t, func(f *fixture) {
			f.writeText(".mapping", linkedMappingText)
			f.appendText("first", formatExport([2]string{"1", "2"}))
			f.startWatcher()
			f.requireGaps(2 * idleTimeout)
			f.saved = nil
			f.writeText("second", formatExport(lanes))
			f.requireSaved(2*idleTimeout, "gap", true)
			f.appendText("second", "2,9,2026-01-13 15:50:07,milk,1,1.00,void,1,2,2026-01-13\n")
			f.requireGaps(2*idleTimeout, 0)
			f.requireRefundGapLine()
		})
	}
}

// The last receipt of an export is pending until idleTimeout has passed.
func TestLaneRenamedBesideAPendingReceiptSavesNoReceiptAgain(t *testing.T) {
	for _, numbers := range [][]int{{4}, {4, 5, 6}, {1, 2, 3, 4, 5}} {
		for _, restarts := range []bool{false, true} {
			runFixture(t, func(f *fixture) {
				f.appendText("first", header+formatRows(1, 2, 3, 4))
				f.startWatcher()
				f.requireGaps(2 * pollInterval)
				if restarts {
					f.kill()
				}
				f.writeText("second", header+formatLaneRows("POS01", numbers...))
				if restarts {
					f.startWatcher()
				}
				f.requireGaps(3*idleTimeout, 0)
				if receiptCount := slices.Max(numbers); len(f.saved) != receiptCount+1 {
					t.Errorf("saved %q, expected each of %d receipts once, and one gap", f.saved, receiptCount)
				}
			})
		}
	}
}

func TestRenamedLaneThatIsInNoIDMakesNoGap(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.appendText(".mapping", "receipt_scope: day\n")
		f.appendText("first", header+formatRows(1, 2))
		f.startWatcher()
		f.requireSaved(0, "20260113-1:100", false)
		f.writeText("second", header+formatLaneRows("POS01", 1, 2))
		f.requireSaved(2*idleTimeout, "20260113-2:100", true)
	})
}

func TestPendingReceiptOfARenamedLaneCountsOnceAfterItsIDGetsALane(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.appendText(".mapping", "receipt_scope: day\n")
		f.appendText("first", header+formatRows(1, 2))
		f.appendText("second", header+formatLaneRows("POS01", 1, 2))
		f.startWatcher()
		f.requireSaved(0, "20260113-1:100", false)
		f.restartWithMapping(mappingText)
		f.requireSaved(2*idleTimeout, "gap 2:100", true)
	})
}
