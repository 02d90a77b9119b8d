package links

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/crdt/crdttest"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/transport"
	"github.com/storesum/storesum/internal/wire"
)

type handshakeResult struct {
	didResume   bool
	keyExchange tls.CurveID
}

var (
	fullHandshake     = handshakeResult{false, tls.SecP256r1MLKEM768}
	hybridResumption  = handshakeResult{true, tls.SecP256r1MLKEM768}
	classicResumption = handshakeResult{true, tls.CurveP256}
)

// exchangeHello connects to agg-0 with config, and returns the error with which the aggregator answers a hello.
func (f *fixture) exchangeHello(config *tls.Config) (result handshakeResult, err error) {
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	verifyConnection := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		result = handshakeResult{state.DidResume, state.CurveID}
		return verifyConnection(state)
	}
	stream, err := transport.OpenGatewayStream(ctx, formatAddress(0), config, f.dialDirectly)
	if err != nil {
		return result, err
	}
	f.requireNoError(stream.Send(&wire.GatewayMessage{
		Body: &wire.GatewayMessage_Hello{}, ProtocolVersion: wire.ProtocolVersion,
	}))
	f.requireNoError(stream.Flush())
	_, err = stream.Recv()
	return result, err
}

func TestOnlyAKnownSessionSkipsMLKEM(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startAggregators(nil)
		store, otherProcess := f.loadBundle("stores/S1"), f.loadBundle("stores/S1")
		hybridOnly := store.BuildGatewayTLS("agg-0", nil) // A gateway of 0.6.0 offers the same.
		bundle.RequireHybridKeyExchange(hybridOnly)
		var results []handshakeResult
		for _, config := range []*tls.Config{
			store.BuildGatewayTLS("agg-0", nil), store.BuildGatewayTLS("agg-0", nil), hybridOnly,
			otherProcess.BuildGatewayTLS("agg-0", nil), // Its full handshake ends the sessions of store.
			store.BuildGatewayTLS("agg-0", nil),
		} {
			result, err := f.exchangeHello(config)
			f.requireNoError(err)
			results = append(results, result)
		}
		expected := []handshakeResult{fullHandshake, classicResumption, hybridResumption, fullHandshake, fullHandshake}
		if !slices.Equal(results, expected) {
			f.Errorf("the handshakes were %v, expected %v", results, expected)
		}
	})
}

func TestRevocationAppliesToAResumedSession(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startAggregators(nil)
		store := f.loadBundle("stores/S1")
		_, err := f.exchangeHello(store.BuildGatewayTLS("agg-0", nil))
		f.requireNoError(err)
		catalog := *f.nodes[0].GetCatalog()
		catalog.Revision++
		catalog.RevokedSerials = []string{store.GetIdentity().Serial}
		f.installCatalog(0, &catalog)
		result, err := f.exchangeHello(store.BuildGatewayTLS("agg-0", nil))
		if result != classicResumption || err == nil || !strings.Contains(err.Error(), "revoked") {
			f.Errorf("the handshake was %v and the hello got %v, expected a resumption and a revocation", result, err)
		}
	})
}

func TestLongConnectionRenewsItsTicket(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startScriptedAggregator(func(*wire.GatewayMessage) *wire.AggregatorMessage { return nil })
		store, dialCount := f.loadBundle("stores/S1"), atomic.Int64{}
		client := uplink.New(uplink.Config{
			Source: &crdttest.Source{}, Bundle: store, Catalog: store.Catalog, Snapshot: store.Snapshot,
			Dial: func(ctx context.Context, address string) (net.Conn, error) {
				if address != formatAddress(0) {
					return nil, net.ErrClosed
				}
				dialCount.Add(1)
				return f.dialDirectly(ctx, address)
			},
		})
		f.workers.Go(func() { _ = client.Run(f.ctx) })
		time.Sleep(8*24*time.Hour + time.Hour)
		result, err := f.exchangeHello(store.BuildGatewayTLS("agg-0", nil))
		if count := dialCount.Load(); err != nil || result != classicResumption || count < 5 || count > 9 {
			f.Errorf("after 8 days and %d dials, the handshake was %v with the error %v; expected 5 to 9 and a resumption",
				count, result, err)
		}
	})
}
