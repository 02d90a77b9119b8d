package transport

import (
	"container/list"
	"io"
	"sync"
)

// maxPendingConnections bounds the connections whose handshake has not ended, and so their descriptors and memory. It
// holds the full handshake queue, and as many handshakes that wait for a slow link.
const maxPendingConnections = 2 * maxQueuedHandshakes

// pendingSet holds the connections whose handshake has not ended, oldest first. The zero value is empty.
type pendingSet struct {
	mutex   sync.Mutex
	sockets list.List
}

// addConnection closes the oldest connection if the set is full. It never refuses the new one, which may be a peer's.
func (s *pendingSet) addConnection(socket io.Closer) (remove func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sockets.Len() >= maxPendingConnections {
		s.sockets.Remove(s.sockets.Front()).(io.Closer).Close()
	}
	element := s.sockets.PushBack(socket)
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.sockets.Remove(element)
	}
}
