// Package rpc multiplexes ordered messages and concurrent calls on one TLS connection.
//
// No sender waits for the network: it appends frames to a queue, and writes that itself if nobody else is writing and
// the socket has room. So a call on an idle connection wakes only its handler and its caller, and on a busy one many
// frames share a write. See journal/decisions/peer-frames.md.
package rpc

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// Each end sends a ping after a keepaliveInterval without a write, and closes a connection that has been silent for
	// maxSilentIntervals. Counting intervals keeps a pause of this process from counting as the peer's silence.
	keepaliveInterval  = 2500 * time.Millisecond
	maxSilentIntervals = 5
	// lingerTimeout is how long the peer has to read the error that ends its connection.
	lingerTimeout = time.Second
)

var errSilentPeer = errors.New("the peer has sent nothing for " + (maxSilentIntervals * keepaliveInterval).String())

// Conn is one end of a connection. It queues what is sent before Start. One goroutine must keep calling Receive or
// Serve, which also deliver the calls and their replies. All other methods are safe for concurrent use.
type Conn struct {
	// ctx ends with the connection, and its cause is why.
	ctx  context.Context
	stop context.CancelCauseFunc
	// maxBodyBytes is MaxBodyBytes, except in tests.
	maxBodyBytes int
	// chunkedBytes is held for each body while its chunks are queued, which bounds what the peer assembles.
	chunkedBytes *semaphore.Weighted

	socket  *Socket
	secured io.ReadWriter
	input   inputState
	output  outputQueue
	calls   callTable
	workers workerPool

	// isReading is false while the caller of Receive handles a message, which says nothing about the peer.
	isReading, hasReceived, hasWritten atomic.Bool
	goroutines                         sync.WaitGroup
}

// NewConn returns a connection that has no socket yet.
func NewConn() *Conn { return newConn(MaxBodyBytes) }

func newConn(maxBodyBytes int) *Conn {
	c := &Conn{maxBodyBytes: maxBodyBytes, chunkedBytes: semaphore.NewWeighted(int64(maxBodyBytes))}
	c.ctx, c.stop = context.WithCancelCause(context.Background())
	c.output.wake, c.output.isWriting = make(chan struct{}, 1), true
	c.calls.pending, c.workers.running = map[uint32]chan result{}, map[uint32]context.CancelFunc{}
	c.calls.channels.New = func() any { return make(chan result, 1) }
	return c
}

// Start begins to write to secured, which is TLS on socket after the handshake. The connection then owns socket.
func (c *Conn) Start(socket *Socket, secured io.ReadWriter) {
	c.socket, c.secured = socket, secured
	socket.startBuffering()
	context.AfterFunc(c.ctx, func() { socket.Close() })
	c.queueControl(header{kind: kindPing}, nil) // It shows the dialer that its certificate was accepted.
	c.output.wake <- struct{}{}
	c.goroutines.Go(c.runWriter)
	c.goroutines.Go(c.runKeepalive)
}

// Close drops the queued frames, and fails all calls with err. Only the first call has an effect.
func (c *Conn) Close(err error) {
	c.stop(err)
	c.calls.failAll(c.Err())
	c.workers.cancelAll()
}

// Finish tells the peer of err, closes the connection, and waits for the handlers of its calls. The goroutine that
// receives calls it, after Start.
func (c *Conn) Finish(err error) {
	if c.Err() == nil && err != nil {
		code, content := encodeError(err)
		c.queueControl(header{kind: kindClose, code: code}, content)
		c.Flush()
		// Closing a socket with unread input resets it, and the peer would lose the error.
		timer := time.AfterFunc(lingerTimeout, func() { c.Close(err) })
		_, _ = io.Copy(io.Discard, c.secured)
		timer.Stop()
	}
	c.Close(net.ErrClosed)
	c.goroutines.Wait()
}

// Done is closed when the connection has ended.
func (c *Conn) Done() <-chan struct{} { return c.ctx.Done() }

// Err returns why the connection has ended, or nil.
func (c *Conn) Err() error {
	if c.ctx.Err() == nil {
		return nil
	}
	return context.Cause(c.ctx)
}

// HasReceived reports whether any frame has arrived.
func (c *Conn) HasReceived() bool { return c.hasReceived.Load() }

func (c *Conn) runKeepalive() {
	ticker := time.NewTicker(keepaliveInterval)
	defer ticker.Stop()
	for silentCount := 0; silentCount < maxSilentIntervals; {
		select {
		case <-c.Done():
			return
		case <-ticker.C:
		}
		silentCount++
		if c.socket.hasRead.Swap(false) || !c.isReading.Load() {
			silentCount = 0
		}
		if !c.hasWritten.Swap(false) {
			c.queueControl(header{kind: kindPing}, nil)
			c.Flush()
		}
	}
	c.Close(errSilentPeer)
}
