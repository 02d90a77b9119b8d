package aggregator

import (
	"cmp"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/signed"
	"github.com/storesum/storesum/internal/pki"
	"github.com/storesum/storesum/internal/wire"
)

func checkHello(identity pki.Identity, hello *wire.GatewayMessage) error {
	if err := hello.CheckGatewayVersion(); err != nil {
		return status.Errorf(codes.FailedPrecondition, "store %s: %v, which keeps recording", identity.ID, err)
	}
	return nil
}

// admitGateway returns the code of the store whose stream starts with hello, after any hand-back.
func (n *Node) admitGateway(
	stream wire.Sync_ConnectServer, identity pki.Identity, hello *wire.GatewayMessage,
) (chain.StoreCode, error) {
	if n.active.Load().isRevoked(identity) {
		return 0, errRevoked
	}
	if _, isHello := hello.Body.(*wire.GatewayMessage_Hello); !isHello {
		return 0, status.Error(codes.InvalidArgument, "the first message of a stream must be a hello")
	}
	if err := checkHello(identity, hello); err != nil {
		return 0, err
	}
	if len(hello.HeaderHash) > 0 {
		err := (&handBack{n, stream, identity.ID, signed.ParseHash(hello.HeaderHash)}).adoptSnapshot()
		if err != nil {
			return 0, status.Errorf(codes.FailedPrecondition, "aggregator %s cannot adopt the gateway's chain revision %d: %s",
				n.GetID(), hello.GetHello(), status.Convert(err).Message())
		}
	}
	active := n.active.Load()
	store, isKnown := active.index.Stores[identity.ID]
	if !isKnown {
		return 0, status.Errorf(codes.NotFound, "store %s is not in this aggregator's catalog", identity.ID)
	}
	return store, active.checkEntry(store)
}

// buildCatalogRefusal returns nil unless the gateway's catalog disqualifies request. An error ends the session.
func (s *gatewaySession) buildCatalogRefusal(request *wire.GatewayMessage) (*wire.AggregatorMessage, error) {
	active, hello := s.node.active.Load(), s.hello.Load()
	var cause error
	err := active.checkEntry(s.store)
	if len(hello.HeaderHash) == 0 {
		cause, err = s.checkProducts(active), cmp.Or(err, s.checkCatalogRevision(active))
	} else if !active.snapshot.IsInGeneration(signed.ParseHash(hello.HeaderHash)) {
		// The gateway sends another hello if it can install the recovered catalog, which may have changed its codes.
		refusal := buildRetryRefusal(request.RequestId, errors.New("install the recovered catalog first"))
		refusal.GetRefusal().RetryAfterMs = uint32(minReplyDelay.Milliseconds())
		return refusal, err
	}
	cause = cmp.Or(cause, active.checkPushRevision(request))
	if cause == nil {
		return nil, err
	}
	body := &wire.AggregatorMessage_Refusal{Refusal: &wire.Refusal{Message: cause.Error()}}
	return &wire.AggregatorMessage{RequestId: request.RequestId, Body: body}, err
}
