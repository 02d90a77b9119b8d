package client_test

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/lane"
)

func TestOutboxDoesNotClaimTheTimeOfARefusedSale(t *testing.T) {
	var mutex sync.Mutex
	var cursor lane.Cursor
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		header, _ := lane.ParseHeader(request.URL.Query())
		if cursor.Accepts(header) {
			cursor = cursor.Advance(header, 0, time.Now())
		}
		_ = json.NewEncoder(writer).Encode(cursor.BuildReply(header))
	}))
	defer server.Close()
	queue, err := client.OpenOutbox(client.OutboxConfig{
		Directory: t.TempDir(), Lane: "a", Key: make([]byte, 32), MaxBytes: 64 << 10,
		Gateways: []*client.Gateway{client.NewGateway(server.URL, "token")},
	})
	if err != nil {
		t.Fatal(err)
	}
	defer queue.Close()
	start := time.Now()
	if err := queue.Append(client.Transaction{ID: strings.Repeat("x", 100_000)}); !errors.Is(err, client.ErrOutboxFull) {
		t.Fatalf("Append returns %v, expected ErrOutboxFull", err)
	}
	end := time.Now().Add(time.Millisecond)
	time.Sleep(2 * time.Millisecond)
	if err := queue.Flush(t.Context()); err != nil {
		t.Fatal(err)
	}
	mutex.Lock()
	defer mutex.Unlock()
	if len(cursor.Spans) == 0 || cursor.Covers(start, end) {
		t.Errorf("the cursor is %+v, expected a claim without the refusal at %s", cursor, start)
	}
}
