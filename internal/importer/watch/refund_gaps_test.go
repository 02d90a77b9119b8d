package watch

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/knownbug"
)

func TestReturnUnderARenamedLaneFlagsASaleBeforeTheOverlap(t *testing.T) {
	for _, names := range [][]string{{"POS01"}, {"POS01", "A"}} {
		runFixture(t, func(f *fixture) {
			f.writeText(".mapping", linkedMappingText)
			f.appendText("first", linkedHeader+formatLinkedRows("1,9,2026-01-12 15:00:07,milk,1,1.00\n"+formatRows(1, 2)))
			f.startWatcher()
			f.requireGaps(2 * idleTimeout)
			for index, name := range names { // Each export overlaps only the one before it.
				f.appendText(name, linkedHeader+formatLinkedRows(formatLaneRows(name, 2+index, 3+index)))
				f.requireGaps(2*idleTimeout, 0)
			}
			f.kill()
			f.saved, f.lines = nil, nil
			f.startWatcher()
			name := names[len(names)-1]
			f.appendText(name, formatLinkedRows(formatLaneRows(name, 9))+
				name+",10,2026-01-13 15:49:07,milk,1,1.00,return,9,"+name+",2026-01-13\n")
			f.requireGaps(2 * idleTimeout) // That sale has the new name.
			f.appendText(name, name+",11,2026-01-13 15:50:07,milk,1,1.00,return,9,"+name+",2026-01-12\n")
			f.requireGaps(2*idleTimeout, -1)
			f.requireRefundGapLine()
		})
	}
}

// A gap line with a new id is a new rejection at the gateway, even if the operator has resolved the earlier one.
func TestRotatedCopyOfAnUndatedRejectionSavesNoNewGap(t *testing.T) {
	const tornVoid = `{"id":"void-1","type":"void","orig` + "\n"
	for _, encodeCopy := range []func(string) string{strings.Clone, compressText} {
		for _, delay := range []time.Duration{0, 7 * oneDay} {
			runFixture(t, func(f *fixture) {
				f.appendText("till.jsonl", formatLines(1))
				f.startWatcher()
				f.requireSaved(0, "1:100", true)
				f.appendText("till.jsonl", tornVoid+formatLines(2))
				f.requireGaps(2*idleTimeout, 0)
				f.kill()
				f.saved, f.lines, f.refundGapTimes, f.checkedRefundGapCount = nil, nil, nil, 0
				f.clockLead.Add(int64(delay))
				f.startWatcher()
				f.writeText("till.jsonl.1", encodeCopy(f.readText("till.jsonl")))
				f.writeText("till.jsonl", "")
				f.requireSaved(3*rotationDelay, "", true)
			})
		}
	}
}

func TestEqualFragmentAfterAnotherReceiptIsANewGap(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startWatcher()
		for number := 1; number <= 3; number += 2 {
			earlierLines := f.lines
			f.lines = nil
			f.writeText("till.jsonl", formatLines(number)+`{"id":`+"\n"+formatLines(number+1))
			f.requireGaps(2*dayEndMargin, 0)
			for _, line := range f.lines {
				if slices.ContainsFunc(earlierLines, func(earlier []byte) bool { return slices.Equal(earlier, line) }) {
					t.Errorf("the second content saved %s again, expected a gap line with a new id", line)
				}
			}
		}
	})
}

func TestRotatedCopyOfALeadingFragmentSavesNoNewGap(t *testing.T) {
	if knownbug.ExpectFailure(t, `saved "gap.*expected ""`) {
		return
	}
	runFixture(t, func(f *fixture) {
		f.startWatcher()
		f.appendText("till.jsonl", `{"id":`+"\n"+formatLines(1))
		f.requireGaps(2*idleTimeout, -1, 0)
		f.saved, f.checkedRefundGapCount = nil, len(f.refundGapTimes)
		f.writeText("till.jsonl.1", f.readText("till.jsonl"))
		f.writeText("till.jsonl", "")
		f.requireSaved(3*rotationDelay, "", true)
	})
}
