package transport

import (
	"context"
	"crypto/tls"
	"net"
	"sync"

	"github.com/storesum/storesum/internal/wire"
)

// GatewayStream is a gateway's end of the sync stream. One goroutine may receive while another sends.
type GatewayStream interface {
	// Send may keep the message in a buffer until Flush.
	Send(*wire.GatewayMessage) error
	Flush() error
	Recv() (*wire.AggregatorMessage, error)
	// IsIdle reports whether the aggregator has neither sent anything nor closed the stream.
	IsIdle() bool
}

// OpenGatewayStream connects to an aggregator until ctx ends. The last flight of the handshake waits for Flush, so it
// shares its packets with the first messages.
func OpenGatewayStream(ctx context.Context, address string, config *tls.Config, dial DialFunc) (GatewayStream, error) {
	connection, err := dial(ctx, address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { connection.Close() })
	socket := &bufferedSocket{Conn: connection, isHandshaking: true}
	config = config.Clone()
	config.NextProtos = []string{frameProtocol}
	tickets := &retainingSessionCache{ClientSessionCache: config.ClientSessionCache, discardTicket: func() {}}
	if config.ClientSessionCache != nil {
		config.ClientSessionCache = tickets
	}
	secured := tls.Client(socket, config)
	if err := secured.Handshake(); err != nil { //nolint:noctx // The end of ctx closes the connection.
		_ = socket.Flush() // It holds the alert, for the aggregator's log.
		if isShedAlert(err) {
			return nil, ErrHandshakeShed
		}
		if !socket.hasFailedHandshake {
			tickets.discardTicket()
		}
		return nil, err
	}
	socket.isHandshaking = false
	stream := &clientFrames{bufferedSocket: socket, reader: frameReader{input: secured}, output: secured}
	stream.hasInput = make(chan struct{})
	go func() {
		defer close(stream.hasInput)
		_ = stream.reader.awaitFrame() // TLS repeats an error to Recv.
	}()
	return stream, nil
}

// retainingSessionCache keeps the session ticket of a handshake that timed out or was shed. TLS discards it after any
// failure, so an overloaded aggregator would get full handshakes, at twice the cost, from the gateways that it had kept
// waiting.
type retainingSessionCache struct {
	tls.ClientSessionCache
	// discardTicket does what TLS has asked for.
	discardTicket func()
}

func (k *retainingSessionCache) Put(key string, session *tls.ClientSessionState) {
	if session == nil {
		k.discardTicket = func() { k.ClientSessionCache.Put(key, nil) }
	} else {
		k.ClientSessionCache.Put(key, session)
	}
}

// bufferedSocket joins TLS records into one write.
type bufferedSocket struct {
	net.Conn
	// isHandshaking makes a read flush first. hasFailedHandshake means that the network has ended the handshake.
	isHandshaking, hasFailedHandshake bool

	mutex  sync.Mutex
	buffer []byte
}

func (s *bufferedSocket) Read(buffer []byte) (byteCount int, err error) {
	if !s.isHandshaking {
		return s.Conn.Read(buffer)
	}
	err = s.Flush()
	if err == nil {
		byteCount, err = s.Conn.Read(buffer)
	}
	s.hasFailedHandshake = err != nil
	return byteCount, err
}

func (s *bufferedSocket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.buffer = append(s.buffer, data...)
	return len(data), nil
}

// Flush must not run concurrently with itself.
func (s *bufferedSocket) Flush() (err error) {
	s.mutex.Lock()
	data := s.buffer
	s.buffer = nil
	s.mutex.Unlock()
	if len(data) > 0 {
		_, err = s.Conn.Write(data)
	}
	return err
}

type clientFrames struct {
	*bufferedSocket
	reader frameReader
	output *tls.Conn
	// hasInput is closed once the first frame has begun, or the connection has failed.
	hasInput chan struct{}
}

func (s *clientFrames) Send(message *wire.GatewayMessage) error {
	return writeMessage(s.output, message)
}

func (s *clientFrames) Recv() (*wire.AggregatorMessage, error) {
	<-s.hasInput
	message := &wire.AggregatorMessage{}
	return message, s.reader.readMessage(message)
}

func (s *clientFrames) IsIdle() bool {
	select {
	case <-s.hasInput:
		return false
	default:
		return true
	}
}
