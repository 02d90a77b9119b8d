package links

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/aggregator/budget"
	"github.com/storesum/storesum/internal/crdt/crdttest"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/transport"
	"github.com/storesum/storesum/internal/wire"
)

func TestGatewayHoldsATicketOfItsNextReplica(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startScriptedAggregator(func(*wire.GatewayMessage) *wire.AggregatorMessage { return nil })
		config := f.loadBundle("aggregators/agg-1").BuildSyncServerTLS()
		f.workers.Go(func() {
			transport.Serve(f.ctx, f.listeners[formatAddress(1)], config, budget.New(2, nil).AcquireIngestPermit,
				wire.UnimplementedSyncServer{}, wire.UnimplementedPeerServer{}, func(_ net.Addr, err error) { f.Error(err) })
		})
		var mutex sync.Mutex
		var addresses []string
		listAddresses := func() []string {
			mutex.Lock()
			defer mutex.Unlock()
			return slices.Clone(addresses)
		}
		bundle, source := f.loadBundle("stores/S1"), &crdttest.Source{}
		releaseSale(source, 100)
		client := uplink.New(uplink.Config{
			Source: source, Bundle: bundle, Catalog: bundle.Catalog,
			Dial: func(ctx context.Context, address string) (net.Conn, error) {
				mutex.Lock()
				addresses = append(addresses, address)
				mutex.Unlock()
				return f.dialDirectly(ctx, address)
			},
		})
		f.workers.Go(func() { _ = client.Run(f.ctx) })
		f.waitForAck(source)
		time.Sleep(50 * time.Minute)
		if expected := []string{formatAddress(0), formatAddress(1)}; !slices.Equal(listAddresses(), expected) {
			f.Fatalf("the gateway dialed %v, expected %v", listAddresses(), expected)
		}
		socket, err := f.dialDirectly(f.ctx, formatAddress(1))
		f.requireNoError(err)
		defer socket.Close()
		connection := tls.Client(socket, bundle.BuildGatewayTLS("agg-1", nil))
		f.requireNoError(connection.HandshakeContext(f.ctx))
		if !connection.ConnectionState().DidResume {
			f.Error("the handshake with agg-1 did not resume a session")
		}
		time.Sleep(71 * time.Minute)
		if dialed := listAddresses(); len(dialed) < 3 || len(dialed) > 4 || dialed[2] != formatAddress(1) {
			f.Errorf("the gateway dialed %v, expected one or two renewals of the ticket", dialed)
		}
	})
}
