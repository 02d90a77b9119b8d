package cut

import (
	"slices"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// ackTimeout bounds the waits of abandoned requests. It exceeds a takeover whose barrier times out.
const ackTimeout = 3 * time.Second

// lateAckDelay, plus four round trips, is twice the wait of an ack whose commit has just missed a cut.
const lateAckDelay = 2 * maxCutInterval

// HasLateAcks reports whether the cuts of any shard advance, but have fallen behind its commits. Fewer commits would
// not help a shard whose cuts have stopped.
func (n *Node) HasLateAcks() bool {
	now := n.GetTime()
	lateDeadline := now + ackTimeout - lateAckDelay - 4*n.GetRoundTrip()
	return slices.ContainsFunc(n.shards, func(sh *shard) bool {
		if sh.replica == nil {
			return false
		}
		q := &sh.replica.acks
		return len(q.waits) > 0 && q.waits[0].deadline < lateDeadline && now < q.lastCutAt+ackTimeout
	})
}

// ackQueue holds the replies to gateways that wait for a cut.
//
// Invariant A3: a reply is sent only once a confirmed cut has its effect. By V1 and A1, each later answer has it too.
type ackQueue struct {
	waits []ackWait // Ascending by deadline.
	// checkedCount counts the first waits, which the cut checkedID does not end.
	checkedCount int
	checkedID    ID
	// lastCutAt is when checkedID changed.
	lastCutAt time.Duration
}

type ackWait struct {
	isMet    func(confirmed *Cut) bool
	deadline time.Duration
	done     func(isVisible bool)
}

// hasState reports whether c has pushed or a successor of it. A cut from before a total loss can have a higher head.
func (c *Cut) hasState(store chain.StoreCode, pushed *wire.Summary) bool {
	held := c.GetStore(store).State
	return !held.Less(crdt.GetHead(pushed)) && held.HistoryID == pushed.GetHistoryId()
}

// takeFinished removes the waits that confirmed or the time ends, and returns their calls.
func (q *ackQueue) takeFinished(confirmed *Cut, now time.Duration) (calls []func()) {
	if confirmed.ID != q.checkedID {
		q.lastCutAt = now
	}
	if confirmed.ID != q.checkedID || len(q.waits) > 0 && now >= q.waits[0].deadline {
		q.checkedID, q.checkedCount = confirmed.ID, 0
	}
	remaining := slices.DeleteFunc(q.waits[q.checkedCount:], func(w ackWait) bool {
		isMet := w.isMet(confirmed)
		if !isMet && now < w.deadline {
			return false
		}
		calls = append(calls, func() { w.done(isMet) })
		return true
	})
	q.checkedCount += len(remaining)
	q.waits = q.waits[:q.checkedCount]
	return calls
}

// SendReply calls send with the Replica's reply to a request of the gateway of store, once every later answer shows its
// effect, or else with a refusal. pushed is the request's summary, if it is a push.
//
// An announcement or a partial version is acked as soon as it is durable. The gateway does not report it as acked, and
// sends its next push only then, so a release would otherwise wait for two cuts, and a backlog for one for each part.
func (n *Node) SendReply(
	store chain.StoreCode, pushed *wire.Summary, reply *wire.AggregatorMessage, send func(*wire.AggregatorMessage),
) {
	finishWait := func(isVisible bool) {
		if !isVisible {
			refusal := &wire.Refusal{Reason: wire.Refusal_UNAVAILABLE, Message: "the replicas have not confirmed a cut in time"}
			reply = &wire.AggregatorMessage{RequestId: reply.RequestId, Body: &wire.AggregatorMessage_Refusal{Refusal: refusal}}
		}
		send(reply)
	}
	switch _, isAck := reply.Body.(*wire.AggregatorMessage_Ack); {
	case isAck && len(pushed.GetBaseVersions()) == 0:
		n.waitForState(store, pushed, finishWait)
	case reply.GetConflictSaved():
		n.WaitForBarrier(store, finishWait)
	default:
		send(reply)
	}
}

// waitForState calls done, from a later Flush, with whether every later answer has pushed or a later state of store.
func (n *Node) waitForState(store chain.StoreCode, pushed *wire.Summary, done func(isVisible bool)) {
	n.addAckWait(n.getStoreReplica(store), func(c *Cut) bool { return c.hasState(store, pushed) }, done)
}

// WaitForBarrier is waitForState for all that a read barrier on the shard of store would show now, such as a saved
// conflict. It costs the sealer a barrier.
func (n *Node) WaitForBarrier(store chain.StoreCode, done func(isVisible bool)) {
	r := n.getStoreReplica(store)
	var request ID
	if r != nil {
		n.lastRequest.Sequence++
		request, r.request = n.lastRequest, n.lastRequest
	}
	n.addAckWait(r, func(c *Cut) bool { return c.Covers(request) }, done)
}

func (n *Node) getStoreReplica(store chain.StoreCode) *shardReplica {
	return n.shards[n.catalog.Stores[store].Shard].replica
}

// addAckWait fails the wait if r is nil, since the shard has moved away.
func (n *Node) addAckWait(r *shardReplica, isMet func(*Cut) bool, done func(isVisible bool)) {
	if r == nil {
		n.calls = append(n.calls, func() { done(false) })
	} else {
		r.acks.waits = append(r.acks.waits, ackWait{isMet, n.GetTime() + ackTimeout, done})
		r.view.hasChanged = true
	}
}
