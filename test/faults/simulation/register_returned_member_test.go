package simulation

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/knownbug"
)

// See journal/bugs/clean-restart-beside-an-excluded-member.md.
func TestMemberRecoversAfterACleanStopBesideAReadmittedMember(t *testing.T) {
	requireRecoveryBesideReturnedMember(t, true)
}

func TestMemberRecoversAfterACleanStopBesideAnExcludedMember(t *testing.T) {
	if knownbug.ExpectFailure(t, "has not recovered") {
		return
	}
	requireRecoveryBesideReturnedMember(t, false)
}

// Node 0 of five is excluded, and returns before nodes 2 and 3 die if isReadmitted, or else afterward.
func requireRecoveryBesideReturnedMember(t *testing.T, isReadmitted bool) {
	w := newHealthyRegisterWorld(1, 5).requireInSyncMajority()
	w.isHealed = false // No fault is scheduled, but links can be cut.
	w.nodes[5].process = nil
	w.isolateNodes(w.nodes[:1])
	w.runUntil(w.now + 2*maxOutage)
	if isReadmitted {
		w.isolateNodes(nil)
		w.runUntil(w.now + 2*maxOutage)
	}
	w.nodes[2].process, w.nodes[3].process = nil, nil
	w.isolateNodes(nil)
	w.runUntil(w.now + 2*maxOutage)

	n := w.nodes[1]
	n.stopProcess()
	w.runUntil(w.now + time.Second)
	n.startProcess()
	w.runUntil(w.now + 2*maxOutage)
	if !n.process.GetStatus().IsRecovered {
		t.Fatalf("%s has not recovered under %v", n.id, n.getRecord())
	}
}
