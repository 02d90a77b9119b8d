package transport

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/storesum/storesum/internal/wire"
)

// ackServer acks each message with its request id, and refuses the id 0.
type ackServer struct{ wire.UnimplementedSyncServer }

func (ackServer) Connect(stream wire.Sync_ConnectServer) error {
	for {
		request, err := stream.Recv()
		if err == nil && request.RequestId == 0 {
			err = status.Error(codes.PermissionDenied, "refused")
		}
		if err == nil {
			err = stream.Send(&wire.AggregatorMessage{Body: &wire.AggregatorMessage_Ack{Ack: request.RequestId}})
		}
		if err != nil {
			return err
		}
	}
}

func startFrameServer(t *testing.T) (net.Conn, *frameReader) {
	client, server := net.Pipe()
	t.Cleanup(func() { client.Close() })
	go func() {
		defer server.Close()
		serveFrames(t.Context(), server, ackServer{})
	}()
	return client, &frameReader{input: client}
}

func TestFramesCarryMessagesAndTheFinalError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, reader := startFrameServer(t)
		go func() {
			for _, id := range []uint64{7, 0, 8} { // The last one is read only to be discarded.
				if err := writeMessage(client, &wire.GatewayMessage{RequestId: id}); err != nil {
					t.Error(err)
				}
			}
		}()
		reply := &wire.AggregatorMessage{}
		if err := reader.readMessage(reply); err != nil || reply.GetAck() != 7 {
			t.Errorf("got %v and error %v, expected ack 7", reply, err)
		}
		if err := reader.readMessage(reply); !errors.Is(err, status.Error(codes.PermissionDenied, "refused")) {
			t.Errorf("got %v, expected the server's error", err)
		}
		expectEndAfter(t, reader, lingerTimeout)
	})
}

func TestOversizedFrameIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, reader := startFrameServer(t)
		if err := binary.Write(client, binary.BigEndian, uint32(maxFrameBytes+1)); err != nil {
			t.Fatal(err)
		}
		if err := reader.readMessage(nil); status.Code(err) != codes.ResourceExhausted {
			t.Errorf("got %v, expected %s", err, codes.ResourceExhausted)
		}
	})
}

func TestSilentConnectionEndsAfterMaxStandbyDuration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, reader := startFrameServer(t)
		expectEndAfter(t, reader, maxStandbyDuration)
	})
}

// A gateway that is frozen, or behind a proxy, still answers TCP keepalives.
func TestStalledStreamEndsAfterIdleTimeout(t *testing.T) {
	for name, stall := range map[string]func(net.Conn) error{
		"between frames":  func(net.Conn) error { return nil },
		"inside a frame":  func(client net.Conn) error { return binary.Write(client, binary.BigEndian, uint32(10)) },
		"without reading": func(client net.Conn) error { return writeMessage(client, &wire.GatewayMessage{RequestId: 2}) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				client, reader := startFrameServer(t)
				for range 3 { // Each exchange restarts the timeout.
					time.Sleep(idleTimeout - time.Second)
					err := writeMessage(client, &wire.GatewayMessage{RequestId: 1})
					if err := errors.Join(err, reader.readMessage(&wire.AggregatorMessage{})); err != nil {
						t.Fatal(err)
					}
				}
				if err := stall(client); err != nil {
					t.Fatal(err)
				}
				time.Sleep(idleTimeout + lingerTimeout + time.Second)
				if err := client.SetReadDeadline(time.Now()); !errors.Is(err, io.ErrClosedPipe) {
					t.Errorf("got %v, expected %v", err, io.ErrClosedPipe)
				}
			})
		})
	}
}

func expectEndAfter(t *testing.T, reader *frameReader, expected time.Duration) {
	t.Helper()
	start := time.Now()
	if err := reader.awaitFrame(); !errors.Is(err, io.EOF) || time.Since(start) != expected {
		t.Errorf("got %v after %s, expected %v after %s", err, time.Since(start), io.EOF, expected)
	}
}
