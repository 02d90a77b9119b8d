package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/storesum/storesum/internal/transport/rpc"
)

// newSinglePermit returns the AcquirePermitFunc of one permit without a lease, and the channel that holds it while
// taken.
func newSinglePermit() (AcquirePermitFunc, chan struct{}) {
	permits := make(chan struct{}, 1)
	return func() func() {
		permits <- struct{}{}
		return sync.OnceFunc(func() { <-permits })
	}, permits
}

func TestStartedHandshakeOvertakesNewOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		acquirePermit, _ := newSinglePermit()
		limiter, releaseFirst := newHandshakeLimiter(acquirePermit), acquirePermit()
		var order []string
		for range 3 {
			go func() {
				if release, err := limiter.acquireFirstPermit(t.Context()); err == nil {
					order = append(order, "new")
					release()
				}
			}()
		}
		synctest.Wait()
		go func() {
			defer acquirePermit()()
			order = append(order, "started")
		}()
		synctest.Wait()
		releaseFirst()
		synctest.Wait()
		if expected := []string{"new", "started", "new", "new"}; !slices.Equal(order, expected) {
			t.Errorf("order = %v, expected %v", order, expected)
		}
	})
}

func TestNewHandshakeIsRefusedAfterMaxHandshakeWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, start := newHandshakeLimiter(nil), time.Now()
		limiter.entrance <- struct{}{}
		_, err := limiter.acquireFirstPermit(t.Context())
		if !errors.Is(err, ErrHandshakeShed) || time.Since(start) != maxHandshakeWait {
			t.Errorf("got %v after %s, expected %v after %s", err, time.Since(start), ErrHandshakeShed, maxHandshakeWait)
		}
	})
}

func TestClosedConnectionLeavesHandshakeQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handshakes, start := newHandshaker(&tls.Config{}, nil), time.Now()
		handshakes.gateways.entrance <- struct{}{}
		client, server := net.Pipe()
		go func() { _ = tls.Client(client, &tls.Config{ServerName: "a"}).HandshakeContext(t.Context()) }()
		go func() {
			time.Sleep(maxHandshakeWait / 3)
			client.Close()
		}()
		_, err := handshakes.runHandshake(t.Context(), server)
		if !errors.Is(err, io.EOF) || time.Since(start) != maxHandshakeWait/3 {
			t.Errorf("got %v after %s, expected %v after %s", err, time.Since(start), io.EOF, maxHandshakeWait/3)
		}
	})
}

func TestConnectionHoldsPermitOnlyBetweenReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		acquirePermit, permits := newSinglePermit()
		client, server := net.Pipe()
		connection := &throttledConnection{Conn: server, reader: bufio.NewReader(server), releasePermit: func() {}}
		expectPermitCount := func(step string, expected int) {
			t.Helper()
			synctest.Wait()
			if len(permits) != expected {
				t.Errorf("%s: %d permits are taken, expected %d", step, len(permits), expected)
			}
		}
		readText := func(expected string) {
			buffer := make([]byte, len(expected))
			if _, err := io.ReadFull(connection, buffer); string(buffer) != expected {
				t.Errorf("read %q with error %v, expected %q", buffer, err, expected)
			}
		}
		go func() {
			readText("hello")
			if err := newHandshakeLimiter(acquirePermit).admitConnection(connection); err != nil {
				t.Error(err)
			}
		}()
		expectPermitCount("before the hello", 0)
		_, _ = client.Write([]byte("hello"))
		expectPermitCount("after the hello", 1)
		connection.isSecured = true
		go readText("push")
		expectPermitCount("during a read", 0)
		_, _ = client.Write([]byte("push"))
		expectPermitCount("after a read", 1)
		client.Close()
		_, _ = connection.Read(make([]byte, 1))
		expectPermitCount("after the end of the stream", 0)
	})
}

func TestFullQueueShedsAGatewayAtOnceAndAdmitsAPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		errAdmitted, start := errors.New("the handshake has passed the queue"), time.Now()
		handshakes := newHandshaker(&tls.Config{
			GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return nil, errAdmitted },
		}, nil)
		handshakes.gateways.queuedCount.Store(maxQueuedHandshakes)
		serverErrors := make(chan error, 1)
		dial := func(context.Context, string) (net.Conn, error) {
			client, server := net.Pipe()
			go func() {
				defer server.Close()
				_, err := handshakes.runHandshake(t.Context(), server)
				serverErrors <- err
			}()
			return client, nil
		}
		_, err := OpenGatewayStream(t.Context(), "a:1", &tls.Config{ServerName: "a"}, dial)
		if !errors.Is(err, ErrHandshakeShed) || !errors.Is(<-serverErrors, ErrHandshakeShed) || time.Since(start) > 0 {
			t.Errorf("the gateway got %v after %s, expected %v at once", err, time.Since(start), ErrHandshakeShed)
		}
		if DialPeer(t.Context(), rpc.NewConn(), TrafficLive, "a:1", &tls.Config{ServerName: "a"}, dial) == nil {
			t.Error("the peer's handshake has succeeded without a certificate")
		}
		if err := <-serverErrors; !errors.Is(err, errAdmitted) {
			t.Errorf("the peer's handshake ended with %v, expected %v", err, errAdmitted)
		}
	})
}
