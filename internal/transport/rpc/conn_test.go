package rpc

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

const (
	methodEcho Method = iota
	// methodFill replies with as many bytes as its request states.
	methodFill
	methodFail
	// methodWait returns when its context ends.
	methodWait
)

var errTest = status.Error(codes.Aborted, "the handler has failed")

func encodeSize(size int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(size)) }

// pair is two connected ends without TLS, of which server answers the methods above.
type pair struct {
	client, server *Conn
	waitingCount   atomic.Int32
}

func (p *pair) answerCall(ctx context.Context, method Method, request []byte) ([]byte, error) {
	switch method {
	case methodFill:
		return make([]byte, binary.BigEndian.Uint32(request)), nil
	case methodFail:
		return []byte("ignored"), errTest
	case methodWait:
		p.waitingCount.Add(1)
		defer p.waitingCount.Add(-1)
		<-ctx.Done()
	}
	return request, nil
}

// newPair leaves receiving to the caller.
func newPair(t testing.TB, clientEnd, serverEnd net.Conn, maxBodyBytes int) *pair {
	p := &pair{client: newConn(maxBodyBytes), server: newConn(maxBodyBytes)}
	p.server.SetHandler(p.answerCall)
	for connection, end := range map[*Conn]net.Conn{p.client: clientEnd, p.server: serverEnd} {
		socket := NewSocket(end)
		connection.Start(socket, socket)
		t.Cleanup(func() { connection.Close(io.EOF) })
	}
	return p
}

func startPair(t testing.TB, clientEnd, serverEnd net.Conn, maxBodyBytes int) *pair {
	p := newPair(t, clientEnd, serverEnd, maxBodyBytes)
	go func() { p.client.Finish(p.client.Serve()) }()
	go func() { p.server.Finish(p.server.Serve()) }()
	return p
}

func openTCPPair(t testing.TB) (clientEnd, serverEnd net.Conn) {
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	clientEnd, dialError := net.Dial("tcp4", listener.Addr().String())
	serverEnd, err = listener.Accept()
	if err := errors.Join(dialError, err); err != nil {
		t.Fatal(err)
	}
	return clientEnd, serverEnd
}

// slowConn takes a microsecond to write a byte, and counts its writes.
type slowConn struct {
	net.Conn
	writeCount atomic.Int32
}

func (c *slowConn) Write(data []byte) (int, error) {
	c.writeCount.Add(1)
	time.Sleep(time.Duration(len(data)) * time.Microsecond)
	return c.Conn.Write(data)
}

// Large bodies fill the socket, so that writes stop halfway, and they exceed the limit together.
func TestConcurrentCallsGetTheirOwnRepliesOrTheirContextsError(t *testing.T) {
	const maxBodyBytes = 16 * chunkBytes
	clientEnd, serverEnd := openTCPPair(t)
	_ = clientEnd.(*net.TCPConn).SetWriteBuffer(chunkBytes)
	p := startPair(t, clientEnd, serverEnd, maxBodyBytes)
	var group sync.WaitGroup
	for seed := range 16 {
		source := rand.NewChaCha8([32]byte{byte(seed)})
		random := rand.New(source)
		group.Go(func() {
			for range 40 {
				sizes := []int{0, random.IntN(2000), chunkBytes, chunkBytes + 1, random.IntN(maxBodyBytes), maxBodyBytes}
				request, timeout := make([]byte, sizes[random.IntN(len(sizes))]), time.Hour
				_, _ = source.Read(request)
				if random.IntN(3) == 0 {
					timeout = time.Duration(random.IntN(3000)) * time.Microsecond
				}
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				reply, err := p.client.Call(ctx, methodEcho, request)
				cancel()
				if err == nil && !bytes.Equal(reply, request) || err != nil && !errors.Is(err, context.DeadlineExceeded) {
					t.Errorf("a request of %d bytes got %d other bytes, with error %v", len(request), len(reply), err)
					return
				}
			}
		})
	}
	group.Wait()
	if _, err := p.client.Call(t.Context(), methodEcho, make([]byte, maxBodyBytes)); err != nil {
		t.Errorf("the cancelled calls have left state behind: %v", err)
	}
}

func TestFailedCallKeepsTheConnection(t *testing.T) {
	clientEnd, serverEnd := net.Pipe()
	p := startPair(t, clientEnd, serverEnd, chunkBytes)
	for _, test := range []struct {
		method   Method
		request  []byte
		expected error
	}{
		{methodFail, nil, errTest},
		{methodEcho, make([]byte, chunkBytes+1), newSizeError(chunkBytes+1, chunkBytes)},
		{methodFill, encodeSize(chunkBytes + 2), newSizeError(chunkBytes+2, chunkBytes)},
		{methodEcho, nil, nil},
	} {
		reply, err := p.client.Call(t.Context(), test.method, test.request)
		if len(reply) > 0 || !errors.Is(err, test.expected) {
			t.Errorf("method %d got %d bytes and error %v, expected %v", test.method, len(reply), err, test.expected)
		}
	}
}

