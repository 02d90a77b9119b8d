package clustertest

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/aggregator/budget"
	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/transport"
	"github.com/storesum/storesum/internal/wire"
)

// MessageFilter reports whether to deliver a message from one node to another. Calls are serialized.
type MessageFilter func(sourceID, targetID string, message proto.Message) bool

// Proxy terminates TLS in front of each aggregator, with the cluster's own bundles, and filters single messages. It
// joins fragments, so a filter sees whole messages.
type Proxy struct {
	// Bundles holds the bundle of each node, and Addresses the proxy's address for each aggregator, by id.
	Bundles   map[string]*bundle.Bundle
	Addresses map[string]string
	// ForwardsSubqueries is false at first, so that each aggregator answers only from its own replica.
	ForwardsSubqueries atomic.Bool

	mutex  sync.Mutex
	filter MessageFilter
}

// StartProxy starts a proxy that runs until the test ends. The caller points nodes at its Addresses. onListen,
// unless it is nil, gets those before the bundles are loaded, and so may recreate the chain.
func StartProxy(t testing.TB, cluster *localcluster.Cluster, onListen func(addresses map[string]string)) *Proxy {
	p := &Proxy{Bundles: map[string]*bundle.Bundle{}, Addresses: map[string]string{}}
	listeners := map[string]net.Listener{}
	for _, aggregator := range cluster.Aggregators {
		listener, err := net.Listen("tcp4", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		listeners[aggregator.ID], p.Addresses[aggregator.ID] = listener, listener.Addr().String()
	}
	if onListen != nil {
		onListen(p.Addresses)
	}
	for _, node := range cluster.ListNodes() {
		bundle, err := bundle.Load(node.BundleDirectory)
		if err != nil {
			t.Fatal(err)
		}
		p.Bundles[node.ID] = bundle
	}
	for _, aggregator := range cluster.Aggregators {
		listener, handler := listeners[aggregator.ID], &proxyHandler{Proxy: p, target: aggregator}
		config, ingestBudget := p.Bundles[aggregator.ID].BuildSyncServerTLS(), budget.New(2, nil)
		go transport.Serve(t.Context(), listener, config, ingestBudget, handler, handler, func(net.Addr, error) {})
	}
	return p
}

// SetFilter replaces the filter. A nil filter delivers everything. The previous one is not called after the return.
func (p *Proxy) SetFilter(filter MessageFilter) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.filter = filter
}

func (p *Proxy) shouldDeliver(sourceID, targetID string, message proto.Message) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.filter == nil || p.filter(sourceID, targetID, message)
}

type proxyHandler struct {
	wire.UnimplementedSyncServer
	wire.UnimplementedPeerServer
	*Proxy
	target *localcluster.Aggregator
}

// dialTarget connects to the target with the identity of the caller of an RPC.
func (h *proxyHandler) dialTarget(ctx context.Context) (callerID string, connection *grpc.ClientConn, err error) {
	callerID = transport.GetIdentity(ctx).ID
	config := h.Bundles[callerID].BuildSyncClientTLS(h.target.ID)
	config.NextProtos = []string{transport.PeerProtocol}
	identity := credentials.NewTLS(config)
	connection, err = grpc.NewClient("passthrough:///"+h.target.SyncAddress, grpc.WithTransportCredentials(identity))
	return callerID, connection, err
}

// joinFragments returns a function that receives whole messages. It passes each fragment's progress to report.
func joinFragments[Message proto.Message](
	receive func() (Message, error), getFragment func(Message) *wire.Fragment, report func(Message, *wire.Progress),
) func() (Message, error) {
	var assembler transport.Assembler
	return func() (Message, error) {
		for {
			message, err := receive()
			if err != nil || getFragment(message) == nil {
				return message, err
			}
			content := assembler.AddFragment(getFragment(message))
			report(message, assembler.GetProgress())
			if content != nil { // The content replaces the fragment, and the request id stays.
				assembler = transport.Assembler{}
				return message, proto.UnmarshalOptions{Merge: true}.Unmarshal(content, message)
			}
		}
	}
}

func forwardMessages[Message proto.Message](
	p *Proxy, sourceID, targetID string, receive func() (Message, error), send func(Message) error,
) error {
	for {
		message, err := receive()
		if err != nil {
			return err
		}
		if !p.shouldDeliver(sourceID, targetID, message) {
			continue
		}
		if err := send(message); err != nil {
			return err
		}
	}
}

