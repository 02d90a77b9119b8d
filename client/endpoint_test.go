package client_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/storesum/storesum/client"
)

func TestCallAcceptsNoContentOnlyIfNoResponseIsExpected(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusNoContent)
	}))
	defer server.Close()
	endpoint := client.NewAggregator(server.URL, "secret")
	if err := endpoint.Call(t.Context(), http.MethodPost, "/v1/admin/backup/completed", nil, nil); err != nil {
		t.Errorf("a call without a response failed on 204: %v", err)
	}
	if err := endpoint.Call(t.Context(), http.MethodGet, "/v1/status", nil, &struct{}{}); err == nil {
		t.Error("a call that expects JSON succeeded on 204")
	}
}
