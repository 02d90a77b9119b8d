package uplink

import (
	"testing"
	"time"
)

func TestFailbackDelayDoublesUntilAReturnLasts(t *testing.T) {
	var f failback
	now := time.Unix(1e9, 0)
	expectReturnAfter := func(minDelay time.Duration) {
		t.Helper()
		start := now
		for !f.checkDue(now, false, true) {
			now = now.Add(time.Second)
		}
		if delay := now.Sub(start); delay < minDelay || delay > 2*minDelay {
			t.Errorf("returned after %s, expected one to two times %s", delay, minDelay)
		}
	}
	expectReturnAfter(minFailbackDelay)
	expectReturnAfter(2 * minFailbackDelay)
	now = now.Add(maxFailbackDelay)
	if f.checkDue(now, true, true) {
		t.Error("a return is due at the first replica")
	}
	expectReturnAfter(minFailbackDelay)
	if f.checkDue(now, false, false) || f.checkDue(now.Add(maxFailbackDelay), false, false) {
		t.Error("a return is due without a standby connection")
	}
}
