package aggregator

import (
	"github.com/storesum/storesum/internal/aggregator/replica"
	"github.com/storesum/storesum/internal/wire"
)

// confirmRequest passes request to the core once the catalog is confirmed, because a shard's quorum need not know of
// the gateway's revocation. The request has been checked under active, and replaces any earlier one that still waits.
// It runs on the core's goroutine: a wait in the session's own made a storm ten times as long.
func (s *gatewaySession) confirmRequest(session *replica.Session, request *wire.GatewayMessage, active *activeCatalog) {
	s.requestCount++
	s.unconfirmedRequest = request
	n, requestNumber := s.node, s.requestCount
	n.core.ConfirmCatalog(func(isConfirmed bool) {
		waiting := s.unconfirmedRequest
		if waiting == nil || requestNumber != s.requestCount {
			return
		}
		s.unconfirmedRequest = nil
		switch {
		case s.isRevoked():
			s.stop(errRevoked)
		case !isConfirmed:
			refusal := &wire.Refusal{Reason: wire.Refusal_UNAVAILABLE, Message: unconfirmedMessage}
			body := &wire.AggregatorMessage_Refusal{Refusal: refusal}
			s.queueReply(&wire.AggregatorMessage{RequestId: waiting.RequestId, Body: body})
		case n.active.Load() == active || !s.refuseOutdatedRequest(waiting):
			s.pushed = waiting.GetPush().GetSummary()
			n.core.HandleGatewayMessage(session, waiting)
		}
	})
}

// queueCoreReply holds back a reply until a cut has its effect. The gateway gets pending messages meanwhile.
func (s *gatewaySession) queueCoreReply(reply *wire.AggregatorMessage) {
	s.node.cuts.SendReply(s.store, s.pushed, reply, s.queueReply)
}

// refuseOutdatedRequest reports whether the gateway's catalog disqualifies request. If so, it replies or ends the
// session.
func (s *gatewaySession) refuseOutdatedRequest(request *wire.GatewayMessage) bool {
	refusal, err := s.buildCatalogRefusal(request)
	if err != nil {
		s.stop(err)
	} else if refusal != nil {
		s.queueHelloResponse() // The gateway gets the catalog before the refusal, even if no broadcast has reached it.
		s.queueReply(refusal)
	}
	return err != nil || refusal != nil
}
