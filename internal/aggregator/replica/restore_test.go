package replica

import (
	"testing"

	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// After the backup, the writing gateway adopted reports that no restored replica remembers.
func TestReportAfterARestoreIsNotTakenForAdopted(t *testing.T) {
	f := newRepairFixture(t, 1)
	s := f.node.stores[0]
	f.node.updateLocalEntry(s, func(e *entry) { e.promise.Epoch = crdt.RestoreMargin })
	f.reportFencedDays(4, 5)
	adopted := &wire.Conflict{Number: 2 * generationStep, First: 1, Last: 2}
	if f.node.getUnadoptedConflict(s, &wire.Summary{AdoptedConflict: adopted}) == nil {
		t.Errorf("the report %v counts as adopted by %v", f.node.state.conflicts[0], adopted)
	}
}

// Peers with full disks never adopt the promise. Each new epoch would bring the store closer to crdt.IsRestored.
func TestRetriesOfAClaimWithoutAQuorumUseOneEpoch(t *testing.T) {
	f := newRepairFixture(t, 1)
	disk := &promisingDisk{repairFixture: f}
	f.node.Disk = disk
	for range 3 {
		disk.sendClaim()
	}
	if disk.promise.Epoch != 1 {
		t.Fatalf("the promised epoch is %d, expected 1", disk.promise.Epoch)
	}
	for _, id := range []string{"b", "c"} { // That epoch can no longer get a quorum.
		f.receiveReply(id, []*wire.Entry{{Ready: true, Version: 1, PromisedEpoch: 1, Claimant: 8}})
	}
	disk.sendClaim()
	if disk.promise.Epoch != 2 {
		t.Errorf("the promised epoch is %d after a rival's promise, expected 2", disk.promise.Epoch)
	}
}

// Peer b has restarted, so its promise is no vote. Peer c could vote, but its disk is full.
func TestClaimUsesANewEpochIfAPeerCannotVoteInThisOne(t *testing.T) {
	f := newRepairFixture(t, 1)
	disk := &promisingDisk{repairFixture: f}
	f.node.Disk = disk
	disk.sendClaim()
	f.receiveReply("b", []*wire.Entry{{Ready: true, Version: 1, PromisedEpoch: 1}})
	disk.sendClaim()
	disk.sendClaim()
	if disk.promise.Epoch != 2 {
		t.Errorf("the promised epoch is %d, expected 2", disk.promise.Epoch)
	}
}

// sendClaim sends a claim of claimant 7, and finishes the disk operations that it starts.
func (d *promisingDisk) sendClaim() {
	d.operations = nil
	d.sendRequest(0, &wire.GatewayMessage{Body: &wire.GatewayMessage_Claim{Claim: &wire.Claim{Claimant: 7}}})
	for _, finish := range d.operations {
		finish(nil)
	}
}
