package server

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/access"
	"github.com/storesum/storesum/internal/aggregator/audit"
	"github.com/storesum/storesum/internal/aggregator/budget"
	"github.com/storesum/storesum/internal/aggregator/query"
	"github.com/storesum/storesum/internal/chain"
)

// groupExecutor answers as a cut-off group does: partially, with the figures of its own store.
type groupExecutor struct{ Executor }

func (groupExecutor) Execute(context.Context, *budget.Reservation, *model.Query) (*model.Result, error) {
	versions := []model.VersionSegment{{Stores: []uint32{0}, Packed: []byte{7}}}
	return &model.Result{Status: model.StatusPartial, Versions: versions}, nil
}

func (groupExecutor) ExecuteBatch(context.Context, *budget.Reservation, []model.Query, uint64) (*query.Batch, error) {
	batch := &query.Batch{Versions: []uint64{7}, Results: []*model.Result{{Status: model.StatusPartial}}}
	batch.Unavailable = model.StoreSet{2}
	return batch, nil
}

func TestUnconfirmedNodeGivesNoTokenAFigure(t *testing.T) {
	node := catalogNode{catalog: &chain.Catalog{}}
	handler := NewHandler(Config{
		Node: node, Executor: groupExecutor{}, Budget: budget.New(1, nil), Clock: &Clock{},
		Tokens: &access.Authenticator{
			SharedToken: "shared", OperatorToken: "operator", GetCatalog: node.GetCatalog,
			ConfirmCatalog: func(context.Context) bool { return false },
		},
		Audit: audit.NewLog("", nil), Registry: prometheus.NewRegistry(),
	})
	for path, body := range map[string]string{"/v1/query": "{}", "/v1/batch": `{"queries":[{}]}`} {
		for _, token := range []string{"shared", "operator", "unknown"} {
			request, recorder := httptest.NewRequest(http.MethodPost, path, strings.NewReader(body)), httptest.NewRecorder()
			request.Header.Set("Authorization", "Bearer "+token)
			handler.ServeHTTP(recorder, request)
			if recorder.Code != http.StatusServiceUnavailable {
				t.Errorf("%s with the %s token: status %d, expected 503", path, token, recorder.Code)
			}
		}
	}
}
