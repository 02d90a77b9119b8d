package httpapi

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func TestWriteTimesOutOnlyIfThePeerTakesNothing(t *testing.T) {
	listener, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	peer, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer peer.Close()
	connection, err := listener.Accept()
	if err := errors.Join(err, peer.(*net.TCPConn).SetReadBuffer(64<<10)); err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	writeChunk := func() (int, error) {
		err := connection.SetWriteDeadline(time.Now().Add(time.Second))
		byteCount, writeErr := connection.Write(make([]byte, 64<<10))
		return byteCount, errors.Join(err, writeErr)
	}
	for byteCount := 1; byteCount > 0; {
		byteCount, err = writeChunk()
	}
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("a write to a stalled peer returned %v, expected a timeout", err)
	}
	// While the write is blocked, the peer takes far less than the third of the send buffer that wakes a writer.
	time.AfterFunc(50*time.Millisecond, func() { _, _ = io.CopyN(io.Discard, peer, 384<<10) })
	if _, err := writeChunk(); err != nil {
		t.Errorf("a write during the peer's progress returned %v", err)
	}
}
