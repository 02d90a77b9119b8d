package transport

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/wire"
)

// A gateway's stream is a sequence of frames directly on TLS. Compared with gRPC, that saves a round trip, three
// goroutines and most packets of each connection. See docs/internals/formats/sync.md and
// journal/decisions/storm-cost.md.
const (
	frameProtocol = "storesum/1"
	// A frame's header is a status code in one byte, and the length of the content in three. The content is a message if
	// the code is OK. Otherwise it is the text of the error that ends the stream.
	frameHeaderSize = 4
	// maxFrameBytes is far above FragmentBytes, from which a message is fragmented.
	maxFrameBytes = 64 << 10
	// maxStandbyDuration is how long a connection may wait for its first frame.
	maxStandbyDuration = 2 * time.Hour
	// idleTimeout then ends a stream on which no frame moves. A gateway sends heartbeats, or gets pending replies, far
	// more often.
	idleTimeout = 3 * time.Minute
	// lingerTimeout is how long a gateway has to read the error that ends its stream.
	lingerTimeout = 30 * time.Second
)

// frameReader reads frames. It is not safe for concurrent use.
type frameReader struct {
	input     io.Reader
	header    [frameHeaderSize]byte
	hasHeader bool
}

// awaitFrame returns once the next frame has begun.
func (r *frameReader) awaitFrame() (err error) {
	if !r.hasHeader {
		_, err = io.ReadFull(r.input, r.header[:])
		r.hasHeader = err == nil
	}
	return err
}

func (r *frameReader) readMessage(message proto.Message) error {
	if err := r.awaitFrame(); err != nil {
		return err
	}
	r.hasHeader = false
	code, size := codes.Code(r.header[0]), int(binary.BigEndian.Uint32(r.header[:])&(1<<24-1))
	if size > maxFrameBytes {
		return status.Errorf(codes.ResourceExhausted, "frame of %d bytes is over the limit of %d", size, maxFrameBytes)
	}
	buffer := mem.DefaultBufferPool().Get(size)
	defer mem.DefaultBufferPool().Put(buffer)
	if _, err := io.ReadFull(r.input, *buffer); err != nil {
		return err
	}
	if code != codes.OK {
		return status.Error(code, string(*buffer))
	}
	return proto.Unmarshal(*buffer, message)
}

// writeFrame writes with one call, so a frame is one TLS record, and concurrent frames do not interleave.
func writeFrame(output io.Writer, code codes.Code, content []byte) error {
	if len(content) > maxFrameBytes {
		return fmt.Errorf("frame of %d bytes is over the limit of %d", len(content), maxFrameBytes)
	}
	buffer := mem.DefaultBufferPool().Get(frameHeaderSize + len(content))
	defer mem.DefaultBufferPool().Put(buffer)
	binary.BigEndian.PutUint32(*buffer, uint32(code)<<24|uint32(len(content)))
	copy((*buffer)[frameHeaderSize:], content)
	_, err := output.Write(*buffer)
	return err
}

func writeMessage(output io.Writer, message proto.Message) error {
	return withEncoding(message, proto.Size(message), func(content []byte) error {
		return writeFrame(output, codes.OK, content)
	})
}

// serverFrames is an aggregator's end of a stream of frames. As in gRPC, its calls fail once the handler has returned.
type serverFrames struct {
	grpc.ServerStream // Nil, since frames carry no metadata.
	ctx               context.Context
	connection        net.Conn
	reader            frameReader
	// readLock and writeLock have capacity 1.
	readLock, writeLock chan struct{}
	isDisconnected      atomic.Bool
}

// serveFrames runs server.Connect on connection from its first frame on. The caller then closes the connection.
func serveFrames(ctx context.Context, connection net.Conn, server wire.SyncServer) {
	ctx, cancel := context.WithCancel(peer.NewContext(ctx, &peer.Peer{Addr: connection.RemoteAddr()}))
	defer cancel()
	s := &serverFrames{
		ctx: ctx, connection: connection, readLock: make(chan struct{}, 1), writeLock: make(chan struct{}, 1),
	}
	s.reader.input = s
	// Setting a deadline fails only on a closed connection, whose reads and writes fail too.
	_ = connection.SetReadDeadline(time.Now().Add(maxStandbyDuration))
	if s.reader.awaitFrame() != nil {
		return
	}
	err := server.Connect(&grpc.GenericServerStream[wire.GatewayMessage, wire.AggregatorMessage]{ServerStream: s})
	cancel()
	if err == nil || s.isDisconnected.Load() {
		return
	}
	_ = connection.SetDeadline(time.Now().Add(lingerTimeout))
	s.writeLock <- struct{}{}
	if failure := status.Convert(err); writeFrame(connection, failure.Code(), []byte(failure.Message())) == nil {
		// Closing a socket with unread input resets it, and the gateway would lose the error.
		s.readLock <- struct{}{}
		_, _ = io.Copy(io.Discard, connection)
	}
}

func (s *serverFrames) Context() context.Context { return s.ctx }

func (s *serverFrames) Read(buffer []byte) (int, error) {
	byteCount, err := s.connection.Read(buffer)
	s.isDisconnected.Store(err != nil)
	return byteCount, err
}

func (s *serverFrames) RecvMsg(message any) error {
	return s.runLocked(s.readLock, func() error { return s.reader.readMessage(message.(proto.Message)) })
}

func (s *serverFrames) SendMsg(message any) error {
	return s.runLocked(s.writeLock, func() error { return writeMessage(s.connection, message.(proto.Message)) })
}

func (s *serverFrames) runLocked(lock chan struct{}, transfer func() error) error {
	select {
	case lock <- struct{}{}:
		defer func() { <-lock }()
	case <-s.ctx.Done():
	}
	if s.ctx.Err() == nil {
		_ = s.connection.SetDeadline(time.Now().Add(idleTimeout))
		if err := transfer(); err != nil {
			return err
		}
	}
	return s.ctx.Err()
}
