package links

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/crdt/crdttest"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/transport"
)

// dialLog records a gateway's connections.
type dialLog struct {
	fixture     *fixture
	mutex       sync.Mutex
	addresses   []string
	connections []net.Conn
}

func (l *dialLog) dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := l.fixture.dialDirectly(ctx, address)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.addresses, l.connections = append(l.addresses, address), append(l.connections, connection)
	return connection, err
}

func (l *dialLog) closeConnection(index int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.connections[index].Close()
}

func (l *dialLog) expectAggregators(step string, indexes ...int) {
	l.fixture.Helper()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var expected []string
	for _, index := range indexes {
		expected = append(expected, formatAddress(index))
	}
	if !slices.Equal(l.addresses, expected) {
		l.fixture.Fatalf("%s, the gateway had dialed %v, expected %v", step, l.addresses, expected)
	}
}

func (f *fixture) startLoggedGateway() (*uplink.Client, *crdttest.Source, *dialLog) {
	f.startAggregators(nil)
	source, log := &crdttest.Source{}, &dialLog{fixture: f}
	releaseSale(source, 100)
	client, _ := f.startGateway(uplink.Config{Source: source, Dial: log.dial})
	f.waitForAck(source)
	time.Sleep(time.Minute)
	log.expectAggregators("before any fault", 0, 1)
	return client, source, log
}

func TestFailoverNeedsNoHandshake(t *testing.T) {
	runFixture(t, func(f *fixture) {
		client, source, log := f.startLoggedGateway()
		if count := f.nodes[1].GetStatus().GatewaySessionCount; count != 0 {
			f.Errorf("agg-1 counts %d sessions for a standby connection, expected 0", count)
		}
		log.closeConnection(0)
		releaseSale(source, 200)
		client.Notify()
		f.waitForAck(source)
		log.expectAggregators("after the failover", 0, 1)
		time.Sleep(time.Minute)
		log.expectAggregators("after a heartbeat", 0, 1, 0)
		log.closeConnection(2)
		time.Sleep(time.Minute)
		log.expectAggregators("after the standby connection has broken", 0, 1, 0, 0)
	})
}

func TestGatewayReturnsToItsFirstReplica(t *testing.T) {
	runFixture(t, func(f *fixture) {
		client, _, log := f.startLoggedGateway()
		log.closeConnection(0)
		time.Sleep(12 * time.Minute)
		log.expectAggregators("after the return and a heartbeat", 0, 1, 0, 1)
		if count := f.nodes[0].GetStatus().GatewaySessionCount; count != 1 || !client.GetStatus().IsConnected {
			f.Errorf("agg-0 has %d sessions and the gateway has the status %+v, expected 1", count, client.GetStatus())
		}
	})
}

func TestStandbyConnectionEndsAtRevocation(t *testing.T) {
	for _, revoked := range []string{"stores/S1", "aggregators/agg-1"} {
		runFixture(t, func(f *fixture) {
			client, source, log := f.startLoggedGateway()
			catalog := *f.nodes[0].GetCatalog()
			catalog.Revision++
			catalog.RevokedSerials = []string{f.loadBundle(revoked).GetIdentity().Serial}
			f.installCatalog(0, &catalog)
			time.Sleep(time.Second)
			log.closeConnection(0)
			releaseSale(source, 200)
			client.Notify()
			time.Sleep(time.Minute)
			if count := f.nodes[1].GetStatus().GatewaySessionCount; count != 0 {
				f.Errorf("with %s revoked, agg-1 has %d sessions, expected 0", revoked, count)
			}
			isRefused := strings.Contains(client.GetStatus().LastError, "revoked")
			isAcked := source.GetAckedVersion() == source.GetSummary().Version
			if isStoreRevoked := revoked == "stores/S1"; isRefused != isStoreRevoked || isAcked == isStoreRevoked {
				f.Errorf("with %s revoked, the gateway's status is %+v", revoked, client.GetStatus())
			}
		})
	}
}

