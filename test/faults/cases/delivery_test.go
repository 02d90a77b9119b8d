package cases

import (
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/wire"
)

// compactDisks stops aggregators and runs the checkpoint and compaction that a running one reaches only after an hour.
func (f *fixture) compactDisks(aggregators ...*localcluster.Aggregator) {
	f.t.Helper()
	for _, aggregator := range aggregators {
		f.requireNoError(aggregator.Stop())
		catalog, err := catalogfile.Read(filepath.Join(aggregator.DataDirectory, catalogfile.FileName))
		f.requireNoError(err)
		db, err := storage.Open(filepath.Join(aggregator.DataDirectory, "storage"), storage.Options{Catalog: catalog})
		f.requireNoError(err)
		for _, s := range catalog.Stores {
			db.Publish([]crdt.StoreHead{{Store: s.Code, Head: crdt.GetHead(db.GetRecord(s.Code).Summary)}})
		}
		f.requireNoError(db.Checkpoint())
		f.requireNoError(db.Close())
		if len(f.listSegments(aggregator)) == 0 {
			f.t.Fatalf("the checkpoint of %s wrote no segment", aggregator.ID)
		}
	}
}

func (f *fixture) listSegments(aggregator *localcluster.Aggregator) []string {
	f.t.Helper()
	paths, err := filepath.Glob(filepath.Join(aggregator.DataDirectory, "storage", "*", "*.seg"))
	f.requireNoError(err)
	return paths
}

func (f *fixture) waitForCount(description string, count *atomic.Int64, minCount int64) {
	f.t.Helper()
	f.waitUntil(func() error {
		if count.Load() < minCount {
			return fmt.Errorf("%d %s, expected at least %d", count.Load(), description, minCount)
		}
		return nil
	})
}

// The gateway times out and resends ever larger deltas that overlap the applied ones, to each replica in turn.
func TestAcksDroppedForAnHour(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1, useProxy: true})
	s := f.stores[0]
	f.sellAndSync(2)
	var droppedCount atomic.Int64
	f.proxy.SetFilter(func(_, _ string, message proto.Message) bool {
		if reply, _ := message.(*wire.AggregatorMessage); reply.GetAck() != 0 {
			droppedCount.Add(1)
			return false
		}
		return true
	})
	for range f.Aggregators {
		minCount := droppedCount.Load() + 1
		s.recordHours(1)
		f.waitForCount("dropped acks", &droppedCount, minCount)
	}
	s.waitForStatus("without a new ack", func(status gatewayStatus) bool { return status.AckedVersion == s.acked.Version })
	if version := f.waitForAnswer(f.Aggregators[0], buildQuery()).Versions[s.ID]; version <= s.acked.Version {
		t.Fatalf("queries are at version %d, expected an applied version after %d", version, s.acked.Version)
	}
	f.proxy.SetFilter(nil)
	f.requireOracleTotals()
}

// Later returns have revised the cells of the recorded deltas, so applying one again would lower the refunds.
func TestMonthOldDeltasReplayedAfterCompaction(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1, useProxy: true})
	s := f.stores[0]
	var pushes []*wire.GatewayMessage
	f.proxy.SetFilter(func(_, _ string, message proto.Message) bool {
		if request, _ := message.(*wire.GatewayMessage); len(request.GetPush().GetBlocks()) > 0 {
			pushes = append(pushes, request)
		}
		return true
	})
	f.sellAndSync(2) // The reserve withholds all of the first hour.
	f.sellAndSync(1)
	f.proxy.SetFilter(nil)
	if len(pushes) < 2 {
		t.Fatalf("recorded %d deltas, expected at least 2", len(pushes))
	}
	s.sellDays(32)
	f.requireOracleTotals()
	f.compactDisks(f.Aggregators...)
	f.requireNoError(f.StartAggregators(f.ctx))

	replayPushes := func(isExpected func(*wire.AggregatorMessage) bool) {
		for _, aggregator := range f.Aggregators {
			for _, push := range slices.Backward(pushes) {
				if reply := f.waitForReply(f.proxy.Bundles[s.ID], aggregator, push); !isExpected(reply) {
					t.Fatalf("%s replied %v to the replay of version %d", aggregator.ID, reply, push.GetPush().Summary.Version)
				}
			}
		}
		f.requireAckedState()
	}
	replayPushes(func(reply *wire.AggregatorMessage) bool { return reply.GetAck() != 0 })
	f.requireNoError(s.Restart(f.ctx))
	s.waitUntilAcked()
	f.sellAndSync(1)
	f.requireAckedState()
	replayPushes(func(reply *wire.AggregatorMessage) bool { return reply.GetRefusal().GetReason() == wire.Refusal_FENCED })
	f.requireOracleTotals()
}

