package httpapi

import (
	"bytes"
	"container/list"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
)

// These bound the memory of callers that have not yet shown a token.
const (
	// maxHeaderLines matters beside maxHeaderBytes because a parsed line of a few bytes takes about 100.
	maxHeaderLines = 256
	// maxWaitingConnections bounds those that are idle or sending headers. The one that has waited longest is closed,
	// since refusing new ones would let stalled callers lock out the others.
	maxWaitingConnections = 2048
)

var errTooManyHeaderLines = errors.New("request has too many header lines")

// limitedListener applies the limits. Its trackState must be the server's ConnState.
type limitedListener struct {
	net.Listener
	logger *slog.Logger

	mutex   sync.Mutex
	waiting list.List // Each *limitedConnection that awaits a request, oldest first.
}

type limitedConnection struct {
	net.Conn
	logger *slog.Logger
	// isActive is set from the end of a request's headers to the end of its reply.
	isActive        atomic.Bool
	headerLineCount atomic.Int64
	element         *list.Element // Guarded by the listener's mutex.
}

func (l *limitedListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &limitedConnection{Conn: connection, logger: l.logger}, nil
}

func (l *limitedListener) trackState(connection net.Conn, state http.ConnState) {
	c := connection.(*limitedConnection)
	c.headerLineCount.Store(0)
	c.isActive.Store(state == http.StateActive || state == http.StateHijacked)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if c.element != nil {
		l.waiting.Remove(c.element) // It does nothing for a removed element.
	}
	if state != http.StateNew && state != http.StateIdle {
		return
	}
	c.element = l.waiting.PushBack(c)
	if l.waiting.Len() > maxWaitingConnections {
		go l.waiting.Remove(l.waiting.Front()).(net.Conn).Close() // Closing TLS writes, and so can block.
	}
}

// Read checks the lines of the earlier reads. The read that ends the headers is never checked, so no line of a body
// counts.
func (c *limitedConnection) Read(buffer []byte) (int, error) {
	if c.isActive.Load() {
		return c.Conn.Read(buffer)
	}
	if c.headerLineCount.Load() > maxHeaderLines {
		return 0, errTooManyHeaderLines
	}
	if err := c.completeHandshake(); err != nil {
		return 0, io.EOF
	}
	count, err := c.Conn.Read(buffer)
	c.headerLineCount.Add(int64(bytes.Count(buffer[:count], []byte("\n"))))
	return count, err
}

// completeHandshake reports a failure as net/http does for a bare *tls.Conn. The client package recognizes the reply.
func (c *limitedConnection) completeHandshake() error {
	secured, isTLS := c.Conn.(*tls.Conn)
	if !isTLS {
		return nil
	}
	err := secured.Handshake()
	if plain, isPlain := errors.AsType[tls.RecordHeaderError](err); isPlain && plain.Conn != nil {
		_, _ = io.WriteString(plain.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nClient sent an HTTP request to an HTTPS server.\n")
	}
	if err != nil {
		c.logger.Warn("TLS handshake error", "address", c.RemoteAddr(), "error", err)
		_ = c.Close()
	}
	return err
}

// CloseWrite lets net/http deliver the refusal of a body that it has not read.
func (c *limitedConnection) CloseWrite() error {
	if closer, canClose := c.Conn.(interface{ CloseWrite() error }); canClose {
		return closer.CloseWrite()
	}
	return nil
}
