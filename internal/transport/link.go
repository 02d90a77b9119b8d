package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/storesum/storesum/internal/transport/rpc"
	"github.com/storesum/storesum/internal/wire"
)

// The calls between aggregators. See docs/internals/formats/sync.md.
const (
	// MethodPing does nothing. Its reply shows that the peer has handled the connection's earlier messages.
	MethodPing rpc.Method = iota
	MethodSubquery
	MethodFleet
	MethodRepair
	MethodUserData
	MethodFrames
)

var errRedialed = errors.New("the connection is being replaced")

// Link is this node's end of the connections to one peer, one for each Traffic. The zero Link only receives.
type Link struct {
	redialers [trafficCount]redialer
	// liveOpenedAt is nil without a live connection.
	liveOpenedAt atomic.Pointer[time.Time]
	backlog      *transferQueue
	receiver     transferReceiver
	stop         context.CancelFunc
}

// NewLink connects to the peer at address, and reconnects until Close. It calls onCatalogRequest for each
// RequestCatalog of the peer.
func NewLink(address string, config *tls.Config, dial DialFunc, onCatalogRequest func()) *Link {
	ctx, stop := context.WithCancel(context.Background())
	l := &Link{backlog: newTransferQueue(), stop: stop}
	startRedialer := func(traffic Traffic, use func(*rpc.Conn), onFailure func()) {
		dialPeer := func(connection *rpc.Conn) error { return DialPeer(ctx, connection, traffic, address, config, dial) }
		l.redialers[traffic].start(ctx, dialPeer, use, onFailure)
	}
	startRedialer(TrafficLive, func(connection *rpc.Conn) {
		l.liveOpenedAt.Store(new(time.Now()))
		defer l.liveOpenedAt.Store(nil)
		for connection.Receive(&wire.PeerMessage{}) == nil {
			onCatalogRequest()
		}
	}, func() {})
	startRedialer(TrafficBacklog, l.backlog.sendMessages, l.backlog.markUnreachable)
	startRedialer(TrafficCalls, func(connection *rpc.Conn) { _ = connection.Serve() }, func() {})
	return l
}

// RequestCatalog asks the peer for its newer catalog, on its live connection. That is the only path that is known to
// work: this node's own catalog may have another address for the peer, or none.
func (c PeerConnection) RequestCatalog() error { return c.Send(&wire.PeerMessage{}) }

// Close ends the connections.
func (l *Link) Close() { l.stop() }

// Drain closes the live connection once the peer has handled the queued messages, or ctx has ended.
func (l *Link) Drain(ctx context.Context) {
	if connection := l.getConnection(TrafficLive); l.liveOpenedAt.Load() != nil {
		_, _ = connection.Call(ctx, MethodPing, nil) // The protocol tolerates the loss of the messages.
		connection.Close(errRedialed)
	}
}

// Redial closes the connections, and those whose handshake has begun. The link then makes new ones.
func (l *Link) Redial() {
	for traffic := range l.redialers {
		l.redialers[traffic].newest.Load().Close(errRedialed)
	}
}

func (l *Link) getConnection(traffic Traffic) *rpc.Conn { return l.redialers[traffic].current.Load() }

// Queue adds message, which the caller must not change afterward. A live one waits for Flush, and is lost with its
// connection, since it is soon outdated. Queue drops the message if the queue is full or the peer unreachable; the peer
// then catches up by anti-entropy.
func (l *Link) Queue(priority wire.Priority, message *wire.PeerMessage) {
	if priority == wire.PriorityBacklog {
		l.backlog.addMessage(message)
	} else {
		_ = l.getConnection(TrafficLive).Queue(message)
	}
}

// Flush sends the queued live messages together. It makes no system call, since the caller runs the core.
func (l *Link) Flush() { l.getConnection(TrafficLive).FlushInBackground() }

// IsTransferStalled reports whether backlog messages have waited, or been dropped, without any progress, although the
// live connection is open. A peer that has just returned gets reconnectTime for its other connections.
func (l *Link) IsTransferStalled() bool {
	const reconnectTime = 2 * time.Second
	openedAt := l.liveOpenedAt.Load()
	return openedAt != nil && time.Since(*openedAt) >= reconnectTime && l.backlog.isStalled()
}

// Call returns the peer's reply to request. It fails at once while the peer is unreachable.
func (l *Link) Call(ctx context.Context, method rpc.Method, request []byte) ([]byte, error) {
	connection := l.getConnection(TrafficCalls)
	reply, err := connection.Call(ctx, method, request)
	if status.Code(err) == codes.PermissionDenied { // A connection keeps the certificate of its handshake.
		connection.Close(err)
	}
	return reply, err
}
