package replica

import (
	"testing"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

func (*repairFixture) SaveState(_ *wire.ReplicaState, done func(error)) { done(nil) }

// A peer that is recovering may have forgotten a conflict with a higher number, which would replace the report.
func TestOnlyAReadyPeerConfirmsAFencedGatewaysReport(t *testing.T) {
	f := newRepairFixture(t, 1)
	f.reportFencedDays(4, 5)
	for _, isReady := range []bool{false, true} {
		p := f.node.getPeer("b")
		f.receiveMessage("b", &wire.PeerMessage{Body: &wire.PeerMessage_Status{Status: &wire.Status{
			FromSequence: p.sequence, ToSequence: p.sequence + 1, Entries: []*wire.Entry{{Ready: isReady}},
			State: &wire.ReplicaState{IsSaved: true, Conflicts: map[uint32]*wire.Conflict{0: {Number: 1, First: 4, Last: 5}}},
		}}})
		if isSetPrepared := len(f.replies) > 0 && f.replies[len(f.replies)-1].GetConflictSaved(); isSetPrepared != isReady {
			t.Fatalf("replies are %v after a peer with ready=%t has saved the report", f.replies, isReady)
		}
	}
}

func (f *repairFixture) reportFencedDays(first, last int32) {
	f.sendFencedDays(first, last)
	f.receiveReply("b", nil)
	f.node.Flush()
}

func (f *repairFixture) sendFencedDays(first, last int32) {
	days := &wire.DayRange{First: first, Last: last}
	f.sendRequest(0, &wire.GatewayMessage{Body: &wire.GatewayMessage_FencedDays{FencedDays: days}})
}

// receiveConflicts delivers a status in which peerID has announced version, and has saved the conflicts of source.
func (f *repairFixture) receiveConflicts(peerID string, version uint64, source *repairFixture) {
	p := f.node.getPeer(peerID)
	f.receiveMessage(peerID, &wire.PeerMessage{Body: &wire.PeerMessage_Status{Status: &wire.Status{
		FromSequence: p.sequence, ToSequence: p.sequence + 1, State: source.node.buildReportedState(),
		Entries: []*wire.Entry{{Ready: true, Version: version, AnnouncedVersion: version}},
	}}})
}

// commitAdoption commits a version that has adopted the node's conflict.
func (f *repairFixture) commitAdoption() {
	const version = 1
	s := f.node.stores[0]
	s.summary = &wire.Summary{Version: version, AdoptedConflict: f.node.state.conflicts[0]}
	s.uncommitted = append(s.uncommitted, s.summary)
	f.node.updateLocalEntry(s, func(e *entry) { e.head = crdt.GetHead(s.summary) })
	f.receiveConflicts("b", version, f)
}

func (f *repairFixture) isSetPrepared() bool {
	return len(f.replies) > 0 && f.replies[len(f.replies)-1].GetConflictSaved()
}

func (f *repairFixture) requireListedDays(t *testing.T, first, last cell.Day) {
	t.Helper()
	if actual := (*f.node.GetConflicts())[0]; actual != (cell.DayRange{First: first, Last: last}) {
		t.Fatalf("the listed days are %d to %d, expected %d to %d", actual.First, actual.Last, first, last)
	}
}

func TestRetriesAtAnIsolatedReplicaDoNotReplaceConfirmedDays(t *testing.T) {
	isolated, connected := newRepairFixture(t, 1), newRepairFixture(t, 1)
	for range 3 {
		isolated.reportFencedDays(4, 5)
	}
	connected.reportFencedDays(4, 6)
	connected.receiveConflicts("b", 0, connected)
	if !connected.isSetPrepared() {
		t.Fatalf("replies are %v, expected conflict_saved", connected.replies)
	}
	connected.receiveConflicts("c", 0, isolated)
	connected.requireListedDays(t, 4, 6)
}

// The isolated replica knows of an adoption that the lagging one does not, so its next report outranks the other's.
func TestLaggingReplicaConfirmsNoDaysThatAnAdoptionCanReplace(t *testing.T) {
	isolated, lagging := newRepairFixture(t, 1), newRepairFixture(t, 1)
	isolated.reportFencedDays(4, 5)
	lagging.receiveConflicts("c", 0, isolated)
	isolated.commitAdoption()
	isolated.reportFencedDays(4, 5)

	lagging.reportFencedDays(4, 6)
	lagging.receiveConflicts("b", 1, lagging)
	if lagging.isSetPrepared() {
		t.Fatal("the report is confirmed by a peer that has announced version 1, which the replica lacks")
	}
	lagging.receiveConflicts("c", 1, isolated)
	lagging.requireListedDays(t, 4, 6)
}

func TestAdoptedDaysAreNotListedAgainByALaggingReplica(t *testing.T) {
	current, lagging := newRepairFixture(t, 1), newRepairFixture(t, 1)
	current.reportFencedDays(4, 5)
	current.receiveConflicts("b", 0, current)
	lagging.receiveConflicts("c", 0, current)
	current.commitAdoption()
	current.reportFencedDays(100, 101)
	lagging.receiveConflicts("c", 1, current)
	lagging.requireListedDays(t, 100, 101)
}
