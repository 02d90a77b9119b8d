package aggregator

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// A gateway takes each hello response after the first as proof that, at the previous one, the chain had no catalog that
// it has not been sent. So the node sends one only if that catalog was confirmed, or else after a confirmed catalog.
// With is_catalog_confirmed, the first proves the same for the time of the hello. See journal/decisions/resumption.md.

const unconfirmedMessage = "the aggregator reaches no majority, so its catalog may be outdated"

var errCatalogUnconfirmed = status.Error(codes.Unavailable, unconfirmedMessage)

// maxConfirmationDelay is how long heartbeats gather for one confirmation. A later probe proves as much as an earlier
// one, and only the next heartbeat needs the result.
const maxConfirmationDelay = 500 * time.Millisecond

// sharedConfirmation is one confirmation of the catalog, for all sessions that have joined it before its start.
type sharedConfirmation struct {
	// start may be called any number of times.
	start func()
	// confirmed is the confirmed catalog, or nil. It is set before done is closed.
	confirmed *activeCatalog
	done      chan struct{}
}

// nextConfirmation holds the sharedConfirmation that has not started, if there is one.
type nextConfirmation struct {
	mutex   sync.Mutex
	pending *sharedConfirmation
}

// joinConfirmation returns a confirmation whose probes are sent after the call, and within maxConfirmationDelay.
func (n *Node) joinConfirmation() *sharedConfirmation {
	next := &n.nextConfirmation
	next.mutex.Lock()
	defer next.mutex.Unlock()
	if next.pending != nil {
		return next.pending
	}
	c := &sharedConfirmation{done: make(chan struct{})}
	confirm := func() {
		next.mutex.Lock()
		next.pending = nil // Sessions can join while this waits in the core's queue.
		next.mutex.Unlock()
		n.core.ConfirmCatalog(func(isConfirmed bool) {
			if isConfirmed {
				c.confirmed = n.active.Load()
			}
			close(c.done)
		})
	}
	c.start = sync.OnceFunc(func() { go n.queueUpdate(confirm) })
	time.AfterFunc(maxConfirmationDelay, c.start)
	next.pending = c
	return c
}

// isCurrent starts c, and reports whether it confirms active before ctx ends.
func (c *sharedConfirmation) isCurrent(ctx context.Context, active *activeCatalog) bool {
	c.start()
	select {
	case <-c.done:
		return c.confirmed == active
	case <-ctx.Done():
		return false
	}
}

// sentHelloResponse is the catalog of a hello response, and the confirmation that follows it.
type sentHelloResponse struct {
	active       *activeCatalog
	confirmation *sharedConfirmation
}

// confirmFirstHello reports whether the first hello response may have is_catalog_confirmed under active. It waits for
// at most the reply delay, after which the gateway asks with a second hello.
func (s *gatewaySession) confirmFirstHello(active *activeCatalog) bool {
	if s.lastHelloResponse.active != nil || !s.hello.Load().NeedsConfirmedCatalog {
		return false
	}
	ctx, cancel := context.WithTimeout(s.ctx, s.node.getReplyDelay())
	defer cancel()
	return s.node.joinConfirmation().isCurrent(ctx, active)
}

// startHelloConfirmation checks active in the background, so that no hello response waits for a round trip.
func (s *gatewaySession) startHelloConfirmation(active *activeCatalog, isConfirmed bool) {
	expectsSecondHello := s.lastHelloResponse.active == nil && !isConfirmed
	s.lastHelloResponse = sentHelloResponse{active, s.node.joinConfirmation()}
	if expectsSecondHello {
		s.lastHelloResponse.confirmation.start()
	}
}

// confirmLastHello reports whether the catalog of the last hello response was current. If not, it confirms the present
// one, or returns the error that sends the gateway to another aggregator.
func (s *gatewaySession) confirmLastHello() (wasCurrent bool, err error) {
	last := s.lastHelloResponse
	if last.active == nil || last.confirmation.isCurrent(s.ctx, last.active) {
		return true, nil
	}
	if s.ctx.Err() != nil {
		return false, context.Cause(s.ctx)
	}
	if !s.node.ConfirmCatalog(s.ctx) {
		return false, errCatalogUnconfirmed
	}
	return false, nil
}
