package relay

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/knownbug"
)

func TestRebootOnADiskSnapshotFlagsTheLostSale(t *testing.T) {
	if knownbug.ExpectFailure(t, "every lane covers line 0-0") {
		return
	}
	runClaimStore(t, 2, true, func(s *claimStore) {
		a := s.machines[0]
		snapshot := a.cutPower()
		setIsolated := func(isIsolated bool) {
			s.gateway.isDown.Store(isIsolated)
			for _, m := range s.machines {
				m.isRefusing.Store(isIsolated)
			}
		}
		setIsolated(true)
		a.startRelay(snapshot)
		s.makeSale(0, 1)
		a.cutPower()
		a.startRelay(snapshot)
		setIsolated(false)
		time.Sleep(time.Minute)
		s.checkClaims("after the reboot")
	})
}
