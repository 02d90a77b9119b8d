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
	"github.com/storesum/storesum/internal/transport/rpc"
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
		go transport.Serve(t.Context(), listener, config, ingestBudget, handler, handler.servePeer, func(net.Addr, error) {})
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
	*Proxy
	target *localcluster.Aggregator
}

// dialTarget connects to the target with the identity of the caller of an RPC.
func (h *proxyHandler) dialTarget(ctx context.Context) (callerID string, connection *grpc.ClientConn, err error) {
	callerID = transport.GetIdentity(ctx).ID
	config := h.Bundles[callerID].BuildSyncClientTLS(h.target.ID)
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

// DialPeer returns a connection to target with the identity of caller. It discards the target's messages.
func DialPeer(
	ctx context.Context, caller *bundle.Bundle, target *localcluster.Aggregator, traffic transport.Traffic,
) (*rpc.Conn, error) {
	connection, config := rpc.NewConn(), caller.BuildSyncClientTLS(target.ID)
	if err := transport.DialPeer(ctx, connection, traffic, target.SyncAddress, config, transport.DialTCP); err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { connection.Close(ctx.Err()) })
	go func() { _ = connection.Serve() }()
	return connection, nil
}

// servePeer sends the messages of either priority on a live connection to the target.
func (h *proxyHandler) servePeer(downstream transport.PeerConnection) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	sourceID, traffic := downstream.Identity.ID, transport.TrafficLive
	if downstream.Traffic == transport.TrafficCalls {
		traffic = downstream.Traffic
	}
	upstream, err := DialPeer(ctx, h.Bundles[sourceID], h.target, traffic)
	if err != nil {
		return err
	}
	go func() {
		<-upstream.Done()
		downstream.Close(upstream.Err())
	}()
	downstream.SetHandler(func(ctx context.Context, method rpc.Method, request []byte) ([]byte, error) {
		if err := h.filterCall(sourceID, method, request); err != nil {
			return nil, err
		}
		return upstream.Call(ctx, method, request)
	})
	forwardMessage := func(message *wire.PeerMessage) error {
		if !h.shouldDeliver(sourceID, h.target.ID, message) {
			return nil
		}
		return upstream.Send(message)
	}
	if downstream.Traffic == transport.TrafficBacklog {
		return new(transport.Link).ReceiveTransfers(downstream.Conn, forwardMessage)
	}
	for err == nil {
		message := &wire.PeerMessage{}
		err = downstream.Receive(message)
		if err == nil {
			err = forwardMessage(message)
		}
	}
	return err
}

// filterCall returns nil if the request is to be forwarded. No reply is filtered.
func (h *proxyHandler) filterCall(sourceID string, method rpc.Method, encoded []byte) error {
	var request proto.Message
	switch {
	case method == transport.MethodPing:
		return nil
	case method == transport.MethodRepair:
		request = &wire.RepairRequest{}
	case method == transport.MethodFrames:
		request = &wire.CutFrames{}
	case method == transport.MethodSubquery && h.ForwardsSubqueries.Load():
		request = &wire.Payload{}
	default:
		return status.Errorf(codes.Unimplemented, "the proxy does not forward method %d", method)
	}
	if proto.Unmarshal(encoded, request) != nil || !h.shouldDeliver(sourceID, h.target.ID, request) {
		return status.Error(codes.Unavailable, "the filter has dropped the request")
	}
	return nil
}
