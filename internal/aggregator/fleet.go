package aggregator

import (
	"context"

	"github.com/storesum/storesum/internal/aggregator/fleet"
	"github.com/storesum/storesum/internal/transport"
	"github.com/storesum/storesum/internal/wire"
)

// GetFleet returns the service for the stores' certificates and health.
func (n *Node) GetFleet() *fleet.Service { return n.fleet }

func (s *syncServer) IssueCertificate(
	ctx context.Context, request *wire.CertificateRequest,
) (*wire.CertificateReply, error) {
	return s.node.fleet.IssueCertificate(ctx, transport.GetIdentity(ctx), request)
}

func (s *gatewaySession) queueGapClearing(days *wire.DayRange) {
	s.queueReply(&wire.AggregatorMessage{Body: &wire.AggregatorMessage_ClearGaps{ClearGaps: days}})
}
