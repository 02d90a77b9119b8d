package watch

import (
	"strings"
	"testing"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/pos"
)

const (
	earlierSales = "1,8,2026-01-11 15:00:07,milk,1,1.00\n1,9,2026-01-12 15:00:07,milk,1,1.00\n"
	returnRow    = "1,2,2026-01-13 15:02:07,milk,1,1.00,return,9,1,2026-01-12"
)

// requireRefundGapLine requires the last line to be a malformed void, whose gap no control totals end.
func (f *fixture) requireRefundGapLine() {
	f.Helper()
	if transaction, err := pos.Parse(f.lines[len(f.lines)-1]); err == nil || transaction.Type != pos.Void {
		f.Errorf("the last line is %s, expected a malformed void", f.lines[len(f.lines)-1])
	}
}

func TestCancelledReturnFlagsTheDayOfItsSale(t *testing.T) {
	for _, exchanged := range []string{"", formatRows(2)} {
		for _, sales := range []string{earlierSales, ""} {
			runFixture(t, func(f *fixture) {
				f.writeText(".mapping", "void_style: flagged_row\n"+strings.Replace(linkedMappingText, "}", ", void: Void}", 1))
				rows := strings.ReplaceAll(linkedHeader+formatLinkedRows(sales+exchanged), "\n", ",\n")
				rows = strings.Replace(rows, ",\n", ",Void\n", 1) + returnRow
				f.appendText("noon", rows+",\n")
				f.startWatcher()
				f.requireGaps(2 * idleTimeout)
				f.appendText("evening", rows+",yes\n")
				if sales == "" { // The watcher does not know the sale's day.
					f.requireGaps(2*idleTimeout, 0)
					if !f.listRefundGaps()[f.getDay(saleTime)-1] {
						t.Error("the correction window is no gap")
					}
					return
				}
				f.requireGaps(2*idleTimeout, []cell.Day{-1, 0}...)
				f.requireRefundGapLine()
				f.saved, f.lines = nil, nil
				f.appendText("copy", rows+",yes\n")
				f.requireSaved(2*idleTimeout, "", true)
			})
		}
	}
}

func TestCorrectedOriginalReachesTheGatewayAfterAnEdit(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.writeText(".mapping", linkedMappingText)
		rows := linkedHeader + formatLinkedRows(earlierSales) + returnRow + "\n"
		f.appendText("first", rows)
		f.startWatcher()
		f.requireGaps(2 * idleTimeout)
		f.stop()
		f.saved, f.lines = nil, nil
		f.writeText(".mapping", linkedMappingText+"categories: {milk: bread}\n")
		f.startWatcher()
		f.appendText("copy", rows)
		f.requireSaved(2*idleTimeout, "", true)
		f.appendText("corrected", strings.Replace(rows, "9,1,2026-01-12", "8,1,2026-01-11", 1))
		f.requireSaved(2*idleTimeout, "2:100", true)
	})
}
