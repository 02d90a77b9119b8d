package links

import (
	"context"
	"math"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/crdt/crdttest"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/transport"
	"github.com/storesum/storesum/internal/transport/rpc"
	"github.com/storesum/storesum/internal/wire"
)

// openConnection connects to agg-0 with the bundle at path.
func (f *fixture) openConnection(path string) *grpc.ClientConn {
	config := f.loadBundle(path).BuildSyncClientTLS("agg-0")
	connection, err := transport.NewGatewayClient(formatAddress(0), config, f.dialDirectly)
	f.requireNoError(err)
	context.AfterFunc(f.ctx, func() { connection.Close() })
	return connection
}

func (f *fixture) sendRequests(requests ...*wire.GatewayMessage) wire.Sync_ConnectClient {
	ctx, cancel := context.WithTimeout(f.ctx, 30*time.Second)
	f.Cleanup(cancel)
	stream, err := wire.NewSyncClient(f.openConnection("stores/S1")).Connect(ctx)
	f.requireNoError(err)
	for _, request := range requests {
		f.requireNoError(stream.Send(request))
	}
	return stream
}

// newHello returns the hello of a gateway with the unsigned revision 1.
func newHello() *wire.GatewayMessage {
	return &wire.GatewayMessage{
		Body: &wire.GatewayMessage_Hello{Hello: 1}, Downloads: []*wire.Progress{{}}, ProtocolVersion: wire.ProtocolVersion,
	}
}

// readUntilError returns the status code with which a stream ends.
func readUntilError[Message any](receive func() (Message, error)) codes.Code {
	for {
		if _, err := receive(); err != nil {
			return status.Code(err)
		}
	}
}

func TestStoreHoldsOneUnreadRestore(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startAggregators(nil)
		source := &crdttest.Source{}
		releaseDenseDays(source, 20)
		f.startGateway(uplink.Config{Source: source, Dial: f.dialDirectly})
		f.waitForAck(source)
		restore := &wire.GatewayMessage{RequestId: 1, Body: &wire.GatewayMessage_Restore{Restore: &wire.Manifest{}}}
		var streams []wire.Sync_ConnectClient
		for range 3 {
			streams = append(streams, f.sendRequests(newHello(), restore))
			time.Sleep(time.Second)
		}
		for index, expected := range []codes.Code{codes.Aborted, codes.Aborted, codes.DeadlineExceeded} {
			if code := readUntilError(streams[index].Recv); code != expected {
				f.Errorf("stream %d ended with %s, expected %s", index, code, expected)
			}
		}
	})
}

func TestMalformedFragmentsChangeNothing(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startAggregator(0, f.dialDirectly)
		bodiless, err := proto.Marshal(&wire.PeerMessage{Incarnation: 1})
		f.requireNoError(err)
		for _, test := range []struct {
			fragment *wire.Fragment
			expected codes.Code
		}{
			{&wire.Fragment{Id: 1, Size: math.MaxUint64}, codes.ResourceExhausted},
			{&wire.Fragment{Id: 2, Size: 2, Data: []byte{0xff, 0xff}}, codes.Unknown},
			{&wire.Fragment{Id: 3, Size: 1, Data: []byte("too long")}, codes.DeadlineExceeded},
			{&wire.Fragment{Id: 3, Size: 1, Offset: math.MaxUint64, Data: []byte{1, 2}}, codes.DeadlineExceeded},
			{&wire.Fragment{}, codes.DeadlineExceeded},
			{&wire.Fragment{Id: 4, Size: uint64(len(bodiless)), Data: bodiless}, codes.DeadlineExceeded},
		} {
			body := &wire.GatewayMessage_Fragment{Fragment: test.fragment}
			gatewayCode := readUntilError(f.sendRequests(newHello(), &wire.GatewayMessage{RequestId: 1, Body: body}).Recv)
			transfer, config := rpc.NewConn(), f.loadBundle("aggregators/agg-1").BuildSyncClientTLS("agg-0")
			f.requireNoError(transport.DialPeer(f.ctx, transfer, transport.TrafficBacklog, formatAddress(0), config,
				f.dialDirectly))
			time.AfterFunc(time.Second, func() { transfer.Close(status.Error(codes.DeadlineExceeded, "")) })
			f.requireNoError(transfer.Send(test.fragment))
			peerCode := status.Code(transfer.Serve())
			if gatewayCode != test.expected || peerCode != test.expected {
				f.Errorf("%v gave a gateway %s and a peer %s, expected %s", test.fragment, gatewayCode, peerCode, test.expected)
			}
		}
		f.startAggregator(1, f.dialDirectly)
		f.startAggregator(2, f.dialDirectly)
		source := &crdttest.Source{}
		releaseDenseDays(source, 1)
		f.startGateway(uplink.Config{Source: source, Dial: f.dialDirectly})
		f.waitForAck(source)
	})
}
