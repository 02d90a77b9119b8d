package links

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/crdt/crdttest"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/tools/shaper"
	"github.com/storesum/storesum/internal/transport"
	"github.com/storesum/storesum/internal/wire"
)

// Each hello response after the first tells the gateway that no category had been added before the previous one.
func TestCutOffAggregatorConfirmsNoCatalogToAGateway(t *testing.T) {
	runFixture(t, func(f *fixture) {
		remoteLink := f.newLink()
		f.startAggregators(remoteLink)
		var proofCount atomic.Int64
		f.startGateway(uplink.Config{
			Source: &crdttest.Source{},
			Dial: func(ctx context.Context, address string) (net.Conn, error) {
				if address != formatAddress(2) {
					return nil, errors.New("the gateway reaches only agg-2")
				}
				return f.dialDirectly(ctx, address)
			},
			OnHelloResponse: func(isFirstOfConnection bool) {
				if !isFirstOfConnection {
					proofCount.Add(1)
				}
			},
		})
		f.waitUntil("a heartbeat confirms the catalog", func() bool { return proofCount.Load() == 1 })
		time.Sleep(time.Second)
		remoteLink.reset(shaper.Shape{}, true)
		time.Sleep(2 * time.Minute)
		if count := proofCount.Load(); count > 2 { // The second is about the time before the cut.
			f.Fatalf("the gateway got %d proofs, expected at most 2", count)
		}
	})
}

// unsentSource has releases that it may send only under a confirmed catalog.
type unsentSource struct{ crdttest.Source }

func (s *unsentSource) HasUnsentReleases() bool { return s.GetAckedVersion() < s.GetSummary().Version }

func TestFirstHelloConfirmsTheCatalogForUnsentReleases(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startAggregators(nil)
		source, responseCount := &unsentSource{}, atomic.Int64{}
		releaseSale(&source.Source, 100)
		f.startGateway(uplink.Config{
			Source: source, Dial: f.dialDirectly, OnHelloResponse: func(bool) { responseCount.Add(1) },
		})
		f.waitForAck(&source.Source)
		if count := responseCount.Load(); count != 1 {
			f.Errorf("the first push followed %d hello responses, expected 1", count)
		}
	})
}

func TestOnlyAMajorityConfirmsTheFirstHello(t *testing.T) {
	runFixture(t, func(f *fixture) {
		remoteLink := f.newLink()
		f.startAggregators(remoteLink)
		for _, isCutOff := range []bool{false, true} {
			if isCutOff {
				remoteLink.reset(shaper.Shape{}, true)
			}
			config := f.loadBundle("stores/S1").BuildGatewayTLS("agg-2", nil)
			stream, err := transport.OpenGatewayStream(f.ctx, formatAddress(2), config, f.dialDirectly)
			f.requireNoError(err)
			f.requireNoError(stream.Send(&wire.GatewayMessage{
				Body: &wire.GatewayMessage_Hello{}, ProtocolVersion: wire.ProtocolVersion, NeedsConfirmedCatalog: true,
			}))
			f.requireNoError(stream.Flush())
			reply, err := stream.Recv()
			f.requireNoError(err)
			if response := reply.GetHelloResponse(); response.GetUnixTime() == 0 || response.IsCatalogConfirmed == isCutOff {
				f.Errorf("with isCutOff=%t, the reply is %v", isCutOff, reply)
			}
		}
	})
}
