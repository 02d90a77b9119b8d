package httpapi_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/httpapi"
)

// serveUntilCleanup starts a server that reads each body and replies 200.
func serveUntilCleanup(t *testing.T, listener net.Listener) {
	handler := http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
	})
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() { result <- httpapi.Serve(ctx, listener, handler, slog.New(slog.DiscardHandler)) }()
	t.Cleanup(func() {
		cancel()
		if err := <-result; err != nil {
			t.Error(err)
		}
	})
}

// startServer returns a function that connects to a new server.
func startServer(t *testing.T) (dial func() net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	serveUntilCleanup(t, listener)
	return func() net.Conn {
		connection, err := net.DialTimeout("tcp", listener.Addr().String(), time.Minute)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { connection.Close() })
		return connection
	}
}

// isAnswered reports whether a request with lineCount header lines, and a body of many lines, gets 200.
func isAnswered(connection net.Conn, lineCount int) bool {
	body := strings.Repeat("\n", 20_000)
	_, _ = fmt.Fprintf(connection, "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n%s\r\n%s",
		len(body), strings.Repeat("Name: a value\r\n", lineCount-2), body)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

func TestHeaderLinesAreLimitedInEachRequest(t *testing.T) {
	connection := startServer(t)()
	for index, lineCount := range []int{200, 200, 1000} {
		if actual := isAnswered(connection, lineCount); actual != (lineCount == 200) {
			t.Errorf("request %d with %d header lines is answered: %t", index, lineCount, actual)
		}
	}
}

func TestLongestWaitingConnectionGivesWay(t *testing.T) {
	const maxWaitingConnections = 2048
	dial := startServer(t)
	oldest, second := dial(), dial()
	for range maxWaitingConnections - 2 {
		dial()
	}
	if !isAnswered(dial(), 2) || !isAnswered(second, 2) {
		t.Error("a connection within the limit got no answer")
	}
	_ = oldest.SetReadDeadline(time.Now().Add(5 * time.Second)) // It precedes the timeout for headers.
	if _, err := oldest.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("reading the oldest connection gave %v, expected its end", err)
	}
}

func TestPlainRequestToATLSListenerGetsTheReason(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	serveUntilCleanup(t, tls.NewListener(listener, &tls.Config{}))
	response, err := http.Get("http://" + listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	reply, _ := io.ReadAll(response.Body)
	if !strings.HasPrefix(string(reply), "Client sent an HTTP request to an HTTPS") {
		t.Errorf("the reply is %s %q", response.Status, reply)
	}
}
