package aggregator

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/storesum/storesum/internal/wire"
)

// A gateway that times out or is refused dials the next replica, and the handshake costs more than its push. So that
// overload cannot feed itself, a busy aggregator keeps its gateways: it shows that it is alive, and sends few away.
// See journal/decisions/ingest-overload.md.
const (
	// A request without an answer gets a pending message after the reply delay, so that its gateway can soon tell a busy
	// aggregator from a paused one. The delay grows with each storesPerReplyDelay gateways, as a storm's length does.
	minReplyDelay       = 80 * time.Millisecond
	storesPerReplyDelay = 500
	// maxStalledDelays is the number of reply delays after which a request that waits for peers gets no more pending
	// messages. Another replica may reach those peers.
	maxStalledDelays = 16

	// maxRedirectsPerSecond bounds the refusals that end a connection. The others ask for a retry after retryDelay.
	maxRedirectsPerSecond = 500
	maxRedirectBurst      = 1000
	retryDelay            = time.Second
)

// unansweredRequest is a session's outstanding request. The sending goroutine owns stalledAt.
type unansweredRequest struct {
	id                    uint64
	receivedAt, stalledAt time.Time
}

func (n *Node) getReplyDelay() time.Duration {
	catalog := n.GetCatalog()
	return minReplyDelay * time.Duration(1+len(catalog.Stores)/len(catalog.Aggregators)/storesPerReplyDelay)
}

func (s *gatewaySession) startPendingTimer(requestID uint64) {
	now, delay := time.Now(), s.node.getReplyDelay()
	s.unanswered.Store(&unansweredRequest{requestID, now, now.Add(maxStalledDelays * delay)})
	s.pendingTimer.Reset(delay)
}

// trackReply follows a message of the core, and reports whether pendingTimer stands in for it.
func (s *gatewaySession) trackReply(reply *wire.AggregatorMessage) (isAbsorbed bool) {
	request := s.unanswered.Load()
	if request == nil || request.id != reply.RequestId {
		return false
	}
	if reply.GetPending() { // The request is in a local queue.
		coreInterval := wire.GetPendingInterval(time.Since(request.receivedAt))
		request.stalledAt = time.Now().Add(coreInterval + maxStalledDelays*s.node.getReplyDelay())
		return true
	}
	if s.unanswered.CompareAndSwap(request, nil) {
		s.pendingTimer.Stop()
	}
	return false
}

func (s *gatewaySession) sendPending() error {
	request := s.unanswered.Load()
	if request == nil || time.Now().After(request.stalledAt) {
		return nil
	}
	delay := max(s.node.getReplyDelay(), wire.GetPendingInterval(time.Since(request.receivedAt)))
	s.pendingTimer.Reset(delay)
	return s.stream.Send(&wire.AggregatorMessage{
		RequestId:     request.id,
		Body:          &wire.AggregatorMessage_Pending{Pending: true},
		NextMessageMs: uint32(delay.Milliseconds()),
	})
}

func newRedirectLimiter() *rate.Limiter {
	return rate.NewLimiter(maxRedirectsPerSecond, maxRedirectBurst)
}

// limitRedirects turns a refusal that would end the connection into a request to retry, if too many have done so.
func (n *Node) limitRedirects(refusal *wire.Refusal) {
	if refusal.Reason == wire.Refusal_UNAVAILABLE && refusal.RetryAfterMs == 0 && !n.redirects.Allow() {
		refusal.RetryAfterMs = uint32(retryDelay.Milliseconds())
	}
}
