package relay

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestDiskLossJustAfterTheFirstReplyKeepsTheCheckedStart(t *testing.T) {
	runClaimStore(t, 2, false, func(s *claimStore) {
		s.gateway.isDown.Store(true)
		for _, m := range s.machines {
			m.cutPower()
		}
		clear(s.gateway.cursors)
		start, victim := time.Now(), s.machines[1]
		for _, m := range s.machines {
			m.startRelay(nil)
		}
		time.Sleep(time.Minute)
		victim.isRefusing.Store(true) // The peer's last observation is of an unchecked start.
		s.gateway.isDown.Store(false)
		for victim.relay.Load().GetStatus().DeliveredThrough.IsZero() {
			time.Sleep(time.Millisecond)
			synctest.Wait()
		}
		victim.killRelay()
		s.offsets[1].Store(int64(-90 * time.Second))
		victim.startRelay(nil)
		victim.isRefusing.Store(false)
		time.Sleep(time.Minute)
		s.gateway.mutex.Lock()
		clear(s.gateway.cursors) // The gateway after a takeover has no earlier claim.
		s.gateway.mutex.Unlock()
		end := time.Now()
		time.Sleep(time.Minute)
		if !s.isCovered(start, end) {
			s.Errorf("the cursors are %+v, expected to cover %s to %s", s.gateway.cursors, start, end)
		}
	})
}