func (h *proxyHandler) Connect(downstream wire.Sync_ConnectServer) error {
	storeID, connection, err := h.dialTarget(downstream.Context())
	if err != nil {
		return err
	}
	defer connection.Close()
	upstream, err := wire.NewSyncClient(connection).Connect(downstream.Context())
	if err != nil {
		return err
	}
	var mutex sync.Mutex
	sendReply := func(reply *wire.AggregatorMessage) error {
		mutex.Lock()
		defer mutex.Unlock()
		reply.NextMessageMs = 0 // A filter can delay messages, so the aggregator's promise does not hold.
		return sendInFragments(downstream, reply)
	}
	receiveRequest := joinFragments(downstream.Recv, (*wire.GatewayMessage).GetFragment,
		func(request *wire.GatewayMessage, progress *wire.Progress) {
			body := &wire.AggregatorMessage_Progress{Progress: progress}
			_ = sendReply(&wire.AggregatorMessage{RequestId: request.RequestId, Body: body}) // Recv reports a broken stream.
		})
	receiveReply := joinFragments(upstream.Recv, (*wire.AggregatorMessage).GetFragment,
		func(*wire.AggregatorMessage, *wire.Progress) {})
	go func() { _ = forwardMessages(h.Proxy, storeID, h.target.ID, receiveRequest, upstream.Send) }()
	return forwardMessages(h.Proxy, h.target.ID, storeID, receiveReply, sendReply)
}

// sendInFragments sends a reply of any size in messages that fit a frame.
func sendInFragments(stream wire.Sync_ConnectServer, reply *wire.AggregatorMessage) error {
	if proto.Size(reply) <= transport.FragmentBytes {
		return stream.Send(reply)
	}
	outgoing, err := transport.NewOutgoing(reply)
	for offset := 0; err == nil && offset < proto.Size(reply); offset += transport.FragmentBytes {
		body := &wire.AggregatorMessage_Fragment{Fragment: outgoing.GetFragment(offset, transport.FragmentBytes)}
		err = stream.Send(&wire.AggregatorMessage{RequestId: reply.RequestId, Body: body})
	}
	return err
}

func (h *proxyHandler) Send(downstream wire.Peer_SendServer) error {
	return h.forwardToPeer(downstream.Context(), func(send func(*wire.PeerMessage) error) error {
		for {
			message, err := downstream.Recv()
			if err == nil {
				err = send(message)
			}
			if err != nil {
				return err
			}
		}
	})
}

func (h *proxyHandler) Transfer(downstream wire.Peer_TransferServer) error {
	return h.forwardToPeer(downstream.Context(), func(send func(*wire.PeerMessage) error) error {
		return new(transport.Link).ReceiveTransfers(downstream, send)
	})
}

func (h *proxyHandler) CallRepair(ctx context.Context, request *wire.RepairRequest) (*wire.RepairReport, error) {
	return forwardCall(ctx, h, wire.PeerClient.CallRepair, request)
}

func (h *proxyHandler) Call(ctx context.Context, request *wire.Payload) (*wire.Payload, error) {
	if !h.ForwardsSubqueries.Load() {
		return h.UnimplementedPeerServer.Call(ctx, request)
	}
	return forwardCall(ctx, h, wire.PeerClient.Call, request)
}

// forwardCall filters the request of a unary RPC, and not its reply.
func forwardCall[Request proto.Message, Reply any](
	ctx context.Context, h *proxyHandler,
	call func(wire.PeerClient, context.Context, Request, ...grpc.CallOption) (*Reply, error), request Request,
) (*Reply, error) {
	sourceID, connection, err := h.dialTarget(ctx)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	if !h.shouldDeliver(sourceID, h.target.ID, request) {
		return nil, status.Error(codes.Unavailable, "the filter has dropped the request")
	}
	return call(wire.NewPeerClient(connection), ctx, request)
}

// forwardToPeer passes relay a function that filters a message, and sends it on the target's live queue.
func (h *proxyHandler) forwardToPeer(ctx context.Context, relay func(func(*wire.PeerMessage) error) error) error {
	sourceID, connection, err := h.dialTarget(ctx)
	if err != nil {
		return err
	}
	defer connection.Close()
	upstream, err := wire.NewPeerClient(connection).Send(ctx)
	if err != nil {
		return err
	}
	return relay(func(message *wire.PeerMessage) error {
		if !h.shouldDeliver(sourceID, h.target.ID, message) {
			return nil
		}
		return upstream.Send(message)
	})
}
