package aggregator

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// A gateway takes each hello response after the first as proof that, at the previous one, the chain had no catalog that
// it has not been sent. So the node sends one only if that catalog was confirmed, or else after a confirmed catalog.

const unconfirmedMessage = "the aggregator reaches no majority, so its catalog may be outdated"

var errCatalogUnconfirmed = status.Error(codes.Unavailable, unconfirmedMessage)

// startHelloConfirmation checks active in the background, so that no hello response waits for a round trip.
func (s *gatewaySession) startHelloConfirmation(active *activeCatalog) {
	n, result := s.node, make(chan bool, 1)
	s.wasCatalogCurrent = result
	go n.queueGatewayUpdate(func() {
		n.core.ConfirmCatalog(func(isConfirmed bool) { result <- isConfirmed && n.active.Load() == active })
	})
}

// confirmLastHello reports whether the catalog of the last hello response was current. If not, it confirms the present
// one, or returns the error that sends the gateway to another aggregator.
func (s *gatewaySession) confirmLastHello() (wasCurrent bool, err error) {
	if s.wasCatalogCurrent == nil {
		return true, nil
	}
	select {
	case wasCurrent = <-s.wasCatalogCurrent:
	case <-s.ctx.Done():
		return false, context.Cause(s.ctx)
	}
	if !wasCurrent && !s.node.ConfirmCatalog(s.ctx) {
		return false, errCatalogUnconfirmed
	}
	return wasCurrent, nil
}
