package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/wire"
)

const (
	maxQueuedMessages = 8192
	// maxQueuedBytes admits one more message of any size while a queue holds less.
	maxQueuedBytes = 128 << 20
	reopenDelay    = 20 * time.Millisecond
	// A link has a connection for each priority, and one for calls.
	linkConnectionCount = wire.PriorityCount + 1
)

// Link is this node's end of the connections to one peer. Each priority, and sub-queries, has its own TCP connection,
// so that a bulk transfer never delays a probe. The zero Link only receives.
type Link struct {
	live       liveQueue
	backlog    *transferQueue
	receiver   transferReceiver
	callClient wire.PeerClient
	stop       context.CancelFunc
	redialer   redialer
}

// ErrCatalogRequested ends a peer's live stream, to ask that peer for its newer catalog. The stream is the only path
// that is known to work: the receiver's own catalog may have another address for the peer, or none.
var ErrCatalogRequested = status.Error(codes.OutOfRange, "the receiver has an older catalog")

// NewLink connects to the peer at address, and reconnects until Close. A nil dial uses TCP. It calls onCatalogRequest
// for each ErrCatalogRequested.
func NewLink(address string, config *tls.Config, dial DialFunc, onCatalogRequest func()) (*Link, error) {
	ctx, stop := context.WithCancel(context.Background())
	link := &Link{backlog: newTransferQueue(), stop: stop}
	var clients [linkConnectionCount]wire.PeerClient
	for index := range clients {
		connection, err := newPeerClient(address, config, link.redialer.wrapDial(index, dial))
		if err != nil {
			stop()
			return nil, err
		}
		context.AfterFunc(ctx, func() { connection.Close() })
		connection.Connect()
		clients[index] = wire.NewPeerClient(connection)
	}
	link.callClient = clients[wire.PriorityCount]
	link.live.messages, link.live.onCatalogRequest = make(chan transfer, maxQueuedMessages), onCatalogRequest
	go link.runStreams(ctx, clients[wire.PriorityLive], link.live.runStream)
	go link.runStreams(ctx, clients[wire.PriorityBacklog], link.backlog.runStream)
	return link, nil
}

// Close ends the connections.
func (l *Link) Close() { l.stop() }

// Flush returns once the peer has read the queued live messages, or their stream has broken, or ctx has ended.
func (l *Link) Flush(ctx context.Context) {
	openedAt := l.live.openedAt.Load()
	l.live.addMessage(nil)
	for openedAt != nil && l.live.openedAt.Load() == openedAt && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
}

// Redial closes the open connections. The link then makes new handshakes.
func (l *Link) Redial() { l.redialer.closeSockets() }

// Send queues message, which the caller must not change afterward. It drops the message if the queue is full or the
// peer unreachable; the peer then catches up by anti-entropy.
func (l *Link) Send(priority wire.Priority, message *wire.PeerMessage) {
	if priority == wire.PriorityBacklog {
		l.backlog.addMessage(message)
	} else {
		l.live.addMessage(message)
	}
}

// IsTransferStalled reports whether backlog messages have waited, or been dropped, without any progress, although the
// live stream is open. A peer that has just returned gets reconnectTime for its other connections.
func (l *Link) IsTransferStalled() bool {
	const reconnectTime = 2 * time.Second
	openedAt := l.live.openedAt.Load()
	return openedAt != nil && time.Since(*openedAt) >= reconnectTime && l.backlog.isStalled()
}

// Call sends a sub-query.
func (l *Link) Call(ctx context.Context, request *wire.Payload) ([]byte, error) {
	response, err := l.callClient.Call(ctx, request)
	l.redialer.recordError(err)
	return response.GetData(), err
}

// CallRepair asks for the peer's part in the replacement of a failed aggregator.
func (l *Link) CallRepair(ctx context.Context, request *wire.RepairRequest) (*wire.RepairReport, error) {
	return l.callClient.CallRepair(ctx, request)
}

// ExchangeUserData sends and requests sign-outs and store lists.
func (l *Link) ExchangeUserData(ctx context.Context, request *wire.UserData) (*wire.UserData, error) {
	return l.callClient.ExchangeUserData(ctx, request)
}

// CallFleet sends a request about enrolment tokens or store health.
func (l *Link) CallFleet(ctx context.Context, request *wire.FleetRequest) (*wire.FleetReply, error) {
	return l.callClient.CallFleet(ctx, request)
}

// streamRunner sends a queue's messages on one stream until it breaks, and returns why. cancel ends ctx.
type streamRunner func(ctx context.Context, cancel context.CancelFunc, client wire.PeerClient) error

func (l *Link) runStreams(ctx context.Context, client wire.PeerClient, runStream streamRunner) {
	for ctx.Err() == nil {
		streamContext, cancel := context.WithCancel(ctx)
		l.redialer.recordError(runStream(streamContext, cancel, client))
		cancel()
		time.Sleep(reopenDelay)
	}
}

// liveQueue is the live queue. Its messages are soon outdated, so a broken stream discards them.
type liveQueue struct {
	messages         chan transfer
	queuedBytes      atomic.Int64
	onCatalogRequest func()
	openedAt         atomic.Pointer[time.Time] // Nil without a stream.
}

func (q *liveQueue) addMessage(message *wire.PeerMessage) {
	if q.queuedBytes.Load() >= maxQueuedBytes {
		return
	}
	size := proto.Size(message)
	select {
	case q.messages <- transfer{message: message, size: size}:
		q.queuedBytes.Add(int64(size))
	default:
	}
}

func (q *liveQueue) runStream(ctx context.Context, cancel context.CancelFunc, client wire.PeerClient) error {
	stream, err := client.Send(ctx)
	result := make(chan error, 1)
	if err == nil {
		q.openedAt.Store(new(time.Now()))
		defer q.openedAt.Store(nil)
		go func() { // Otherwise a broken stream would swallow the next message.
			result <- stream.RecvMsg(&wire.Payload{})
			cancel()
		}()
	} else {
		result <- err
	}
	for err == nil {
		select {
		case <-ctx.Done():
			err = ctx.Err()
		case next := <-q.messages:
			if next.message == nil { // From Flush. The peer ends the stream after its last message.
				err = cmp.Or(stream.CloseSend(), io.EOF)
				break
			}
			err = stream.Send(next.message)
			q.queuedBytes.Add(-int64(next.size))
		}
	}
	err = <-result
	for len(q.messages) > 0 {
		q.queuedBytes.Add(-int64((<-q.messages).size))
	}
	// This follows the emptying of the queue, which would discard the catalog.
	if status.Code(err) == status.Code(ErrCatalogRequested) {
		q.onCatalogRequest()
	}
	return err
}
