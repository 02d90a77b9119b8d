package relay

import (
	"testing"
	"time"
)

func TestRemoteStatusDoesNotFollowAnUnfinishedReceipt(t *testing.T) {
	runClaimStore(t, 1, false, func(s *claimStore) {
		relay, hour := s.machines[0].relay.Load(), time.Now().Truncate(time.Hour)
		time.Sleep(3 * time.Minute)
		relay.sender.SetClaimLimit(hour)
		time.Sleep(5*time.Minute + 30*time.Second)
		local, remote := relay.GetStatus().DeliveredThrough, relay.GetRemoteStatus().DeliveredThrough
		if !local.Equal(hour) || !remote.Equal(hour.Add(8*time.Minute)) {
			t.Errorf("delivered_through is %s locally and %s remotely, expected minutes 0 and 8", local, remote)
		}
	})
}

func TestRemoteStatusWaitsForUnreadFiles(t *testing.T) {
	runClaimStore(t, 1, false, func(s *claimStore) {
		relay, readThrough := s.machines[0].relay.Load(), time.Now().Truncate(time.Minute)
		relay.SetReadThrough(readThrough)
		time.Sleep(5 * time.Minute)
		if remote := relay.GetRemoteStatus().DeliveredThrough; !remote.Equal(readThrough) {
			t.Errorf("delivered_through is %s, expected %s", remote, readThrough)
		}
	})
}
