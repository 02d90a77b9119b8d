package server

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/storesum/storesum/internal/aggregator/access"
	"github.com/storesum/storesum/internal/aggregator/audit"
	"github.com/storesum/storesum/internal/aggregator/budget"
	"github.com/storesum/storesum/internal/chain"
)

// catalogNode has a catalog and no shards.
type catalogNode struct {
	Node
	catalog *chain.Catalog
}

func (n catalogNode) GetID() string              { return "agg-0" }
func (n catalogNode) GetCatalog() *chain.Catalog { return n.catalog }

// The stores have no region and the handler no fleet service, so a reply that is built first would panic.
func TestListingsAreRefusedBeforeTheyAreBuilt(t *testing.T) {
	node, nodeBudget := catalogNode{catalog: &chain.Catalog{Stores: make([]chain.Store, 24_000)}}, budget.New(1, nil)
	other, err := nodeBudget.AdmitRequest()
	if err != nil {
		t.Fatal(err)
	}
	defer other.Release()
	other.AddBytes(budget.MaxBytes - 4<<20)
	api := NewHandler(Config{
		Node: node, Budget: nodeBudget, Clock: &Clock{}, Audit: audit.NewLog("", nil), Registry: prometheus.NewRegistry(),
		Tokens: &access.Authenticator{
			OperatorToken: "token", GetCatalog: node.GetCatalog, ConfirmCatalog: confirmAlways,
		},
	})
	for _, path := range []string{"/v1/replica/totals", "/v1/stores", "/v1/catalog"} {
		request, recorder := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer token")
		api.ServeHTTP(recorder, request)
		if recorder.Code != http.StatusServiceUnavailable {
			t.Errorf("GET %s = %d %.200s, expected 503", path, recorder.Code, recorder.Body)
		}
	}
}
