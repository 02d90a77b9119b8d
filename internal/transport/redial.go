package transport

import (
	"context"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// redialDelay bounds the handshakes of a node whose certificate stays revoked.
const redialDelay = time.Second

// redialer replaces a link's connections when the peer refuses their certificate. A connection keeps the identity of
// its handshake, so only a new one presents a renewed certificate.
type redialer struct {
	mutex       sync.Mutex
	sockets     [linkConnectionCount]net.Conn
	isScheduled bool
}

// wrapDial returns dial for the link's connection number index.
func (r *redialer) wrapDial(index int, dial DialFunc) DialFunc {
	if dial == nil {
		dial = DialTCP
	}
	return func(ctx context.Context, address string) (net.Conn, error) {
		socket, err := dial(ctx, address)
		if err == nil {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.sockets[index] = socket
		}
		return socket, err
	}
}

// recordError takes the result of a call or a stream.
func (r *redialer) recordError(err error) {
	if status.Code(err) != codes.PermissionDenied {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isScheduled {
		r.isScheduled = true
		time.AfterFunc(redialDelay, r.closeSockets)
	}
}

func (r *redialer) closeSockets() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, socket := range r.sockets {
		if socket != nil {
			socket.Close()
		}
	}
	r.isScheduled = false
}
