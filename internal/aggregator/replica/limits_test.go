package replica

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/aggregator/share"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

const maxQueuedPushBytes = 16 << 20

// stalledNode is the replica "a", on an empty disk that finishes an operation only when told to.
type stalledNode struct {
	Disk
	node       *Node
	now        time.Duration
	operations []func(error)
	replies    []*wire.AggregatorMessage
	// appliedStores holds the store of each call of Apply.
	appliedStores []chain.StoreCode
	// isBlocked is the opposite of what Config.CanAdmit returns.
	isBlocked [share.ClassCount]bool
}

func newStalledNode(storeCount int, peerIDs ...string) *stalledNode {
	s, ids := &stalledNode{}, append(peerIDs, "a")
	catalog := &chain.Catalog{
		Stores:    make([]chain.Store, storeCount),
		Placement: chain.Placement{Shards: []chain.Shard{{Replicas: ids}, {Replicas: ids}}},
	}
	for store := range catalog.Stores {
		catalog.Stores[store].Code, catalog.Stores[store].Shard = chain.StoreCode(store), chain.ShardCode(store%2)
	}
	for _, id := range ids {
		catalog.Aggregators = append(catalog.Aggregators, chain.Aggregator{ID: id})
	}
	s.node = NewNode(Config{
		ID: "a", Disk: s, Network: s, GetRandom: rand.New(rand.NewPCG(1, 1)).Uint64, Logger: slog.New(slog.DiscardHandler),
		GetTime: func() time.Duration { return s.now }, MaxQueuedPushBytes: maxQueuedPushBytes,
		CanAdmit: func(class share.Class) bool { return !s.isBlocked[class] },
	}, catalog, 1)
	return s
}

func (*stalledNode) Send(string, wire.Priority, *wire.PeerMessage) {}

func (*stalledNode) GetRecord(chain.StoreCode) (*wire.Summary, crdt.Promise) {
	return nil, crdt.Promise{}
}

func (s *stalledNode) Apply(delta *wire.Delta, _ wire.Priority, done func(error)) {
	s.operations, s.appliedStores = append(s.operations, done), append(s.appliedStores, delta.Store)
}

func (s *stalledNode) ReadManifest(_ chain.StoreCode, done func(*wire.Manifest, error)) {
	s.operations = append(s.operations, func(err error) { done(&wire.Manifest{}, err) })
}

func (s *stalledNode) ReadDelta(_ *wire.Fetch, _ wire.Block_Encoding, done func(*wire.Delta, error)) {
	s.operations = append(s.operations, func(err error) { done(&wire.Delta{}, err) })
}

func (*stalledNode) DropShards([]chain.ShardCode, uint64) {}

func (s *stalledNode) sendRequest(store chain.StoreCode, request *wire.GatewayMessage) {
	session := NewSession(store, func(reply *wire.AggregatorMessage) { s.replies = append(s.replies, reply) })
	s.node.HandleGatewayMessage(session, request)
	s.node.Flush()
}

func (s *stalledNode) sendPush(store chain.StoreCode, cells []byte) {
	delta := &wire.Delta{Store: store, Summary: &wire.Summary{Epoch: 1, Version: 1}, Blocks: []*wire.Block{{Cells: cells}}}
	s.sendRequest(store, &wire.GatewayMessage{Body: &wire.GatewayMessage_Push{Push: delta}})
}

func (s *stalledNode) requireOperationCount(t *testing.T, expected int) {
	t.Helper()
	if len(s.operations) != expected {
		t.Fatalf("%d disk operations have started, expected %d", len(s.operations), expected)
	}
}

func TestRestoreReadsAreBounded(t *testing.T) {
	s := newStalledNode(10)
	restore := &wire.GatewayMessage{Body: &wire.GatewayMessage_Restore{Restore: &wire.Manifest{}}}
	for range 1000 {
		s.sendRequest(0, restore)
	}
	s.requireOperationCount(t, 1)
	for store := range chain.StoreCode(10) {
		s.sendRequest(store, restore)
	}
	s.requireOperationCount(t, maxReadCount)
	s.operations[1](nil)
	s.now += maintenanceInterval
	s.node.Tick()
	s.requireOperationCount(t, maxReadCount+1)
}

func TestFailedManifestReadIsRefused(t *testing.T) {
	s := newStalledNode(1)
	s.now += heartbeatInterval
	s.node.Tick() // Only a ready replica reads its manifest.
	s.sendPush(0, nil)
	s.operations[0](crdt.ErrDiverged)
	s.operations[1](errors.New("bad sector"))
	if len(s.replies) != 1 || s.replies[0].GetRefusal().GetMessage() != "bad sector" {
		t.Errorf("replies are %v, expected one refusal", s.replies)
	}
}

func TestFullBacklogIsToldWhenToRetryAndDelaysNoLivePush(t *testing.T) {
	const queuedCount = 8
	s, cells := newStalledNode(queuedCount+3), make([]byte, maxQueuedPushBytes/queuedCount)
	for store := range chain.StoreCode(queuedCount + 2) {
		s.sendPush(store, cells)
	}
	s.requireOperationCount(t, 1)
	if len(s.replies) != 1 || s.replies[0].GetRefusal().GetRetryAfterMs() == 0 || s.node.GetCounters().ShedPushes != 1 {
		t.Errorf("replies are %v, expected one counted refusal with retry_after_ms", s.replies)
	}
	s.sendPush(queuedCount+2, nil)
	s.requireOperationCount(t, 2)
}

func TestPushesAreAdmittedInSweepsByShard(t *testing.T) {
	s, cells := newStalledNode(7), make([]byte, minWindowBytes)
	for _, store := range []chain.StoreCode{0, 3, 4, 1, 2} {
		s.sendPush(store, cells)
	}
	for index := range 5 {
		s.operations[index](crdt.ErrInvalid) // The refusal frees the window.
		s.node.Flush()
		if index == 0 {
			s.sendPush(6, cells)
		}
	}
	if expected := []chain.StoreCode{0, 4, 2, 3, 1, 6}; !slices.Equal(s.appliedStores, expected) {
		t.Errorf("the order of the stores is %v, expected %v", s.appliedStores, expected)
	}
}

func TestMalformedPeerStateChangesNothing(t *testing.T) {
	for _, state := range []*wire.ReplicaState{
		{Exclusions: []*wire.Exclusion{{Shard: 7, Phase: wire.Exclusion_COMMITTED, InSync: []string{"a", "b"}}}},
		{Exclusions: []*wire.Exclusion{{Phase: wire.Exclusion_COMMITTED, InSync: []string{"a", "unknown"}}}},
		{Exclusions: []*wire.Exclusion{{Phase: 99, InSync: []string{"a", "b"}}}},
		{Conflicts: map[uint32]*wire.Conflict{0: {Number: 1, First: 5, Last: 4}, 1 << 31: {Number: 1}}},
		{Conflicts: map[uint32]*wire.Conflict{0: nil}},
	} {
		n := newStalledNode(1, "b", "c").node
		status := &wire.Status{ProbeId: n.nextProbeID, ProbeIncarnation: n.incarnation, ToSequence: 1, State: state}
		n.HandlePeerMessage("b", &wire.PeerMessage{CatalogDigest: 1, Body: &wire.PeerMessage_Status{Status: status}})
		n.Flush()
		local := n.buildReportedState()
		if n.getPeer("b").state != state || n.IsReady() || len(local.Exclusions)+len(local.Conflicts) > 0 {
			t.Errorf("after the state %v, the node has ready=%t and the state %v", state, n.IsReady(), local)
		}
	}
}
