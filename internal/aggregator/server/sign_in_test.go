package server

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/storesum/storesum/internal/aggregator/access"
	"github.com/storesum/storesum/internal/aggregator/audit"
	"github.com/storesum/storesum/internal/aggregator/budget"
	"github.com/storesum/storesum/internal/aggregator/signin"
	"github.com/storesum/storesum/internal/aggregator/userdata"
	"github.com/storesum/storesum/internal/chain"
)

// onlyAggregator is the userdata.Node of a chain with one aggregator.
type onlyAggregator struct {
	userdata.Node
	catalog *chain.Catalog
}

func (onlyAggregator) GetID() string { return "agg-0" }

func (n onlyAggregator) GetCatalog() *chain.Catalog { return n.catalog }

// Her session would otherwise work again when her group returns to the chain file.
func TestUserWithoutAGroupCanSignOut(t *testing.T) {
	node := onlyAggregator{catalog: &chain.Catalog{Aggregators: []chain.Aggregator{{ID: "agg-0"}}}}
	node.catalog.Placement.Shards, node.catalog.SignIn = []chain.Shard{{Replicas: []string{"agg-0"}}}, &chain.SignIn{}
	table, err := userdata.Open(node, t.TempDir(), slog.Default())
	if err != nil {
		t.Fatal(err)
	}
	defer table.Close()
	service := signin.NewService("operator", "", table)
	token, err := service.EncodeSession(node.catalog.SignIn,
		&signin.Identity{Groups: []string{"removed"}, Expiry: time.Now().Add(time.Hour), SessionID: "1"})
	if err != nil {
		t.Fatal(err)
	}
	handler := NewHandler(Config{
		Budget: budget.New(1, nil), Clock: &Clock{}, Audit: audit.NewLog("", nil), Registry: prometheus.NewRegistry(),
		Tokens: &access.Authenticator{
			OperatorToken: "operator", SignIn: service, GetCatalog: node.GetCatalog, ConfirmCatalog: confirmAlways,
		},
	})
	for path, expected := range map[string]int{"/v1/query": http.StatusForbidden, "/v1/sign-out": http.StatusNoContent} {
		request, recorder := httptest.NewRequest(http.MethodPost, path, strings.NewReader("{}")), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+token)
		handler.ServeHTTP(recorder, request)
		if recorder.Code != expected {
			t.Errorf("%s = %d %s, expected %d", path, recorder.Code, recorder.Body, expected)
		}
	}
	if service.CheckSession("1") == nil {
		t.Error("the session is not signed out")
	}
}
