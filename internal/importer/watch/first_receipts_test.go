package watch

import (
	"fmt"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/knownbug"
)

func TestEqualFirstReceiptsOfTwoLanesWithoutSecondsAreSaved(t *testing.T) {
	for _, delay := range []time.Duration{2 * time.Minute, 10 * time.Minute} {
		runFixture(t, func(f *fixture) {
			f.startWatcher()
			f.requireGaps(2 * pollInterval)
			minute := f.getTrueTime().UTC().Add(-delay).Format("2006-01-02 15:04")
			for lane := 1; lane <= 2; lane++ {
				f.appendText(fmt.Sprint("lane", lane), header+fmt.Sprintf("%d,1,%s,milk,1,3.00\n", lane, minute))
				f.requireGaps(2 * pollInterval)
			}
			f.requireGaps(2 * idleTimeout)
			if len(f.saved) != 2 {
				t.Errorf("saved %q, expected both receipts", f.saved)
			}
		})
	}
}

// requireNoGapOfFirstReceipts writes firstCount receipts of lane 1, and then one of lane 2 that equals their first.
func requireNoGapOfFirstReceipts(t *testing.T, delay time.Duration, firstCount int) {
	runFixture(t, func(f *fixture) {
		f.startWatcher()
		f.requireGaps(2 * pollInterval)
		start := f.getTrueTime().UTC().Add(-delay)
		for index, count := range []int{firstCount, 1} {
			text := header
			for offset := range count {
				minute := start.Add(time.Duration(offset) * time.Minute).Format("2006-01-02 15:04")
				text += fmt.Sprintf("%d,%d,%s,milk,1,%d.00\n", index+1, offset+1, minute, offset+3)
			}
			f.appendText(fmt.Sprint("lane", index+1), text)
			f.requireGaps(2 * pollInterval)
		}
		f.requireGaps(2 * idleTimeout)
	})
}

func TestEqualFirstReceiptBesideALaneWithTwoMakesNoGap(t *testing.T) {
	requireNoGapOfFirstReceipts(t, 2*time.Minute, 2)
}

func TestEqualFirstReceiptsThatArriveLateMakeNoGap(t *testing.T) {
	if knownbug.ExpectFailure(t, `the days \[0\] are gaps, expected \[\]`) {
		return
	}
	requireNoGapOfFirstReceipts(t, 20*time.Minute, 1)
}
