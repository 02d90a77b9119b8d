package watch

import (
	"testing"
	"time"
)

func TestUnfinishedReceiptDoesNotDelayTheReadTime(t *testing.T) {
	runWatcher(t, func(f *fixture) {
		rows := formatRows(2, 3)
		for _, appended := range []string{"", rows[:len(rows)-12]} {
			f.appendText("journal", appended)
			for range 5 {
				time.Sleep(pollInterval)
				if lag := time.Since(*f.readThrough.Load()); lag > 2*pollInterval {
					f.Fatalf("the read time lags by %s after an append of %q", lag, appended)
				}
			}
		}
	})
}
