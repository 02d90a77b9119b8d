package watch

import (
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/knownbug"
)

func TestReturnUnderARenamedLaneFlagsASaleBeforeTheOverlap(t *testing.T) {
	if knownbug.ExpectFailure(t, `the days \[\] are gaps, expected \[-1\]`) {
		return
	}
	runFixture(t, func(f *fixture) {
		f.writeText(".mapping", linkedMappingText)
		f.appendText("first", linkedHeader+formatLinkedRows("1,9,2026-01-12 15:00:07,milk,1,1.00\n"+formatRows(1, 2)))
		f.startWatcher()
		f.requireGaps(2 * idleTimeout)
		f.appendText("second", linkedHeader+formatLinkedRows(formatLaneRows("POS01", 1, 2)))
		f.requireGaps(2*idleTimeout, 0)
		f.saved, f.lines = nil, nil
		f.appendText("second", "POS01,3,2026-01-13 15:50:07,milk,1,1.00,return,9,POS01,2026-01-12\n")
		f.requireGaps(2*idleTimeout, -1)
	})
}

// A gap line with a new id is a new rejection at the gateway, even if the operator has resolved the earlier one.
func TestRotatedCopyOfAnUndatedRejectionSavesNoNewGap(t *testing.T) {
	if knownbug.ExpectFailure(t, `the copy saved the new line`) {
		return
	}
	runFixture(t, func(f *fixture) {
		f.appendText("till.jsonl", formatLines(1))
		f.startWatcher()
		f.requireSaved(0, "1:100", true)
		f.appendText("till.jsonl", `{"id":"void-1","type":"void","orig`+"\n"+formatLines(2))
		f.requireGaps(2*idleTimeout, 0)
		earlierLines := slices.Clone(f.lines)
		f.writeText("till.jsonl.1", f.readText("till.jsonl"))
		f.writeText("till.jsonl", "")
		f.requireGaps(3*rotationDelay, 0)
		for _, line := range f.lines {
			if !slices.ContainsFunc(earlierLines, func(earlier []byte) bool { return slices.Equal(earlier, line) }) {
				t.Errorf("the copy saved the new line %s, expected none", line)
			}
		}
	})
}
