package httpapi

import (
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/knownbug"
)

func TestAcceptedConnectionQueuesLittleThatItsPeerHasNotTaken(t *testing.T) {
	if knownbug.ExpectFailure(t, `Write queued \d+ bytes`) {
		return
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	peer, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer peer.Close()
	connection, err := (&limitedListener{Listener: listener}).Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	err = errors.Join(peer.(*net.TCPConn).SetReadBuffer(64<<10), connection.SetWriteDeadline(time.Now().Add(time.Second)))
	if err != nil {
		t.Fatal(err)
	}
	const maxQueuedBytes = 512 << 10
	byteCount, err := connection.Write(make([]byte, 16<<20))
	if !errors.Is(err, os.ErrDeadlineExceeded) || byteCount > maxQueuedBytes {
		t.Errorf("Write queued %d bytes with error %v, expected a timeout within %d", byteCount, err, maxQueuedBytes)
	}
}
