package inspect

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
)

// A gateway gives a remote caller no totals while a cell is unacked.
func TestRemoteSettleOfAnOfflineStoreSucceedsWithoutTotals(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		if request.URL.Path == "/v1/settle" {
			fmt.Fprint(writer, `{"version":7}`)
			return
		}
		writer.WriteHeader(http.StatusServiceUnavailable)
		fmt.Fprint(writer, `{"error":{"code":"unavailable","message":"unacked cells"}}`)
	}))
	defer server.Close()
	nodes := Nodes{Stores: []Store{{"S1", client.NewGateway(server.URL, "admin")}}, Timeout: time.Minute}
	var output strings.Builder
	if err := nodes.Settle(t.Context(), &output, false); err != nil || !strings.Contains(output.String(), "version 7") {
		t.Errorf("Settle returned %v and printed %q", err, output.String())
	}
}
