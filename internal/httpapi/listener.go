package httpapi

import (
	"errors"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// Listen returns a TCP listener on whose connections a write deadline measures the peer's progress. TLS belongs above
// it, since one timeout ends a TLS connection.
func Listen(address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	return retryingListener{listener.(*net.TCPListener)}, nil
}

type retryingListener struct{ *net.TCPListener }

func (l retryingListener) Accept() (net.Conn, error) {
	connection, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	return retryingConnection{connection}, nil
}

type retryingConnection struct{ *net.TCPConn }

// Write times out only if the send buffer has no space for data at the deadline. Linux queues up to 4 MiB, and wakes a
// blocked writer only when a third of that is free, so a steady reader would look stalled.
func (c retryingConnection) Write(data []byte) (int, error) {
	byteCount, err := c.TCPConn.Write(data)
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		return byteCount, err
	}
	// Control ignores the deadline, and the socket does not block. Any failure leaves the timeout as the result.
	if raw, rawErr := c.SyscallConn(); rawErr == nil {
		_ = raw.Control(func(descriptor uintptr) {
			retriedCount, _ := unix.Write(int(descriptor), data[byteCount:])
			byteCount += max(retriedCount, 0)
		})
	}
	if byteCount == len(data) {
		return byteCount, nil
	}
	return byteCount, err
}
