package standby

import (
	"testing"
	"time"
)

func listStates(processID string) (states []State) {
	for _, epoch := range []uint64{1, 2} {
		for _, state := range []State{
			{Role: Standby}, {Role: Active}, {Role: Active, IsFenced: true}, {Role: Active, IsFailing: true},
		} {
			state.Epoch, state.ProcessID = epoch, processID
			states = append(states, state)
		}
	}
	return states
}

func TestConnectedPairConvergesOnOneActiveGateway(t *testing.T) {
	pollOnce := func(own, peer State) State {
		election := Election{Timeout: time.Minute}
		if role := election.DecideRole(own, &peer, time.Second); role != own.Role {
			return State{Role: role, Epoch: own.Epoch, ProcessID: own.ProcessID}
		}
		return own
	}
	for _, first := range listStates("a") {
		for _, second := range listStates("b") {
			a, b := first, second
			for round := range 4 {
				a, b = pollOnce(a, b), pollOnce(b, a)
				if round > 0 && (a.Role == b.Role || a.IsFenced || b.IsFenced) {
					t.Errorf("%+v and %+v have become %+v and %+v", first, second, a, b)
				}
			}
		}
	}
}

func TestPairAvoidsNeedlessAdoptions(t *testing.T) {
	election := Election{Timeout: time.Minute}
	returning := State{Role: Standby, Epoch: 2, ProcessID: "a"}
	for peerRole, expected := range map[Role]Role{Active: Standby, Standby: Active} {
		if role := election.DecideRole(returning, &State{Role: peerRole, Epoch: 1, ProcessID: "b"}, 0); role != expected {
			t.Errorf("beside a peer that is %s, the last writer is %s, expected %s", peerRole, role, expected)
		}
	}
}

func measureTakeover(election *Election) (delay time.Duration) {
	for delay = time.Second; election.DecideRole(State{Role: Standby}, nil, time.Second) == Standby; {
		delay += time.Second
	}
	return delay
}

func TestFencedGatewayBacksOffUntilItSeesItsPeer(t *testing.T) {
	election := &Election{Timeout: time.Minute}
	for _, expected := range []time.Duration{time.Minute, 5 * time.Minute, 17 * time.Minute, 61 * time.Minute} {
		if delay := measureTakeover(election); delay != expected {
			t.Errorf("the takeover follows after %v, expected %v", delay, expected)
		}
		election.DecideRole(State{Role: Active, IsFenced: true}, nil, time.Second)
	}
	election.DecideRole(State{Role: Standby}, &State{Role: Active}, time.Second)
	if delay := measureTakeover(election); delay != time.Minute {
		t.Errorf("after a contact, the takeover follows after %v, expected the timeout", delay)
	}
}

func TestPausedStandbyNeedsTwoFailedPolls(t *testing.T) {
	election := Election{Timeout: time.Minute}
	if role := election.DecideRole(State{Role: Standby}, nil, time.Hour); role != Standby {
		t.Errorf("after one failed poll, the role is %s", role)
	}
}
