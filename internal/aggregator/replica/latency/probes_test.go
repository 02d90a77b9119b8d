package latency

import (
	"testing"
	"time"
)

const ms = time.Millisecond

func TestDelayCountsAnOverdueReply(t *testing.T) {
	var probes Probes
	probes.AddProbe(1, 0)
	probes.RecordReply(1, 30*ms)
	for id := range uint64(2 * MaxPendingProbes) {
		probes.AddProbe(2+id, time.Duration(100+id)*ms)
	}
	if delay, count := probes.GetDelay(500*ms), probes.GetPendingCount(); delay != 400*ms || count != MaxPendingProbes {
		t.Errorf("delay=%s and pending=%d, expected 400ms and %d", delay, count, MaxPendingProbes)
	}
	probes.AddProbe(1000, 600*ms)
	probes.RecordReply(1000, 640*ms)
	probes.RecordReply(2, 650*ms) // A reordered reply is no sample.
	if delay, count := probes.GetDelay(time.Second), probes.GetPendingCount(); delay != 40*ms || count != 0 {
		t.Errorf("delay=%s and pending=%d, expected 40ms and 0", delay, count)
	}
}

func TestMinRoundTripOutlastsAStormButNotANewRoute(t *testing.T) {
	var probes Probes
	probes.AddProbe(0, 0)
	probes.RecordReply(0, ms)
	for now := time.Second; now < 3*minimumLifetime; now += time.Second {
		probes.AddProbe(uint64(now), now)
		probes.RecordReply(uint64(now), now+70*ms)
		minimum := probes.GetMinRoundTrip()
		if now < minimumLifetime && minimum != ms || now > 2*minimumLifetime && minimum != 70*ms {
			t.Fatalf("the minimum is %s at %s", minimum, now)
		}
	}
}
