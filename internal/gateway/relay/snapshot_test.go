package relay

import (
	"testing"
	"testing/synctest"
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

// rebootOnSnapshot lets the relay at index reach a gateway but not its peer, confirm a sale that reaches neither, and
// reboot on a snapshot from before that process. reconnect ends the faults.
func (s *claimStore) rebootOnSnapshot(index int, reconnect func(setPeerCut func(bool))) {
	setPeerCut := func(isCut bool) {
		for _, m := range s.machines {
			m.isRefusing.Store(isCut)
		}
	}
	victim := s.machines[index]
	snapshot := victim.cutPower()
	setPeerCut(true)
	s.gateway.isDown.Store(false)
	time.Sleep(time.Second)
	victim.startRelay(snapshot)
	time.Sleep(time.Second)
	s.gateway.isDown.Store(true)
	s.makeSale(index, 1)
	victim.cutPower()
	victim.startRelay(snapshot)
	reconnect(setPeerCut)
	s.gateway.isDown.Store(false)
	setPeerCut(false)
	time.Sleep(15 * time.Second)
}

func TestGatewayWitnessesARelayThatItsSnapshotLacks(t *testing.T) {
	for name, reconnect := range map[string]func(s *claimStore, setPeerCut func(bool)){
		"peer first": func(_ *claimStore, setPeerCut func(bool)) {
			setPeerCut(false)
			time.Sleep(time.Second)
		},
		"gateway first, then a restart": func(s *claimStore, _ func(bool)) {
			s.gateway.isDown.Store(false)
			time.Sleep(time.Second)
			s.machines[0].startRelay(s.machines[0].cutPower())
		},
	} {
		t.Run(name, func(t *testing.T) {
			runClaimStore(t, 2, true, func(s *claimStore) {
				s.rebootOnSnapshot(0, func(setPeerCut func(bool)) { reconnect(s, setPeerCut) })
				if missingCount := s.checkClaims("after the reboot"); missingCount != 1 {
					s.Errorf("the gateway lacks %d sales, expected 1", missingCount)
				}
			})
		})
	}
}

// A standby keeps the cursor of the outbox that a replaced disk had.
func TestCursorOfAFormerOutboxFlagsNoReboot(t *testing.T) {
	runClaimStore(t, 2, true, func(s *claimStore) {
		a := s.machines[0]
		synctest.Wait()
		former := s.gateway.cursors["a"]
		a.killRelay()
		a.startRelay(nil)
		time.Sleep(2 * time.Minute)
		start, files := time.Now(), a.cutPower()
		s.gateway.mutex.Lock()
		s.gateway.cursors["a"] = former
		s.gateway.mutex.Unlock()
		time.Sleep(time.Minute)
		a.startRelay(files)
		time.Sleep(time.Minute)
		if !s.isCovered(start, start.Add(90*time.Second)) {
			s.Errorf("the cursors are %+v, expected to cover the reboot at %s", s.gateway.cursors, start)
		}
	})
}
