package server

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"
	"testing/synctest"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/gateway/relay"
	"github.com/storesum/storesum/internal/lane"
	"github.com/storesum/storesum/internal/outbox"
	"github.com/storesum/storesum/internal/vfs/memfs"
)

// claimSink is a gateway that accepts every batch without lines.
type claimSink struct{}

func (claimSink) Call(_ context.Context, _, path string, _, response any) error {
	target, err := url.Parse(path)
	response.(*outbox.Report).Version = lane.Version
	response.(*outbox.Report).Lane = lane.Position{Outbox: target.Query().Get("outbox")}
	return err
}

// requireStatusIgnoresReceipt polls a relay from remoteAddress before and after a watched receipt begins.
func requireStatusIgnoresReceipt(t *testing.T, remoteAddress, localSuffix string) {
	synctest.Test(t, func(t *testing.T) {
		node, err := relay.Open(relay.Config{
			Outbox: outbox.Config{Directory: memfs.New(nil), Key: make([]byte, outbox.MinKeyBytes)}, Lane: "a",
			Gateways: []outbox.Gateway{claimSink{}}, Logger: slog.New(slog.DiscardHandler),
		})
		if err != nil {
			t.Fatal(err)
		}
		go func() { _ = node.Run(t.Context()) }() // A failure shows in the status.
		handler := NewRelayHandler(node, "pos", "admin", localSuffix, "peer")
		readDeliveredThrough := func() time.Time {
			time.Sleep(5 * time.Minute)
			request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/status", nil)
			request.RemoteAddr = remoteAddress
			request.Header.Set("Authorization", "Bearer pos")
			recorder, status := httptest.NewRecorder(), client.RelayStatus{}
			handler.ServeHTTP(recorder, request)
			if err := json.Unmarshal(recorder.Body.Bytes(), &status); err != nil {
				t.Fatal(err)
			}
			return status.DeliveredThrough
		}
		before := readDeliveredThrough()
		node.SetSourceStatus(time.Now().Truncate(time.Hour), nil, nil)
		if after := readDeliveredThrough(); !after.After(before) {
			t.Errorf("delivered_through fell from %s to %s at a receipt", before, after)
		}
	})
}

func TestRemoteCallerCannotTimeAWatchedReceipt(t *testing.T) {
	requireStatusIgnoresReceipt(t, "192.0.2.1:1234", ".local-1")
}

func TestCallerBehindATCPProxyCannotTimeAWatchedReceipt(t *testing.T) {
	requireStatusIgnoresReceipt(t, "127.0.0.1:1234", ".local-1")
	requireStatusIgnoresReceipt(t, "127.0.0.1:1234", "")
}
