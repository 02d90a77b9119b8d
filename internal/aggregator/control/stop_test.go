package control

import (
	"testing"
	"time"
)

func TestStopIsAttestedOnlyToTheNextProcess(t *testing.T) {
	const nextIncarnation, laterIncarnation = 1 << 40, 1 << 41
	for _, example := range []struct {
		name string
		// order has f for the final report, and n and l for the first reports of the next and of a later process.
		order      string
		isAttested bool
	}{
		{"next process", "fn", true},
		{"crash", "n", false},
		{"later process", "fnl", false},
		{"delayed final report", "nfl", false},
	} {
		c := newIdleCluster(5)
		c.runFor(time.Second)
		witness := c.nodes["01"]
		p := witness.getPeer("00")
		final := p.report
		final.Index, final.WitnessIDs = final.Index+1, []string{"01", "02"}
		reports := map[rune]Report{'f': final, 'n': {Incarnation: nextIncarnation}, 'l': {Incarnation: laterIncarnation}}
		for _, key := range example.order {
			witness.HandleReport("00", reports[key])
		}
		if stop := witness.attestStop(p); (stop.Incarnation == final.Incarnation) != example.isAttested {
			t.Errorf("%s: attestStop is %+v, expected an attestation: %v", example.name, stop, example.isAttested)
		}
	}
}
