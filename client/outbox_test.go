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
	refund := client.Transaction{ID: strings.Repeat("x", 100_000), OriginalID: "sale", Time: start.Add(-time.Hour)}
	if err := queue.Append(client.Transaction{Time: start}, refund); !errors.Is(err, client.ErrOutboxFull) {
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
	if len(cursor.Losses) == 0 || len(cursor.Pending) == 0 || cursor.Pending[0].Since != refund.Time.UnixMilli() {
		t.Errorf("the cursor is %+v, expected a loss and a pending span from the refund's date, %s", cursor, refund.Time)
	}
}
