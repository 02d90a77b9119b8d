package replica

import (
	"slices"
	"time"

	"github.com/storesum/storesum/internal/aggregator/clearing"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// maxSessionsPerStore leaves room for connections that the gateway has abandoned. The oldest one is evicted.
const maxSessionsPerStore = 4

// firstPendingDelay, plus maintenanceInterval and a slow link's round trip, is under a gateway's reply timeout.
const firstPendingDelay = 500 * time.Millisecond

// Session is one gateway connection.
type Session struct {
	code    chain.StoreCode
	send    func(*wire.AggregatorMessage)
	store   *store // Nil until the first request.
	request *request
}

// request is a gateway's outstanding claim, push, restore or report of fenced days. A session has at most one, and a
// new message abandons it. A disk callback must therefore check that its request is still the session's.
type request struct {
	session        *Session
	message        *wire.GatewayMessage
	receivedAt     time.Duration
	isOnDisk       bool // The disk is reading or writing for this request.
	isAwaitingRead bool
	// nextPendingAt is the earliest time of the next pending message.
	nextPendingAt time.Duration

	promise  crdt.Promise  // Of a claim, once its epoch is chosen.
	quorumAt time.Duration // When a quorum was first seen to have promised.

	size       int // Of a push.
	admission  admissionState
	queue      *pushQueue
	admittedAt time.Duration
	isDiverged bool

	conflictNumber                        uint64 // Of a fenced gateway's report, once it is recorded.
	hasStartedBarrier, hasFinishedBarrier bool   // Likewise, before it is.
}

// NewSession returns a session for the authenticated gateway of store. send must not block.
func NewSession(store chain.StoreCode, send func(*wire.AggregatorMessage)) *Session {
	return &Session{code: store, send: send}
}

// CloseSession abandons the session's request.
func (n *Node) CloseSession(session *Session) {
	n.endRequest(session)
	if s := session.store; s != nil {
		s.sessions = slices.DeleteFunc(slices.Clone(s.sessions), func(other *Session) bool { return other == session })
		session.store = nil
	}
}

// HandleGatewayMessage processes any message other than hello.
func (n *Node) HandleGatewayMessage(session *Session, message *wire.GatewayMessage) {
	n.endRequest(session)
	now := n.GetTime()
	session.request = &request{session: session, message: message, receivedAt: now, nextPendingAt: now + firstPendingDelay}
	s := n.getStore(session.code)
	if s == nil {
		n.refuseRequest(session, wire.Refusal_UNAVAILABLE, "this aggregator is not a replica of the store")
		return
	}
	if session.store != s {
		if len(s.sessions) >= maxSessionsPerStore {
			n.refuseRequest(s.sessions[0], wire.Refusal_UNAVAILABLE, "the store has too many connections")
			n.CloseSession(s.sessions[0])
		}
		session.store, s.sessions = s, append(s.sessions, session)
	}
	if delta := message.GetPush(); delta != nil {
		if err := checkPush(s.code, delta); err != nil {
			n.refuseRequest(session, wire.Refusal_INVALID, err.Error())
			return
		}
		session.request.size = getDeltaSize(delta)
	}
	n.advanceRequest(session)
}

func (n *Node) endRequest(session *Session) {
	if session.request != nil {
		n.releaseAdmission(session.request)
		session.request = nil
	}
}

func (n *Node) replyToRequest(session *Session, reply *wire.AggregatorMessage) {
	if session.request != nil {
		reply.RequestId = session.request.message.RequestId
		n.endRequest(session)
		session.send(reply)
	}
}

func (n *Node) refuseRequest(session *Session, reason wire.Refusal_Reason, message string) {
	refusal := &wire.Refusal{Reason: reason, Message: message}
	n.replyToRequest(session, &wire.AggregatorMessage{Body: &wire.AggregatorMessage_Refusal{Refusal: refusal}})
}

// quorumGracePeriod lets a request outlast the exchange of entries that follows a peer's start or a new catalog.
const quorumGracePeriod = 200 * time.Millisecond

// advanceRequest takes the next step for the session's request. It refuses early wherever another replica can do
// better, since the gateway then tries that one.
func (n *Node) advanceRequest(session *Session) {
	r, s := session.request, session.store
	if r == nil {
		return
	}
	n.scheduleMaintenance(s)
	isDiskStalled := n.isDiskStalled()
	if r.isOnDisk && !isDiskStalled {
		return
	}
	responsive := n.selectResponsive(s.shard)
	switch {
	case s.mustRetryWrite || isDiskStalled:
		n.refuseRequest(session, wire.Refusal_UNAVAILABLE, "this aggregator cannot write to its disk")
	case !s.shard.isWriteQuorum(responsive):
		if n.GetTime()-r.receivedAt >= quorumGracePeriod {
			n.refuseRequest(session, wire.Refusal_UNAVAILABLE, "this aggregator cannot reach an in-sync majority of replicas")
		}
	// Without a ready quorum elsewhere, the request waits here: every replica would refuse it alike.
	case !s.local.isReady && s.shard.IsQuorum(responsive&s.selectReady()):
		n.refuseRequest(session, wire.Refusal_UNAVAILABLE, "this aggregator is recovering the store")
	case n.shouldRedirect(s, r):
		s.nextRedirectAt = n.GetTime() + redirectInterval
		n.counters.RedirectedPushes++
		n.refuseRequest(session, wire.Refusal_UNAVAILABLE, "this aggregator is much slower than the other replicas")
	case r.message.GetPush() != nil:
		n.advancePush(s, r)
	case r.message.GetClaim() != nil:
		n.advanceClaim(s, r)
	case r.message.GetRestore() != nil:
		n.serveRestore(s, r)
	case r.message.GetFencedDays() != nil:
		n.advanceFencedDays(s, r)
	default:
		n.refuseRequest(session, wire.Refusal_INVALID, "unknown request type")
	}
}

// maxReadCount bounds the disk reads for gateways, each of which can hold a store's whole history.
const maxReadCount = 4

// startRead reserves the store's one read for r. It returns nil if r must wait, and otherwise the function that ends
// the read and replies. The reservation outlasts an abandoned request.
func (n *Node) startRead(s *store, r *request) func(*wire.AggregatorMessage, error) {
	r.isAwaitingRead = true
	if s.isReading || n.readCount >= maxReadCount {
		return nil
	}
	s.isReading, r.isOnDisk = true, true
	n.readCount++
	return func(reply *wire.AggregatorMessage, err error) {
		s.isReading = false
		n.readCount--
		switch {
		case r.session.request != r:
			n.advanceStore(s)
		case err != nil:
			n.refuseRequest(r.session, wire.Refusal_UNAVAILABLE, err.Error())
		default:
			n.replyToRequest(r.session, reply)
		}
	}
}

func (n *Node) serveRestore(s *store, r *request) {
	finishRead := n.startRead(s, r)
	if finishRead == nil {
		return
	}
	fetch := &wire.Fetch{Store: s.code, Manifest: r.message.GetRestore()}
	n.Disk.ReadDelta(fetch, wire.Block_ROWS, func(delta *wire.Delta, err error) {
		// The gateway that knew the versions after the backup is gone too, so its successor takes over the doubt.
		if err == nil && crdt.IsRestored(delta.Summary.GetEpoch(), s.local.promise.Epoch) {
			delta.Summary = clearing.AddRestoreGap(delta.Summary, &n.catalog.Stores[s.code])
		}
		finishRead(&wire.AggregatorMessage{Body: &wire.AggregatorMessage_State{State: delta}}, err)
	})
}

// serveManifest answers a push that did not match its digest.
func (n *Node) serveManifest(s *store, r *request) {
	finishRead := n.startRead(s, r)
	if finishRead == nil {
		return
	}
	n.Disk.ReadManifest(s.code, func(manifest *wire.Manifest, err error) {
		finishRead(&wire.AggregatorMessage{Body: &wire.AggregatorMessage_Diverged{Diverged: manifest}}, err)
	})
}

// maintainRequests keeps gateways from timing out on local queues, where a retry would only add load. A request that
// waits for peers gets no pending message, so its gateway times out and tries another replica.
func (n *Node) maintainRequests(s *store, now time.Duration) {
	for _, session := range s.sessions {
		r := session.request
		switch {
		case r == nil:
		case !r.isOnDisk && !r.isAwaitingRead && r.admission != admissionQueued:
			if now-r.admittedAt >= maintenanceInterval {
				n.releaseAdmission(r) // It waits for peers, and must not block other shards.
			}
		case now >= r.nextPendingAt:
			r.nextPendingAt = now + wire.GetPendingInterval(now-r.receivedAt)
			pending := &wire.AggregatorMessage_Pending{Pending: true}
			session.send(&wire.AggregatorMessage{RequestId: r.message.RequestId, Body: pending})
		}
	}
}