// By the time the store reconnects, its first returns revise compacted cells that are two months old.
func TestSixtyDaysOfflineWithOldCorrections(t *testing.T) {
	skipIfShort(t)
	f := startFixture(t, fixtureOptions{})
	offline := f.stores[0]
	f.sellAndSync(3)
	offline.Link.Cut()
	for range 6 {
		for _, s := range f.stores {
			s.sellDays(10)
		}
		f.requireNoError(offline.Restart(f.ctx))
	}
	f.stores[1].waitUntilAcked()
	f.compactDisks(f.Aggregators...)
	f.requireNoError(f.StartAggregators(f.ctx))
	f.requireAckedState()
	offline.Link.Restore()
	f.requireOracleTotals()
}

// No gateway is connected when the replica returns, so only its peers can tell it about the retractions.
func TestCellRetractedAndCompactedWhileReplicaIsDown(t *testing.T) {
	f := newFixture(t, fixtureOptions{storeCount: 1})
	s := startScriptedStore(f)
	s.pushCells(f.Aggregators[0], buildCell(0, 9, 1), buildCell(1, 9, 20), buildCell(1, 10, 300))
	f.requireAckedState()
	f.compactDisks(f.Aggregators...)
	f.requireNoError(f.StartAggregators(f.ctx))

	f.Aggregators[2].Kill()
	s.pushCells(f.Aggregators[0], buildCell(0, 9, 0), buildCell(1, 9, 0))
	s.pushCells(f.Aggregators[1], buildCell(40, 9, 4000))
	f.compactDisks(f.Aggregators[:2]...)
	f.requireNoError(f.StartAggregators(f.ctx))
	f.requireAckedState()
	if s.acked.Released.SalesCents != 4300 {
		t.Fatalf("the store has %d cents, expected 4300", s.acked.Released.SalesCents)
	}
}

// Only the coordinator and the wiped replica ever held version 2. The wiped replica's report of its fsync must not
// complete a majority once the coordinator knows of the restart.
func TestAckFromBeforeWipeArrivesAfterIt(t *testing.T) {
	f := newFixture(t, fixtureOptions{storeCount: 1, useProxy: true})
	s := startScriptedStore(f)
	coordinator, wiped := f.Aggregators[0], f.Aggregators[1]
	s.pushCells(coordinator, buildCell(0, 9, 100))
	f.requireAckedState()

	var delayed []*wire.PeerMessage
	var delayedAckCount, newIncarnationCount, probeCount atomic.Int64
	f.proxy.SetFilter(func(sourceID, targetID string, message proto.Message) bool {
		peerMessage, _ := message.(*wire.PeerMessage)
		hasVersion2 := slices.ContainsFunc(peerMessage.GetStatus().GetEntries(), func(e *wire.Entry) bool {
			return e.Version == 2 && e.Ready
		})
		if sourceID == wiped.ID && targetID == coordinator.ID && hasVersion2 {
			delayed = append(delayed, peerMessage)
			delayedAckCount.Add(1)
			return false
		}
		return !carriesDelta(message) || targetID == wiped.ID
	})
	_, delta := s.buildDelta(buildCell(0, 10, 20))
	var ackedVersion atomic.Uint64
	go func() {
		_ = localcluster.WaitUntil(f.ctx, func() error {
			reply, err := f.sendRequest(s.bundle, coordinator, buildPush(delta))
			ackedVersion.Store(reply.GetAck())
			if reply.GetAck() == 0 {
				return fmt.Errorf("reply %v, error %w", reply, err)
			}
			return nil
		})
	}()
	f.waitForCount("delayed acks", &delayedAckCount, 1)

	f.requireNoError(wiped.Wipe())
	f.proxy.SetFilter(func(sourceID, targetID string, message proto.Message) bool {
		peerMessage, _ := message.(*wire.PeerMessage)
		if probe := peerMessage.GetProbe(); probe != nil && sourceID == coordinator.ID && targetID == wiped.ID {
			probeCount.Add(1)
			if probe.KnownIncarnation != 0 && probe.KnownIncarnation != delayed[0].Incarnation {
				newIncarnationCount.Add(1)
			}
		}
		return !carriesDelta(message) && peerMessage.GetIncarnation() != delayed[0].Incarnation
	})
	f.requireNoError(wiped.Start())
	f.waitForCount("probes of the new incarnation", &newIncarnationCount, 1)
	f.requireNoError(f.sendPeerMessages(f.proxy.Bundles[wiped.ID], coordinator, delayed...))
	f.waitForCount("probes", &probeCount, probeCount.Load()+5)
	version := f.waitForAnswer(coordinator, buildPartialQuery()).Versions[s.ID]
	if version > 1 || ackedVersion.Load() != 0 {
		t.Fatalf("one disk holds version 2, but the coordinator answered version %d and acked version %d",
			version, ackedVersion.Load())
	}

	f.proxy.SetFilter(nil)
	s.pushCells(coordinator, buildCell(0, 10, 20))
	f.requireAckedState()
}
