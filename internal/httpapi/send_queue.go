package httpapi

import (
	"crypto/tls"
	"net"

	"golang.org/x/sys/unix"
)

// maxUnsentBytes is less than the chunks that the servers time. It does not limit the bytes in flight.
const maxUnsentBytes = 16 << 10

// limitSendQueue makes a write to connection wait for the peer to take it, so that a write deadline measures the peer's
// progress. Otherwise Linux queues up to 4 MiB, and wakes the writer only when the peer has taken a third of that.
func limitSendQueue(connection net.Conn) {
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		connection = secured.NetConn()
	}
	tcp, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return
	}
	// After a failure the connection is closed, or still serves every reader but the slowest.
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
		})
	}
}
