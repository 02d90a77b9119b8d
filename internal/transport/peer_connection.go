package transport

import (
	"context"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/storesum/storesum/internal/pki"
	"github.com/storesum/storesum/internal/transport/rpc"
)

const (
	peerConnectTimeout = 4 * time.Second
	// The delay between two dials grows by half after each failure, and has up to a fifth added.
	minRedialDelay, maxRedialDelay = 20 * time.Millisecond, 200 * time.Millisecond
	// revokedRedialDelay bounds the handshakes of a node whose certificate stays revoked.
	revokedRedialDelay = time.Second
)

// Traffic is what a connection between peers carries. Each kind has its own, so that a bulk transfer never delays a
// probe, and a core that is slow to take messages never delays a call. The dialer states it in its first byte.
type Traffic byte

// The kinds of traffic.
const (
	TrafficLive Traffic = iota
	TrafficBacklog
	TrafficCalls
	trafficCount
)

// PeerConnection is a connection that another aggregator has opened.
type PeerConnection struct {
	*rpc.Conn
	Identity pki.Identity
	Traffic  Traffic
}

// PeerHandler receives from a connection, and returns the error with which that ends.
type PeerHandler func(PeerConnection) error

// servePeer returns once the connection and its calls have ended.
func servePeer(socket *rpc.Socket, secured *identifiedConnection, handle PeerHandler) {
	var traffic [1]byte
	// Setting a deadline fails only on a closed connection, whose reads fail too.
	_ = socket.SetReadDeadline(time.Now().Add(handshakeTimeout))
	if _, err := io.ReadFull(secured, traffic[:]); err != nil {
		return
	}
	_ = socket.SetReadDeadline(time.Time{})
	connection := rpc.NewConn()
	connection.Start(socket, secured)
	connection.Finish(handle(PeerConnection{connection, secured.identity, Traffic(traffic[0])}))
}

// DialPeer starts connection, to the aggregator at address. ctx limits only the dial and the handshake.
func DialPeer(
	ctx context.Context, connection *rpc.Conn, traffic Traffic, address string, config *tls.Config, dial DialFunc,
) error {
	ctx, cancel := context.WithTimeout(ctx, peerConnectTimeout)
	defer cancel()
	dialed, err := dial(ctx, address)
	if err != nil {
		return err
	}
	config = config.Clone()
	// An aggregator of 0.6.0 selects h2, and so shows its certificate to config.VerifyConnection.
	config.NextProtos = []string{PeerProtocol, "h2"}
	socket := rpc.NewSocket(dialed)
	secured := tls.Client(socket, config)
	err = secured.HandshakeContext(ctx)
	if err == nil && secured.ConnectionState().NegotiatedProtocol != PeerProtocol {
		err = ErrOtherRelease
	}
	if err == nil {
		_, err = secured.Write([]byte{byte(traffic)})
	}
	if err != nil {
		dialed.Close()
		return err
	}
	connection.Start(socket, secured)
	return nil
}

// redialer keeps one connection to a peer open.
type redialer struct {
	// current is what senders use. After a connection that worked, it is the next one from the start of its dial, so
	// that they wait for it. After a failure, it stays the failed one until a handshake has ended, so that they do not.
	current atomic.Pointer[rpc.Conn]
	// newest is the connection of the last dial.
	newest atomic.Pointer[rpc.Conn]
}

// start dials until ctx ends. It passes each connection to use, which returns once that has ended, and calls onFailure
// after each that has received nothing.
func (r *redialer) start(ctx context.Context, dial func(*rpc.Conn) error, use func(*rpc.Conn), onFailure func()) {
	connection := rpc.NewConn()
	r.current.Store(connection)
	r.newest.Store(connection)
	context.AfterFunc(ctx, func() { r.newest.Load().Close(ctx.Err()) })
	go func() {
		for delay := minRedialDelay; ctx.Err() == nil; delay = min(delay*3/2, maxRedialDelay) {
			if err := dial(connection); err != nil {
				connection.Close(err)
			} else {
				r.current.Store(connection)
				use(connection)
				connection.Finish(nil)
			}
			ended := connection
			connection = rpc.NewConn()
			r.newest.Store(connection)
			switch {
			case status.Code(ended.Err()) == codes.PermissionDenied: // Only a new handshake presents a renewed certificate.
				onFailure()
				delay = revokedRedialDelay
			case ended.HasReceived():
				r.current.Store(connection)
				delay = minRedialDelay
			default:
				onFailure()
			}
			select {
			case <-time.After(delay + rand.N(delay/5)):
			case <-ctx.Done():
			}
		}
		connection.Close(ctx.Err())
	}()
}
