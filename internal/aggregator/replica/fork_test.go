package replica

import (
	"testing"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// restoredDisk holds version 5 of a backup, which has cells on day 1.
type restoredDisk struct{ *repairFixture }

func (restoredDisk) GetRecord(chain.StoreCode) (*wire.Summary, crdt.Promise) {
	summary := &wire.Summary{Epoch: 1, Version: 5, Digest: 7, Gaps: []*wire.Gap{{Reason: wire.Gap_RESTORED_BACKUP}}}
	return summary, crdt.Promise{Epoch: 1 + crdt.RestoreMargin}
}

func (restoredDisk) ReadManifest(_ chain.StoreCode, done func(*wire.Manifest, error)) {
	done(&wire.Manifest{Days: []int32{1}, Digests: []uint64{7}}, nil)
}

// restartOnBackup returns a replica on a restoredDisk whose peers have reported entry.
func restartOnBackup(t *testing.T, entry *wire.Entry) *repairFixture {
	f := newRepairFixture(t, 1)
	f.node.Disk = restoredDisk{f}
	f.node.HandleDamage([]chain.StoreCode{0})
	f.receiveReply("b", []*wire.Entry{entry})
	f.receiveReply("c", []*wire.Entry{entry})
	return f
}

func TestRestoredReplicaComparesTheDigestsOfEqualHeads(t *testing.T) {
	for digest, isForkExpected := range map[uint64]bool{0: false, 7: false, 8: true} {
		f := restartOnBackup(t, &wire.Entry{Ready: true, Epoch: 1, Version: 5, Digest: digest})
		if forked := f.node.ListForkedStores(); f.node.IsReady() == isForkExpected || len(forked) > 0 != isForkExpected {
			t.Errorf("peers with digest %d: is_ready=%t, and the stores %v are forked", digest, f.node.IsReady(), forked)
		}
	}
}

// A peer answers from its cache, with the delta by which it has itself replaced the backup's days.
func TestFirstRepairCannotDeleteADayOfTheBackup(t *testing.T) {
	f := restartOnBackup(t, &wire.Entry{Ready: true, Epoch: 1, Version: 6})
	f.advanceTime(fetchDelay)
	f.receiveMessage("b", &wire.PeerMessage{Body: &wire.PeerMessage_Repair{Repair: &wire.Delta{
		Summary: &wire.Summary{Epoch: 1, Version: 6}, Blocks: []*wire.Block{{Day: 1, Replace: true}},
	}}})
	if len(f.node.ListForkedStores()) == 0 {
		t.Error("the store is not forked")
	}
}
