package relay

import (
	"testing"
	"time"
)

// The replacement precedes the restarts that a revocation needs, since no relay witnesses its own downtime.
func TestTrustedSilenceCoversAReplacementThatPrecedesTheSurvivorsRestart(t *testing.T) {
	for _, isRestartFirst := range []bool{false, true} {
		runPair(t, true, func(t *testing.T, lost, survivor *machine) {
			lost.saveSale()
			time.Sleep(2 * time.Minute)
			lost.isUnreachable.Store(true)
			lost.killRelay()
			lost.cutPower()
			survivor.saveSale()
			time.Sleep(time.Minute)
			restartSurvivor := func() { survivor.startRelay(survivor.cutPower()) }
			if isRestartFirst {
				restartSurvivor()
				time.Sleep(time.Minute)
			}
			lost.startRelay(nil)
			lost.isUnreachable.Store(false)
			requireTwoCopies(t, lost, survivor)
			if !isRestartFirst {
				time.Sleep(time.Second)
				restartSurvivor()
				requireTwoCopies(t, lost, survivor)
			}
			if lost.isCovered(survivor.sales[0].time, false) == isRestartFirst {
				t.Errorf("isRestartFirst is %t, and the status is %+v", isRestartFirst, lost.relay.Load().outbox.GetStatus())
			}
		})
	}
}
