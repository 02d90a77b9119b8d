package replica

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
)

// repairFixture is a ready replica "a" whose peers "b" and "c" both hold version 1 of every store.
type repairFixture struct {
	*stalledNode
	fetches map[string][]chain.StoreCode // By peer.
}

func (f *repairFixture) Send(nodeID string, _ wire.Priority, message *wire.PeerMessage) {
	if fetch := message.GetFetch(); fetch != nil {
		f.fetches[nodeID] = append(f.fetches[nodeID], fetch.Store)
	}
}

func (*repairFixture) ReadManifest(_ chain.StoreCode, done func(*wire.Manifest, error)) {
	done(&wire.Manifest{}, nil)
}

func newRepairFixture(t *testing.T, storeCount int) *repairFixture {
	f := &repairFixture{newStalledNode(storeCount, "b", "c"), map[string][]chain.StoreCode{}}
	f.node.Network, f.node.Disk = f, f
	f.advanceTime(heartbeatInterval)
	for version := range uint64(2) {
		var entries []*wire.Entry
		for store := range chain.StoreCode(storeCount) {
			entries = append(entries, &wire.Entry{Store: store, Ready: true, Version: version})
		}
		f.receiveReply("b", entries)
		f.receiveReply("c", entries)
	}
	if !f.node.IsReady() {
		t.Fatal("the replica is not ready")
	}
	return f
}

func (f *repairFixture) receiveMessage(peerID string, message *wire.PeerMessage) {
	message.CatalogDigest = 1
	f.node.HandlePeerMessage(peerID, message)
	f.node.Flush()
}

func (f *repairFixture) receiveReply(peerID string, entries []*wire.Entry) {
	p := f.node.getPeer(peerID)
	f.receiveMessage(peerID, &wire.PeerMessage{Body: &wire.PeerMessage_Status{Status: &wire.Status{
		ProbeId: p.getLastProbeID(), ProbeIncarnation: f.node.incarnation,
		FromSequence: p.sequence, ToSequence: p.sequence + 1, Entries: entries,
	}}})
}

func (f *repairFixture) advanceTime(duration time.Duration) {
	f.now += duration
	f.node.Tick()
	f.node.Flush()
}

func TestFetchLeavesAPausedPeerBeforeItIsUnresponsive(t *testing.T) {
	const storeCount = 10
	f := newRepairFixture(t, storeCount)
	f.advanceTime(fetchDelay)
	if len(f.fetches["b"]) != storeCount/2 {
		t.Fatalf("fetches are %v, expected half at each peer", f.fetches)
	}
	for end := f.now + 3*heartbeatInterval; f.now < end; f.advanceTime(TickInterval) {
		f.receiveReply("c", nil)
	}
	if len(f.fetches["b"]) != storeCount/2 || len(f.fetches["c"]) != storeCount || !f.node.IsPeerResponsive("b") {
		t.Errorf("fetches are %v, expected that c is asked once for every store while b is responsive", f.fetches)
	}
}

func TestOnlySmallRepairsWidenTheFetchWindow(t *testing.T) {
	for repairBytes, expectedCount := range map[int]int{100: maxFetchCount, smallRepairBytes: minFetchCount} {
		f := newRepairFixture(t, 2*maxFetchCount)
		f.advanceTime(fetchDelay)
		for store := range chain.StoreCode(minFetchCount) {
			f.receiveMessage("b", &wire.PeerMessage{Body: &wire.PeerMessage_Repair{Repair: &wire.Delta{
				Store: store, Summary: &wire.Summary{Version: 1}, Blocks: []*wire.Block{{Cells: make([]byte, repairBytes)}},
			}}})
		}
		if count := len(f.fetches["b"]) + len(f.fetches["c"]); count != expectedCount {
			t.Errorf("repairs of %d bytes: %d fetches, expected %d", repairBytes, count, expectedCount)
		}
	}
}
