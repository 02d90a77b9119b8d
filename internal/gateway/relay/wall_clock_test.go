package relay

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/storesum/storesum/internal/knownbug"
)

// reportWallClockStep gives the relay the verdict of isPause on a step of only the wall clock since its last check.
// The clocks of a synctest bubble cannot diverge, so it sets the time of that check instead.
func (r *Relay) reportWallClockStep(step time.Duration) {
	r.outages.mutex.Lock()
	defer r.outages.mutex.Unlock()
	r.outages.checkedAt, r.outages.checkedBootTime = time.Now(), readBootTime()
	if isPause(0, 0, step) {
		r.outages.checkedAt = time.Now().Add(-minPause)
	}
}

func TestShortSuspensionOfAVirtualMachineFlagsTheRefusedSale(t *testing.T) {
	runClaimStore(t, 1, false, func(s *claimStore) {
		synctest.Wait()
		start, relay := time.Now(), s.machines[0].relay.Load()
		resume := s.machines[0].pauseRelay()
		time.Sleep(40 * time.Second)
		s.makeSale(0, 1)
		relay.reportWallClockStep(time.Since(start))
		resume()
		time.Sleep(time.Minute)
		s.checkClaims("after the suspension")
	})
}

func TestForwardClockStepOfBothRelaysFlagsNothing(t *testing.T) {
	if knownbug.ExpectFailure(t, "the lanes do not cover the clock step") {
		return
	}
	const step = 2 * time.Minute
	runClaimStore(t, 2, false, func(s *claimStore) {
		start := time.Now()
		s.makeSale(0, 1)
		synctest.Wait()
		for index, m := range s.machines {
			s.offsets[index].Store(int64(step))
			m.relay.Load().reportWallClockStep(step)
		}
		s.makeSale(1, 1)
		time.Sleep(2 * step)
		if missingCount := s.checkClaims("after the step"); missingCount > 0 {
			s.Fatalf("the gateway lacks %d sales", missingCount)
		}
		if !s.isCovered(start, start.Add(step)) {
			s.Errorf("the lanes do not cover the clock step of %s: %+v", step, s.gateway.cursors)
		}
	})
}
