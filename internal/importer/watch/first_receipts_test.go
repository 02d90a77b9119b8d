package watch

import (
	"fmt"
	"testing"
	"time"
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
