package aggregator

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestLagFollowsTheOldestTaskAndLatencyFades(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter lagMeter
		checkMeter := func(lagMs, latencyMs int64) {
			t.Helper()
			lag, latency := meter.getLag(), meter.getLatency()
			if lag.Milliseconds() != lagMs || latency.Milliseconds() != latencyMs {
				t.Errorf("the lag is %s and the latency %s, expected %d and %d ms", lag, latency, lagMs, latencyMs)
			}
		}
		first := meter.trackTask(func() {})
		time.Sleep(300 * time.Millisecond)
		second := meter.trackTask(func() {})
		time.Sleep(100 * time.Millisecond)
		checkMeter(400, 400)
		first()
		checkMeter(100, 400)
		second()
		time.Sleep(latencyMemory / 2)
		checkMeter(0, 200)
		time.Sleep(latencyMemory)
		checkMeter(0, 0)
	})
}
