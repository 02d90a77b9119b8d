package replica

import (
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// failoverTimeout leaves a gateway the time to try the other replicas within 40 s.
const failoverTimeout = 15 * time.Second

func (s *stalledNode) findReply(isMatch func(*wire.AggregatorMessage) bool) *wire.AggregatorMessage {
	if index := slices.IndexFunc(s.replies, isMatch); index >= 0 {
		return s.replies[index]
	}
	return nil
}

func isRefusal(reply *wire.AggregatorMessage) bool { return reply.GetRefusal() != nil }

func TestHungDiskRefusesRequests(t *testing.T) {
	s := newStalledNode(2)
	s.sendPush(0, nil)
	for ; s.now < failoverTimeout; s.now += maintenanceInterval {
		s.node.Tick()
	}
	if s.findReply(isRefusal) == nil {
		t.Fatalf("no refusal after %s of a write that does not end", failoverTimeout)
	}
	s.replies = nil
	s.sendPush(1, nil)
	if s.findReply(isRefusal) == nil {
		t.Fatal("another store's push is not refused at once")
	}
	s.operations[0](nil)
	s.sendPush(1, nil)
	if !slices.Contains(s.appliedStores, 1) {
		t.Error("no write starts after the disk has resumed")
	}
}

func TestSlowDiskThatProgressesRefusesNothing(t *testing.T) {
	const storeCount = 30
	s := newStalledNode(storeCount)
	for store := range uint32(storeCount) {
		s.sendPush(store, nil)
	}
	for index := range storeCount - 1 {
		s.now += 2 * time.Second
		s.node.Tick()
		s.operations[index](nil)
	}
	if refusal := s.findReply(isRefusal); refusal != nil {
		t.Errorf("the node sent %v, expected only pending messages", refusal)
	}
}

// runWithoutRepairs lets time pass while both peers answer probes, and no fetch.
func (f *repairFixture) runWithoutRepairs(duration time.Duration) {
	for end := f.now + duration; f.now < end; f.advanceTime(heartbeatInterval) {
		f.receiveReply("b", nil)
		f.receiveReply("c", nil)
	}
}

func TestPushIsRewoundIfRepairDoesNotArrive(t *testing.T) {
	f := newRepairFixture(t, 1)
	delta := &wire.Delta{FromVersion: 1, Summary: &wire.Summary{Epoch: 1, Version: 2}}
	f.sendRequest(0, &wire.GatewayMessage{Body: &wire.GatewayMessage_Push{Push: delta}})
	f.runWithoutRepairs(time.Second)
	if len(f.replies) > 0 {
		t.Fatalf("replies are %v, expected that anti-entropy gets time first", f.replies)
	}
	f.runWithoutRepairs(failoverTimeout)
	if len(f.replies) != 1 || f.replies[0].GetRefusal() != nil {
		t.Errorf("no rewind after %s; replies are %v", failoverTimeout, f.replies)
	}
}

// promisingDisk completes each promise when told to.
type promisingDisk struct {
	*repairFixture
	promise crdt.Promise
}

func (d *promisingDisk) GetRecord(uint32) (*wire.Summary, crdt.Promise) { return nil, d.promise }

func (d *promisingDisk) SavePromise(_ uint32, promise crdt.Promise, done func(error)) {
	d.promise, d.operations = promise, append(d.operations, done)
}

func TestClaimIsGrantedWithoutVoterWhoseRepairDoesNotArrive(t *testing.T) {
	f := newRepairFixture(t, 1)
	f.node.Disk = &promisingDisk{repairFixture: f}
	f.sendRequest(0, &wire.GatewayMessage{Body: &wire.GatewayMessage_Claim{Claim: &wire.Claim{Claimant: 7}}})
	f.operations[0](nil)
	f.receiveReply("b", []*wire.Entry{{Ready: true, Version: 1, PromisedEpoch: 1, Claimant: 7}})
	f.runWithoutRepairs(failoverTimeout)
	if len(f.replies) > 0 {
		t.Fatalf("replies are %v, although the only other voter is ahead", f.replies)
	}
	f.receiveReply("c", []*wire.Entry{{Ready: true, PromisedEpoch: 1, Claimant: 7}})
	f.runWithoutRepairs(failoverTimeout)
	if len(f.replies) != 1 || f.replies[0].GetGrant().GetEpoch() != 1 || f.replies[0].GetGrant().GetUnanimous() {
		t.Errorf("no grant after %s, or a unanimous one; replies are %v", failoverTimeout, f.replies)
	}
}

func measureLiveHeapBytes() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestRecentDeltasStayWithinTheirLimit(t *testing.T) {
	n := newStalledNode(1).node
	initialBytes := measureLiveHeapBytes()
	for version := range uint64(2000) {
		summary := &wire.Summary{Epoch: 1, Version: version + 1}
		for day := range int32(1000) {
			summary.Gaps = append(summary.Gaps, &wire.Gap{First: 2 * day, Last: 2 * day})
		}
		n.rememberDelta(n.stores[0], &wire.Delta{FromVersion: version, Summary: summary})
	}
	if byteCount := measureLiveHeapBytes() - initialBytes; byteCount > maxRecentBytes {
		t.Errorf("the cache takes %d MiB, expected at most %d", byteCount>>20, maxRecentBytes>>20)
	}
	n.stores[0].local.head = crdt.Head{Epoch: 1, Version: 2000}
	deltas, _ := n.stores[0].listRecentDeltas(&wire.Fetch{FromEpoch: 1, FromVersion: 1998})
	if len(deltas) != 2 || len(deltas[1].Summary.Gaps) != 1000 {
		t.Errorf("%d cached deltas follow version 1998, expected 2 with their gaps", len(deltas))
	}
}

// A spare writes nothing after a cancelled move, so no success would make it a repair's target again.
func TestFailedWriteExpiresOnlyOnANodeWithoutShards(t *testing.T) {
	s := newStalledNode(1, "b", "c")
	s.node.recordWriteResult(syscall.ENOSPC)
	s.now += idleFailureLifetime
	if !s.node.IsDiskFailing() {
		t.Error("the failure of a replica has expired")
	}
	s.node.recordWriteResult(syscall.ENOSPC)
	catalog := s.node.catalog.Clone()
	catalog.Placement.Shards = slices.Repeat([]chain.Shard{{Replicas: []string{"b", "c"}}}, 2)
	s.node.SetCatalog(catalog, 2)
	for _, isExpected := range []bool{true, false} {
		if s.node.IsDiskFailing() != isExpected {
			t.Errorf("at %v, expected IsDiskFailing to be %t", s.now, isExpected)
		}
		s.now += idleFailureLifetime
	}
}

func TestSaveEndsOnlyTheFailureOfASave(t *testing.T) {
	for _, hasStoreWriteFailed := range []bool{false, true} {
		n := newStalledNode(1, "b", "c").node
		if hasStoreWriteFailed {
			n.recordWriteResult(syscall.EFBIG)
		}
		n.finishSave(false, syscall.ENOSPC)
		n.finishSave(false, nil)
		if n.IsDiskFailing() != hasStoreWriteFailed {
			t.Errorf("expected IsDiskFailing to be %t", hasStoreWriteFailed)
		}
	}
}
