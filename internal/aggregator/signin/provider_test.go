package signin

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"
)

// Outdated keys may have been withdrawn, and a token that they verify is cached until its own expiry.
func TestOutdatedKeysServeOnlyWhileTheProviderIsDown(t *testing.T) {
	var isDown atomic.Bool
	var requestCount atomic.Int64
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		if isDown.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
		fmt.Fprintf(writer, `{"issuer":"https://%s"}`, request.Host)
	}))
	defer server.Close()
	service := &Service{keyClient: server.Client()}
	previous, err := service.getProvider(server.URL)
	if err != nil {
		t.Fatal(err)
	}
	for _, keepsKeys := range []bool{false, true} {
		isDown.Store(keepsKeys)
		service.discovered.Store(&provider{previous.Provider, server.URL, time.Now().Add(-time.Hour)})
		for range 2 {
			if next, err := service.getProvider(server.URL); err != nil || next.Provider == previous.Provider != keepsKeys {
				t.Errorf("getProvider returned error %v; expected the earlier keys: %t", err, keepsKeys)
			}
		}
	}
	if count := requestCount.Load(); count != 3 {
		t.Errorf("the provider had %d requests, expected 3", count)
	}
}