func TestTicketOutlivesAShedHandshake(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startAggregator(0, f.dialDirectly)
		config, resumptions := f.loadBundle("stores/S1").BuildGatewayTLS("agg-0", nil), []bool{}
		config.VerifyConnection = func(state tls.ConnectionState) error {
			resumptions = append(resumptions, state.DidResume)
			return nil
		}
		dialClosed := func(context.Context, string) (net.Conn, error) {
			client, server := net.Pipe()
			return client, server.Close()
		}
		for _, dial := range []transport.DialFunc{f.dialDirectly, dialClosed, f.dialDirectly} {
			if stream, err := transport.OpenGatewayStream(f.ctx, formatAddress(0), config, dial); err == nil {
				f.requireNoError(stream.Flush())
			}
			time.Sleep(time.Second)
		}
		if expected := []bool{false, true}; !slices.Equal(resumptions, expected) {
			f.Errorf("the handshakes resumed a session: %v, expected %v", resumptions, expected)
		}
	})
}

func TestFinishedTransferDoesNotReturnToAPausedAggregator(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startAggregators(nil)
		source, log, pauseTime := &crdttest.Source{}, &dialLog{fixture: f}, time.Now().Add(10*time.Second)
		releaseDenseDays(source, 1)
		dial := func(ctx context.Context, address string) (net.Conn, error) {
			connection, err := log.dial(ctx, address)
			if address == formatAddress(0) {
				connection = expiringConnection{connection, pauseTime}
			}
			return connection, err
		}
		client, _ := f.startGateway(uplink.Config{Source: source, Dial: dial})
		f.waitForAck(source)
		time.Sleep(time.Until(pauseTime))
		releaseSale(source, 100)
		client.Notify()
		f.waitForAck(source)
		log.expectAggregators("after the pause", 0, 1)
	})
}

func TestCertificateHoldsBoundedConnections(t *testing.T) {
	for _, test := range []struct{ bundle, protocol string }{
		{"stores/S1", "storesum/1"}, {"stores/S1", "h2"}, {"aggregators/agg-1", transport.PeerProtocol},
	} {
		runFixture(t, func(f *fixture) {
			f.startAggregator(0, f.dialDirectly)
			config := f.loadBundle(test.bundle).BuildSyncClientTLS("agg-0")
			config.NextProtos = []string{test.protocol}
			isClosed := make([]atomic.Bool, 3*transport.MaxConnectionsPerCertificate)
			for index := range isClosed {
				connection, err := f.dialDirectly(f.ctx, formatAddress(0))
				f.requireNoError(err)
				defer connection.Close()
				go func() {
					_, _ = io.Copy(io.Discard, tls.Client(connection, config))
					isClosed[index].Store(true)
				}()
				time.Sleep(100 * time.Millisecond)
			}
			for index := range isClosed {
				if isOld := len(isClosed)-index > transport.MaxConnectionsPerCertificate; isClosed[index].Load() != isOld {
					f.Errorf("%v: connection %d of %d is closed: %t, expected %t", test, index, len(isClosed), !isOld, isOld)
				}
			}
		})
	}
}

func TestClosedConnectionsDoNotDisplaceAnOpenOne(t *testing.T) {
	runFixture(t, func(f *fixture) {
		_, _, log := f.startLoggedGateway()
		for range 2 * transport.MaxConnectionsPerCertificate {
			ctx, cancel := context.WithCancel(f.ctx)
			config := f.loadBundle("stores/S1").BuildGatewayTLS("agg-0", nil)
			stream, err := transport.OpenGatewayStream(ctx, formatAddress(0), config, f.dialDirectly)
			f.requireNoError(err)
			f.requireNoError(stream.Flush())
			time.Sleep(time.Second)
			cancel()
		}
		time.Sleep(time.Minute)
		log.expectAggregators("after other connections of the store have closed", 0, 1)
	})
}
