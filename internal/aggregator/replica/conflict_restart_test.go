package replica

import (
	"testing"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// restartedDisk holds the summary that an earlier incarnation has fsynced.
type restartedDisk struct {
	*repairFixture
	summary *wire.Summary
}

func (d *restartedDisk) GetRecord(chain.StoreCode) (*wire.Summary, crdt.Promise) {
	return d.summary, crdt.Promise{}
}

// newRestartedFixture returns a replica whose version 1 has adopted a conflict for days 4 to 5, after a restart of all
// replicas. It is ready, but has committed nothing, because no peer has announced a version yet.
func newRestartedFixture(t *testing.T) *repairFixture {
	f := newRepairFixture(t, 1)
	f.reportFencedDays(4, 5)
	f.receiveConflicts("b", 0, f)
	f.commitAdoption()

	config := f.node.Config
	config.Disk, config.SavedState = &restartedDisk{f, f.node.stores[0].summary}, f.node.buildReportedState()
	f.node, f.replies = NewNode(config, f.node.catalog, 1), nil
	f.advanceTime(heartbeatInterval)
	f.receiveReply("b", []*wire.Entry{{Version: 1}})
	f.receiveReply("c", []*wire.Entry{{Version: 1}})
	if s := f.node.stores[0]; !s.local.isReady || s.committed != nil {
		t.Fatalf("isReady is %t and committed is %v, expected true and nil", s.local.isReady, s.committed)
	}
	return f
}

func TestReportBeforeTheFirstCommitListsNoAdoptedDays(t *testing.T) {
	f := newRestartedFixture(t)
	f.reportFencedDays(100, 100)
	f.receiveConflicts("b", 1, f)
	f.advanceTime(maintenanceInterval)
	f.requireListedDays(t, 100, 100)
	if f.isSetPrepared() {
		t.Fatal("the report is confirmed before a peer has saved it")
	}
	f.receiveConflicts("b", 1, f)
	if !f.isSetPrepared() {
		t.Fatalf("replies are %v, expected conflict_saved", f.replies)
	}
}

func TestReportWaitsForTheCommitOfTheAdoptionAfterItsBarrierTimesOut(t *testing.T) {
	f := newRestartedFixture(t)
	f.sendFencedDays(100, 100)
	for range barrierTimeout/maintenanceInterval + 1 {
		f.receiveReply("b", []*wire.Entry{{Version: 1}})
		f.advanceTime(maintenanceInterval)
	}
	f.receiveConflicts("b", 1, f)
	f.advanceTime(maintenanceInterval)
	f.requireListedDays(t, 100, 100)
}

func TestReportAtAReplicaThatMissedTheAdoptionListsNoAdoptedDays(t *testing.T) {
	current, lagging := newRepairFixture(t, 1), newRepairFixture(t, 1)
	current.reportFencedDays(4, 5)
	current.receiveConflicts("b", 0, current)
	lagging.receiveConflicts("c", 0, current)
	current.commitAdoption()
	lagging.sendFencedDays(100, 100)
	lagging.receiveReply("b", []*wire.Entry{{Ready: true, Version: 1, AnnouncedVersion: 1}})
	current.receiveConflicts("c", 0, lagging)
	current.reportFencedDays(100, 100)
	current.requireListedDays(t, 100, 100)

	lagging.commitAdoption()
	lagging.requireListedDays(t, 100, 100)
}

func TestReportIsRecordedAfterItsBarrierTimesOut(t *testing.T) {
	f := newRepairFixture(t, 1)
	f.sendFencedDays(100, 100)
	for range barrierTimeout/maintenanceInterval + 1 {
		f.receiveReply("b", []*wire.Entry{{Ready: true, Version: 1, AnnouncedVersion: 1}})
		f.advanceTime(maintenanceInterval)
	}
	f.requireListedDays(t, 100, 100)
}
