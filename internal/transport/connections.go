package transport

import (
	"net"
	"slices"
	"sync"

	"github.com/storesum/storesum/internal/pki"
)

// MaxConnectionsPerCertificate is far above the two connections that a gateway needs, and the three of a peer. The rest
// is for a second gateway, and for connections whose end the aggregator has not noticed.
const MaxConnectionsPerCertificate = 16

// connectionSet holds the open connections of each certificate, oldest first. It is not keyed by node, so that a
// revoked certificate, or one that a revoked issuer has forged, cannot displace its successor. The zero value is empty.
type connectionSet struct {
	mutex   sync.Mutex
	sockets map[string][]net.Conn
}

// addConnection closes the certificate's oldest connection if it has too many. It never refuses the new one, since the
// older ones may be dead. The caller calls remove once socket has closed.
func (s *connectionSet) addConnection(identity pki.Identity, socket net.Conn) (remove func()) {
	serial := identity.Serial + " " + identity.IssuerSerial
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sockets == nil {
		s.sockets = map[string][]net.Conn{}
	}
	sockets := append(s.sockets[serial], socket)
	if len(sockets) > MaxConnectionsPerCertificate {
		sockets[0].Close()
		sockets = slices.Delete(sockets, 0, 1)
	}
	s.sockets[serial] = sockets
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.sockets[serial] = slices.DeleteFunc(s.sockets[serial], func(other net.Conn) bool { return other == socket })
		if len(s.sockets[serial]) == 0 {
			delete(s.sockets, serial)
		}
	}
}

// trackedConnection leaves its connectionSet when gRPC closes it.
type trackedConnection struct {
	net.Conn
	remove func()
}

func (c trackedConnection) Close() error {
	defer c.remove()
	return c.Conn.Close()
}
