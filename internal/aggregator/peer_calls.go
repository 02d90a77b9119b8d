package aggregator

import (
	"context"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/chain/signed"
	"github.com/storesum/storesum/internal/pki"
	"github.com/storesum/storesum/internal/transport"
	"github.com/storesum/storesum/internal/transport/rpc"
	"github.com/storesum/storesum/internal/wire"
)

// CallPeer sends a sub-query to the aggregator nodeID.
func (n *Node) CallPeer(ctx context.Context, nodeID string, request []byte) ([]byte, error) {
	active := n.active.Load()
	if link := active.links[nodeID]; link != nil {
		link.wasCalled.Store(true)
		link.callCount.Add(1)
		defer link.callCount.Add(-1)
	}
	payload := &wire.Payload{Data: request, ChainRevision: active.catalog.Revision, HeaderDigest: active.headerDigest}
	return active.sendRequest(ctx, nodeID, transport.MethodSubquery, payload)
}

// CallFleetPeer implements fleet.Node.
func (n *Node) CallFleetPeer(ctx context.Context, nodeID string, request *wire.FleetRequest) (*wire.FleetReply, error) {
	return callMethod(ctx, n, nodeID, transport.MethodFleet, request, &wire.FleetReply{})
}

// ExchangeUserData implements userdata.Node.
func (n *Node) ExchangeUserData(ctx context.Context, nodeID string, request *wire.UserData) (*wire.UserData, error) {
	return callMethod(ctx, n, nodeID, transport.MethodUserData, request, &wire.UserData{})
}

// callMethod returns reply, filled in by the aggregator nodeID, or nil and an error.
func callMethod[Reply proto.Message](
	ctx context.Context, n *Node, nodeID string, method rpc.Method, request proto.Message, reply Reply,
) (none Reply, err error) {
	encoded, err := n.active.Load().sendRequest(ctx, nodeID, method, request)
	if err == nil {
		err = proto.Unmarshal(encoded, reply)
	}
	if err != nil {
		return none, err
	}
	return reply, nil
}

func (v *activeCatalog) sendRequest(
	ctx context.Context, nodeID string, method rpc.Method, request proto.Message,
) ([]byte, error) {
	link := v.links[nodeID]
	if link == nil {
		return nil, fmt.Errorf("aggregator %s is not in the catalog", nodeID)
	}
	encoded, err := proto.Marshal(request)
	if err != nil {
		return nil, err
	}
	return link.Call(ctx, method, encoded)
}

func (s *peerServer) answerCall(
	ctx context.Context, caller pki.Identity, method rpc.Method, encoded []byte,
) ([]byte, error) {
	n, active := s.node, s.node.active.Load()
	if active.findLink(caller) == nil {
		return nil, errRevoked
	}
	switch method {
	case transport.MethodPing:
		return nil, nil
	case transport.MethodSubquery:
		return s.answerSubquery(ctx, active, encoded)
	case transport.MethodFrames:
		return nil, n.cutHost.receiveFrames(active, encoded)
	case transport.MethodFleet:
		return answerMessage(encoded, &wire.FleetRequest{}, n.fleet.HandleRequest)
	case transport.MethodUserData:
		return answerMessage(encoded, &wire.UserData{}, n.userData.HandleExchange)
	case transport.MethodRepair:
		return answerMessage(encoded, &wire.RepairRequest{}, func(request *wire.RepairRequest) (*wire.RepairReport, error) {
			return n.buildRepairReport(ctx, request)
		})
	}
	return nil, status.Errorf(codes.Unimplemented, "method %d is unknown", method)
}

func (s *peerServer) answerSubquery(ctx context.Context, active *activeCatalog, encoded []byte) ([]byte, error) {
	request := &wire.Payload{}
	if err := proto.Unmarshal(encoded, request); err != nil {
		return nil, err
	}
	// handleCall compares only the revisions, which two forks can share.
	if request.ChainRevision == active.catalog.Revision && request.HeaderDigest != active.headerDigest {
		return nil, status.Error(codes.FailedPrecondition, signed.ErrFork.Error())
	}
	return s.handleCall(ctx, request.Data)
}

// answerMessage decodes encoded into request, and returns the encoding of handle's reply.
func answerMessage[Request, Reply proto.Message](
	encoded []byte, request Request, handle func(Request) (Reply, error),
) ([]byte, error) {
	if err := proto.Unmarshal(encoded, request); err != nil {
		return nil, err
	}
	reply, err := handle(request)
	if err != nil {
		return nil, err
	}
	return proto.Marshal(reply)
}
