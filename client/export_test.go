package client

import (
	"context"
	"net"
	"net/http"
)

// WithDialer lets tests connect the client to in-memory servers.
func WithDialer(dial func(ctx context.Context, network, address string) (net.Conn, error)) Option {
	return func(transport *http.Transport) { transport.DialContext = dial }
}

// SetMaxResultBytes lets tests reach the limit on a response without gigabytes of memory.
func (a *Analyst) SetMaxResultBytes(maxBytes int64) { a.maxResultBytes = maxBytes }
