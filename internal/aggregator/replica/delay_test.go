package replica

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/wire"
)

// distantFixture is a replica "a" whose peers answer each probe after roundTrip, and report the delay peerDelay.
type distantFixture struct {
	*repairFixture
	roundTrip, peerDelay time.Duration
	replies              map[time.Duration][]func() // By the time of their arrival.
}

func newDistantFixture(roundTrip, peerDelay time.Duration) *distantFixture {
	f := &distantFixture{
		&repairFixture{stalledNode: newStalledNode(1, "b", "c")}, roundTrip, peerDelay, map[time.Duration][]func(){},
	}
	f.node.Network = f
	f.runFor(2 * time.Second)
	return f
}

func (f *distantFixture) Send(nodeID string, _ wire.Priority, message *wire.PeerMessage) {
	if probe, arrival := message.GetProbe(), f.now+f.roundTrip; probe != nil {
		f.replies[arrival] = append(f.replies[arrival], func() {
			f.receiveMessage(nodeID, &wire.PeerMessage{Body: &wire.PeerMessage_Status{Status: &wire.Status{
				ProbeId: probe.Id, ProbeIncarnation: message.Incarnation, ToSequence: 1,
				Entries: []*wire.Entry{{Ready: true}}, DelayMs: uint32(f.peerDelay.Milliseconds()),
			}}})
		})
	}
}

func (f *distantFixture) runFor(duration time.Duration) {
	for range duration / TickInterval {
		f.advanceTime(TickInterval)
		for _, deliver := range f.replies[f.now] {
			deliver()
		}
	}
}

func TestBarriersAcrossSitesTakeOneRoundTrip(t *testing.T) {
	const roundTrip, barrierCount = 18 * TickInterval, 100
	f, passedCount := newDistantFixture(roundTrip, roundTrip/2), 0
	for range barrierCount {
		deadline := f.now + roundTrip + TickInterval
		f.node.StartBarrier(f.node.catalog.Placement.Number, []uint32{0}, func(unavailable []uint32, err error) {
			if len(unavailable) == 0 && err == nil && f.now <= deadline {
				passedCount++
			}
		})
		f.node.Flush()
		f.runFor(TickInterval)
	}
	f.runFor(barrierTimeout)
	if passedCount != barrierCount || f.node.IsSlow() {
		t.Errorf("%d of %d barriers passed in one round trip; slow=%t", passedCount, barrierCount, f.node.IsSlow())
	}
}

func TestSlowReplicaRedirectsAStoreOnceAndRecovers(t *testing.T) {
	f := newDistantFixture(100*TickInterval, time.Millisecond)
	var refusals []*wire.Refusal
	session := NewSession(0, func(reply *wire.AggregatorMessage) { refusals = append(refusals, reply.GetRefusal()) })
	for range 2 {
		delta := &wire.Delta{FromVersion: 1, Summary: &wire.Summary{Epoch: 1, Version: 2}}
		f.node.HandleGatewayMessage(session, &wire.GatewayMessage{Body: &wire.GatewayMessage_Push{Push: delta}})
	}
	if !f.node.IsSlow() || f.node.GetCounters().RedirectedPushes != 1 || len(refusals) != 2 || refusals[1] != nil {
		t.Errorf("slow=%t and refusals=%v, expected a redirect and then a rewind", f.node.IsSlow(), refusals)
	}
	f.roundTrip = TickInterval
	f.runFor(2 * time.Second)
	if f.node.IsSlow() {
		t.Error("the replica is still slow 2 s after its links have recovered")
	}
}

func TestOnlyADiskThatStaysSlowerThanThePeersMarksTheReplica(t *testing.T) {
	const slow, fast = 50 * TickInterval, TickInterval
	for name, test := range map[string]struct {
		syncDurations []time.Duration
		peerDelay     time.Duration
		isSlow        bool
	}{
		"one slow disk":      {[]time.Duration{slow, slow, slow}, fast, true},
		"single stalls":      {[]time.Duration{fast, 5 * slow, fast, slow}, fast, false},
		"equally slow disks": {[]time.Duration{slow, slow, slow}, slow, false},
	} {
		f, wasSlow := newDistantFixture(TickInterval, test.peerDelay), false
		for _, duration := range test.syncDurations {
			f.node.RecordSync(duration)
			f.runFor(slow)
			wasSlow = wasSlow || f.node.IsSlow()
		}
		if isConfirmed := f.node.detector.IsConfirmedSlow(f.now); wasSlow != test.isSlow || isConfirmed != test.isSlow {
			t.Errorf("%s: wasSlow=%t and isConfirmed=%t, expected %t", name, wasSlow, isConfirmed, test.isSlow)
		}
		f.runFor(3 * time.Second)
		if f.node.IsSlow() {
			t.Errorf("%s: the replica is still slow 3 s after its last sync", name)
		}
	}
}
