package uplink

import (
	"testing"
	"time"
)

func TestTimeoutCoversThePromiseAndIsShortOnlyOnce(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		policy                  timeoutPolicy
		promisedDelay, expected time.Duration
	}{
		"first release":  {timeoutPolicy{roundTrip: 2 * ms}, 0, 1500 * ms},
		"fast link":      {timeoutPolicy{roundTrip: 2 * ms, replyDelay: 80 * ms}, 80 * ms, 164 * ms},
		"slow link":      {timeoutPolicy{roundTrip: 900 * ms, replyDelay: 80 * ms}, 80 * ms, 1660 * ms},
		"long queue":     {timeoutPolicy{roundTrip: 2 * ms, replyDelay: 720 * ms}, 5000 * ms, 5724 * ms},
		"second attempt": {timeoutPolicy{timeoutCount: 1, roundTrip: 2 * ms, replyDelay: 80 * ms}, 80 * ms, 1660 * ms},
		"many attempts":  {timeoutPolicy{timeoutCount: 99}, 0, 12000 * ms},
	} {
		if timeout := test.policy.getTimeout(replyTimeout, test.promisedDelay, 0); timeout != test.expected {
			t.Errorf("%s: timeout is %s, expected %s", name, timeout, test.expected)
		}
	}
}

func TestRoundTripOfABusyAggregatorIsNotTakenForASlowLink(t *testing.T) {
	policy := timeoutPolicy{roundTrip: 300 * time.Millisecond, replyDelay: 80 * time.Millisecond}
	if timeout, expected := policy.getConnectTimeout(), 1375*time.Millisecond; timeout != expected {
		t.Errorf("the timeout is %s, expected %s", timeout, expected)
	}
}

func TestConnectTimeoutIsShortTwice(t *testing.T) {
	for timeoutCount, expected := range []time.Duration{428, 428, 3775} {
		policy := timeoutPolicy{roundTrip: 2 * time.Millisecond, replyDelay: 80 * time.Millisecond}
		policy.timeoutCount = timeoutCount
		if timeout := policy.getConnectTimeout(); timeout != expected*time.Millisecond {
			t.Errorf("after %d timeouts, the timeout is %s, expected %d ms", timeoutCount, timeout, expected)
		}
	}
}
