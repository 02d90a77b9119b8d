package links

import (
	"net"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/aggregator/budget"
	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/crdt/crdttest"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/pki"
	"github.com/storesum/storesum/internal/transport"
	"github.com/storesum/storesum/internal/wire"
)

// scriptedAggregator accepts every request that fits one fragment, unless overrideReply returns a reply.
type scriptedAggregator struct {
	wire.UnimplementedSyncServer
	overrideReply func(*wire.GatewayMessage) *wire.AggregatorMessage
}

func (a *scriptedAggregator) Connect(stream wire.Sync_ConnectServer) error {
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		reply := a.overrideReply(request)
		if reply == nil {
			reply = buildDefaultReply(request)
		}
		reply.RequestId = request.RequestId
		_ = stream.Send(reply) // Recv reports a broken stream.
	}
}

func buildHelloResponse(now time.Time) *wire.AggregatorMessage {
	helloResponse := &wire.HelloResponse{
		UnixTime:        now.Unix(),
		Upload:          &wire.Progress{},
		ProtocolVersion: wire.ProtocolVersion,
	}
	return &wire.AggregatorMessage{Body: &wire.AggregatorMessage_HelloResponse{HelloResponse: helloResponse}}
}

func buildRefusal(refusal *wire.Refusal) *wire.AggregatorMessage {
	return &wire.AggregatorMessage{Body: &wire.AggregatorMessage_Refusal{Refusal: refusal}}
}

func buildDefaultReply(request *wire.GatewayMessage) *wire.AggregatorMessage {
	switch body := request.Body.(type) {
	case *wire.GatewayMessage_Hello:
		return buildHelloResponse(time.Now())
	case *wire.GatewayMessage_Claim:
		return &wire.AggregatorMessage{Body: &wire.AggregatorMessage_Grant{Grant: &wire.Grant{Epoch: 1}}}
	case *wire.GatewayMessage_Push:
		return &wire.AggregatorMessage{Body: &wire.AggregatorMessage_Ack{Ack: body.Push.Summary.Version}}
	}
	return buildRefusal(&wire.Refusal{Reason: wire.Refusal_INVALID})
}

func (f *fixture) startScriptedAggregator(overrideReply func(*wire.GatewayMessage) *wire.AggregatorMessage) {
	config := f.loadBundle("aggregators/agg-0").BuildSyncServerTLS()
	f.workers.Go(func() {
		transport.Serve(f.ctx, f.listeners[formatAddress(0)], config, budget.New(2, nil),
			&scriptedAggregator{overrideReply: overrideReply}, transport.PeerConnection.Serve, func(net.Addr, error) {})
	})
}

func TestGatewayRepeatsPushAfterTheRequestedDelay(t *testing.T) {
	runFixture(t, func(f *fixture) {
		pushTimes := make(chan time.Time, 10)
		f.startScriptedAggregator(func(request *wire.GatewayMessage) *wire.AggregatorMessage {
			if request.GetPush() == nil {
				return nil
			}
			if len(request.GetPush().Blocks) == 0 {
				return &wire.AggregatorMessage{Body: &wire.AggregatorMessage_Rewind{}}
			}
			pushTimes <- time.Now()
			if len(pushTimes) > 1 {
				return nil
			}
			return buildRefusal(&wire.Refusal{RetryAfterMs: 60_000})
		})
		source := &crdttest.Source{}
		releaseSale(source, 100)
		client, _ := f.startGateway(uplink.Config{Source: source, Dial: f.dialDirectly})
		time.Sleep(59 * time.Second)
		if status := client.GetStatus(); len(pushTimes) != 1 || status.LastError != "" {
			f.Errorf("%d pushes and the status %+v, expected one push and no reconnection", len(pushTimes), status)
		}
		f.waitForAck(source)
	})
}

func TestExpiredAggregatorGivesOnlyTheTime(t *testing.T) {
	for offset, expectedAdvice := range map[time.Duration]string{-time.Hour: "system clock", time.Hour: "renew it"} {
		runFixture(t, func(f *fixture) {
			directory, err := bundle.OpenDirectory(f.directory)
			f.requireNoError(err)
			defer directory.Close()
			nodes := []pki.Node{{IsAggregator: true, ID: "agg-0"}}
			f.requireNoError(directory.ReissueBundles(nodes, time.Now().AddDate(-3, 0, 0)))
			centralTime := f.loadBundle("aggregators/agg-0").GetCertificateExpiry().Add(offset)
			f.startScriptedAggregator(func(request *wire.GatewayMessage) *wire.AggregatorMessage {
				if request.GetHello() == 0 {
					f.Errorf("the gateway sent %v", request)
				}
				return buildHelloResponse(centralTime)
			})
			heardTimes := make(chan time.Time, 10)
			client, _ := f.startGateway(uplink.Config{
				Source: &crdttest.Source{}, Dial: f.dialDirectly, OnCentralTime: func(now time.Time) { heardTimes <- now },
			})
			f.waitUntil("the status advises", func() bool {
				return strings.Contains(client.GetStatus().LastError, expectedAdvice)
			})
			isHeard := len(heardTimes) > 0 && (<-heardTimes).Equal(centralTime)
			if isHeard != (offset < 0) {
				f.Errorf("a time %s after the certificate's expiry was believed: %t", offset, isHeard)
			}
		})
	}
}
