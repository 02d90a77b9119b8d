package transport

import "testing"

type fakeSocket struct{ isClosed bool }

func (s *fakeSocket) Close() error { s.isClosed = true; return nil }

func TestFullPendingSetClosesItsOldestConnection(t *testing.T) {
	var set pendingSet
	sockets := make([]fakeSocket, maxPendingConnections+2)
	set.addConnection(&sockets[0])() // Its handshake has ended.
	removeClosed := set.addConnection(&sockets[1])
	for index := 2; index < len(sockets); index++ {
		set.addConnection(&sockets[index])
	}
	removeClosed()
	for index, socket := range sockets {
		if socket.isClosed != (index == 1) {
			t.Errorf("socket %d has isClosed=%t", index, socket.isClosed)
		}
	}
	if set.sockets.Len() != maxPendingConnections {
		t.Errorf("%d connections are pending, expected %d", set.sockets.Len(), maxPendingConnections)
	}
}
