package replica

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

func TestPushesArePacedOnlyWhileQueriesAreInProgress(t *testing.T) {
	const storeCount = 4000
	drainTime := drainTimes[wire.PriorityLive]
	for queryCount, expected := range []time.Duration{0, drainTime} {
		s := newStalledNode(storeCount)
		s.node.CountQueries, s.node.MaxQueuedPushBytes = func() int { return queryCount }, 1<<30
		for store := range chain.StoreCode(storeCount) {
			s.sendPush(store, nil)
		}
		if !s.node.HasLiveBurst() {
			t.Errorf("HasLiveBurst is false with %d queued pushes", storeCount)
		}
		for index := range storeCount {
			for index == len(s.operations) && s.now < time.Minute {
				s.now += TickInterval
				s.node.Flush()
			}
			s.operations[index](crdt.ErrInvalid) // A refusal frees the window without a publication.
			s.node.Flush()
		}
		if s.node.HasLiveBurst() {
			t.Error("HasLiveBurst is true with an empty queue")
		}
		if s.now > expected*101/100 || s.now < expected*9/10 {
			t.Errorf("with %d queries the queue drained in %s, expected about %s", queryCount, s.now, expected)
		}
	}
}

func TestSmallPushAfterAnOutageIsBacklog(t *testing.T) {
	n, session := &Node{}, &Session{store: &store{summary: &wire.Summary{ReleasedThrough: 3600}}}
	for hourCount, expected := range map[int64]wire.Priority{1: wire.PriorityLive, 9: wire.PriorityBacklog} {
		push := &wire.GatewayMessage_Push{Push: &wire.Delta{Summary: &wire.Summary{ReleasedThrough: 3600 * (1 + hourCount)}}}
		if n.selectQueue(&request{session: session, message: &wire.GatewayMessage{Body: push}}) != &n.pushQueues[expected] {
			t.Errorf("a push of %d hours is not in the queue of priority %v", hourCount, expected)
		}
	}
}
