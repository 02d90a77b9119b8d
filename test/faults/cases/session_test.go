package cases

import (
	"crypto/tls"
	"fmt"
	"io"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt/crdttest"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
	"github.com/storesum/storesum/internal/transport"
	"github.com/storesum/storesum/internal/transport/rpc"
	"github.com/storesum/storesum/internal/wire"
)

func (f *fixture) loadBundle(directory string) *bundle.Bundle {
	f.t.Helper()
	loaded, err := bundle.Load(directory)
	f.requireNoError(err)
	return loaded
}

// dialAggregator bypasses the fixture's proxy and links.
func dialAggregator(caller *bundle.Bundle, target *localcluster.Aggregator) (*grpc.ClientConn, error) {
	return dialWithConfig(caller.BuildSyncClientTLS(target.ID), target)
}

func dialWithConfig(config *tls.Config, target *localcluster.Aggregator) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+target.SyncAddress, grpc.WithTransportCredentials(credentials.NewTLS(config)))
}

func (f *fixture) dialPeer(
	caller *bundle.Bundle, target *localcluster.Aggregator, traffic transport.Traffic,
) *rpc.Conn {
	f.t.Helper()
	connection, err := clustertest.DialPeer(f.ctx, caller, target, traffic)
	f.requireNoError(err)
	return connection
}

// sendPeerMessages returns once target has handled messages, and closes their connection.
func (f *fixture) sendPeerMessages(
	caller *bundle.Bundle, target *localcluster.Aggregator, messages ...*wire.PeerMessage,
) error {
	f.t.Helper()
	connection := f.dialPeer(caller, target, transport.TrafficLive)
	defer connection.Close(io.EOF)
	for _, message := range messages {
		_ = connection.Queue(message) // Call reports a broken connection.
	}
	_, err := connection.Call(f.ctx, transport.MethodPing, nil)
	return err
}

// sendRequest sends one request of the sync protocol on a new connection, and returns the final reply.
func (f *fixture) sendRequest(
	caller *bundle.Bundle, target *localcluster.Aggregator, request *wire.GatewayMessage,
) (*wire.AggregatorMessage, error) {
	connection, err := dialAggregator(caller, target)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	return f.exchangeRequest(connection, request)
}

func (f *fixture) exchangeRequest(
	connection *grpc.ClientConn, request *wire.GatewayMessage,
) (*wire.AggregatorMessage, error) {
	stream, err := wire.NewSyncClient(connection).Connect(f.ctx)
	if err != nil {
		return nil, err
	}
	_ = stream.Send(&wire.GatewayMessage{Body: &wire.GatewayMessage_Hello{}, ProtocolVersion: wire.ProtocolVersion})
	_ = stream.Send(request) // Recv reports the cause of a broken stream.
	for {
		if reply, err := stream.Recv(); err != nil || !reply.GetPending() && reply.GetHelloResponse() == nil {
			return reply, err
		}
	}
}

// waitForReply repeats request until the aggregator is available.
func (f *fixture) waitForReply(
	caller *bundle.Bundle, target *localcluster.Aggregator, request *wire.GatewayMessage,
) (reply *wire.AggregatorMessage) {
	f.t.Helper()
	f.waitUntil(func() (err error) {
		reply, err = f.sendRequest(caller, target, request)
		if reply.GetRefusal() != nil && reply.GetRefusal().Reason == wire.Refusal_UNAVAILABLE {
			return fmt.Errorf("%s: %v", target.ID, reply)
		}
		return err
	})
	return reply
}

func buildPush(delta *wire.Delta) *wire.GatewayMessage {
	return &wire.GatewayMessage{Body: &wire.GatewayMessage_Push{Push: delta}}
}

// scriptedStore speaks the sync protocol for a store whose gateway is not running, so that a test chooses the cells.
type scriptedStore struct {
	*store
	bundle *bundle.Bundle
	source *crdttest.Source
	epoch  uint64
}

// startScriptedStore starts only the aggregators, and claims an epoch for the first store.
func startScriptedStore(f *fixture) *scriptedStore {
	f.requireNoError(f.StartAggregators(f.ctx))
	f.startMonitor()
	s := &scriptedStore{store: f.stores[0], bundle: f.loadBundle(f.stores[0].BundleDirectory), source: &crdttest.Source{}}
	claim := &wire.GatewayMessage{Body: &wire.GatewayMessage_Claim{Claim: &wire.Claim{Claimant: 1}}}
	s.epoch = f.waitForReply(s.bundle, f.Aggregators[0], claim).GetGrant().GetEpoch()
	return s
}

// buildCell returns an hourly cell of 10 shoppers or, if salesCents is 0, its retraction.
func buildCell(dayOffset int, slot cell.Slot, salesCents int64) cell.Cell {
	c := cell.Cell{Key: cell.Key{Day: cell.GetDay(startTime) + cell.Day(dayOffset), Slot: slot}}
	if salesCents != 0 {
		c.Values = cell.Values{cell.SalesCents: salesCents, cell.Shoppers: 10}
	}
	return c
}

// buildDelta returns the source of the version after the acked one, in which cells are changed, and the delta to it.
func (s *scriptedStore) buildDelta(cells ...cell.Cell) (*crdttest.Source, *wire.Delta) {
	next := s.source.Clone()
	next.Release(cells, 0)
	delta, err := next.ReadDelta(s.acked.Version, nil)
	s.fixture.requireNoError(err)
	delta.Store, delta.Summary.Epoch = s.bundle.Catalog.Stores[0].Code, s.epoch
	return next, delta
}

// pushCells requires an ack of the next version from target.
func (s *scriptedStore) pushCells(target *localcluster.Aggregator, cells ...cell.Cell) {
	s.fixture.t.Helper()
	next, delta := s.buildDelta(cells...)
	if reply := s.fixture.waitForReply(s.bundle, target, buildPush(delta)); reply.GetAck() != delta.Summary.Version {
		s.fixture.t.Fatalf("%s replied %v, expected an ack of version %d", target.ID, reply, delta.Summary.Version)
	}
	s.source, s.acked = next, client.GatewayTotals{Version: delta.Summary.Version}
	for _, c := range next.GetState().ListCells() {
		s.acked.Released.SalesCents += c.Values[cell.SalesCents]
	}
	s.fixture.history.recordAck(s.ID, s.acked.Version, s.acked.Released)
}
