package latency

import (
	"testing"
	"time"
)

type timedDetector struct {
	Detector
	now time.Duration
}

// runFor adds a sample of delay every 10 ms, and returns for how long IsSlow held.
func (d *timedDetector) runFor(duration, delay, otherDelay time.Duration) (slowTime time.Duration) {
	for end := d.now + duration; d.now < end; {
		d.now += 10 * ms
		d.AddSample(delay, d.now)
		d.CompareDelay(otherDelay, otherDelay > 0, d.now)
		if d.IsSlow(d.now) {
			slowTime += 10 * ms
		}
	}
	return slowTime
}

func TestOnlyAnOutlierIsSlow(t *testing.T) {
	for name, test := range map[string]struct {
		delay, otherDelay time.Duration
		isSlow            bool
	}{
		"long round trip": {400 * ms, ms, true},
		"farthest site":   {70 * ms, 30 * ms, false},
		"even overload":   {300 * ms, 200 * ms, false},
		"busy":            {20 * ms, ms, false},
		"no other quorum": {400 * ms, 0, false},
	} {
		var d timedDetector
		slowTime := d.runFor(time.Second, test.delay, test.otherDelay)
		if slowTime > 0 != test.isSlow || d.IsConfirmedSlow(d.now) != test.isSlow {
			t.Errorf("%s: slow for %s, expected slow=%t", name, slowTime, test.isSlow)
		}
	}
}

func TestRecurrenceLengthensTheHoldTime(t *testing.T) {
	var d timedDetector
	for _, expected := range []time.Duration{minHoldTime, 2 * minHoldTime, 4 * minHoldTime} {
		d.runFor(100*ms, 100*ms, ms)
		slowTime := d.runFor(expected+recurrenceTime/2, ms, ms)
		if slowTime < expected || slowTime > expected+100*ms || d.IsConfirmedSlow(d.now) {
			t.Errorf("slow for %s after the recovery, expected about %s", slowTime, expected)
		}
	}
	d.runFor(recurrenceTime, ms, ms)
	d.runFor(100*ms, 100*ms, ms)
	if d.holdTime != minHoldTime {
		t.Errorf("holdTime=%s after a healthy period, expected %s", d.holdTime, minHoldTime)
	}
}
