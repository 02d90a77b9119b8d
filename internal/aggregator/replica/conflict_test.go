package replica

import (
	"testing"

	"github.com/storesum/storesum/internal/wire"
)

func (*repairFixture) SaveState(_ *wire.ReplicaState, done func(error)) { done(nil) }

// A peer that is recovering may have forgotten a conflict with a higher number, which would replace the report.
func TestOnlyAReadyPeerConfirmsAFencedGatewaysReport(t *testing.T) {
	f := newRepairFixture(t, 1)
	report := &wire.GatewayMessage_FencedDays{FencedDays: &wire.DayRange{First: 4, Last: 5}}
	f.sendRequest(0, &wire.GatewayMessage{Body: report})
	for _, isReady := range []bool{false, true} {
		p := f.node.getPeer("b")
		f.receiveMessage("b", &wire.PeerMessage{Body: &wire.PeerMessage_Status{Status: &wire.Status{
			FromSequence: p.sequence, ToSequence: p.sequence + 1, Entries: []*wire.Entry{{Ready: isReady}},
			State: &wire.ReplicaState{IsSaved: true, Conflicts: map[uint32]*wire.Conflict{0: {Number: 1, First: 4, Last: 5}}},
		}}})
		if isConfirmed := len(f.replies) > 0 && f.replies[len(f.replies)-1].GetConflictSaved(); isConfirmed != isReady {
			t.Fatalf("replies are %v after a peer with ready=%t has saved the report", f.replies, isReady)
		}
	}
}