func TestDeadlineAndCloseEndTheHandlers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clientEnd, serverEnd := net.Pipe()
		p := startPair(t, clientEnd, serverEnd, MaxBodyBytes)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := p.client.Call(ctx, methodWait, nil)
		synctest.Wait()
		if !errors.Is(err, context.DeadlineExceeded) || p.waitingCount.Load() != 0 {
			t.Fatalf("got error %v and %d handlers, expected the deadline and none", err, p.waitingCount.Load())
		}

		errs := make(chan error, maxCalls)
		for range maxCalls {
			go func() {
				_, err := p.client.Call(t.Context(), methodWait, nil)
				errs <- err
			}()
		}
		synctest.Wait()
		if _, err := p.client.Call(t.Context(), methodEcho, nil); !errors.Is(err, errTooManyCalls) {
			t.Errorf("call %d got error %v, expected %v", maxCalls+1, err, errTooManyCalls)
		}
		p.client.Close(errTest)
		for range maxCalls {
			if err := <-errs; !errors.Is(err, errTest) {
				t.Fatalf("got error %v, expected %v", err, errTest)
			}
		}
		synctest.Wait()
		if count := p.waitingCount.Load(); count != 0 {
			t.Errorf("%d handlers outlast the connection", count)
		}
	})
}

func TestSmallRepliesOvertakeLargeOnesAndShareWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const largeCount, smallCount = 4, 100
		clientEnd, serverEnd := net.Pipe()
		slow := &slowConn{Conn: serverEnd}
		p := startPair(t, clientEnd, slow, MaxBodyBytes)
		var large, small sync.WaitGroup
		requireReply := func(size int) {
			if reply, err := p.client.Call(t.Context(), methodFill, encodeSize(size)); len(reply) != size {
				t.Errorf("got %d bytes and error %v, expected %d bytes", len(reply), err, size)
			}
		}
		for range largeCount {
			large.Go(func() { requireReply(100 * chunkBytes) })
		}
		time.Sleep(time.Second)
		start, writeCount := time.Now(), slow.writeCount.Load()
		for range smallCount {
			small.Go(func() { requireReply(10) })
		}
		small.Wait()
		const maxDuration = 3 * chunkBytes * time.Microsecond
		writeCount = slow.writeCount.Load() - writeCount
		if time.Since(start) > maxDuration || writeCount > 3 {
			t.Errorf("the small replies took %s and %d writes, expected at most %s and 3", time.Since(start), writeCount,
				maxDuration)
		}
		large.Wait()
	})
}

// The server neither reads nor pings, like a paused process.
func TestSendersDoNotWaitForASilentPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clientEnd, _ := net.Pipe()
		client, socket, start := NewConn(), NewSocket(clientEnd), time.Now()
		client.Start(socket, socket)
		go func() { client.Finish(client.Serve()) }()
		synctest.Wait()
		message, sentCount := wrapperspb.Bytes(make([]byte, maxQueuedMessageBytes/4)), 0
		for client.Send(message) == nil {
			sentCount++
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := client.Call(ctx, methodEcho, nil)
		if sentCount != 4 || !errors.Is(err, context.DeadlineExceeded) || time.Since(start) != time.Second {
			t.Errorf("%d messages were queued, and a call got %v after %s; expected 4, and the deadline after 1s",
				sentCount, err, time.Since(start))
		}
		_, err = client.Call(t.Context(), methodEcho, nil)
		if !errors.Is(err, errSilentPeer) || time.Since(start) != maxSilentIntervals*keepaliveInterval {
			t.Errorf("got error %v after %s, expected %v", err, time.Since(start), errSilentPeer)
		}
	})
}

func TestMessagesPrecedeTheErrorThatEndsTheConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clientEnd, serverEnd := net.Pipe()
		p, sizes := newPair(t, clientEnd, serverEnd, MaxBodyBytes), []int{0, 5, 3 * maxRetainedBytes, 1}
		for _, size := range sizes {
			if err := p.server.Queue(wrapperspb.Bytes(bytes.Repeat([]byte{7}, size))); err != nil {
				t.Fatal(err)
			}
		}
		go p.server.Finish(errTest)
		for _, size := range sizes {
			message := &wrapperspb.BytesValue{}
			if err := p.client.Receive(message); err != nil || bytes.Count(message.Value, []byte{7}) != size {
				t.Fatalf("got %d bytes and error %v, expected %d bytes", len(message.Value), err, size)
			}
		}
		if err := p.client.Serve(); !errors.Is(err, errTest) {
			t.Errorf("the connection ended with %v, expected %v", err, errTest)
		}
	})
}

func TestSlowReceiverDoesNotCountAsASilentPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clientEnd, serverEnd := net.Pipe()
		p := newPair(t, clientEnd, serverEnd, MaxBodyBytes)
		go func() { _ = p.client.Serve() }()
		time.Sleep(time.Hour)
		err := errors.Join(p.client.Send(wrapperspb.Bool(true)), p.server.Receive(&wrapperspb.BoolValue{}))
		if err != nil {
			t.Error(err)
		}
	})
}

func BenchmarkCall(b *testing.B) {
	clientEnd, serverEnd := openTCPPair(b)
	p, request := startPair(b, clientEnd, serverEnd, MaxBodyBytes), make([]byte, 1000)
	b.ReportAllocs()
	for b.Loop() {
		if _, err := p.client.Call(b.Context(), methodEcho, request); err != nil {
			b.Fatal(err)
		}
	}
}
