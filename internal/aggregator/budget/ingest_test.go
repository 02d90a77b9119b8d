package budget

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestIngestSlotEndsAtReleaseOrAfterLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, start := New(4, nil), time.Now()
		expectElapsed := func(step string, expected time.Duration) {
			t.Helper()
			if elapsed := time.Since(start); elapsed != expected {
				t.Errorf("%s: acquired after %s, expected %s", step, elapsed, expected)
			}
		}
		releaseFirst, releaseSecond := b.AcquireIngestSlot(), b.AcquireIngestSlot()
		releaseFirst()
		releaseFirst()
		b.AcquireIngestSlot()
		expectElapsed("a released slot", 0)
		b.AcquireIngestSlot()
		b.AcquireIngestSlot()
		expectElapsed("two slots that were never released", leaseDuration)
		releaseSecond()
		b.AcquireIngestSlot()
		expectElapsed("after a release that followed its lease", 2*leaseDuration)
	})
}
