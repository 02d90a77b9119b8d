package replica

import (
	"testing"

	"github.com/storesum/storesum/internal/wire"
)

// savingDisk records each state that the node saves.
type savingDisk struct {
	*repairFixture
	savedStates []*wire.ReplicaState
}

func (d *savingDisk) SaveState(state *wire.ReplicaState, done func(error)) {
	d.savedStates = append(d.savedStates, state)
	done(nil)
}

// The node has started on an old disk. If the shard came back, a restart would trust the set.
func TestSavedSetOfADepartedShardIsErased(t *testing.T) {
	f := newRepairFixture(t, 1)
	disk := &savingDisk{repairFixture: f}
	f.node.Disk = disk
	f.node.loadState(&wire.ReplicaState{Exclusions: []*wire.Exclusion{{Shard: 7, Saved: []string{"a", "b"}}}})
	f.node.Flush()
	if len(disk.savedStates) != 1 || len(disk.savedStates[0].Exclusions) != 0 {
		t.Errorf("the saved states are %v, expected one without exclusions", disk.savedStates)
	}
}
