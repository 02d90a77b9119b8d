package watch

import (
	"slices"
	"testing"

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
